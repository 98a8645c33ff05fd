//! Which role counts when a membership's edits have not seen each other.

use instep_model::{Change, DeviceId, Heads, Kind, MemberEdit, Members, Role, SecretKey, SpaceId};
use proptest::prelude::*;

const TABLET: DeviceId = DeviceId([7; 32]);
const ROLES: [Option<Role>; 4] = [None, Some(Role::Reader), Some(Role::Writer), Some(Role::Admin)];

fn admin() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn after<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Members {
    let mut members = Members::new(SpaceId([2; 32]), admin().id());
    changes.into_iter().for_each(|change| members.apply(change));
    members
}

fn sign(edit: &MemberEdit, time_ms: usize) -> Change {
    let tree = after([]).tree();
    Change::sign(&admin(), tree, Heads::one(tree.as_change()), time_ms as u64, Kind::Opaque, edit.payload()).unwrap()
}

/// Adds the edits of an admin who sees the first `seen` of the `history`.
fn assign(history: &mut Vec<Change>, seen: usize, devices: &[DeviceId], role: Option<Role>) {
    for edit in after(&history[..seen]).edits(devices, role) {
        history.push(sign(&edit, history.len()));
    }
}

proptest! {
    #[test]
    fn an_edit_caps_all_that_it_has_not_seen_and_replaces_all_that_it_has(
        edits in prop::collection::vec((0..4usize, 0..3usize), 1..8),
        role in 0..4usize,
    ) {
        let stored = MemberEdit::Set { generation: u64::MAX, role: Some(Role::Admin), devices: vec![TABLET] };
        let mut history = vec![sign(&stored, 0)];
        for (role, unseen) in edits {
            let seen = history.len().saturating_sub(unseen);
            assign(&mut history, seen, &[TABLET], ROLES[role]);
        }
        assign(&mut history, 0, &[TABLET], ROLES[role]);
        prop_assert!(after(&history).role(&TABLET) <= ROLES[role]);
        prop_assert_eq!(after(&history), after(history.iter().rev().chain(&history)));
        for role in ROLES {
            let seen = history.len();
            assign(&mut history, seen, &[TABLET], role);
            prop_assert_eq!(after(&history).role(&TABLET), role);
        }
    }
}

#[test]
fn devices_with_many_different_pasts_are_granted_by_edits_that_stay_inline() {
    let devices = Vec::from_iter((0..1500u16).map(|n| DeviceId(std::array::from_fn(|at| n.to_be_bytes()[at % 2]))));
    let mut history = Vec::new();
    assign(&mut history, 0, &devices, None);
    devices[..700].iter().for_each(|device| assign(&mut history, 0, &[*device], None));
    let seen = history.len();
    assign(&mut history, seen, &devices, Some(Role::Writer));
    assert_eq!(after(&history).iter().filter(|(_, role)| *role == Role::Writer).count(), devices.len());
}

fn set(generation: u64, role: Option<Role>) -> Change {
    sign(&MemberEdit::Set { generation, role, devices: vec![TABLET] }, 0)
}

#[test]
fn a_revocation_by_0_6_0_outranks_a_grant_that_has_not_seen_it() {
    let mut history = vec![set(1, Some(Role::Writer))];
    assign(&mut history, 1, &[TABLET], Some(Role::Writer));
    history.push(set(2, None));
    assert_eq!([after(&history).role(&TABLET), after(history.iter().rev()).role(&TABLET)], [None; 2]);
    assign(&mut history, 3, &[TABLET], Some(Role::Writer));
    assert_eq!(after(&history).role(&TABLET), Some(Role::Writer));
}

#[test]
fn a_grant_by_0_7_0_still_undoes_a_revocation_by_0_6_0() {
    let grant = MemberEdit::Assign { role: Some(Role::Reader), groups: vec![(Vec::new(), vec![TABLET])] };
    assert_eq!(after(&[set(2, None), sign(&grant, 1)]).role(&TABLET), Some(Role::Reader));
}
