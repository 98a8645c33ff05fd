//! A check for tests: whether a frame states a fact that its sender's ledger would lose in a power cut.
//!
//! It looks only at the frame and at the bytes on the disk, so it does not depend on how the node orders the two.

use instep_model::NodeIndex;
use instep_rules::{Agreement, Tally};

use crate::{
    ledger::{self, Ledger},
    map::Pair,
    protocol::{
        Message, View,
        incoming::{Frame, Incoming},
    },
};

/// The ledger that was last read from one node's disk. Far more frames are checked than ledgers written.
#[derive(Default)]
pub struct LastLedger {
    copies: [Vec<u8>; 2],
    parsed: Option<Ledger>,
}

impl LastLedger {
    fn parse(&mut self, copies: [Vec<u8>; 2]) -> Option<&Ledger> {
        if copies != self.copies {
            *self = Self { parsed: ledger::newest_of(&copies), copies };
        }
        self.parsed.as_ref()
    }
}

/// Names the fact in `sent` that the sender's disk lacks, if there is one. `read_durable` gives a file of that disk as
/// the worst power cut would leave it.
pub fn unstored_fact(
    sent: &Incoming,
    receiver: NodeIndex,
    last: &mut LastLedger,
    read_durable: impl Fn(&str) -> Vec<u8>,
) -> Option<&'static str> {
    let Frame::Peer(message, _) = &sent.0 else { return None };
    let durable = || LastLedger::parse(last, ledger::COPIES.map(read_durable));
    match message {
        Message::Follow(follow) => is_ahead(&follow.view, durable()?).then_some("a stage of the map"),
        Message::Differ(view) | Message::Entered(view) => is_ahead(view, durable()?).then_some("a stage of the map"),
        Message::Welcome { boot, .. } => {
            durable()?.boots.extents().all(|(known, _)| known != *boot).then_some("a boot")
        }
        Message::Agreement(gossip) if !gossip.votes.is_empty() => {
            // The ledger may have gone on to the next map.
            let votes = &durable().filter(|it| it.layout.target().version <= gossip.newest)?.agreement.votes;
            lacks_any(votes, &gossip.votes).then_some("a vote on a map")
        }
        Message::Agreement(gossip) if !gossip.progress.votes.is_empty() => {
            let votes = &durable().filter(|it| it.layout.stage() <= gossip.progress.stage)?.ending.votes;
            lacks_any(votes, &gossip.progress.votes).then_some("a vote on a seal")
        }
        Message::Words(words) => {
            let ledger = durable()?;
            // A later stage may have ended the group, and its pledge with it.
            let lasts = |third| {
                ledger.layout.stage() <= words.said.stage || ledger.topology().is_old(Pair::new(receiver, third))
            };
            words.left_out().any(|third| lasts(third) && !ledger.pledges.leaves_out(third)).then_some("a pledge")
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

fn is_ahead(view: &View, durable: &Ledger) -> bool {
    view.confirmed && (!durable.confirmed || view.outline.stage > durable.layout.stage())
}

fn lacks_any<P: Copy + Ord>(stored: &Agreement<P>, told: &[Tally<P>]) -> bool {
    told.iter().any(|it| it.voters.iter().any(|voter| !stored.has_vote(it.step, *voter)))
}
