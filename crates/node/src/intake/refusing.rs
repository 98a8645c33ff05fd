//! Making sure that no other owner has logged a batch, before it is refused.
//!
//! A barrier shows only what two owners have logged. So once the reason for a refusal is saved, one more round asks who
//! [intends](crate::peers::Intent) to log the batch. Only a batch that an absent owner has named waits for that owner.

use instep_model::{Heads, SpaceId, TreeId, TypeName};
use instep_wire::{ConnId, Now, Record, Refusal, Verdict};

use super::{
    Intake,
    verdicts::{Ruling, rebuff},
};
use crate::{
    clearance::{Clearance, Rebuff},
    peers::{Intent, Peers, Prospect, Round},
    shared::Shared,
};

/// How many batches a `Ping` may ask about.
const QUESTIONS: usize = 1 << 16;

/// A refusal, with what it takes to look for the batch's last change in the log.
pub(super) struct Refused {
    pub ruling: Ruling,
    ty: TypeName,
    tree: TreeId,
}

impl Refused {
    pub fn new(batch: &[Record], why: Refusal) -> Self {
        let Record { ty, change, .. } = batch.last().expect("no batch is empty");
        Self { ruling: Ruling::on(batch, Verdict::Refused(why)), ty: ty.clone(), tree: change.tree() }
    }
}

/// The refusals of one offer, while they wait for their round.
pub(super) struct Question {
    conn: ConnId,
    refused: Vec<Refused>,
    round: Round,
    since: Now,
}

impl Question {
    pub fn withdraw(self, shared: &mut Shared, space: SpaceId, why: Rebuff) {
        rebuff(shared, self.conn, space, self.refused.iter().map(|it| (it.ruling.last, it.ruling.changes)), why);
    }
}

impl Intake {
    /// Begins the round for refusals whose reasons are saved, and gives the verdicts of those that have had theirs.
    pub(super) fn refuse(&mut self, shared: &mut Shared, peers: &mut Peers, new: Vec<(SpaceId, ConnId, Vec<Refused>)>) {
        let mut open: usize = self.questions.values().flatten().map(|question| question.refused.len()).sum();
        for (space, conn, refused) in new {
            let round = peers.begin_round(shared.me(), &shared.place(space));
            let question = Question { conn, refused, round, since: shared.now };
            if open >= QUESTIONS {
                question.withdraw(shared, space, Rebuff::Crowded);
            } else {
                open += question.refused.len();
                self.questions.entry(space).or_default().push(question);
            }
        }
        for (space, questions) in std::mem::take(&mut self.questions) {
            for mut question in questions {
                let cleared = Clearance::of(peers, shared, space);
                cleared.inspect(|cleared| self.hear_answers(shared, peers, *cleared, &mut question));
                if cleared.is_none() || self.has_waited_in_vain(shared, peers, space, question.since) {
                    question.withdraw(shared, space, Rebuff::Unavailable);
                } else if !question.refused.is_empty() {
                    self.questions.entry(space).or_default().push(question);
                }
            }
        }
        let intents = |questions: &[Question]| {
            questions.iter().flat_map(|it| &it.refused).map(|it| Intent::of(it.ruling.last)).collect()
        };
        peers.register.questions = self.questions.iter().map(|(space, it)| (*space, intents(it))).collect();
    }

    fn hear_answers(&mut self, shared: &mut Shared, peers: &Peers, cleared: Clearance<'_>, question: &mut Question) {
        let (space, mut rulings) = (cleared.space(), Vec::new());
        question.refused.retain(|Refused { ruling, ty, tree }| {
            let verdict = match peers.prospect(shared, space, Intent::of(ruling.last), question.round) {
                Prospect::Unknown => return true,
                Prospect::Some(owner) => Verdict::Undecided(Some(owner)),
                // The round may have brought it.
                Prospect::None => match shared.log.has_all(space, ty, *tree, &Heads::one(ruling.last)) {
                    Ok(false) => ruling.verdict,
                    Ok(true) => Verdict::Undecided(None),
                    Err(_) => Verdict::Unavailable,
                },
            };
            rulings.push(Ruling { verdict, ..*ruling });
            false
        });
        self.pronounce(shared, cleared, question.conn, rulings);
    }
}
