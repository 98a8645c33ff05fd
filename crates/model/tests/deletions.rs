//! Purges, periods, retention, and edits from later versions.

use instep_model::{
    Body, Change, Deletion, DeviceId, Extension, Heads, InvalidChange, Kind, MemberEdit, Members, Payload, Role, Root,
    SecretKey, Selection, SpaceId, TypeName,
};
use proptest::prelude::*;

const SPACE: SpaceId = SpaceId([2; 32]);
const DAY: u64 = 86_400_000;
const TODAY: u64 = 20_000 * DAY;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn photo() -> TypeName {
    "photo".parse().unwrap()
}

fn root() -> Root {
    Root { space: SPACE, ty: photo(), author: DeviceId([3; 32]), nonce: [4; 16] }
}

fn after<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Members {
    let mut members = Members::new(SPACE, key(1).id());
    for change in changes {
        members.apply(change);
    }
    members
}

fn sign(author: u8, kind: Kind, payload: Payload) -> Change {
    let tree = after([]).tree();
    Change::sign(&key(author), tree, Heads::one(tree.as_change()), 0, kind, payload).unwrap()
}

fn extend(extension: &Extension) -> Change {
    sign(1, Kind::Extension, extension.payload())
}

fn retain(history: &mut Vec<Change>, keep_ms: Option<u64>, now_ms: u64) {
    let edit = after(&*history).retention(&photo()).edit(&photo(), keep_ms, false, now_ms);
    history.push(extend(&edit));
}

/// Returns the cutoff that stands afterwards.
fn expire(history: &mut Vec<Change>, now_ms: u64) -> Option<u64> {
    let retention = after(&*history).retention(&photo()).clone();
    let edit = retention.rule().map(|_| Extension::Expire { ty: photo(), now_ms, cutoff_ms: retention.due_ms(now_ms) });
    history.extend(edit.as_ref().map(extend));
    after(&*history).retention(&photo()).cutoff_ms()
}

fn hex_of(extension: &Extension) -> String {
    let Payload::Inline(bytes) = extension.payload() else { panic!("an extension is inline") };
    hex::encode(bytes)
}

#[test]
fn stored_forms_stay_as_they_are() {
    let purge = format!("0000{}0570686f746f{}{}", "02".repeat(32), "03".repeat(32), "04".repeat(16));
    assert_eq!(hex_of(&Extension::Purge(root())), purge);
    assert_eq!(
        root().id().erased_head().to_string(),
        "c5ec0400be944c794c77313856809fca45e6559bd02b905e0026a2a9ec5f638b"
    );
    assert_eq!(hex_of(&after([]).retention(&photo()).edit(&photo(), Some(5), true, 6)), "00010570686f746f0105060100");
    assert_eq!(hex_of(&Extension::Expire { ty: photo(), now_ms: 9, cutoff_ms: Some(7) }), "00020570686f746f090107");
    assert_eq!(hex_of(&Extension::DeleteSpace), "0003");
    assert_eq!(photo().in_period(0x1ab).as_str(), "photo\x1f0000000001ab");
}

#[test]
fn a_purge_has_one_id_whoever_signs_and_becomes_the_only_head() {
    let [one, other] = [1, 5].map(|seed| Change::purge(&key(seed), &root()).unwrap());
    assert_eq!([one.id(), other.id()], [root().id().erased_head(); 2]);
    assert!(one.is_signed() && other.is_signed() && one.is_purge() && !one.is_first());
    assert_eq!(Deletion::of(SPACE, &photo(), one.tree(), &one), Some(Deletion::Purge(root().id())));
    assert_eq!(Deletion::of(SPACE, &photo().in_period(1), one.tree(), &one), None);

    let mut heads = Heads::from_iter([1, 2].map(|byte| instep_model::ChangeId([byte; 32])));
    heads.advance(&one);
    assert_eq!(heads, Heads::one(one.id()));
}

#[test]
fn no_field_of_a_purge_can_be_changed_under_its_signature() {
    let (tree, body) = (root().id(), Change::purge(&key(1), &root()).unwrap().into_body());
    let Payload::Inline(bytes) = &body.payload else { panic!("an extension is inline") };
    let other_root = Extension::Purge(Root { nonce: [5; 16], ..root() }).payload();
    let optional = Payload::Inline([&[1], &bytes[1..]].concat().into());
    let longer = Payload::Inline([&bytes[..], &[0]].concat().into());
    let cases = [
        (Body { time_ms: 1, ..body.clone() }, InvalidChange::PurgeForm),
        (Body { parents: Heads::one(tree.as_change()), ..body.clone() }, InvalidChange::PurgeForm),
        (Body { payload: other_root, ..body.clone() }, InvalidChange::WrongRoot),
        (Body { payload: optional, ..body.clone() }, InvalidChange::ParentCount),
        (Body { payload: longer, ..body.clone() }, InvalidChange::ParentCount),
        (Body { kind: Kind::Opaque, ..body.clone() }, InvalidChange::ParentCount),
    ];
    for (changed, error) in cases {
        assert_eq!(Change::new(tree, changed), Err(error));
    }
    assert!(!Change::new(tree, Body { author: key(5).id(), ..body }).unwrap().is_signed());
    assert_eq!(Change::purge(&key(1), &Root::members(SPACE, key(1).id())), Err(InvalidChange::PurgeForm));
}

#[test]
fn only_admins_purge_and_only_the_cluster_key_deletes_a_space() {
    let grant = |seed, role| {
        let edit = MemberEdit::Set { generation: 1, role: Some(role), devices: vec![key(seed).id()] };
        sign(1, Kind::Opaque, edit.payload())
    };
    let members = after(&[grant(5, Role::Admin), grant(6, Role::Writer)]);
    let is_valid = |seed| members.is_valid(&Change::purge(&key(seed), &root()).unwrap(), &photo());
    assert_eq!([1, 5, 6].map(is_valid), [true, true, false]);
    let deletes = |seed| after([&sign(seed, Kind::Extension, Extension::DeleteSpace.payload())]).is_deleted();
    assert_eq!([1, 5].map(deletes), [true, false]);
}

#[test]
fn an_unknown_edit_is_ignored_only_if_it_says_so_or_is_of_the_old_kind() {
    let outcome = |kind, bytes: &'static [u8]| after([&sign(1, kind, Payload::Inline(bytes.into()))]);
    assert_eq!(outcome(Kind::Extension, b"\x01\x40label"), after([]));
    for critical in [&b"\x00\x40rights"[..], b"\x02\x40", b"\x00\x03more", b""] {
        let members = outcome(Kind::Extension, critical);
        assert!(members.needs_upgrade() && !members.is_deleted());
    }
    // An earlier release may have stored any bytes as an edit.
    for stored in [&b"\x00\x03"[..], b"\x04", b"\x07\x00"] {
        assert_eq!(outcome(Kind::Opaque, stored), after([]));
    }
}

#[test]
fn periods_sort_by_time_under_their_type_and_are_selected_with_it() {
    let longest = TypeName::new(&"é".repeat(32)).unwrap().in_period(u64::MAX);
    let names = [photo(), photo().in_period(9), photo().in_period(16), "photo 2".parse().unwrap(), longest];
    assert!(names.is_sorted());
    for name in &names {
        assert_eq!(TypeName::stored(name.as_str()).as_ref(), Ok(name));
        assert_eq!(TypeName::new(name.as_str()).is_ok(), name.period_end_ms() == 0);
        assert_eq!(name.plain().in_period(name.period_end_ms()), *name);
        assert_eq!(Selection::from_iter([photo()]).contains(name), name.plain() == photo());
    }
    for digits in ["000000000000", "00000000000A", "+00000000001", "1", "000000000001\x1f000000000001"] {
        assert!(TypeName::stored(&format!("photo\x1f{digits}")).is_err(), "{digits}");
    }
    assert!(TypeName::stored("$members\x1f000000000001").is_err() && TypeName::stored("\x1f000000000001").is_err());
}

#[test]
fn no_cutoff_comes_until_a_rule_has_stood_for_keep_also_after_a_break() {
    let mut history = Vec::new();
    assert_eq!(expire(&mut history, TODAY), None);
    retain(&mut history, Some(30 * DAY), TODAY);
    assert_eq!(expire(&mut history, TODAY + 29 * DAY), None);
    retain(&mut history, Some(8 * DAY), TODAY + 29 * DAY);
    assert_eq!(expire(&mut history, TODAY + 29 * DAY), Some(TODAY + 21 * DAY));

    retain(&mut history, None, TODAY + 30 * DAY);
    let meanwhile = after(&history).retention(&photo()).period_for(&photo(), TODAY + 99 * DAY);
    retain(&mut history, Some(8 * DAY), TODAY + 100 * DAY);
    assert!(expire(&mut history, TODAY + 107 * DAY) < Some(meanwhile.period_end_ms()));
    assert!(expire(&mut history, TODAY + 108 * DAY) >= Some(meanwhile.period_end_ms()));
}

#[test]
fn a_period_goes_by_the_later_of_the_devices_clock_and_the_signed_time() {
    let mut history = Vec::new();
    retain(&mut history, Some(4 * DAY), TODAY);
    expire(&mut history, TODAY + 10 * DAY);
    let end_at = |clock_ms| after(&history).retention(&photo()).period_for(&photo(), clock_ms).period_end_ms();
    assert_eq!([0, TODAY + 90 * DAY].map(end_at), [TODAY + 11 * DAY, TODAY + 91 * DAY]);
}

#[test]
fn rules_that_have_not_seen_each_other_keep_what_either_would() {
    let unseen = |keep_ms, even_if_edited, now_ms| {
        extend(&after([]).retention(&photo()).edit(&photo(), keep_ms, even_if_edited, now_ms))
    };
    let mut history = vec![unseen(Some(9), true, 1), unseen(Some(5), false, 2)];
    let rule = after(&history).retention(&photo()).rule().unwrap();
    assert_eq!((rule.keep_ms, rule.since_ms, rule.even_if_edited), (9, 2, false));
    history.push(unseen(None, false, 3));
    assert_eq!(after(&history).retention(&photo()).rule(), None);
    retain(&mut history, Some(1), 4);
    assert_eq!(after(&history).retention(&photo()).rule().map(|rule| rule.keep_ms), Some(1));
}

proptest! {
    #[test]
    fn an_object_is_kept_for_the_shortest_keep_in_any_order_of_edits(
        steps in prop::collection::vec((0..4u8, 4..40u64, 1..30u64), 1..20),
    ) {
        let (mut history, mut now_ms, mut objects) = (Vec::new(), 1000, Vec::new());
        let shortest_keep_ms = steps.iter().map(|(_, keep_ms, _)| *keep_ms).min().unwrap();
        for (step, keep_ms, pause_ms) in steps {
            objects.push((now_ms, after(&history).retention(&photo()).period_for(&photo(), now_ms)));
            now_ms += pause_ms;
            match step {
                0 => retain(&mut history, Some(keep_ms), now_ms),
                1 => retain(&mut history, None, now_ms),
                _ => drop(expire(&mut history, now_ms)),
            }
            let cutoff_ms = after(&history).retention(&photo()).cutoff_ms();
            for (created_ms, period) in &objects {
                prop_assert!(cutoff_ms < Some(period.period_end_ms()) || created_ms + shortest_keep_ms <= now_ms);
            }
        }
        prop_assert_eq!(after(&history), after(history.iter().rev().chain(&history)));
    }
}
