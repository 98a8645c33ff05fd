//! Which role counts when a membership's edits have not seen each other.

use instep_model::{
    Ban, Change, DeviceId, Grant, Heads, Kind, MemberEdit, Members, Right, Role, SecretKey, SpaceId, TypeName,
    TypeRights,
};
use proptest::prelude::*;

const TABLET: DeviceId = DeviceId([7; 32]);
const ROLES: [Option<Role>; 4] = [None, Some(Role::Reader), Some(Role::Writer), Some(Role::Admin)];

fn admin() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn after<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Members {
    let mut members = Members::new(SpaceId([2; 32]), admin().id());
    for change in changes {
        members.apply(change);
    }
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
    for device in &devices[..700] {
        assign(&mut history, 0, &[*device], None);
    }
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

fn rights(types: &[&str], create_only: &[&str]) -> TypeRights {
    let [types, create_only] = [types, create_only].map(|names| names.iter().map(|it| it.parse().unwrap()).collect());
    TypeRights { types, create_only, read: [].into() }
}

fn grant_types(seen: &[Change], devices: &[DeviceId], rights: &TypeRights) -> Vec<Change> {
    let tree = after([]).tree();
    let sign =
        |payload| Change::sign(&admin(), tree, Heads::one(tree.as_change()), 0, Kind::Extension, payload).unwrap();
    after(seen).edits_by_type(devices, rights).iter().map(|edit| sign(edit.payload())).collect()
}

#[test]
fn grants_by_type_that_have_not_seen_each_other_leave_what_both_allow_and_all_stays_valid() {
    let types = ["order", "signoff", "photo", "price"].map(|name| TypeName::new(name).unwrap().in_period(1000));
    let mut history = grant_types(&[], &[TABLET], &rights(&["order", "signoff"], &["photo"]));
    history.extend(grant_types(&[], &[TABLET], &rights(&["order"], &["signoff"])));
    for members in [after(&history), after(history.iter().rev()), after(&history).excerpt(&[TABLET])] {
        assert_eq!(members.grant(&TABLET), Some(Grant::Types(rights(&["order"], &["signoff"]))));
        assert_eq!(
            types.each_ref().map(|ty| members.right(&TABLET, ty)),
            [Right::Write, Right::Create, Right::None, Right::None]
        );
    }
    assign(&mut history, 0, &[TABLET], None);
    let revoked = after(&history);
    assert_eq!((revoked.grant(&TABLET), revoked.right(&TABLET, &types[0])), (None, Right::None));
    assert_eq!(types.each_ref().map(|ty| revoked.ever_allowed(&TABLET, ty)), [true, true, true, false]);
    assert!(!revoked.ever_allowed(&TABLET, &TypeName::members()));
    assign(&mut history, 3, &[TABLET], Some(Role::Writer));
    assert!(after(&history).may_write(&TABLET, &types[3]));
}

fn reading(types: &[&str], read: &[&str]) -> TypeRights {
    TypeRights { read: rights(read, &[]).types, ..rights(types, &[]) }
}

#[test]
fn a_member_reads_the_private_types_that_all_its_standing_grants_allow() {
    let types = ["order", "private/pay", "private/notes"].map(|name| TypeName::new(name).unwrap().in_period(1000));
    let reads = |history: &[Change]| types.each_ref().map(|ty| after(history).permit(&TABLET).unwrap().reads(ty));
    let mut history = grant_types(&[], &[TABLET], &reading(&["private/notes"], &["private/pay"]));
    assert_eq!(reads(&history), [true; 3]);
    assert_eq!(after(&history).right(&TABLET, &types[1]), Right::None);
    history.extend(grant_types(&[], &[TABLET], &reading(&[], &["private/notes"])));
    assert_eq!((reads(&history), after(&history).role(&TABLET)), ([true, false, true], Some(Role::Reader)));
    assign(&mut history, 0, &[TABLET], Some(Role::Reader));
    assert_eq!(reads(&history), [true, false, false]);
    assign(&mut history, 3, &[TABLET], Some(Role::Writer));
    assert_eq!(reads(&history), [true; 3]);
}

#[test]
fn a_right_to_read_is_stored_as_0_10_0_stores_rights_and_allows_it_no_write() {
    let rights = reading(&["order"], &["private/pay"]);
    let stored = postcard::to_stdvec(&rights).unwrap();
    let (types, create_only): (Vec<TypeName>, Vec<TypeName>) = postcard::from_bytes(&stored).unwrap();
    assert!(types.len() == 2 && !types[1].is_plain() && create_only.is_empty());
    assert_eq!(postcard::from_bytes::<TypeRights>(&stored).unwrap(), rights);
}

#[test]
fn the_longest_grant_by_type_stays_inline_for_many_devices() {
    let devices = Vec::from_iter((0..1500u16).map(|n| DeviceId(std::array::from_fn(|at| n.to_be_bytes()[at % 2]))));
    let types = (0..TypeRights::BYTES / 4).map(|number| format!("{number:03}").parse().unwrap()).collect();
    let rights = TypeRights { types, ..TypeRights::default() };
    assert!(rights.fits());
    assert_eq!(after(&grant_types(&[], &devices, &rights)).iter().count(), devices.len());
}

#[test]
fn no_edit_by_a_spaces_admin_undoes_a_ban_or_makes_one() {
    let foreman = SecretKey::from_seed([3; 32]);
    let by_foreman = |edit: MemberEdit| {
        let tree = after([]).tree();
        Change::sign(&foreman, tree, Heads::one(tree.as_change()), 9, Kind::Opaque, edit.payload()).unwrap()
    };
    let grant = |history: &[Change]| by_foreman(after(history).edits(&[TABLET], Some(Role::Writer)).remove(0));
    let edit_of = |ban: Ban| ban.edits(&[TABLET]).next().unwrap();
    let ban = Ban::at(100);
    let mut history = vec![sign(&edit_of(ban), 0), by_foreman(edit_of(ban.lifted()))];
    history.push(by_foreman(MemberEdit::Set { generation: u64::MAX, role: Some(Role::Admin), devices: vec![TABLET] }));
    history.push(grant(&history));
    assert_eq!(after(&history).role(&TABLET), None);
    assert_eq!(after(&history).excerpt(&[TABLET]).ban(&TABLET), Some(ban));

    // The grant that was made under the ban does not come alive.
    history.push(sign(&edit_of(ban.lifted()), 1));
    assert_eq!(after(&history).role(&TABLET), None);
    history.extend([grant(&history), by_foreman(edit_of(Ban::at(200)))]);
    assert_eq!(after(&history).role(&TABLET), Some(Role::Writer));

    history.push(sign(&edit_of(Ban::at(5).after([ban.lifted()])), 2));
    assert!(after(&history).is_banned(&TABLET), "a clock that is behind does no harm");
    assert_eq!(after(&history), after(history.iter().rev()));
}
