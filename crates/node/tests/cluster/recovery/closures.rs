//! Two owners that lose data together, and restores across changes of map.

use instep_disk::SimDisk;
use instep_model::{Change, ClusterMap, Digest, Heads, Kind, MemberEdit, Members, NodeInfo, Role, Root, SpaceId};
use instep_node::AdminRequest;
use instep_wire::{End, Record, Refusal, Verdict};

use crate::{
    client::{child, first, writer},
    network::{Cluster, admin, info, key, seconds},
};

impl Cluster {
    pub(super) fn back_up(&mut self) -> Vec<SimDisk> {
        self.run(seconds(2));
        self.machines.iter().map(|machine| machine.disk.snapshot()).collect()
    }

    /// Stops all these nodes, and then starts each with the flag on its backup, or on an empty disk if it has none.
    pub(super) fn restore(&mut self, nodes: &[usize], backups: &[SimDisk]) {
        for node in nodes {
            self.rewind(*node, backups.get(*node).unwrap_or(&SimDisk::new(0)));
        }
        for node in nodes {
            self.machines[*node].config.recover = true;
            self.start(*node);
        }
    }

    /// Writes a history, which the backups of nodes 0 and 1 have only between them. Also gives the space's digest.
    pub(super) fn damaged_backups_of_one_history(&mut self, space: SpaceId) -> (Vec<SimDisk>, Digest) {
        let mut history = vec![self.client.create(&writer(), space, 1000)];
        for _ in 0..100 {
            history.push(self.client.edit(history.last().unwrap(), 1000));
        }
        for change in &history {
            self.save(0, space, std::slice::from_ref(change));
        }
        let (backups, digest) = (self.back_up(), self.node(0).space(space).unwrap().digest);
        for eighths in 1..8 {
            damage_log(&backups[eighths as usize % 2], eighths);
        }
        (backups, digest)
    }

    pub(super) fn grow_to(&mut self, count: usize) {
        for new in self.machines.len()..count {
            self.propose(0, &Vec::from_iter(0..=new));
            self.start(new);
            self.until_changed();
        }
    }

    #[track_caller]
    pub(super) fn assert_closed(&mut self, space: SpaceId) {
        let change = [self.client.create(&writer(), space, 10)];
        for node in self.owners(space) {
            assert_eq!(self.read(node, space), Err(End::Closed));
            assert_eq!(self.decide(node, space, &change), [Verdict::Unavailable]);
        }
    }
}

/// Flips a byte so many eighths of the way into the log.
pub(super) fn damage_log(backup: &SimDisk, eighths: u64) {
    let store = instep_store::Store::open(backup.snapshot().shared(), instep_store::Config::node(0)).unwrap();
    let (log, _) = backup.files().into_iter().find(|(path, _)| path.starts_with("store/log/")).unwrap();
    backup.flip_byte(&log, store.log_end() * eighths / 8);
}

#[test]
fn two_owners_that_lose_data_beside_a_stale_third_close_the_space_with_or_without_the_flag() {
    for how in ["restored", "rolled back", "wiped"] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let backups = cluster.back_up();
        cluster.write(0, space, 1, 10);
        cluster.run(seconds(2));
        let stream = cluster.subscribe(2, space);
        cluster.run(seconds(1));
        cluster.isolate(2);
        let revocation = cluster.client.set_role(space, &writer(), None);
        cluster.save(0, space, &[revocation]);
        for (node, backup) in backups[..2].iter().enumerate() {
            cluster.rewind(node, backup);
        }
        for node in (0..2).filter(|_| how == "wiped") {
            cluster.wipe(node);
        }
        for node in 0..2 {
            cluster.machines[node].config.recover = how == "restored";
        }
        for node in 0..2 {
            cluster.start(node);
        }
        cluster.blocked.clear();
        cluster.until_ready();
        assert_eq!(cluster.client.streams[&stream], Err(End::Unavailable), "{how}");
        cluster.assert_closed(space);
        cluster.open();
        assert_eq!(cluster.read(2, space), Ok(1));
    }
}

#[test]
fn two_restored_nodes_that_first_meet_under_their_backups_map_close_what_a_later_map_gives_them_too() {
    let mut cluster = Cluster::new(4);
    let spaces = cluster.fill(16, 1);
    let backups = cluster.back_up();
    cluster.propose(0, &[0, 1, 2]);
    cluster.until_changed();
    for node in 2..4 {
        cluster.stop(node);
    }
    cluster.restore(&[0, 1], &backups);
    cluster.run(seconds(3));
    let seen = cluster.status(0).closure.losses().collect();
    cluster.start(2);
    cluster.until_ready();
    cluster.ask(2, &admin(), &AdminRequest::Open(seen));
    cluster.run(seconds(1));
    for space in spaces {
        cluster.assert_closed(space);
    }
}

#[test]
fn owners_that_lose_data_in_turn_close_nothing_and_nor_do_new_nodes_after_them() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(8, 2);
    let backups = cluster.back_up();
    for node in 0..3 {
        // The restored node remembers a boot that the wiped one has never heard of.
        cluster.stop(node);
        cluster.start(node);
        cluster.until_ready();
        cluster.run(seconds(2));
        cluster.wipe(node);
        cluster.start(node);
        cluster.until_ready();
        cluster.stop(node);
        cluster.restore(&[(node + 1) % 3], &backups);
        cluster.start(node);
        cluster.until_ready();
    }
    cluster.grow_to(5);
    for space in spaces {
        assert_eq!(cluster.read(cluster.owners(space)[0], space), Ok(2));
    }
}

#[test]
fn two_nodes_that_crash_hundreds_of_times_before_they_meet_a_peer_close_nothing() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    for node in [0, 1].repeat(600) {
        cluster.stop(node);
        cluster.start(node);
    }
    cluster.until_ready();
    cluster.write(0, space, 1, 10);
}

/// Four of five nodes have started, and have a space.
fn young_cluster() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::cold(5, 0);
    for node in 0..4 {
        cluster.start(node);
    }
    cluster.run(seconds(2));
    let is_theirs = |name: &String| cluster.owners(SpaceId::named(&admin().id(), name)).iter().all(|it| *it < 3);
    let name = (0..).map(|number| format!("site{number}")).find(is_theirs).unwrap();
    let space = cluster.create_space(&name);
    cluster.run(seconds(2));
    (cluster, space)
}

#[test]
fn one_lost_disk_closes_nothing_in_a_cluster_whose_last_node_has_yet_to_start() {
    let (mut cluster, space) = young_cluster();
    cluster.wipe(0);
    cluster.start(0);
    cluster.run(seconds(2));
    cluster.write(0, space, 1, 10);
    cluster.start(4);
    cluster.until_ready();
    assert!((0..5).all(|node| cluster.status(node).closure.is_empty()));
}

#[test]
fn two_lost_disks_close_a_young_cluster_although_one_of_the_two_meets_nobody_who_remembers_it() {
    let (mut cluster, space) = young_cluster();
    cluster.isolate(2);
    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, &[revocation]);
    for node in 0..2 {
        cluster.wipe(node);
    }
    cluster.blocked.clear();
    for node in 2..4 {
        cluster.cut(1, node);
    }
    for node in 0..2 {
        cluster.start(node);
    }
    cluster.run(seconds(5));
    cluster.assert_closed(space);
}

#[test]
fn a_space_stays_closed_when_all_its_owners_are_replaced() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    cluster.restore(&[0, 1, 2], &backups);
    cluster.until_ready();
    for new in 3..6 {
        cluster.propose(new - 1, &[new - 2, new - 1, new]);
        cluster.start(new);
        cluster.until_changed();
        cluster.assert_closed(space);
    }
    assert!(
        (0..6).all(|node| cluster.status(node).kept_spaces.is_empty()),
        "an orderly change has left a space behind"
    );
    cluster.open();
    cluster.write(5, space, 1, 10);
}

#[test]
fn giving_up_the_peer_that_a_restored_node_waits_for_closes_their_spaces() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    cluster.stop(1);
    cluster.restore(&[0], &backups);
    cluster.map = cluster.map.successor(&admin(), [0, 2, 3].map(info).into()).unwrap();
    let new = cluster.add_machine();
    cluster.start(new);
    cluster.ask(0, &admin(), &AdminRequest::ProposeAcceptingLoss(cluster.map.clone()));
    cluster.until_changed();
    cluster.assert_closed(space);
}

#[test]
fn giving_up_a_peer_closes_their_spaces_although_the_loss_of_the_node_that_waits_shows_only_later() {
    for how in ["wiped", "rolled back", "restarted"] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let backups = cluster.back_up();
        cluster.write(0, space, 1, 10);
        cluster.run(seconds(2));
        for node in 0..3 {
            cluster.stop(node);
        }
        match how {
            "wiped" => cluster.wipe(0),
            "rolled back" => cluster.rewind(0, &backups[0]),
            _ => {}
        }
        cluster.start(0);
        cluster.map = cluster.map.successor(&admin(), [0, 2, 3].map(info).into()).unwrap();
        cluster.ask(0, &admin(), &AdminRequest::ProposeAcceptingLoss(cluster.map.clone()));
        cluster.run(seconds(10));
        let new = cluster.add_machine();
        for node in [2, new] {
            cluster.start(node);
        }
        cluster.until_changed();
        assert_eq!(cluster.read(2, space).is_ok(), how == "restarted", "{how}");
    }
}

#[test]
fn opening_does_not_cover_a_loss_that_came_after_the_operator_looked() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    cluster.restore(&[0, 1, 2], &backups);
    cluster.until_ready();
    let seen = cluster.status(0).closure.losses().collect();
    cluster.restore(&[0, 1], &backups);
    cluster.until_ready();
    cluster.ask(2, &admin(), &AdminRequest::Open(seen));
    cluster.run(seconds(1));
    cluster.assert_closed(space);
}

#[test]
fn a_space_that_a_device_brings_back_is_closed_and_listed() {
    let mut cluster = Cluster::new(3);
    let (other, space) = (cluster.create_space("yard"), SpaceId::named(&admin().id(), "depot"));
    let create = MemberEdit::Create { name: "depot".into() }.payload();
    let created = first(&admin(), &Root::members(space, admin().id()), create);
    let grant = MemberEdit::Set { generation: 1, role: Some(Role::Writer), devices: vec![writer().id()] };
    let granted = child(&admin(), &created, grant.payload());
    cluster.offer_as(&writer(), 0, space, &[created, granted]);
    cluster.until("it is listed", seconds(1), |it| (0..3).all(|node| it.node(node).space(space).is_some()));
    cluster.assert_closed(space);
    cluster.write(1, other, 1, 10);
    cluster.open();
    cluster.write(1, space, 1, 10);
}

#[test]
fn the_spaces_that_a_late_backup_brings_back_are_closed_and_no_others() {
    for how in ["before the opening", "after it", "created again", "never closed"] {
        let mut cluster = Cluster::new(3);
        let kept = cluster.create_space("yard");
        let early = cluster.back_up();
        let lost = cluster.create_space("depot");
        cluster.write(0, lost, 2, 10);
        let late = cluster.back_up();
        if how == "never closed" {
            for node in 0..3 {
                cluster.wipe(node);
            }
            for node in 0..3 {
                cluster.start(node);
            }
        } else {
            cluster.restore(&[0, 1, 2], &early);
        }
        cluster.until_ready();
        cluster.run(seconds(2));
        let open = AdminRequest::Open(cluster.status(0).closure.losses().collect());
        if how != "before the opening" {
            cluster.ask(0, &admin(), &open);
        }
        if how == "created again" {
            let (root, edit) = (Root::members(lost, admin().id()), MemberEdit::Create { name: "depot".into() });
            let parents = Heads::one(root.id().as_change());
            let change = Change::sign(&admin(), root.id(), parents, 77, Kind::Opaque, edit.payload()).unwrap();
            cluster.save(0, lost, &[Record { ty: root.ty, nonce: Some(root.nonce), change }]);
        }
        cluster.restore(&[1], &late);
        cluster.until_ready();
        cluster.ask(0, &admin(), &open);
        assert_eq!(cluster.agree(lost), 2);
        cluster.assert_closed(lost);
        assert_eq!(cluster.read(0, kept).is_ok(), matches!(how, "after it" | "created again"), "{how}");
        cluster.open();
        cluster.write(0, lost, 1, 10);
    }
}

/// Loses every disk, with or without a closure, and leaves the cluster open with no more than `early` has.
fn restore_and_open(cluster: &mut Cluster, early: Option<&[SimDisk]>) {
    if let Some(backups) = early {
        cluster.restore(&[0, 1, 2], backups);
    } else {
        for node in 0..3 {
            cluster.wipe(node);
        }
        for node in 0..3 {
            cluster.start(node);
        }
    }
    cluster.until_ready();
    cluster.run(seconds(2));
    cluster.open();
}

#[test]
fn a_space_that_the_salvage_of_a_late_backup_brings_back_is_closed() {
    for was_closed in [true, false] {
        let mut cluster = Cluster::new(3);
        let kept = cluster.create_space("yard");
        cluster.write(0, kept, 100, 1000);
        let early = cluster.back_up();
        let lost = cluster.create_space("depot");
        cluster.write(0, lost, 2, 10);
        let late = cluster.back_up();
        restore_and_open(&mut cluster, was_closed.then_some(&early));
        damage_log(&late[1], 4);
        instep_node::verify(late[1].shared()).unwrap();
        cluster.restore(&[1], &late);
        cluster.until_ready();
        cluster.run(seconds(2));
        assert_eq!(cluster.agree(lost), 2);
        cluster.assert_closed(lost);
        assert_eq!(cluster.read(0, kept).is_ok(), was_closed);
    }
}

#[test]
fn the_late_backup_of_a_node_in_the_map_brings_back_the_spaces_that_have_moved() {
    for how in ["sound", "never closed", "damaged", "set apart", "restarted", "during a change"] {
        let mut cluster = Cluster::new(3);
        let other = cluster.create_space("other");
        cluster.write(1, other, 100, 1000);
        let spaces = cluster.fill(16, 2);
        let early = cluster.back_up();
        let (written, idle) = spaces.split_at(12);
        for space in written {
            _ = cluster.write(0, *space, 3, 10);
        }
        let late = cluster.back_up();
        restore_and_open(&mut cluster, (how != "never closed").then_some(&early));
        cluster.grow_to(5);
        let is_damaged = matches!(how, "damaged" | "set apart");
        if is_damaged {
            damage_log(&late[1], 1);
        }
        if how == "set apart" {
            instep_node::verify(late[1].shared()).unwrap();
        } else if how == "during a change" {
            cluster.propose(0, &[0, 1, 2, 3, 4, 5]);
            cluster.run(seconds(1));
        }
        cluster.restore(&[1], &late);
        cluster.run(seconds(5));
        if how == "restarted" {
            assert!(!cluster.status(1).has_loss);
            cluster.stop(1);
            cluster.start(1);
        } else if how == "during a change" {
            cluster.start(5);
        }
        cluster.until_changed();
        let has_moved = |it: &Cluster, space: &SpaceId| !it.owners(*space).contains(&1);
        assert!([written, idle].iter().all(|some| some.iter().any(|space| has_moved(&cluster, space))));
        let closure = cluster.status(0).closure;
        assert!(how == "never closed" || idle.iter().all(|space| !closure.closes(space)), "{how}");
        // No opening and no change of map takes them away.
        let kept = Vec::from_iter(written.iter().copied().filter(|space| has_moved(&cluster, space)));
        cluster.open();
        cluster.grow_to(7);
        cluster.restore_kept_spaces();
        for space in written {
            assert_eq!(cluster.agree(*space), 5, "{how}");
        }
        for space in idle {
            assert_eq!(cluster.agree(*space), 2, "{how}");
        }
        for space in written {
            // What it has passed on since its return, it has freed too.
            if kept.contains(space) || !has_moved(&cluster, space) {
                cluster.assert_closed(*space);
            }
        }
    }
}

#[test]
fn a_backup_that_has_seen_the_opening_or_adds_nothing_closes_nothing() {
    let mut cluster = Cluster::new(3);
    cluster.fill(16, 2);
    let before = cluster.back_up();
    restore_and_open(&mut cluster, Some(&before));
    let after = cluster.back_up();
    cluster.grow_to(5);
    for (backups, is_late) in [(after, false), (before, true)] {
        cluster.restore(&[1], &backups);
        cluster.until_ready();
        assert_eq!(!cluster.status(1).kept_spaces.is_empty(), is_late);
        assert!((0..5).all(|node| cluster.status(node).closure.is_empty()));
    }
}

#[test]
fn one_restored_node_beside_one_that_is_behind_closes_nothing_in_a_cluster_that_was_once_restored() {
    let mut cluster = Cluster::new(3);
    let backups = cluster.back_up();
    restore_and_open(&mut cluster, Some(&backups));
    cluster.stop(2);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    cluster.restore(&[1], &backups);
    cluster.cut(0, 2);
    cluster.start(2);
    cluster.run(seconds(2));
    cluster.blocked.clear();
    cluster.until_ready();
    assert!(cluster.status(2).closure.is_empty());
    cluster.write(2, space, 1, 10);
}

#[test]
fn a_backup_shows_an_empty_start_of_all_nodes_although_it_has_lost_its_ledger() {
    for (has_flag, is_late) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let backups = cluster.back_up();
        for name in ["ledger-0", "ledger-1"] {
            backups[1].shared().remove(name).unwrap();
        }
        if is_late {
            restore_and_open(&mut cluster, None);
        } else {
            for node in [0, 2] {
                cluster.wipe(node);
            }
            for node in [0, 2] {
                cluster.start(node);
            }
        }
        cluster.rewind(1, &backups[1]);
        cluster.machines[1].config.recover = has_flag;
        cluster.start(1);
        cluster.until_ready();
        cluster.assert_closed(space);
    }
}

#[test]
fn a_node_that_loses_its_ledger_beside_a_returning_one_closes_nothing() {
    let mut cluster = Cluster::new(3);
    cluster.create_space("depot");
    cluster.stop(2);
    cluster.create_space("yard");
    let backups = cluster.back_up();
    for name in ["ledger-0", "ledger-1"] {
        backups[1].shared().remove(name).unwrap();
    }
    cluster.rewind(1, &backups[1]);
    cluster.start(1);
    cluster.run(seconds(2));
    cluster.stop(0);
    cluster.start(2);
    cluster.run(seconds(2));
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(2));
    assert!((0..3).all(|node| cluster.status(node).closed_spaces == 0), "one node's damage has closed a space");
}

#[test]
fn a_backup_shows_an_empty_start_of_all_nodes_even_if_they_have_been_wiped_again_in_turn() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    restore_and_open(&mut cluster, None);
    for node in [0, 2] {
        cluster.wipe(node);
        cluster.start(node);
        cluster.until_ready();
        cluster.run(seconds(2));
    }
    cluster.restore(&[1], &backups);
    cluster.until_ready();
    cluster.assert_closed(space);
}

#[test]
fn a_cluster_opens_although_hundreds_of_spaces_have_come_back() {
    let mut cluster = Cluster::new(3);
    let early = cluster.back_up();
    for number in 0..450 {
        _ = cluster.create_space(&format!("site{number}"));
    }
    let late = cluster.back_up();
    for (nodes, backups) in [(&[0, 1, 2][..], early), (&[1], late)] {
        cluster.restore(nodes, &backups);
        cluster.until_ready();
        assert!(!cluster.status(0).closure.is_empty());
        cluster.open();
    }
}

#[test]
fn a_lost_space_that_was_created_again_closes_when_a_device_brings_back_its_members_unless_those_were_checked() {
    for (time_ms, closes) in [(2, true), (Members::CHECKED_CREATION, false)] {
        let (mut cluster, space) = (Cluster::new(3), SpaceId::named(&admin().id(), "depot"));
        let root = Root::members(space, admin().id());
        let create = |time_ms| {
            let (parents, edit) = (Heads::one(root.id().as_change()), MemberEdit::Create { name: "depot".into() });
            let change = Change::sign(&admin(), root.id(), parents, time_ms, Kind::Opaque, edit.payload()).unwrap();
            Record { ty: root.ty.clone(), nonce: Some(root.nonce), change }
        };
        cluster.save(0, space, &[create(time_ms)]);
        let grant = MemberEdit::Set { generation: 1, role: Some(Role::Writer), devices: vec![writer().id()] };
        cluster.offer_as(&writer(), 0, space, &[create(1), child(&admin(), &create(1), grant.payload())]);
        cluster.run(seconds(1));
        if closes {
            cluster.assert_closed(space);
            cluster.open();
        }
        cluster.write(1, space, 1, 10);
    }
}

#[test]
fn a_former_admins_edit_is_taken_only_under_a_present_admins() {
    let mut cluster = Cluster::new(3);
    let (space, foreman) = (cluster.create_space("depot"), key(102));
    let promotion = cluster.client.set_role(space, &foreman, Some(Role::Admin));
    let hire = |generation| MemberEdit::Set { generation, role: Some(Role::Admin), devices: vec![key(103).id()] };
    let lost = child(&foreman, &promotion, hire(3).payload());
    let forged = child(&foreman, &promotion, hire(4).payload());
    cluster.save(0, space, &[promotion]);
    // While it is an admin, it cannot vouch for what it will offer once it is none.
    assert_eq!(cluster.decide(0, space, &[child(&foreman, &forged, hire(5).payload())]), [Verdict::ParentMissing]);
    let revocation = cluster.client.set_role(space, &foreman, None);
    cluster.save(0, space, &[revocation]);
    let refused = Verdict::Refused(Refusal::NotPermitted);
    assert_eq!(cluster.decide(0, space, &[lost.clone(), forged.clone()]), [refused; 2]);
    let later = child(&admin(), &lost, MemberEdit::Set { generation: 6, role: None, devices: Vec::new() }.payload());
    assert_eq!(cluster.decide(0, space, &[lost, later, forged]), [Verdict::Saved, Verdict::Saved, refused]);
}

#[test]
fn backups_from_before_and_after_changes_of_map_bring_back_every_space_with_its_payloads() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(40, 5);
    let mut backups = cluster.back_up();
    cluster.grow_to(7);
    assert!(spaces.iter().any(|space| cluster.owners(*space).iter().all(|owner| *owner >= 3)));
    backups[0] = cluster.back_up().remove(0);
    for node in 0..7 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    cluster.restore(&Vec::from_iter(0..7), &backups);
    cluster.until_ready();
    cluster.restore_kept_spaces();
    cluster.open();
    cluster.grow_to(8);
    cluster.assert_placed(&spaces, 5);
}

/// Also gives backups in which only node 1 has some of the spaces that it has lost, and is about to get back.
/// The first quarter of its log has none of them.
fn shrinking_cluster() -> (Cluster, Vec<SpaceId>, Vec<SimDisk>) {
    let mut cluster = Cluster::new(3);
    let other = cluster.create_space("other");
    cluster.write(1, other, 100, 1000);
    let spaces = cluster.fill(40, 5);
    let mut backups = cluster.back_up();
    cluster.grow_to(6);
    cluster.isolate(5);
    cluster.propose(0, &[0, 1, 2, 3, 4]);
    cluster.until("it is chosen", seconds(1), |it| it.status(0).transition.is_some());
    backups[0] = cluster.machines[0].disk.snapshot();
    backups[2] = SimDisk::new(0);
    cluster.blocked.clear();
    (cluster, spaces, backups)
}

#[test]
fn a_restored_node_keeps_a_space_that_a_change_under_way_gives_back_to_it() {
    let (mut cluster, spaces, backups) = shrinking_cluster();
    cluster.restore(&Vec::from_iter(0..6), &backups);
    cluster.until_changed();
    cluster.restore_kept_spaces();
    for space in spaces {
        assert_eq!(cluster.agree(space), 5);
    }
}

#[test]
fn a_damaged_backup_keeps_a_space_that_a_change_under_way_gives_back_to_its_node() {
    // Without `verify`, the node finds the damage only after it has taken up the change.
    for is_verified in [true, false] {
        let (mut cluster, spaces, backups) = shrinking_cluster();
        damage_log(&backups[1], 1);
        if is_verified {
            instep_node::verify(backups[1].shared()).unwrap();
        }
        cluster.restore(&Vec::from_iter(0..6), &backups);
        cluster.until_changed();
        cluster.restore_kept_spaces();
        for space in spaces {
            assert_eq!(cluster.agree(space), 5);
        }
    }
}

#[test]
fn the_nodes_of_a_lost_map_leave_a_restored_cluster_that_has_begun_an_era() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(40, 2);
    let (backups, restored) = (cluster.back_up(), cluster.map.clone());
    cluster.grow_to(6);
    for node in 3..6 {
        cluster.stop(node);
    }
    cluster.restore(&[0, 1, 2], &backups);
    cluster.map = restored.begin_era(&admin(), 0, 0).unwrap();
    cluster.until_ready();
    cluster.ask(0, &admin(), &AdminRequest::Propose(cluster.map.clone()));
    cluster.until_changed();
    cluster.open();
    for space in &spaces {
        _ = cluster.write(0, *space, 1, 10);
    }
    for node in 3..6 {
        cluster.start(node);
    }
    cluster.until("they have left", seconds(5), |it| (3..6).all(|node| it.status(node).removed));
    assert!(cluster.has_changed_map());
    for space in spaces {
        assert_eq!(cluster.read(1, space), Ok(3));
    }
}

/// Four nodes, of which the first two share a zone, and so no space.
pub(crate) fn with_two_in_one_zone() -> Cluster {
    let mut cluster = Cluster::cold(4, 0);
    let zoned = |node: usize| NodeInfo { zone: ["east", "east", "west", ""][node].into(), ..info(node) };
    cluster.map = ClusterMap::new(&admin(), (0..4).map(zoned).collect()).unwrap();
    for node in 0..4 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    for node in 0..4 {
        cluster.start(node);
    }
    cluster.until_ready();
    cluster
}

#[test]
fn the_nodes_of_one_zone_share_no_space_and_are_restored_together_with_nothing_closed() {
    let mut cluster = with_two_in_one_zone();
    let backups = cluster.back_up();
    for (restored, closes) in [([0, 1], false), ([1, 2], true)] {
        cluster.restore(&restored, &backups);
        cluster.until_ready();
        assert_eq!(cluster.status(3).closure.is_empty(), !closes);
    }
}

#[test]
fn nodes_of_a_lost_map_that_return_before_the_cluster_is_opened_lose_nothing_of_either_side() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(40, 2);
    let (backups, restored) = (cluster.back_up(), cluster.map.clone());
    cluster.grow_to(6);
    let is_apart = |it: &Cluster, space: &SpaceId| it.owners(*space).iter().any(|owner| *owner >= 3);
    let later = Vec::from_iter(spaces.iter().copied().filter(|space| is_apart(&cluster, space)));
    for space in &later {
        _ = cluster.write(cluster.owners(*space)[0], *space, 1, 10);
    }
    cluster.run(seconds(2));
    for node in 3..6 {
        cluster.stop(node);
    }
    cluster.restore(&[0, 1, 2], &backups);
    cluster.until("they are ready", seconds(10), |it| (0..3).all(|node| it.status(node).ready));
    assert_eq!(cluster.status(0).map, restored);
    for node in 3..6 {
        cluster.start(node);
    }
    cluster.until("they have the later map", seconds(10), Cluster::has_changed_map);
    cluster.until_ready();
    cluster.open();
    for space in &spaces {
        assert_eq!(cluster.agree(*space), 2 + u64::from(later.contains(space)));
    }
}

/// A limit: to nodes that are cut off, the others are only down.
#[test]
fn what_nodes_of_a_lost_map_save_apart_is_restored_from_their_folders() {
    let mut cluster = Cluster::new(3);
    let spaces = cluster.fill(40, 2);
    let backups = cluster.back_up();
    cluster.grow_to(6);
    let apart = *spaces.iter().find(|space| cluster.owners(**space).iter().all(|owner| *owner >= 3)).unwrap();
    for old in 0..3 {
        for new in 3..6 {
            cluster.cut(old, new);
        }
    }
    cluster.restore(&[0, 1, 2], &backups);
    cluster.until("they are ready", seconds(10), |it| (0..3).all(|node| it.status(node).ready));
    let open = AdminRequest::Open(cluster.status(0).closure.losses().collect());
    cluster.ask(0, &admin(), &open);
    let change = [cluster.client.create(&writer(), apart, 10)];
    cluster.save(3, apart, &change);
    for node in 3..6 {
        cluster.stop(node);
    }
    assert!(!cluster.shows(0, apart, &change[0]));
    cluster.map = cluster.status(0).map;
    cluster.restore_from(&[cluster.machines[3].disk.clone()]);
    cluster.open();
    assert!((0..3).all(|node| cluster.shows(node, apart, &change[0])));
}

/// A limit: without the flag, every bit on the three disks is as it would be after a power cut.
#[test]
fn snapshots_that_are_all_rolled_back_keep_a_revoked_device_out_once_they_are_started_with_the_flag() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let backups = cluster.back_up();
    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, &[revocation]);
    for (node, backup) in backups[..3].iter().enumerate() {
        cluster.rewind(node, backup);
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    assert!(cluster.read(0, space).is_ok());
    let folders = cluster.back_up();
    cluster.restore(&[0, 1, 2], &folders);
    cluster.until_ready();
    assert!((0..3).all(|node| cluster.read(node, space) == Err(End::Closed)), "a revoked device is served");
}

#[test]
fn a_node_in_the_map_keeps_its_damaged_log_until_a_later_backup_has_brought_the_parents_of_its_changes() {
    for moves_first in [true, false] {
        let mut cluster = Cluster::new(3);
        let seven = ClusterMap::new(&admin(), (0..7).map(info).collect()).unwrap();
        let owners = |name: &String| seven.owners(&SpaceId::named(&admin().id(), name));
        let moves = |name: &String| owners(name).iter().all(|owner| (2..6).contains(owner));
        let space = cluster.create_space(&(0..).map(|number| format!("s{number}")).find(moves).unwrap());
        let (mut backups, digest) = cluster.damaged_backups_of_one_history(space);
        let late = backups.remove(1);
        backups.truncate(1);
        if moves_first {
            cluster.grow_to(7);
            // Node 6 has the newest map, and not the space.
            backups.extend((1..6).map(SimDisk::new).chain(cluster.back_up().pop()));
        }
        cluster.restore(&cluster.live(), &backups);
        let says_so = |it: &Cluster| it.status(0).damaged_trees == 1 || it.status(0).kept_spaces == [space];
        cluster.until("it says what it keeps", seconds(20), says_so);
        cluster.until_ready();
        cluster.open();
        cluster.grow_to(7);
        cluster.stop(0);
        cluster.start(0);
        cluster.until_ready();
        cluster.run(seconds(3));
        cluster.restore_from(&[cluster.machines[0].disk.clone(), late]);
        assert_eq!(cluster.node(cluster.owners(space)[0]).space(space).unwrap().digest, digest, "a part is lost");
    }
}
