//! Times the refill of a node that was wiped, added or long dead, by asking it and its co-owners how they are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::join_all;
use instep_model::{ClusterMap, Digest, NodeIndex, SpaceId};
use instep_net::Session;
use instep_node::{AdminReply, AdminRequest, SpaceStatus};
use tokio::sync::watch;

use super::{Cluster, ask_over};
use crate::play::Stage;
use crate::record::{Entry, Refill, Time};

/// How long ago a co-owner may have had a digest.
const RECENT: Duration = Duration::from_secs(2);
/// A busy space's digest changes with each commit, so only frequent looks find the same one on two nodes.
const PAUSE_WHILE_MATCHING: Duration = Duration::from_millis(4);
const PAUSE: Duration = Duration::from_millis(40);
/// What each space in an answer adds to the pause, so that asking stays a small part of a node's work.
const PAUSE_PER_SPACE: Duration = Duration::from_micros(100);

/// A connection to each node that has been asked, kept for as long as it answers.
struct Asker<'a> {
    cluster: &'a Cluster,
    sessions: BTreeMap<NodeIndex, Session>,
}

impl Asker<'_> {
    async fn ask(&mut self, nodes: &BTreeSet<NodeIndex>, request: AdminRequest) -> Vec<(NodeIndex, AdminReply)> {
        let (cluster, request) = (self.cluster, &request);
        let asks = nodes.iter().map(|&node| {
            let open = self.sessions.remove(&node);
            let mut session = open.unwrap_or_else(|| cluster.admin.session(&cluster.nodes[usize::from(node)].info));
            async move { ask_over(&mut session, request).await.map(|reply| (node, session, reply)) }
        });
        let answers = join_all(asks).await.into_iter().flatten();
        answers.map(|(node, session, reply)| (self.sessions.insert(node, session), (node, reply)).1).collect()
    }
}

/// The digests that one space has lately had on the refilling node, and on its co-owners.
#[derive(Default)]
struct Digests([VecDeque<(Time, Digest)>; 2]);

impl Digests {
    /// Takes in a reading, and says whether the other side had the same digest within [`RECENT`].
    fn matches(&mut self, on_refilling: bool, at: Time, digest: Digest) -> bool {
        for seen in &mut self.0 {
            seen.drain(..seen.partition_point(|(then, _)| *then + RECENT < at));
        }
        self.0[usize::from(on_refilling)].push_back((at, digest));
        self.0[usize::from(!on_refilling)].iter().any(|(_, other)| *other == digest)
    }
}

/// Records the progress of `node`, which starts now, until it is whole or has left the `latest` map.
pub(super) async fn time(stage: Arc<Stage>, node: NodeIndex, latest: watch::Receiver<ClusterMap>) {
    let (recorder, cluster) = (&stage.recorder, &*stage.cluster);
    let mut refill = Refill { node: node.into(), began: recorder.now(), ..Refill::default() };
    let mut asker = Asker { cluster, sessions: BTreeMap::new() };
    let mut map = latest.borrow().clone();
    let spaces = stage.plan.spaces.iter().map(|space| space.id).filter(|space| map.owners(space).contains(&node));
    let mut unserved: BTreeSet<SpaceId> = spaces.collect();
    let mut unmatched: HashMap<SpaceId, Digests> = unserved.iter().map(|&space| (space, Digests::default())).collect();
    let mut co_owners = BTreeSet::new();
    recorder.note(&Entry::Refill(refill.clone()));
    while refill.digest.is_none() || refill.whole.is_none() {
        if latest.borrow().version > map.version {
            map = latest.borrow().clone();
            unserved.retain(|space| map.owners(space).contains(&node));
            unmatched.retain(|space, _| map.owners(space).contains(&node));
        }
        let own = BTreeSet::from([node]);
        let answers = asker.ask(&(&co_owners | &own), AdminRequest::Spaces).await;
        let (now, before) = (recorder.now(), (refill.digest, refill.whole));
        let (mut most_spaces, has_answered) = (0, answers.iter().any(|(from, _)| *from == node));
        co_owners.clear();
        for (from, reply) in answers {
            let AdminReply::Spaces(list) = reply else { continue };
            most_spaces = most_spaces.max(list.len());
            for SpaceStatus { space, digest, serving, .. } in list {
                if from == node && serving && unserved.remove(&space) {
                    refill.served.push(now);
                }
                // A co-owner that is itself refilling proves nothing.
                let Some(digests) = unmatched.get_mut(&space).filter(|_| from == node || serving) else { continue };
                if digests.matches(from == node, now, digest) {
                    unmatched.remove(&space);
                } else if from == node {
                    co_owners.extend(map.owners(&space).into_iter().filter(|&owner| owner != node));
                }
            }
        }
        let has_left = map.node(node).is_none();
        if unmatched.is_empty() && (has_answered || has_left) {
            refill.digest.get_or_insert(now);
        }
        if unserved.is_empty() && refill.whole.is_none() {
            let is_whole = |(_, reply): &(_, AdminReply)| matches!(reply, AdminReply::Status(it) if it.ready && !it.recovering && it.missing_payloads == 0);
            if has_left || asker.ask(&own, AdminRequest::Status).await.iter().any(is_whole) {
                refill.whole = Some(recorder.now());
                let process = cluster.nodes[usize::from(node)].process.as_ref();
                refill.bytes = tokio::task::block_in_place(|| process?.received_bytes()).unwrap_or(0);
            }
        }
        if before != (refill.digest, refill.whole) {
            recorder.note(&Entry::Refill(refill.clone()));
        }
        let pause = if co_owners.is_empty() { PAUSE } else { PAUSE_WHILE_MATCHING };
        tokio::time::sleep(pause + PAUSE_PER_SPACE * most_spaces as u32).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_counts_only_if_the_other_side_had_it_within_two_seconds() {
        let mut digests = Digests::default();
        let mut see =
            |on_refilling, ms, digest| digests.matches(on_refilling, Time::from_millis(ms), Digest([digest; 32]));
        assert!(!see(false, 0, 1) && !see(false, 500, 2) && !see(false, 600, 2));
        assert!(!see(true, 2_100, 1) && !see(true, 2_200, 1));
        assert!(see(true, 2_300, 2));
        assert!(!see(true, 2_400, 3) && see(false, 2_500, 3));
    }
}
