//! Saving keeps up while other work takes most of the nodes' time.

use std::{collections::VecDeque, time::Duration};

use instep_model::SpaceId;
use instep_wire::{End, Verdict};

use crate::{
    client::writer,
    network::{Cluster, STEP, seconds},
};

/// Offers node 0 four changes a millisecond in the first space, and one in each of the others in turn. Returns the
/// longest wait for a save.
fn longest_save(cluster: &mut Cluster, spaces: &[SpaceId], time: Duration) -> Duration {
    let (end, mut open, mut longest) = (cluster.now + time, VecDeque::new(), Duration::ZERO);
    let mut others = spaces[1..].iter().cycle();
    while cluster.now < end || !open.is_empty() {
        let offers = [Some((&spaces[0], 4)), others.next().zip(Some(1))];
        for (space, count) in offers.into_iter().flatten().take(if cluster.now < end { 2 } else { 0 }) {
            let mut records: Vec<_> = (0..count).map(|_| cluster.client.create(&writer(), *space, 10)).collect();
            open.push_back((cluster.offer(0, *space, &records), records.remove(0), cluster.now));
        }
        cluster.run(STEP);
        while let Some((conn, record, since)) = open.pop_front_if(|(conn, it, _)| cluster.verdict(*conn, it).is_some())
        {
            assert_eq!(cluster.verdict(conn, &record), Some(Verdict::Saved));
            longest = longest.max(cluster.now - since);
            cluster.close(conn);
        }
        assert!(cluster.now < end + seconds(20), "some offers get no verdict");
    }
    longest
}

fn spaces(cluster: &mut Cluster, count: usize) -> Vec<SpaceId> {
    (0..count).map(|number| cluster.create_space(&format!("depot {number}"))).collect()
}

#[test]
fn a_busy_space_among_many_keeps_up_although_turns_are_rare() {
    let mut cluster = Cluster::new(3);
    let spaces = spaces(&mut cluster, 20);
    for machine in &mut cluster.machines {
        machine.turn_gap = 30 * STEP;
    }
    let longest = longest_save(&mut cluster, &spaces, seconds(2));
    assert!(longest < 400 * STEP, "{longest:?}");
}

#[test]
fn spaces_take_turns_when_more_wait_than_a_turn_serves() {
    let mut cluster = Cluster::new(3);
    let spaces = spaces(&mut cluster, 30);
    for machine in &mut cluster.machines {
        machine.turn_gap = 2 * STEP;
    }
    let offer = |(_, space): (u8, &SpaceId)| {
        let mut records: Vec<_> = (0..32).map(|_| cluster.client.create(&writer(), *space, 10)).collect();
        (cluster.offer(0, *space, &records), records.remove(0))
    };
    let offers: Vec<_> = (0..6).flat_map(|nth| spaces.iter().map(move |space| (nth, space))).map(offer).collect();
    let is_saved = |cluster: &Cluster, (conn, record): &(_, _)| cluster.verdict(*conn, record) == Some(Verdict::Saved);
    let (firsts, lasts) = (&offers[..30], &offers[150..]);
    cluster.until("a last offer is saved", seconds(5), |cluster| lasts.iter().any(|it| is_saved(cluster, it)));
    assert!(firsts.iter().all(|it| is_saved(&cluster, it)));
    for space in &spaces {
        assert_eq!(cluster.agree(*space), 6 * 32);
    }
}

#[test]
fn owners_that_all_take_writes_pass_few_of_each_others_changes_on() {
    let mut cluster = Cluster::new(6);
    let spaces = spaces(&mut cluster, 12);
    let shipped = |it: &Cluster| (0..6).map(|node| it.status(node).counters.shipped_bytes).sum::<u64>();
    let (before, mut offered) = (shipped(&cluster), Vec::new());
    for step in 0..300 {
        for space in &spaces {
            let record = cluster.client.create(&writer(), *space, 100);
            record.encode(&mut offered);
            cluster.offer(cluster.owners(*space)[step % 3], *space, &[record]);
        }
        cluster.run(STEP);
    }
    for space in &spaces {
        assert_eq!(cluster.agree(*space), 300);
    }
    let copies = (shipped(&cluster) - before) as f64 / offered.len() as f64;
    assert!(copies < 3.0, "each change was shipped {copies} times");
}

#[test]
fn a_peer_that_is_far_behind_delays_no_save() {
    for wiped in [false, true] {
        let mut cluster = Cluster::new(3);
        // The pledges end once the peer is back, however far behind it is. That wait is not what is measured.
        for machine in &mut cluster.machines {
            machine.has_instant_ledger = true;
        }
        let spaces = spaces(&mut cluster, 3);
        cluster.stop_for_long(2);
        cluster.write(1, spaces[0], 5000, 2000);
        // Restarts leave the missed changes on the disks alone.
        for node in 0..2 {
            cluster.stop(node);
        }
        for node in 0..2 {
            cluster.start(node);
        }
        cluster.until_ready();
        let usual = longest_save(&mut cluster, &spaces, 300 * STEP);
        if wiped {
            cluster.wipe(2);
        }
        cluster.machines[2].turn_gap = 100 * STEP;
        cluster.start(2);
        let longest = longest_save(&mut cluster, &spaces, seconds(1));
        assert!(!cluster.status(2).ready && cluster.machines[2].disk.used_bytes() > 1 << 20, "it is catching up");
        assert!(longest <= usual, "{longest:?} against {usual:?}");
        cluster.machines[2].turn_gap = Duration::ZERO;
        cluster.until_ready();
        cluster.agree(spaces[0]);
    }
}

#[test]
fn a_node_that_was_cut_off_for_long_sends_devices_on_while_it_catches_up() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.isolate(2);
    cluster.write(0, space, 5000, 4000);
    cluster.run(seconds(4));
    cluster.machines[2].disk_hangs = true;
    cluster.blocked.clear();
    cluster.until("it has begun", seconds(3), |it| it.status(2).log_bytes > 1 << 20);
    let (began, record) = (cluster.now, [cluster.client.create(&writer(), space, 10)]);
    assert_eq!(cluster.decide(2, space, &record), [Verdict::Unavailable]);
    assert_eq!(cluster.read(2, space), Err(End::Unavailable));
    assert!(cluster.now < began + 20 * STEP, "{:?}", cluster.now - began);
    cluster.machines[2].disk_hangs = false;
    cluster.agree(space);
    cluster.save(2, space, &record);
}

#[test]
fn the_log_is_read_back_in_jobs_alone() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 1000, 1000);
    cluster.stop_for_long(2);
    for node in 0..2 {
        cluster.stop(node);
    }
    cluster.wipe(2);
    for node in 0..2 {
        cluster.start(node);
    }
    cluster.until_ready();
    for node in 0..2 {
        cluster.machines[node].disk_hangs = true;
    }
    cluster.start(2);
    cluster.run(seconds(4));
    assert_eq!(cluster.status(2).log_bytes, 0);
    for node in 0..2 {
        cluster.machines[node].disk_hangs = false;
    }
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1000);
}

#[test]
fn payloads_are_read_for_a_peer_in_jobs_alone() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.stop(2);
    let photos = cluster.write(0, space, 20, 300_000);
    cluster.run(seconds(2));
    for node in 0..2 {
        cluster.machines[node].disk_hangs = true;
    }
    cluster.start(2);
    cluster.run(seconds(2));
    assert_eq!(cluster.status(2).missing_payloads, 20);
    for node in 0..2 {
        cluster.machines[node].disk_hangs = false;
    }
    cluster.run(seconds(1));
    assert!(photos.iter().all(|photo| cluster.payload_file(2, photo).is_some()));
}

#[test]
fn what_a_node_has_caught_up_on_does_not_go_back_to_an_owner_that_follows_it_late() {
    [false, true].into_iter().for_each(catch_up_from_one_peer);
}

/// It is copied if the node is `wiped`, and streamed if the node comes back on an old disk.
fn catch_up_from_one_peer(wiped: bool) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let old = if wiped { instep_disk::SimDisk::new(0) } else { cluster.machines[2].disk.snapshot() };
    let had = if wiped { 0 } else { cluster.status(2).log_bytes };
    // More than a node keeps in memory for shipping.
    cluster.write(0, space, 5000, 4000);
    cluster.write(0, space, 5000, 4000);
    cluster.agree(space);
    cluster.rewind(2, &old);
    cluster.cut(1, 2);
    cluster.start(2);
    cluster.until("refilled from one peer", seconds(5), |it| it.status(2).log_bytes > 40_000_000);
    cluster.blocked.clear();
    cluster.until_ready();
    cluster.run(seconds(2));
    assert!(cluster.status(2).peers.iter().all(|peer| peer.connected && peer.unacknowledged_bytes == 0));
    // An old disk ships all that it had again, which is the space's first changes.
    assert!(cluster.status(2).counters.shipped_bytes <= had);
}
