//! A check for tests: whether a frame states a fact that its sender's ledger would lose in a power cut.
//!
//! It looks only at the frame and at the bytes on the disk, so it does not depend on how the node orders the two.

use std::collections::BTreeSet;

use instep_model::NodeIndex;

use crate::{
    ledger::{self, Ledger},
    protocol::{
        Message, View,
        incoming::{Frame, Incoming},
    },
};

/// Looks at the frames between a cluster's nodes.
#[derive(Default)]
pub struct SentFacts {
    /// The votes that have been sent, by the version of the map that they are about. Anybody may pass those on, even a voter
    /// whose disk has been put back.
    votes: BTreeSet<(u64, u32, NodeIndex)>,
}

impl SentFacts {
    /// Names the fact in `sent` that the sender's disk lacks, if there is one. `read_durable` gives a file of that disk as
    /// the worst power cut would leave it.
    pub fn check(&mut self, sent: &Incoming, read_durable: impl Fn(&str) -> Vec<u8>) -> Option<&'static str> {
        let Frame::Peer(message, _) = &sent.0 else { return None };
        let durable = || ledger::newest_of(ledger::COPIES.map(&read_durable));
        match message {
            Message::Follow(follow) => is_ahead(&follow.view, &durable()?).then_some("a stage of the map"),
            Message::Differ(view) => is_ahead(view, &durable()?).then_some("a stage of the map"),
            Message::Welcome { boot, .. } => {
                durable()?.boots.extents().all(|(known, _)| known != *boot).then_some("a boot")
            }
            Message::Agreement(agreement) => {
                let version = agreement.proposals.values().map(|map| map.version).min()?;
                let mut new = Vec::from_iter(agreement.votes.keys().copied());
                new.retain(|(step, voter)| self.votes.insert((version, *step, *voter)));
                // The ledger may have gone on to that map.
                let ledger = durable().filter(|ledger| ledger.layout.target().version < version)?;
                let is_unwritten = |vote: &(_, _)| vote.1 == ledger.index && !ledger.agreement.votes.contains_key(vote);
                new.iter().any(is_unwritten).then_some("a vote on a map")
            }
            Message::Words(words) => {
                let ledger = durable()?;
                words.left_out().any(|third| !ledger.pledges.leaves_out(third)).then_some("a pledge")
            }
            Message::Losses(losses) => {
                // A node that leaves forgets what is closed.
                let ledger = durable().filter(|ledger| !ledger.is_removed())?;
                let is_known =
                    |loss| ledger.losses.is_opened(loss) || ledger.losses.closure().losses().any(|it| it == loss);
                (!losses.closure().losses().all(is_known)).then_some("a closed space")
            }
            _ => None,
        }
    }
}

fn is_ahead(view: &View, durable: &Ledger) -> bool {
    view.confirmed && (!durable.confirmed || view.layout.stage() > durable.layout.stage())
}
