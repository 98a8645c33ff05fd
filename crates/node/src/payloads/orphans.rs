//! Freeing the room of *orphans*: whole uploads whose batch never came. They are looked for only when room is wanted.
//!
//! A payload comes before its record, so a file without one may be the second copy of a change that a co-owner has just
//! logged, or is about to. So both co-owners must first say that no batch of theirs waits with it, and then their logs are
//! read. Any later batch asks for the payload anew. What is still an orphan then joins the remains of unfinished uploads.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::{DeviceId, NodeIndex, SpaceId};
use instep_wire::{Backoff, ConnId, Now, PayloadKey};

use super::{Naming, naming};
use crate::{Saver, layout::Lane, message::Message, peers::Round};

/// How many changes are read on one beat, and of one tree. The payloads of a longer history are kept.
const READS: usize = 1024;
/// How many orphans are dealt with at a time.
const ORPHANS: usize = 1024;
/// The pause after a look, which doubles while none finds any.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(600));
/// How long the co-owners have for their part.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Listing(Ticket<Vec<PayloadKey>>),
    /// These have yet to be looked up.
    Sifting(Vec<PayloadKey>),
    /// The co-owners have been asked, each on this link. Once all have answered, there is a round.
    Asking {
        links: BTreeMap<NodeIndex, ConnId>,
        unanswered: BTreeSet<ConnId>,
        round: Option<Round>,
        until: Now,
    },
}

#[derive(Default)]
pub(crate) struct Orphans {
    step: Step,
    /// Whatever turns out to be wanted is taken out of these.
    pub suspects: BTreeSet<PayloadKey>,
    /// Whether a payload has found no room since the last look.
    pub is_room_wanted: bool,
    look_at: Now,
    pause: Duration,
}

impl Orphans {
    /// Takes a co-owner's word on which of the suspects it `uses`.
    pub fn answered(&mut self, link: ConnId, question: Now, uses: &[PayloadKey]) {
        uses.iter().for_each(|key| _ = self.suspects.remove(key));
        if let Step::Asking { unanswered, until, .. } = &mut self.step
            && *until == question
        {
            unanswered.remove(&link);
        }
    }
}

impl Saver {
    /// Whether the node owns the space, and no record of it can be anywhere but in the three owners' logs.
    fn has_settled(&mut self, space: SpaceId) -> bool {
        let (place, ledger) = (self.shared.peek_place(space), &self.shared.ledger);
        ledger.layout.extra_lane().is_none()
            && !ledger.lossy
            && self.salvage.log_bytes() == 0
            && self.peers.is_clear(&self.shared, &place)
            && !self.shared.is_closed_to(DeviceId::default(), space)
    }

    /// Takes the next step, on a beat.
    pub(crate) fn free_orphans(&mut self) {
        let (now, orphans) = (self.shared.now, &mut self.payloads.orphans);
        self.payloads.orphans.step = match std::mem::take(&mut orphans.step) {
            Step::Idle if now >= orphans.look_at && std::mem::take(&mut orphans.is_room_wanted) => {
                orphans.suspects.clear();
                let files = self.payloads.files.clone();
                let (job, ticket) = Job::new("list payloads", move || files.whole_keys());
                self.shared.ready.start(job);
                Step::Listing(ticket)
            }
            Step::Idle => return,
            Step::Listing(ticket) => ticket.take().map_or_else(|| Step::Listing(ticket), Step::Sifting),
            Step::Sifting(keys) => self.sift(keys),
            Step::Asking { until, .. } if now >= until => Step::Idle,
            Step::Asking { links, unanswered, round, until } => match round {
                Some(round) if self.has_read_co_owners(&links, round) && !self.shared.ready.is_held() => {
                    self.give_up_orphans()
                }
                None if unanswered.is_empty() => {
                    let places = self.payloads.orphans.suspects.iter().map(|key| self.shared.peek_place(key.space));
                    let round = places.map(|place| self.peers.begin_round(self.shared.me(), &place)).max();
                    round.map_or(Step::Idle, |round| Step::Asking { links, unanswered, round: Some(round), until })
                }
                _ => Step::Asking { links, unanswered, round, until },
            },
        };
        let orphans = &mut self.payloads.orphans;
        if matches!(orphans.step, Step::Idle) {
            orphans.pause = PAUSES.following(orphans.pause);
            orphans.look_at = now + orphans.pause;
        }
    }

    fn sift(&mut self, mut keys: Vec<PayloadKey>) -> Step {
        let mut read = 0;
        while self.payloads.orphans.suspects.len() < ORPHANS
            && let Some(key) = keys.pop()
        {
            let (naming, reads) = naming(&self.shared, &key, READS);
            if naming == Naming::Nowhere && self.has_settled(key.space) {
                self.payloads.orphans.suspects.insert(key);
            }
            read += reads;
            if read >= READS {
                return Step::Sifting(keys);
            }
        }
        self.ask_about_suspects()
    }

    fn ask_about_suspects(&mut self) -> Step {
        let Self { shared, peers, payloads, intake, .. } = self;
        let (suspects, until) = (&mut payloads.orphans.suspects, shared.now + PATIENCE);
        intake.take_used(suspects);
        let co_owners = |key: &PayloadKey| shared.peek_place(key.space).co_owners(shared.me());
        // A word that it is held must not follow the question.
        suspects
            .retain(|key| !payloads.holds.contains_key(key) && co_owners(key).all(|it| peers.link_to(it).is_some()));
        let links = suspects.iter().flat_map(co_owners).filter_map(|peer| Some((peer, peers.link_to(peer)?)));
        let links = BTreeMap::from_iter(links);
        for (peer, link) in &links {
            let keys = suspects.iter().filter(|key| shared.peek_place(key.space).is_owner(*peer)).cloned().collect();
            shared.ready.send(*link, &Message::WhetherUsed { question: until, keys });
        }
        Step::Asking { unanswered: links.values().copied().collect(), links, round: None, until }
    }

    /// Whether the log has all that each co-owner had logged when it answered.
    fn has_read_co_owners(&self, links: &BTreeMap<NodeIndex, ConnId>, round: Round) -> bool {
        let is_read = |peer: NodeIndex| {
            self.peers.followers.get(&(peer, Lane::Kept)).is_some_and(|follower| {
                follower.conn() == links.get(&peer).copied()
                    && follower.withheld.is_empty()
                    && follower.pong.as_ref().is_some_and(|pong| pong.number >= round)
            })
        };
        let places = self.payloads.orphans.suspects.iter().map(|key| self.shared.peek_place(key.space));
        places.flat_map(|place| place.co_owners(self.shared.me())).all(is_read)
    }

    fn give_up_orphans(&mut self) -> Step {
        let mut suspects = std::mem::take(&mut self.payloads.orphans.suspects);
        self.intake.take_used(&mut suspects);
        suspects.retain(|key| naming(&self.shared, key, READS).0 == Naming::Nowhere && self.has_settled(key.space));
        if !suspects.is_empty() {
            tracing::info!(count = suspects.len(), "uploads whose batch never came will give way to others");
            self.payloads.orphans.pause = Duration::ZERO;
        }
        suspects.iter().for_each(|key| self.payloads.fetcher.disown(key));
        Step::Idle
    }
}
