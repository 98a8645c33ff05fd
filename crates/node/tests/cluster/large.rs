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
    cluster.machines.iter_mut().for_each(|machine| machine.config.pledge_after = Duration::from_millis(200));
    cluster.start(0);
    let starting = pairs_per_millisecond(&mut cluster, |it| start_in_turn(it, 1..count));

    let away = count * 2 / 3..count;
    away.clone().for_each(|node| cluster.stop(node));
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
