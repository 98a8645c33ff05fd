//! Read barriers, and the node as the devices' sessions see it.
//!
//! A barrier has two steps. A `Pong` brings the own log to hold all that two owners had logged, which includes every
//! saved change. Then the node waits until its log as of that moment is saved, and so visible.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use instep_feed::{Recorder, Source, Standing};
use instep_model::{DeviceId, Members, Permit, SpaceId, TypeName};
use instep_store::{Offset, Store};
use instep_wire::{BootId, ConnId, Cut, End, Now, PayloadKey, PayloadMessage, PayloadPart};

use crate::{
    ledger::Ledger,
    log::{Log, Membership},
    payloads::Payloads,
    protocol::Round,
    replication::{Clearance, Replication},
};

/// A node that has passed no barrier for a space in this long sheds its devices.
const STALE: Duration = Duration::from_secs(5);
/// How long a device waits for a barrier with no second owner in sight.
const QUORUM_WAIT: Duration = Duration::from_secs(1);
/// The most barriers of one space that wait for their second step. Later rounds take the place of the last.
const SAVING: usize = 16;

#[derive(Default)]
struct Barrier {
    /// The last round that a session waits for.
    wanted: Round,
    /// No session starts before this round has passed, whichever it asked for.
    least: Round,
    /// Since when sessions have waited with no barrier passing.
    waiting_since: Now,
    /// They have waited in vain, and are to try another owner.
    hopeless: bool,
    /// Rounds that have had their `Pong`, each with the log's length at the time.
    saving: VecDeque<(Round, Offset)>,
    passed: Round,
    passed_at: Now,
}

/// The barriers of the spaces that have devices.
#[derive(Default)]
pub(crate) struct Barriers {
    spaces: BTreeMap<SpaceId, Barrier>,
    /// The spaces in which a session is waiting. The others only repeat theirs with the heartbeat.
    awaited: BTreeSet<SpaceId>,
    /// How many were left when some were last forgotten.
    left: usize,
}

/// How far a barrier has come.
pub(crate) enum Outcome {
    Waiting,
    Passed,
    /// Whoever waits had better try another owner.
    Failed,
}

impl Barriers {
    /// Begins a barrier.
    pub fn ask(&mut self, ledger: &Ledger, replication: &mut Replication, space: SpaceId, now: Now) -> Round {
        let (place, me) = (ledger.place(space), ledger.me());
        let round = replication.begin_round(me, &place);
        if place.is_owner(me) {
            let barrier = self.spaces.entry(space).or_default();
            barrier.wanted = round;
            if self.awaited.insert(space) {
                barrier.waiting_since = now;
                barrier.hopeless = false;
            }
        }
        round
    }

    pub fn outcome(&self, space: SpaceId, round: Round) -> Outcome {
        match self.spaces.get(&space) {
            Some(barrier) if round.max(barrier.least) <= barrier.passed => Outcome::Passed,
            Some(barrier) if !barrier.hopeless => Outcome::Waiting,
            _ => Outcome::Failed,
        }
    }

    /// Moves on the barriers that sessions wait for, or `all` of them. Returns whether one of the former is decided.
    pub fn advance(&mut self, log: &Log, ledger: &Ledger, replication: &Replication, all: bool, now: Now) -> bool {
        let spaces: Vec<_> =
            if all { self.spaces.keys().copied().collect() } else { self.awaited.iter().copied().collect() };
        let mut news = false;
        for space in spaces {
            let (Some(barrier), place) = (self.spaces.get_mut(&space), ledger.place(space)) else { continue };
            let round = replication.passed_round(ledger, &place);
            if round > barrier.saving.back().map_or(barrier.passed, |(round, _)| *round) {
                barrier.saving.truncate(SAVING - 1);
                barrier.saving.push_back((round, log.end()));
            }
            let visible = log.visible_to(space);
            while let Some((round, _)) = barrier.saving.pop_front_if(|(_, end)| *end <= visible) {
                news |= barrier.passed < barrier.wanted;
                barrier.passed = round;
                barrier.passed_at = now;
                barrier.waiting_since = now;
            }
            let waited = now.saturating_sub(barrier.waiting_since);
            // Heartbeats pass barriers too, so a node that has been cut off for a while need not find that out anew.
            let is_overdue = waited >= QUORUM_WAIT || barrier.passed > 0 && now >= barrier.passed_at + QUORUM_WAIT;
            let is_cut_off = || is_overdue && !replication.has_quorum(ledger, &place, now);
            barrier.hopeless = barrier.passed < barrier.wanted
                && (replication.awaits_co_owner(ledger, &place, now) || waited >= STALE || is_cut_off());
            news |= barrier.hopeless;
            if barrier.passed >= barrier.wanted {
                self.awaited.remove(&space);
            }
        }
        news
    }

    /// Whether any session is waiting for one.
    pub fn are_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Forgets the chosen spaces. Their sessions, if they have any, end.
    pub fn forget(&mut self, chosen: impl Fn(&SpaceId) -> bool) {
        self.spaces.retain(|space, _| !chosen(space));
        self.awaited.retain(|space| !chosen(space));
        self.left = self.spaces.len();
    }

    /// Whether so many have been begun that the unused ones must not wait for the next sweep. Any key can name any space.
    pub fn have_piled_up(&self) -> bool {
        self.spaces.len() > 2 * self.left + instep_wire::limits::CHANNELS
    }
}

/// What the feed may see and ask of the node.
pub(crate) struct Served<'a> {
    pub log: &'a mut Log,
    pub ledger: &'a Ledger,
    pub now: Now,
    pub replication: &'a mut Replication,
    pub barriers: &'a mut Barriers,
    pub payloads: &'a Payloads,
    pub recorder: &'a mut Recorder,
    /// Whether the node needs a turn.
    pub stirred: &'a mut bool,
    pub strangers: &'a mut BTreeSet<ConnId>,
    /// The node's key, and the time by its clock.
    pub key: Option<&'a instep_model::SecretKey>,
    pub clock_ms: u64,
}

impl Served<'_> {
    /// Has the sessions that wait for a barrier wait for a new one. Says whether any may have started already.
    pub fn renew_barrier(&mut self, space: SpaceId) -> bool {
        let Some(has_passed) = self.barriers.spaces.get(&space).map(|barrier| barrier.passed > 0) else { return false };
        let round = self.barrier(space);
        self.barriers.spaces.entry(space).and_modify(|barrier| barrier.least = round);
        has_passed
    }

    fn membership(&mut self, space: SpaceId) -> Result<&Membership, End> {
        clearance(self.replication, self.ledger, space)?.members(self.log).map_err(|_| End::Unavailable)
    }
}

fn clearance<'a>(replication: &'a Replication, ledger: &Ledger, space: SpaceId) -> Result<Clearance<'a>, End> {
    Clearance::of(replication, ledger, space).ok_or(End::Unavailable)
}

impl Source for Served<'_> {
    fn store(&self, space: SpaceId) -> Result<&Store, End> {
        Ok(clearance(self.replication, self.ledger, space)?.store(self.log))
    }

    fn last_changes(&self, space: SpaceId) -> Vec<(TypeName, Offset)> {
        instep_feed::last_changes(&self.log.store, space)
    }

    fn me(&self) -> instep_model::NodeIndex {
        self.ledger.me()
    }

    fn recorder(&mut self) -> &mut Recorder {
        self.recorder
    }

    fn is_closed_to(&mut self, space: SpaceId, device: &DeviceId) -> bool {
        self.ledger.is_closed_to(*device, space)
    }

    fn barrier(&mut self, space: SpaceId) -> u64 {
        *self.stirred = true;
        self.barriers.ask(self.ledger, self.replication, space, self.now)
    }

    fn standing(&mut self, space: SpaceId, round: Option<u64>) -> Standing {
        let (place, now) = (self.ledger.place(space), self.now);
        if !place.is_owner(self.ledger.me()) {
            return Standing::Ended(End::Redirect(place.owners().to_vec()));
        }
        let unavailable = Standing::Ended(End::Unavailable);
        let Some(barrier) = self.barriers.spaces.get(&space) else { return unavailable };
        if round.is_some_and(|round| round.max(barrier.least) > barrier.passed) {
            return if barrier.hopeless { unavailable } else { Standing::Waiting };
        }
        // Members that cannot be read must not pass for no members.
        match now < barrier.passed_at + STALE && self.membership(space).is_ok() {
            true => Standing::Ready,
            false => unavailable,
        }
    }

    fn current_at(&self, space: SpaceId) -> Option<Now> {
        Some(self.replication.round_start(self.barriers.spaces.get(&space).map_or(0, |barrier| barrier.passed)))
    }

    fn permit(&mut self, space: SpaceId, device: &DeviceId) -> Result<Option<Permit>, End> {
        let Membership { saved, deletion, .. } = self.membership(space)?;
        match (saved.permit(device), deletion) {
            (Some(_), Some(deletion)) => Err(End::deleted_by(deletion)),
            (permit, _) => Ok(permit),
        }
    }

    fn set_stranger(&mut self, conn: ConnId, is_stranger: bool) {
        _ = if is_stranger { self.strangers.insert(conn) } else { self.strangers.remove(&conn) };
    }

    fn members(&mut self, space: SpaceId, devices: Option<&[DeviceId]>) -> Option<Members> {
        let members = &self.membership(space).ok()?.saved;
        Some(devices.map_or_else(|| members.clone(), |devices| members.excerpt(devices)))
    }

    fn frontier(&self, space: SpaceId) -> Offset {
        self.log.visible_to(space)
    }

    fn cut(&self, space: SpaceId, offset: Offset) -> Cut {
        self.replication.links().cut(self.ledger, space, offset)
    }

    fn signer(&self) -> Option<(instep_wire::Signer<'_>, u64)> {
        let (node, era) = (self.ledger.me(), self.ledger.layout.map.era());
        Some((instep_wire::Signer { key: self.key?, node, era }, self.clock_ms))
    }

    fn sites(&mut self, space: SpaceId) -> Vec<DeviceId> {
        self.membership(space).map(|it| it.saved.sites().map(|site| site.device).collect()).unwrap_or_default()
    }

    fn locate(&self, _: SpaceId, cursor: &Cut) -> Option<Offset> {
        self.ledger.resolve(&cursor.position(self.ledger.me())?, self.log.end())
    }

    fn boots(&self) -> Vec<(BootId, Offset)> {
        self.ledger.boots.extents().collect()
    }

    fn has_lost(&self, key: &PayloadKey) -> bool {
        let is_lost = self.payloads.has_lost(key) || self.payloads.lists_as_lost(&self.log.store, key);
        is_lost && clearance(self.replication, self.ledger, key.space).is_ok()
    }

    fn payload_part(&mut self, key: &PayloadKey, part: PayloadPart) -> Option<Bytes> {
        clearance(self.replication, self.ledger, key.space).ok()?;
        match self.payloads.files.serve(0, key, part) {
            PayloadMessage::Part { bytes, .. } => Some(bytes),
            _ => None,
        }
    }
}
