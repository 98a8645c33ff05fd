//! Clusters in which a node has many pairs of co-owners.

use std::time::Duration;

use crate::network::{Cluster, STEP, seconds};

/// A review of 50 pairs or more is followed by a pause, so this holds at any size and for any amount of news.
const MOST_PAIRS_PER_MILLISECOND: u64 = 100;

/// Returns how many pairs the first node has reviewed in each millisecond of `work`.
fn pairs_per_millisecond(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) -> u64 {
    let (since, before) = (cluster.now, cluster.status(0).counters.pairs_reviewed);
    work(cluster);
    let (pairs, time) = (cluster.status(0).counters.pairs_reviewed - before, (cluster.now - since).as_millis() as u64);
    println!("{pairs} pairs in {time} ms, {} bytes so far", cluster.node_bytes);
    pairs / time
}

fn start_in_turn(cluster: &mut Cluster, nodes: impl Iterator<Item = usize>) {
    for node in nodes {
        cluster.start(node);
        cluster.run(3 * STEP);
    }
    cluster.until_ready();
}

#[test]
fn reviews_do_not_grow_with_the_news_as_many_nodes_start_are_left_out_and_return() {
    let count = 40;
    let mut cluster = Cluster::cold(count, 0);
    for machine in &mut cluster.machines {
        machine.config.pledge_after = Duration::from_millis(200);
    }
    cluster.start(0);
    let starting = pairs_per_millisecond(&mut cluster, |it| start_in_turn(it, 1..count));

    let away = count * 2 / 3..count;
    for node in away.clone() {
        cluster.stop(node);
    }
    cluster.run(seconds(1));
    let returning = pairs_per_millisecond(&mut cluster, |it| {
        start_in_turn(it, away);
        it.run(seconds(1) / 4);
    });
    cluster.run(seconds(1));
    let space = cluster.create_space("depot");
    cluster.agree(space);
    assert!(starting > 0 && returning > 0, "nothing was counted");
    assert!(starting.max(returning) <= MOST_PAIRS_PER_MILLISECOND, "{starting} and {returning} pairs a millisecond");
}

const FOLLOW: u8 = 0;
const PING: u8 = 5;
const AGREEMENT: u8 = 7;

/// How many messages of one kind each node gets during `work`, on average.
fn messages_per_node(cluster: &mut Cluster, kind: u8, work: impl FnOnce(&mut Cluster)) -> u64 {
    cluster.node_messages.clear();
    work(cluster);
    cluster.node_messages[&kind] / cluster.live().len() as u64
}

#[test]
fn an_idle_node_of_many_gets_no_more_heartbeats_than_one_of_32_and_keeps_its_links_through_a_stall() {
    let mut cluster = Cluster::new(48);
    cluster.run(seconds(1));
    let pings = messages_per_node(&mut cluster, PING, |it| it.run(seconds(3)));
    assert!((3 * 100..=3 * 4 * 32 + 48).contains(&pings), "{pings} pings in 3 s");
    cluster.cut(0, 1);
    cluster.run(seconds(7) / 2);
    cluster.blocked.clear();
    cluster.run(seconds(2));
    assert_eq!(cluster.node_messages.get(&FOLLOW), None, "a stream was asked for again");
}

#[test]
fn a_node_hears_from_each_peer_only_a_few_times_what_it_knows_of_a_change_of_map() {
    let count = 24;
    let mut cluster = Cluster::new(count);
    // As on a busy machine, no two nodes take a step at the same moment.
    let heard = messages_per_node(&mut cluster, AGREEMENT, |it| {
        for node in count / 4..count {
            it.freeze(node);
        }
        it.propose(0, &Vec::from_iter(0..=count));
        for node in count / 4..count {
            it.thaw(node);
            it.run(5 * STEP);
        }
        it.start(count);
        it.until_changed();
    });
    assert!(heard <= 16 * count as u64, "{heard} messages");
}

#[test]
fn reviews_pause_while_links_come_up_after_a_seal_although_no_pact_is_under_way() {
    let count = 24;
    let mut cluster = Cluster::new(count);
    cluster.propose(0, &Vec::from_iter(0..=count));
    cluster.start(count);
    cluster.until("it is sealed", seconds(10), |it| it.status(0).transition.is_some_and(|step| step.sealed));
    let pairs = pairs_per_millisecond(&mut cluster, |it| it.run(10 * STEP));
    assert!((1..=MOST_PAIRS_PER_MILLISECOND).contains(&pairs), "{pairs} pairs a millisecond");
}
