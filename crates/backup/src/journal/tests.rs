use std::collections::BTreeSet;

use instep_model::{ChangeId, DeviceId, Grant, Members, Role, Root, SpaceId};

use super::{Entry, Intent, Journal, Pending, Reach};

pub(super) const SPACE: SpaceId = SpaceId([1; 32]);
pub(super) const DEVICE: DeviceId = DeviceId([2; 32]);
pub(super) const WRITER: Grant = Grant::Role(Role::Writer);

/// Its one edit is named for its time.
pub(super) fn entry(time: u8, intent: Intent) -> Entry {
    Entry::new(SPACE, "north", time.into(), intent, vec![ChangeId([time; 32])])
}

pub(super) fn journal_of(entries: impl IntoIterator<Item = Entry>) -> Journal {
    let mut journal = Journal::default();
    for entry in entries {
        journal.suppose(vec![entry]);
    }
    journal
}

pub(super) fn lacking_grants(journal: &Journal, edits: &[u8], reach: Reach) -> Vec<Option<Grant>> {
    let edits = edits.iter().map(|time| ChangeId([*time; 32])).collect();
    journal
        .lacking_limits(SPACE, &Members::new(SPACE, DeviceId([3; 32])), &edits, reach)
        .iter()
        .map(|gap| gap.intent.grant())
        .collect()
}

pub(super) fn root(name: &str) -> Root {
    Root::named(SPACE, "note".parse().unwrap(), &name.parse().unwrap())
}

fn restored_by_0_10_0(until_ms: u64) -> Intent {
    serde_json::from_value(serde_json::json!({"restored_to": {"until_ms": until_ms}})).unwrap()
}

#[test]
fn a_restore_to_a_time_undoes_only_the_erasures_that_are_named() {
    let [meant, mistaken] = ["meant", "mistaken"].map(root);
    let restored = |time, until_ms| entry(time, Intent::RestoredTo { until_ms, keeps_erasures: true });
    let mut journal = journal_of([entry(20, Intent::Erase(vec![meant.clone(), mistaken.clone()])), restored(30, 5)]);
    assert_eq!(journal.erased(SPACE), [meant.id(), mistaken.id()].into());
    journal.suppose(vec![entry(30, Intent::KeepObjects(vec![mistaken.id()]))]);
    assert_eq!(journal.erased(SPACE), [meant.id()].into());
    journal.suppose(vec![restored(40, 5)]);
    assert_eq!(journal.erased(SPACE), [meant.id(), mistaken.id()].into());
}

#[test]
fn only_a_reinstatement_ends_a_revocation() {
    let mut journal =
        journal_of([entry(1, Intent::limit(vec![DEVICE], None)), entry(2, Intent::limit(vec![DEVICE], Some(&WRITER)))]);
    assert_eq!(lacking_grants(&journal, &[], Reach::Closed), [None]);
    assert_eq!(lacking_grants(&journal, &[2], Reach::Closed), [None]);
    assert_eq!(lacking_grants(&journal, &[1], Reach::Closed), [Some(WRITER)]);
    journal.suppose(vec![entry(3, Intent::reinstate(vec![DEVICE], &WRITER))]);
    assert_eq!(lacking_grants(&journal, &[], Reach::Closed), [Some(WRITER)]);
    assert_eq!(lacking_grants(&journal, &[3], Reach::Closed), []);
}

#[test]
fn a_revocation_for_all_spaces_is_due_until_a_space_has_a_later_entry_and_is_no_sign_of_loss() {
    let reinstated = entry(1, Intent::reinstate(vec![DEVICE], &WRITER));
    let mut journal = journal_of([reinstated, Entry::revoking_everywhere(vec![DEVICE], 2)]);
    assert_eq!(lacking_grants(&journal, &[1], Reach::Closed), [None]);
    assert_eq!(lacking_grants(&journal, &[1], Reach::Open), []);
    journal.suppose(vec![entry(3, Intent::limit(vec![DEVICE], None))]);
    assert_eq!(lacking_grants(&journal, &[1, 3], Reach::Closed), []);
}

#[test]
fn a_restore_by_0_10_0_has_undone_the_later_erasures_and_the_later_restores() {
    let [meant, mistaken] = ["meant", "mistaken"].map(root);
    for too_early in [restored_by_0_10_0(5), Intent::KeepObjects(vec![meant.id(), mistaken.id()])] {
        let mut journal = journal_of([
            entry(10, Intent::Erase(vec![meant.clone()])),
            entry(20, Intent::Erase(vec![mistaken.clone()])),
            entry(30, too_early),
            entry(40, restored_by_0_10_0(35)),
        ]);
        assert_eq!(journal.erased(SPACE), BTreeSet::new());
        journal.suppose(vec![entry(50, restored_by_0_10_0(15))]);
        assert_eq!(journal.erased(SPACE), [meant.id()].into());
    }
}

#[test]
fn a_deletion_that_was_repeated_counts_from_its_first_time() {
    for (until_ms, is_deleted) in [(5, false), (15, true)] {
        let restored = entry(30, Intent::RestoredTo { until_ms, keeps_erasures: true });
        let journal = journal_of([entry(10, Intent::DeleteSpace), entry(20, Intent::DeleteSpace), restored]);
        assert_eq!(journal.deletes(SPACE), is_deleted);
    }
}

#[test]
fn a_copy_is_dropped_if_a_command_has_made_an_entry_meanwhile() {
    let folder = tempfile::tempdir().unwrap();
    let read = || Journal::read(folder.path()).unwrap();
    let (before, copies) = (read(), [entry(1, Intent::reinstate(vec![DEVICE], &WRITER))]);
    Journal::record(folder.path(), &[entry(2, Intent::limit(vec![DEVICE], None))]).unwrap();
    assert!(!before.record_copies(folder.path(), &copies).unwrap());
    assert_eq!(lacking_grants(&read(), &[], Reach::Closed), [None]);
    assert!(read().record_copies(folder.path(), &copies).unwrap());
}

#[test]
fn a_pending_deletion_is_interrupted_once_its_command_is_gone_and_is_never_repeated() {
    let folder = tempfile::tempdir().unwrap();
    let interrupted = || Pending::interrupted(folder.path()).unwrap();
    let running = Pending::begin(folder.path(), entry(1, Intent::DeleteSpace), 7).unwrap();
    assert!(interrupted().is_empty());
    drop(running);
    assert!(!Journal::read(folder.path()).unwrap().deletes(SPACE));
    interrupted().remove(0).end().unwrap();
    assert!(interrupted().is_empty());
}

#[test]
fn an_open_space_is_held_to_every_lost_limit_but_the_grants_of_0_9_0() {
    let limit = Intent::limit(vec![DEVICE], Some(&WRITER));
    assert_eq!(lacking_grants(&journal_of([entry(1, limit)]), &[], Reach::Open), [Some(WRITER)]);
    for (role, lacking) in [(Some("writer"), Vec::new()), (None, vec![None])] {
        let old = serde_json::from_value(serde_json::json!({"limit": {"devices": [DEVICE], "role": role}})).unwrap();
        assert_eq!(lacking_grants(&journal_of([entry(1, old)]), &[], Reach::Open), lacking);
    }
}

#[test]
fn a_repeat_names_the_clusters_that_have_revoked_a_device_since_it_was_last_reinstated() {
    let revoked = |time, nodes| Entry { saved_by: Some(nodes), ..entry(time, Intent::limit(vec![DEVICE], None)) };
    let reinstated = entry(2, Intent::reinstate(vec![DEVICE], &WRITER));
    let journal = journal_of([revoked(1, 0..=2), reinstated, revoked(3, 3..=5), revoked(4, 6..=9)]);
    assert_eq!(journal.by_revoking_clusters(SPACE, &[DEVICE], false), [(vec![3..=5, 6..=9], vec![DEVICE])]);
    // The last was made by hand in the closed space, which has lost the one before.
    assert_eq!(lacking_grants(&journal, &[4], Reach::Closed), [None]);
    assert_eq!(lacking_grants(&journal, &[4], Reach::Open), []);
    assert_eq!(lacking_grants(&journal, &[3, 4], Reach::Closed), []);
}

#[test]
fn what_sign_ins_have_taken_is_repeated_as_theirs_and_hides_nothing_of_the_operators() {
    use instep_model::{Change, Heads, SecretKey};

    let (key, reader) = (SecretKey::from_seed([9; 32]), Grant::Role(Role::Reader));
    let [lapsed, narrowed, stolen] = [4, 5, 6].map(|byte| DeviceId([byte; 32]));
    let blank = Members::new(SPACE, key.id());
    let (mut members, mut history) = (blank.clone(), Vec::new());
    for (kind, mut payloads) in [
        blank.payloads_by_sign_in(&[stolen], Some(&WRITER)),
        blank.payloads_by_sign_in(&[lapsed, narrowed], None),
        blank.payloads(&[narrowed], Some(&reader)),
        blank.payloads(&[stolen], None),
    ] {
        let tree = blank.tree();
        history.push(Change::sign(&key, tree, Heads::one(tree.as_change()), 1, kind, payloads.remove(0)).unwrap());
    }
    history.iter().for_each(|edit| members.apply(edit));
    let edits = history.iter().map(Change::id).collect();
    let by_sign_in = Members::by_sign_in(&history).map(|(edit, _)| edit).collect();
    let unrecorded = |journal: &Journal| journal.unrecorded_limits(SPACE, &members, &edits, &by_sign_in, &[]);
    let copies = unrecorded(&Journal::default()).into_iter();
    let journal = journal_of(copies.map(|(intent, edits)| Entry::new(SPACE, "north", 1, intent, edits)));
    assert_eq!(unrecorded(&journal), []);

    let gaps = journal.lacking_limits(SPACE, &blank, &BTreeSet::new(), Reach::Closed);
    let expected = [
        Intent::limit(vec![stolen], None),
        Intent::limit(vec![narrowed], Some(&reader)),
        Intent::limit(vec![lapsed, narrowed], None).set_by_sign_in(true),
        Intent::limit(vec![stolen], Some(&WRITER)).set_by_sign_in(true),
    ];
    assert_eq!(Vec::from_iter(gaps.into_iter().map(|gap| gap.intent)), expected);
}
