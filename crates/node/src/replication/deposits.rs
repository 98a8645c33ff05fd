//! When the log has all that will come of a deposit. The rule is that of claims: [`Claimer`].

use instep_model::SpaceId;
use instep_rules::Claimer;

use super::Replication;
use crate::{
    groups::Salvaged,
    ledger::{Deposit, Ledger},
    protocol::Round,
};

impl Replication {
    /// The last round that has begun.
    pub fn last_round(&self) -> Round {
        self.rounds.pinged
    }

    /// Whether that holds for a deposit that this node has known of since the round `heard`.
    pub fn settles_deposit(
        &self,
        ledger: &Ledger,
        space: SpaceId,
        (&Deposit { asked, is_lasting, .. }, heard): (&Deposit, Round),
        salvaged: Salvaged,
    ) -> bool {
        let (me, place) = (ledger.me(), ledger.place(space));
        let restarted = |is_salvaging| Claimer::restarted(ledger.pledges.binds(me, place.owners()), is_salvaging);
        let taker = match self.answers(me, &place, heard).find(|(peer, _)| *peer == asked.node) {
            Some((_, pong)) => match pong.deposits_open_from.filter(|from| from.boot == asked.boot) {
                Some(from) if from.at > asked.at => Claimer::HasClosed,
                Some(_) => Claimer::MayLog,
                None => restarted(pong.claims.is_salvaging),
            },
            None if asked.node == me => restarted(salvaged == Salvaged::NotYet),
            None if place.is_owner(asked.node) => Claimer::MayLog,
            None => Claimer::HasLeft,
        };
        self.groups.is_clear(ledger, &place)
            && taker.settles_claim(!is_lasting && self.have_all_answered(me, &place, heard))
    }
}
