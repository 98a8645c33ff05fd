//! A session: its phase, and what outlasts the change from one to the other.

use std::{collections::VecDeque, time::Duration};

use instep_model::{DeviceId, NodeIndex, Selection, SpaceId, TypeName};
use instep_wire::{Channel, ConnId, Cursor, DeviceReport, End, Now, Opening, ToDevice, limits::FAILED_RELAYS};

use super::{
    doubt::Doubt,
    following::Following,
    pausing::Pause,
    sighting::Sighted,
    starting::{Start, Starting},
};
use crate::{
    config::Config,
    origin::Origin,
    relay::Guest,
    seam::Standing,
    space::{Space, Spaces},
};

/// A device's request for a stream.
#[derive(Debug)]
pub(crate) struct Subscription {
    pub conn: ConnId,
    pub device: DeviceId,
    pub channel: Channel,
    pub space: SpaceId,
    pub selection: Selection,
    pub beat: Duration,
    pub cursors: Vec<(TypeName, Cursor)>,
    pub opening: Box<Opening>,
    /// Otherwise the device only attends, to ask questions.
    pub has_stream: bool,
}

impl Subscription {
    /// Whether only an owner can serve it. A relay has no gate, signs nothing, and passes most questions on.
    pub fn needs_owner(&self) -> bool {
        !self.has_stream || self.opening.signing.is_some() || self.opening.site.is_some()
    }
}

/// What a move to another node would cost a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Distance {
    Near,
    /// It [is far](Opening::is_far), so a move takes much of the time in which heads are due. It moves only while it lacks none.
    Far,
    /// The same, and it has yet to say that its digests have matched.
    FarUnmatched,
}

#[derive(Debug)]
pub(super) enum Phase {
    /// It waits for its first barrier, and for whatever it takes to place the device's cursors.
    Starting(Box<Starting>),
    Following(Box<Following>),
}

/// A read barrier that a device has asked for.
#[derive(Debug, Clone, Copy)]
struct Barrier {
    /// The device's name for it, and the origin's.
    token: u64,
    number: u64,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub(super) phase: Phase,
    /// Those that have not passed, oldest first. At most two.
    barriers: VecDeque<Barrier>,
    failed_relays: Vec<NodeIndex>,
    pub distance: Distance,
    needs_owner: bool,
    /// Whether its device is new, and probably about to turn to a site's box.
    pub is_beside_a_box: bool,
    pub(super) sighted: Option<Sighted>,
    /// What the device has last said of itself.
    pub(super) report: Option<DeviceReport>,
}

/// # What it is
impl Session {
    pub fn new(mut subscription: Subscription, barrier: u64, doubt: Option<Doubt>, distance: Distance) -> Self {
        let needs_owner = subscription.needs_owner();
        let opening = &mut subscription.opening;
        Self {
            needs_owner,
            is_beside_a_box: false,
            barriers: VecDeque::from([Barrier { token: opening.token, number: barrier }]),
            failed_relays: std::mem::take(&mut opening.failed_relays).iter().take(FAILED_RELAYS).copied().collect(),
            distance,
            sighted: None,
            report: opening.report,
            phase: Phase::Starting(Box::new(Starting::new(subscription, doubt))),
        }
    }

    pub fn space(&self) -> SpaceId {
        match &self.phase {
            Phase::Starting(starting) => starting.subscription.space,
            Phase::Following(following) => following.space,
        }
    }

    pub(super) fn device(&self) -> DeviceId {
        match &self.phase {
            Phase::Starting(starting) => starting.subscription.device,
            Phase::Following(following) => following.device,
        }
    }

    pub fn selection(&self) -> &Selection {
        match &self.phase {
            Phase::Starting(starting) => &starting.subscription.selection,
            Phase::Following(following) => &following.selection,
        }
    }

    pub fn starting_mut(&mut self) -> Option<&mut Starting> {
        if let Phase::Starting(starting) = &mut self.phase { Some(starting) } else { None }
    }

    pub fn following(&self) -> Option<&Following> {
        if let Phase::Following(following) = &self.phase { Some(following) } else { None }
    }

    pub fn following_mut(&mut self) -> Option<&mut Following> {
        if let Phase::Following(following) = &mut self.phase { Some(following) } else { None }
    }

    /// Its stream, if that has begun and has no seat in a ring.
    pub fn unseated(&mut self) -> Option<&mut Following> {
        self.following_mut().filter(|following| following.ring().is_none())
    }

    /// The same, unless a barrier is about to give it a round of its own.
    pub fn free_to_ride(&mut self) -> Option<&mut Following> {
        if self.barriers.is_empty() { self.unseated() } else { None }
    }

    /// Whether nothing has shown its device to be a member yet.
    pub fn is_doubted(&self) -> bool {
        matches!(&self.phase, Phase::Starting(starting) if starting.is_doubted())
    }

    /// Whether the device is catching up, or has yet to begin that.
    pub fn is_behind(&self) -> bool {
        self.following().is_none_or(|following| following.behind && !following.is_held())
    }

    /// Whether it has a stream, or is about to. The others cost next to nothing.
    pub fn has_stream(&self) -> bool {
        match &self.phase {
            Phase::Starting(starting) => starting.subscription.has_stream,
            Phase::Following(following) => !following.is_attending(),
        }
    }

    /// Whether it has no frame of its own to make, however much time passes.
    pub fn is_at_rest(&self) -> bool {
        self.following().is_none_or(Following::is_at_rest)
    }

    /// Its device, as a pool sees it.
    pub fn guest(&self) -> Guest<'_> {
        let is_far = match self.distance {
            _ if self.needs_owner => true,
            Distance::Near => false,
            Distance::FarUnmatched => true,
            Distance::Far => !self.is_at_rest(),
        };
        Guest { device: self.device(), failed_relays: &self.failed_relays, is_far }
    }
}

/// # What its device asks for
impl Session {
    pub fn select(&mut self, space: Option<&mut Space>, selection: Selection) {
        match &mut self.phase {
            Phase::Starting(starting) => starting.subscription.selection = selection,
            Phase::Following(following) => following.select(space, selection),
        }
        self.sighted = None;
    }

    pub fn pause(&mut self, is_paused: bool, now: Now) {
        let pause = is_paused.then(|| Pause::new(now));
        match &mut self.phase {
            Phase::Starting(starting) => starting.pause = pause,
            Phase::Following(following) => following.set_pause(pause, now),
        }
    }

    pub fn sync(&mut self, token: u64, barrier: u64) {
        // The oldest stays, so that a device that asks without pause still gets answers.
        self.barriers.truncate(1);
        self.barriers.push_back(Barrier { token, number: barrier });
    }
}

/// # Its barriers
impl Session {
    pub fn awaits_barrier(&self) -> bool {
        let is_held = matches!(&self.phase, Phase::Starting(starting) if starting.is_held());
        !self.barriers.is_empty() && !is_held
    }

    /// One of the things that its start waits for has come. After the last, gives the barrier that is to be looked at again.
    pub fn preparation_ended(&mut self) -> Option<u64> {
        let is_free = self.starting_mut()?.release();
        self.barriers.front().filter(|_| is_free).map(|barrier| barrier.number)
    }

    /// Looks at the barriers, and gives what the device is to be told when the first has passed.
    pub fn pass_barriers(
        &mut self,
        origin: &mut dyn Origin,
        spaces: &mut Spaces,
        config: &Config,
        now: Now,
    ) -> Result<Vec<ToDevice>, End> {
        let (id, mut told) = (self.space(), Vec::new());
        while let Some(&Barrier { token, number }) = self.barriers.front() {
            match origin.standing(Some(number)) {
                Standing::Waiting => break,
                Standing::Ended(why) => return Err(why),
                Standing::Ready => {}
            }
            match &mut self.phase {
                Phase::Starting(starting) => {
                    let permit = starting.admit(origin, self.report.is_some())?;
                    match starting.start(origin, permit, spaces, config, now)? {
                        Start::Asks(question) => return Ok(vec![*question]),
                        Start::Begins(mut following, first_messages) => {
                            following.note_barrier(token, now);
                            self.phase = Phase::Following(following);
                            told = first_messages;
                        }
                    }
                }
                Phase::Following(following) => {
                    let space = spaces.get(id).ok_or(End::Unavailable)?;
                    following.hurry(origin, space, token, now)?;
                    following.note_barrier(token, now);
                    following.share_next_round(origin, space, now)?;
                }
            }
            if let Some(space) = spaces.get(id) {
                origin.vouch(space, now);
            }
            self.barriers.pop_front();
        }
        Ok(told)
    }
}
