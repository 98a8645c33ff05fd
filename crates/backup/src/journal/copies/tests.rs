use std::{collections::BTreeSet, fs, path::Path, sync::Arc};

use instep_disk::{Disk, SimDisk};
use instep_model::{ClusterMap, Grant, NodeInfo, RetentionRule, Role, SecretKey};
use instep_node::{
    Kept, Shelf,
    journal_protocol::{Issuer, Label, Piece},
};
use tempfile::TempDir;

use super::{JournalCopy, Scope, Signer, signing::OwnCopy};
use crate::journal::{
    Entry, Intent, Journal, Reach,
    tests::{DEVICE, SPACE, WRITER, entry, journal_of, lacking_grants, root},
};

fn revoke(time: u8) -> Entry {
    entry(time, Intent::limit(vec![DEVICE], None))
}

fn reinstate(time: u8) -> Entry {
    entry(time, Intent::reinstate(vec![DEVICE], &WRITER))
}

/// What is repeated for the device after merging, which is checked to be done once only.
fn merged(own: &[Entry], copies: &[&[Entry]]) -> Journal {
    let mut journal = journal_of(own.to_vec());
    let mut merge = |copy: &&[Entry]| journal.merge(&journal_of(copy.to_vec()), &BTreeSet::new());
    for copy in copies {
        merge(copy);
    }
    assert_eq!(Vec::from_iter(copies.iter().flat_map(merge)), []);
    journal
}

#[test]
fn only_a_copy_that_has_a_revocation_ends_it_whatever_the_clocks_and_the_order() {
    let repeated = |own: &[Entry], copies: &[&[Entry]]| lacking_grants(&merged(own, copies), &[], Reach::Closed);
    let (stale, later, other) = ([revoke(5)], [revoke(5), reinstate(1)], [revoke(7), reinstate(200)]);
    assert_eq!(repeated(&stale, &[&later]), [Some(WRITER)]);
    assert_eq!(repeated(&later, &[&stale]), [Some(WRITER)]);
    assert_eq!(repeated(&[], &[&later, &stale]), [Some(WRITER)]);
    assert_eq!(repeated(&[], &[&stale, &later]), [Some(WRITER)]);
    assert_eq!(repeated(&stale, &[&other]), [None]);
    assert_eq!(repeated(&other, &[&stale]), [None]);
    let everywhere = [Entry::revoking_everywhere(vec![DEVICE], 3)];
    assert_eq!(repeated(&everywhere, &[&other]), [None]);
    assert_eq!(repeated(&other, &[&everywhere]), [None]);
}

#[test]
fn of_two_folders_grants_or_rules_the_later_counts() {
    let reader = Grant::Role(Role::Reader);
    let ty = || "reading".parse().unwrap();
    let lift = Intent::Retain { ty: ty(), rule: None };
    let rule =
        Intent::Retain { ty: ty(), rule: Some(RetentionRule { keep_ms: 1000, since_ms: 0, even_if_edited: false }) };
    let earlier = [revoke(1), reinstate(2), entry(3, rule)];
    let later = [entry(4, Intent::limit(vec![DEVICE], Some(&reader))), entry(5, lift.clone())];
    for journal in [merged(&earlier, &[&later]), merged(&later, &[&earlier])] {
        assert_eq!(lacking_grants(&journal, &[], Reach::Closed), [Some(reader.clone())]);
        assert!(journal.has_retention(SPACE, &lift));
    }
}

fn admin() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn map() -> ClusterMap {
    let node = |index: u8| {
        let id = SecretKey::from_seed([10 + index; 32]).id();
        NodeInfo { index: index.into(), id, address: format!("node{index}:1"), zone: String::new() }
    };
    ClusterMap::grouped(&admin(), (0..3).map(node).collect()).unwrap()
}

/// A cluster's folder, and a backup to which it hands its journal directly.
struct Rig {
    folder: TempDir,
    backup: Arc<dyn Disk>,
    spare_id: u64,
    handed_bytes: usize,
}

impl Rig {
    fn new() -> Self {
        let rig =
            Self { folder: TempDir::new().unwrap(), backup: SimDisk::new(0).shared(), spare_id: 0, handed_bytes: 0 };
        Journal::begin(rig.path(), 1).unwrap();
        rig
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn shelf(&self) -> Shelf {
        Shelf::new(self.backup.clone(), Issuer::of(&map()))
    }

    fn hand_over(&mut self, scope: Scope) -> Label {
        self.spare_id += 1;
        let signer = Signer { folder: self.path(), key: &admin(), scope, time_ms: 1, spare_id: self.spare_id };
        let (own, seen) = (OwnCopy::open(self.path(), Issuer::of(&map())).unwrap(), self.shelf().newest().unwrap());
        let last = own.update(signer, &seen).unwrap().unwrap();
        let had = seen.iter().find(|it| it.terms.folder == last.terms.folder).map_or(0, |it| it.terms.number);
        let pieces = own.shelf.pieces_after(last.terms.folder, had).unwrap();
        self.handed_bytes += pieces.iter().map(|piece| piece.content.len()).sum::<usize>();
        assert_eq!(self.shelf().keep(&pieces).unwrap(), Kept::All);
        last
    }

    fn record(&mut self, entry: Entry) -> Label {
        Journal::record(self.path(), &[entry]).unwrap();
        self.hand_over(Scope::NewFiles)
    }

    fn restore_into(&self, folder: &Path, map: &ClusterMap) -> Journal {
        let signer = Signer { folder, key: &admin(), scope: Scope::AllFiles, time_ms: 1, spare_id: u64::MAX };
        Journal::merge_copies(signer, map, JournalCopy::all_on(self.backup.clone(), map).unwrap().0).unwrap();
        Journal::read(folder).unwrap()
    }

    fn restored(&self) -> Journal {
        self.restore_into(TempDir::new().unwrap().path(), &map())
    }

    fn files(&self) -> Vec<String> {
        self.backup.list("journal-copies").unwrap().iter().map(|name| format!("journal-copies/{name}")).collect()
    }
}

fn erase(names: std::ops::Range<u32>) -> Entry {
    entry(1, Intent::Erase(names.map(|name| root(&name.to_string())).collect()))
}

#[test]
fn a_command_hands_over_what_it_has_added_however_long_the_journal_is() {
    let mut rig = Rig::new();
    rig.record(erase(0..10_000));
    assert!(rig.handed_bytes > 1 << 20);
    for name in 10_000..10_100 {
        rig.handed_bytes = 0;
        rig.record(erase(name..name + 1));
        assert!(rig.handed_bytes < 17 << 10, "{} bytes", rig.handed_bytes);
    }
    assert!(rig.files().len() < 12, "{:?}", rig.files());
    assert_eq!(rig.restored().erased(SPACE).len(), 10_100);
}

#[test]
fn a_copy_does_not_grow_with_cutoffs_that_are_pruned() {
    let mut rig = Rig::new();
    for end_ms in 1..100 {
        rig.record(entry(1, Intent::CutOff { ty: "reading".parse().unwrap(), end_ms }));
        Journal::prune(rig.path()).unwrap();
    }
    let bytes: usize = rig.files().iter().map(|file| rig.backup.read(file).unwrap().unwrap().len()).sum();
    assert!(bytes < 4 << 10, "{bytes} bytes");
    assert_eq!(Vec::from_iter(rig.restored().last_cutoffs().into_values()), [99]);
}

#[test]
fn a_deletion_that_the_operator_has_taken_out_does_not_come_back_from_an_older_copy() {
    let mut rig = Rig::new();
    rig.record(entry(2, Intent::DeleteSpace));
    fs::remove_file(Journal::path(rig.path(), 2)).unwrap();
    assert!(rig.restored().deletes(SPACE));
    assert!(!rig.restore_into(rig.path(), &map()).deletes(SPACE));
    // The next entry takes the number of that file.
    rig.record(revoke(3));
    assert!(!rig.restored().deletes(SPACE));
    assert_eq!(lacking_grants(&rig.restored(), &[], Reach::Closed), [None]);
}

#[test]
fn a_journal_that_is_deleted_and_begun_again_does_not_take_the_place_of_its_copy() {
    let mut rig = Rig::new();
    let first = rig.record(erase(0..1));
    for number in [1, 2] {
        fs::remove_file(Journal::path(rig.path(), number)).unwrap();
    }
    assert_ne!(rig.record(erase(1..2)).terms.folder, first.terms.folder);
    assert_eq!(rig.restored().erased(SPACE).len(), 2);
}

#[test]
fn a_copy_counts_only_as_it_was_signed_and_only_for_its_own_fork() {
    let mut rig = Rig::new();
    rig.record(revoke(2));
    let separate = map().forked(&admin()).unwrap();
    assert_eq!(rig.restore_into(TempDir::new().unwrap().path(), &separate).latest_ms(), None);

    let [file] = &rig.files()[..] else { panic!("one piece") };
    let genuine: Piece = instep_wire::decode(&rig.backup.read(file).unwrap().unwrap()).unwrap();
    let content = String::from_utf8_lossy(&genuine.content).replace("null", "\\\"admin\\\"").into_bytes();
    let mut altered = Piece { content: content.into(), ..genuine.clone() };
    for _ in ["with the old hash", "with the new hash"] {
        rig.backup.replace(file, &instep_wire::encode(&altered)).unwrap();
        assert_eq!(rig.restored().latest_ms(), None);
        altered.label.terms.content = instep_model::journal_hash(&altered.content);
    }
    let mut renumbered = genuine;
    renumbered.label.terms.number += 1;
    assert!(rig.shelf().keep(&[renumbered]).is_err());
}

#[test]
fn a_copy_that_lacks_a_piece_is_damaged_and_is_handed_over_again() {
    let mut rig = Rig::new();
    rig.record(erase(0..10_000));
    rig.backup.remove(&rig.files()[0]).unwrap();
    let (copies, damaged) = JournalCopy::all_on(rig.backup.clone(), &map()).unwrap();
    assert_eq!((copies.len(), damaged.len()), (0, 1));
    rig.hand_over(Scope::NewFiles);
    assert_eq!(rig.restored().erased(SPACE).len(), 10_000);
}
