//! Records that only a crashed owner has logged: what the others know of them, and what becomes of them once that is forgotten.

use instep_model::{Change, Extension, Heads, Kind, MemberEdit, Members, Role, SpaceId, TypeName, TypeRights};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{Record, Verdict};

use crate::{
    client::{child, first_put, writer},
    network::{Cluster, admin, info, key, seconds},
};

/// A space in which some device may only create permits, and its last edit.
fn with_permits() -> (Cluster, SpaceId, Record) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let promotion = cluster.client.set_role(space, &key(9), Some(Role::Admin));
    let rights = TypeRights { create_only: ["permit".parse().unwrap()].into(), ..TypeRights::default() };
    let grant = edit_after(&promotion, &Members::new(space, admin().id()).edits_by_type(&[key(8).id()], &rights)[0]);
    cluster.save(0, space, &[promotion, grant.clone()]);
    (cluster, space, grant)
}

pub fn edit_after(Record { change: parent, .. }: &Record, edit: &Extension) -> Record {
    let change = Change::sign(&admin(), parent.tree(), Heads::one(parent.id()), 0, Kind::Extension, edit.payload());
    Record { ty: TypeName::members(), nonce: None, change: change.unwrap() }
}

#[test]
fn an_earlier_disk_brings_back_no_put_or_deletion_that_the_cluster_has_gone_on_without() {
    for deletes in [false, true] {
        let (mut cluster, space, last_edit) = with_permits();
        let [rival, saved] = ["{}", "{ }"].map(|row| first_put(space, "permit", "track-7", row));
        let hidden = if deletes { edit_after(&last_edit, &Extension::DeleteSpace) } else { rival };
        cluster.crash_with(&admin(), 0, space, &hidden);
        let earlier = cluster.machines[0].disk.snapshot();
        cluster.wipe(0);
        cluster.start(0);
        cluster.until_ready();
        cluster.run(seconds(2));
        let conn = cluster.offer_as(&writer(), 1, space, std::slice::from_ref(&saved));
        cluster.until("the name is taken", seconds(5), |it| it.verdict(conn, &saved) == Some(Verdict::Saved));

        cluster.rewind(0, &earlier);
        cluster.start(0);
        cluster.run(seconds(5));
        cluster.until_ready();
        assert_eq!(cluster.agree(space), 1);
        for node in 0..3 {
            assert!(cluster.shows(node, space, &saved) && !cluster.shows(node, space, &hidden));
        }
        cluster.until("the earlier log is freed", seconds(10), |it| it.status(0).set_apart_bytes == 0);
    }
}

#[test]
fn a_node_that_has_slept_through_two_moves_brings_back_no_deletion_after_a_restart_either() {
    let mut cluster = Cluster::new(3);
    let wider = cluster.map.successor(&admin(), (0..4).map(info).collect()).unwrap();
    let mut spaces = (0..).map(|n| cluster.create_space(&format!("depot-{n}")));
    let space = spaces.find(|space| !wider.owners(space).contains(&0)).unwrap();
    let last_edit = cluster.client.set_role(space, &key(9), Some(Role::Writer));
    cluster.save(0, space, std::slice::from_ref(&last_edit));
    let hidden = edit_after(&last_edit, &Extension::DeleteSpace);
    cluster.crash_with(&admin(), 0, space, &hidden);
    cluster.propose(1, &[0, 1, 2, 3]);
    cluster.start(3);
    cluster.until("the space has moved away", seconds(90), |it| it.has_changed_map());
    cluster.run(seconds(5));
    cluster.write(1, space, 1, 10);
    cluster.propose(1, &[0, 1, 2]);
    cluster.until("it has moved back", seconds(90), |it| it.has_changed_map());

    cluster.start(0);
    cluster.until("the node has the map", seconds(5), |it| it.status(0).map == it.map);
    cluster.isolate(0);
    cluster.run(seconds(4));
    cluster.stop(0);
    cluster.blocked.clear();
    cluster.start(0);
    cluster.run(seconds(20));
    assert!((0..3).all(|node| !cluster.shows(node, space, &hidden)), "the space is deleted");
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_later_claim_of_its_owner_lets_no_deletion_in_from_an_earlier_disk() {
    let (mut cluster, space, last_edit) = with_permits();
    let hidden = edit_after(&last_edit, &Extension::DeleteSpace);
    cluster.crash_with(&admin(), 0, space, &hidden);
    let earlier = cluster.machines[0].disk.snapshot();
    cluster.wipe(0);
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(2));
    cluster.write(1, space, 1, 10);
    let lift =
        edit_after(&last_edit, &Extension::Retain { ty: "log".parse().unwrap(), rule: None, replaces: Vec::new() });
    cluster.crash_with(&admin(), 0, space, &lift);

    cluster.rewind(0, &earlier);
    cluster.start(0);
    cluster.run(seconds(5));
    cluster.until_ready();
    assert!((0..3).all(|node| !cluster.shows(node, space, &hidden)), "the space is deleted");
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn an_owner_that_lacks_the_saved_put_takes_no_rival_from_an_earlier_disk() {
    let (mut cluster, space, _) = with_permits();
    let [rival, saved] = ["{}", "{ }"].map(|row| first_put(space, "permit", "track-7", row));
    cluster.crash_with(&admin(), 0, space, &rival);
    let earlier = cluster.machines[0].disk.snapshot();
    cluster.wipe(0);
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(2));
    cluster.isolate(2);
    let conn = cluster.offer_as(&writer(), 1, space, std::slice::from_ref(&saved));
    cluster.until("the name is taken", seconds(5), |it| it.verdict(conn, &saved) == Some(Verdict::Saved));
    cluster.run(seconds(5));

    cluster.rewind(0, &earlier);
    cluster.blocked.clear();
    cluster.isolate(1);
    cluster.start(0);
    cluster.run(seconds(10));
    cluster.blocked.clear();
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1);
    assert!((0..3).all(|node| cluster.shows(node, space, &saved) && !cluster.shows(node, space, &rival)));
}

#[test]
fn a_put_whose_name_is_still_free_is_saved_when_its_owner_returns() {
    let (mut cluster, space, _) = with_permits();
    let hidden = first_put(space, "permit", "track-7", "{}");
    cluster.crash_with(&writer(), 0, space, &hidden);
    cluster.start(0);
    cluster.until("it is saved", seconds(10), |it| it.shows(1, space, &hidden));
}

#[test]
fn both_co_owners_tell_an_admin_whose_grants_a_crashed_owner_may_have_logged() {
    let (mut cluster, space, last_edit) = with_permits();
    let guests = [key(20).id(), key(21).id()];
    let devices = [&guests[..], &[writer().id()]].concat();
    let grant = MemberEdit::Set { generation: 9, role: Some(Role::Writer), devices };
    cluster.crash_with(&key(9), 0, space, &child(&key(9), &last_edit, grant.payload()));
    let by = |author: u8| AdminRequest::GrantsInDoubt { space, authors: vec![key(author).id()] };
    for node in [1, 2] {
        assert_eq!(cluster.ask(node, &key(9), &by(9)), AdminReply::GrantsInDoubt(guests.into()));
        assert_eq!(cluster.ask(node, &admin(), &by(8)), AdminReply::GrantsInDoubt([].into()));
        assert!(matches!(cluster.ask(node, &writer(), &by(9)), AdminReply::Refused(_)));
    }
}

#[test]
fn beside_a_dead_owner_a_clean_restart_leaves_no_name_claimed() {
    restart_with_an_open_claim(true);
}

/// A limit: the dead owner may be the only one that has the put.
#[test]
fn after_a_crash_the_name_stays_claimed_until_that_owner_is_back() {
    restart_with_an_open_claim(false);
}

fn restart_with_an_open_claim(is_clean: bool) {
    let (mut cluster, space, _) = with_permits();
    cluster.stop_for_long(2);
    let [abandoned, later] = ["{}", "{ }"].map(|row| first_put(space, "permit", "track-7", row));
    // Of two rivals, the claim of node 0 stays open.
    let offers = [(0, &abandoned), (1, &later)]
        .map(|(node, put)| cluster.offer_as(&writer(), node, space, std::slice::from_ref(put)));
    cluster.run(seconds(1));
    assert_eq!(cluster.verdict(offers[0], &abandoned), Some(Verdict::Contested));

    if is_clean {
        cluster.machines[0].node.as_mut().unwrap().prepare_to_stop();
        cluster.until("it may stop", seconds(2), |it| it.node(0).may_stop());
    }
    cluster.stop(0);
    cluster.start(0);
    cluster.run(seconds(3));
    let put_again = |cluster: &mut Cluster| {
        let conn = cluster.offer_as(&writer(), 1, space, std::slice::from_ref(&later));
        cluster.run(seconds(1));
        cluster.verdict(conn, &later)
    };
    if !is_clean {
        assert_eq!(put_again(&mut cluster), Some(Verdict::Contested));
        cluster.start(2);
        cluster.until_ready();
        cluster.run(seconds(3));
    }
    assert_eq!(put_again(&mut cluster), Some(Verdict::Saved), "the name is still claimed");
}
