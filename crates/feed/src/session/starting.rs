//! A session's start: finding the device's cursors, and the cut for its first round.

use instep_model::{Permit, TypeName};
use instep_wire::{Cursor, Cut, End, Goal, Now, Sample, ToDevice};

use super::{
    doubt::Doubt,
    following::Following,
    grouping::Agreed,
    passage::{Passage, Stage},
    pausing::Pause,
    state::Subscription,
};
use crate::{
    config::Config,
    history::{Detail, History},
    origin::Origin,
    permit::Flow,
    space::{MEMBERS, Mark, Space, Spaces},
    stream::{Round, Track},
};

/// A device is asked for samples once, unless it has said that they follow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Sampling {
    NotAsked,
    Asked,
    Answered,
}

/// What is known of a device's membership.
#[derive(Debug)]
enum Admission {
    /// Nothing yet. It takes a part of the budget for strangers meanwhile.
    Doubted(#[expect(dead_code, reason = "held to be dropped")] Doubt),
    /// It was known for a member, or a barrier has shown that.
    Member,
    /// It is not let in, although it has once been a member.
    Revoked,
}

/// A session whose stream has yet to begin.
#[derive(Debug)]
pub(crate) struct Starting {
    pub(super) subscription: Subscription,
    admission: Admission,
    /// For how many answers and jobs it is waiting.
    holds: usize,
    sampling: Sampling,
    agreed: Option<Agreed>,
    /// One that the stream will begin with.
    pub(super) pause: Option<Pause>,
}

/// What follows once the first barrier has passed.
pub(super) enum Start {
    /// The device has to answer this first.
    Asks(Box<ToDevice>),
    /// The stream begins, with these messages.
    Begins(Box<Following>, Vec<ToDevice>),
}

impl Starting {
    pub(super) fn new(subscription: Subscription, doubt: Option<Doubt>) -> Self {
        let has_samples = subscription.opening.has_samples;
        Self {
            subscription,
            admission: doubt.map_or(Admission::Member, Admission::Doubted),
            holds: has_samples.into(),
            sampling: if has_samples { Sampling::Asked } else { Sampling::NotAsked },
            agreed: None,
            pause: None,
        }
    }

    pub(super) fn is_doubted(&self) -> bool {
        matches!(self.admission, Admission::Doubted(_))
    }

    pub(super) fn is_revoked(&self) -> bool {
        matches!(self.admission, Admission::Revoked)
    }

    /// Whether it was waiting for samples, which it now has.
    pub fn takes_samples(&mut self) -> bool {
        let was_asked = self.sampling == Sampling::Asked;
        if was_asked {
            self.sampling = Sampling::Answered;
        }
        was_asked
    }

    /// Takes the cursors of the groups that differ, and says whether it was waiting for them.
    pub fn take_cursors(&mut self, more: Vec<(TypeName, Cursor)>) -> bool {
        let was_asked = self.agreed.as_mut().is_some_and(|agreed| std::mem::take(&mut agreed.awaits_cursors));
        if was_asked {
            self.subscription.cursors.extend(more);
        }
        was_asked
    }

    /// Takes the cursor that a sample has led to.
    pub fn place(&mut self, ty: &TypeName, cut: Cut) {
        if let Some((_, cursor)) = self.subscription.cursors.iter_mut().find(|(other, _)| other == ty) {
            *cursor = cut.into();
        }
    }

    /// Keeps it from starting until [`Starting::release`].
    pub fn hold(&mut self) {
        self.holds += 1;
    }

    pub(super) fn is_held(&self) -> bool {
        self.holds > 0
    }

    /// Ends one hold, and says whether that was the last.
    pub(super) fn release(&mut self) -> bool {
        let was_last = self.holds == 1;
        self.holds = self.holds.saturating_sub(1);
        was_last
    }

    /// Checks that the device is a member. If a revoked one `has_report`, that still counts: it is where refused writes mostly are.
    pub(super) fn admit(&mut self, origin: &mut dyn Origin, has_report: bool) -> Result<Permit, End> {
        let device = &self.subscription.device;
        let outcome = origin.admit(device);
        match outcome {
            Ok(_) => self.admission = Admission::Member,
            Err(End::NotAMember) if has_report && origin.has_granted(device) => self.admission = Admission::Revoked,
            Err(_) => {}
        }
        outcome
    }

    pub(super) fn start(
        &mut self,
        origin: &mut dyn Origin,
        permit: Permit,
        spaces: &mut Spaces,
        config: &Config,
        now: Now,
    ) -> Result<Start, End> {
        let channel = self.subscription.channel;
        if origin.carry(self.subscription.device, &self.subscription.selection).is_some() {
            return Err(End::Unavailable);
        }
        let space = spaces.follow(|_| origin.last_changes(), self.subscription.space, now);
        if !self.subscription.has_stream {
            let mut attending = Box::new(Following::new(&self.subscription, permit, config));
            attending.passage = Passage::Attending;
            return Ok(Start::Begins(attending, vec![ToDevice::Attending { channel }]));
        }
        if let Some(seal) = self.subscription.opening.signing.as_mut().and_then(|signing| signing.after.take()) {
            space.present(&seal);
        }
        let groups = std::mem::take(&mut self.subscription.opening.groups);
        if !groups.is_empty() {
            let newest = origin.take_cut(space, now)?;
            let (agreed, groups) = Agreed::find(space, newest, &groups);
            if self.agreed.insert(agreed).awaits_cursors {
                self.hold();
                return Ok(Start::Asks(Box::new(ToDevice::WantCursors { channel, groups })));
            }
        }
        let unplaced = self.unplaced_types(origin, &permit, space);
        if !unplaced.is_empty() {
            origin.refer_to_owner(self.subscription.device)?;
        }
        let is_large = |ty: &&TypeName| origin.has_trees(ty, config.sampled_trees);
        let types: Vec<_> = unplaced.into_iter().filter(is_large).take(Sample::TYPES).cloned().collect();
        if self.sampling == Sampling::NotAsked && !types.is_empty() {
            self.sampling = Sampling::Asked;
            self.hold();
            return Ok(Start::Asks(Box::new(ToDevice::WantSamples { channel, types })));
        }
        let newest = origin.take_cut(space, now)?;
        let mut following = Box::new(Following::new(&self.subscription, permit, config));
        following.pause = self.pause.take();
        self.place_tracks(&mut following, origin, space, &newest);
        if let Some(site) = self.subscription.opening.site.filter(|site| origin.is_site(site)) {
            following.passage = Passage::Shared(site, Stage::Passing);
        }
        // An older cut would not be known to include the seal that a box has presented.
        let goal = self.subscription.opening.goal.as_ref().filter(|_| following.signing.is_none());
        following.round = goal.and_then(|goal| following.resumed_round(space, goal, now));
        let mut messages = vec![ToDevice::Started { channel, types: self.listed_types(space, &newest) }];
        if self.sampling == Sampling::Answered {
            messages.extend(following.found_cursors(space));
        }
        Ok(Start::Begins(following, messages))
    }

    /// The types whose cursors are of no use here.
    fn unplaced_types(&self, origin: &dyn Origin, permit: &Permit, space: &Space) -> Vec<&TypeName> {
        let mut unplaced = Vec::new();
        for (ty, cursor) in &self.subscription.cursors {
            let Some(history) = space.place(ty).map(|place| &space.types[place]) else { continue };
            // What a relay's copy no longer has, it can ask for only by a place in its present owner's log.
            let is_out_of_reach = |offset| {
                offset < history.changed
                    && !history.reaches(offset, Detail::Heads)
                    && space.log.place_of_reader(offset, &cursor.heads).is_none()
            };
            if origin.locate_oldest(cursor, Flow::of(ty, &self.subscription.selection, permit).has_content()).is_none()
                || origin.locate(&cursor.heads).is_some_and(is_out_of_reach)
            {
                unplaced.push(ty);
            }
        }
        unplaced
    }

    /// The types that get a state in the first round, each with its number of trees.
    fn listed_types(&self, space: &Space, newest: &Mark) -> Vec<(TypeName, u64)> {
        let is_agreed = |history: &History| self.agreed.as_ref().is_some_and(|agreed| agreed.has(&history.ty));
        let listed = space.types.iter().enumerate().filter(|(place, it)| !space.is_vacant(*place) && !is_agreed(it));
        listed.filter_map(|(_, history)| Some((history.ty.clone(), history.state_at(newest.offset)?.trees))).collect()
    }

    /// Starts each type at the device's cursor, or without one at either end.
    fn place_tracks(&mut self, following: &mut Following, origin: &dyn Origin, space: &Space, newest: &Mark) {
        let cursors = std::mem::take(&mut self.subscription.cursors);
        let is_replica = self.subscription.opening.is_replica;
        following.add_tracks(space, |history| if is_replica { 0 } else { history.changed.min(newest.offset) });
        let tracks = &mut following.tracks;
        for track in tracks.iter_mut() {
            track.is_joining = cursors.is_empty();
        }
        for (ty, cursor) in cursors {
            let Some(place) = space.place(&ty) else { continue };
            let end = space.types[place].changed.min(newest.offset);
            tracks[place].heads = end;
            tracks[place].resume(cursor, |cut| Some(origin.locate(cut)?.min(end)));
        }
        for (track, history) in tracks.iter_mut().zip(&space.types) {
            if let Some(agreed) = self.agreed.as_ref().and_then(|agreed| agreed.track(history, track.flow())) {
                *track = agreed;
            }
        }
        if tracks.iter().any(|track| track.trailing.is_some()) {
            following.content_owed_since = Some(newest.taken_at);
        }
    }
}

impl Following {
    /// Frames that give a device the cursors which its samples have led to, so that the next node need not ask again.
    fn found_cursors(&self, space: &Space) -> impl Iterator<Item = ToDevice> {
        let found = self.tracks.iter().zip(&space.types).skip(MEMBERS + 1);
        let is_found = |track: &Track| track.shared && !track.is_at_rest();
        found.filter(move |(track, _)| is_found(track)).map(|(track, history)| {
            let (channel, ty, cursor) = (self.channel, history.ty.clone(), track.cursor.clone());
            ToDevice::Feed {
                channel,
                ty,
                batch: Default::default(),
                cursor,
                behind: 0,
                state: None,
                is_passing: false,
                is_for_goal: true,
            }
        })
    }

    /// The rest of the round that the device was in, if a cut here holds all that its `goal` did, and fits its cursors.
    fn resumed_round(&self, space: &Space, goal: &Goal, now: Now) -> Option<Round> {
        let mark = space.cuts.first_reaching(&goal.cut)?;
        let fits = |(track, history): (&Track, &History)| {
            !history.has_changed(mark.offset, track.furthest()) && history.state_at(mark.offset).is_some()
        };
        // The membership is always sent up to its end.
        self.tracks.iter().zip(&space.types).skip(MEMBERS + 1).all(fits).then(|| {
            let mut round = self.new_round(space, goal.token, mark.clone(), now);
            round.is_resumed = true;
            // Or each change of node would move its goal far.
            round.shared_slots = 1;
            round
        })
    }
}
