//! A session's barriers, and its start: finding the device's cursors, and the cut for its first round.

use instep_model::TypeName;
use instep_wire::{Cut, End, Goal, Now, Sample, ToDevice};

use super::{
    grouping::Agreed,
    state::{Sampling, Session},
};
use crate::{
    config::Config,
    history::{Detail, History},
    origin::Origin,
    relay::Mirror,
    seam::Standing,
    space::{MEMBERS, Space, Spaces},
    stream::{Aim, Round, Track},
};

impl Session {
    /// Whether it was waiting for samples, which it now has.
    pub fn takes_samples(&mut self) -> bool {
        let was_asked = self.sampling == Sampling::Asked;
        if was_asked {
            self.sampling = Sampling::Answered;
        }
        was_asked
    }

    /// Takes the cursor that a sample has led to.
    pub fn place(&mut self, ty: &TypeName, cut: Cut) {
        let mut cursors = self.opening.iter_mut().flat_map(|(cursors, _)| cursors);
        if let Some((_, cursor)) = cursors.find(|(other, _)| other == ty) {
            *cursor = cut.clone().into();
        }
    }

    /// Keeps it from starting until [`Session::preparation_ended`].
    pub fn hold(&mut self) {
        self.preparing += 1;
    }

    pub fn awaits_barrier(&self) -> bool {
        !self.barriers.is_empty() && self.preparing == 0
    }

    /// One of the jobs that its start waits for has ended. After the last, gives the barrier that is to be looked at again.
    pub fn preparation_ended(&mut self) -> Option<u64> {
        self.preparing = self.preparing.checked_sub(1)?;
        self.barriers.front().filter(|_| self.preparing == 0).map(|(_, barrier)| *barrier)
    }

    /// Looks at the barriers, and gives what the device is to be told when the first has passed.
    pub fn pass_barriers(
        &mut self,
        origin: &mut Origin<'_>,
        spaces: &mut Spaces,
        config: &Config,
        now: Now,
    ) -> Result<Vec<ToDevice>, End> {
        let mut started = Vec::new();
        while let Some(&(token, barrier)) = self.barriers.front() {
            match origin.standing(self.space, Some(barrier)) {
                Standing::Waiting => break,
                Standing::Ended(why) => return Err(why),
                Standing::Ready => {}
            }
            if self.is_started() {
                self.is_awaited = true;
                self.hurry_round(origin, spaces.get(self.space).ok_or(End::Unavailable)?, token, now)?;
            } else {
                self.admit(origin).inspect_err(|why| self.note_denial(origin, why))?;
                self.doubt = None;
                started = self.start(origin, spaces, config, now)?;
                if !self.is_started() {
                    break;
                }
            }
            if let Some(space) = spaces.get(self.space) {
                origin.vouch(space, now);
            }
            self.barriers.pop_front();
            self.token = token;
            self.next_round = (now, false);
        }
        Ok(started)
    }

    fn hurry_round(&mut self, origin: &Origin<'_>, space: &mut Space, token: u64, now: Now) -> Result<(), End> {
        let Some(round) = &mut self.round else { return Ok(()) };
        round.hurry();
        if now < round.young_until && (round.walk.aim == Aim::Content || self.behind) {
            round.aim_at(origin.take_cut(space, now)?, Aim::Content);
            round.token = token;
            round.is_awaited = true;
            round.is_untold = true;
            round.is_resumed = false;
            round.is_to_share = round.is_long;
            round.resumes_at = now;
        }
        Ok(())
    }

    /// Checks that the device is a member.
    pub fn admit(&self, origin: &mut Origin<'_>) -> Result<(), End> {
        if origin.is_member(self.space, &self.device)? { Ok(()) } else { Err(End::NotAMember) }
    }

    /// Whether the device has lost its role since the session started.
    pub fn is_revoked(&self, origin: &mut Origin<'_>, space: &Space) -> bool {
        self.is_started()
            && space.types.get(MEMBERS).is_some_and(|members| self.admitted_at != members.changed)
            && self.admit(origin) == Err(End::NotAMember)
    }

    /// Gives `Started`, unless it has to wait for cursors or samples.
    fn start(
        &mut self,
        origin: &mut Origin<'_>,
        spaces: &mut Spaces,
        config: &Config,
        now: Now,
    ) -> Result<Vec<ToDevice>, End> {
        let space = spaces.follow(|space| origin.node.last_changes(space), self.space, now);
        let groups = self.opening.as_mut().map(|(_, opening)| std::mem::take(&mut opening.groups));
        if let Some(groups) = groups.filter(|groups| !groups.is_empty()) {
            let newest = origin.take_cut(space, now)?;
            let (agreed, groups) = Agreed::find(space, newest, &groups);
            if self.agreed.insert(agreed).awaits_cursors {
                self.hold();
                return Ok(vec![ToDevice::WantCursors { channel: self.channel, groups }]);
            }
        }
        let cursors = self.opening.iter().flat_map(|(cursors, _)| cursors);
        let mut unplaced = Vec::new();
        for (ty, cursor) in cursors {
            let Some(history) = space.place(ty).map(|place| &space.types[place]) else { continue };
            // What a relay's copy no longer has, it can ask for only by a place in its present owner's log.
            let is_out_of_reach = |offset| {
                offset < history.changed
                    && !history.reaches(offset, Detail::Heads)
                    && space.log.place_of_reader(offset, &cursor.heads).is_none()
            };
            if origin.locate_oldest(space, cursor, self.selection.contains(ty)).is_none()
                || origin.locate(space, &cursor.heads).is_some_and(is_out_of_reach)
            {
                unplaced.push(ty);
            }
        }
        // Only an owner can place a device by its samples.
        if let Some(why) = origin.relays.get(self.space).map(Mirror::to_owner)
            && !unplaced.is_empty()
        {
            origin.relays.send_back(self.space, self.device);
            return Err(why);
        }
        let is_large = |ty: &&TypeName| origin.is_worth_sampling(self.space, ty, config);
        let types: Vec<_> = unplaced.into_iter().filter(is_large).take(Sample::TYPES).cloned().collect();
        if self.sampling == Sampling::NotAsked && !types.is_empty() {
            self.sampling = Sampling::Asked;
            self.hold();
            return Ok(vec![ToDevice::WantSamples { channel: self.channel, types }]);
        }
        let newest = origin.take_cut(space, now)?;
        let goal = self.place_tracks(origin, space);
        self.round = goal.and_then(|goal| self.resumed_round(space, &goal, now));
        let trees = |history: &History| Some((history.ty.clone(), history.state_at(newest.offset)?.trees));
        let agreed = self.agreed.take();
        let types = space.types.iter().enumerate().filter(|(place, _)| !space.is_vacant(*place));
        let listed =
            types.map(|(_, history)| history).filter(|history| !agreed.as_ref().is_some_and(|it| it.has(&history.ty)));
        let started = ToDevice::Started { channel: self.channel, types: listed.filter_map(trees).collect() };
        Ok(std::iter::once(started).chain(self.found_cursors(space)).collect())
    }

    /// Frames that give a device the cursors which its samples have led to, so that the next node need not ask again.
    fn found_cursors(&self, space: &Space) -> impl Iterator<Item = ToDevice> {
        let found = self.tracks.iter().zip(&space.types).skip(MEMBERS + 1);
        let is_found = |track: &Track| track.shared && !track.is_at_rest() && self.sampling == Sampling::Answered;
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

    /// Starts each type at the device's cursor, or without one at either end. Gives the goal that the device came with.
    fn place_tracks(&mut self, origin: &Origin<'_>, space: &Space) -> Option<Goal> {
        let newest = space.cuts.newest()?.offset;
        let (cursors, opening) = self.opening.take()?;
        self.add_tracks(space, |history| if opening.is_replica { 0 } else { history.changed.min(newest) });
        for track in &mut self.tracks {
            track.is_joining = cursors.is_empty();
        }
        for (ty, cursor) in cursors {
            let Some(place) = space.place(&ty) else { continue };
            let end = space.types[place].changed.min(newest);
            self.tracks[place].heads = end;
            self.tracks[place].resume(cursor, |cut| Some(origin.locate(space, cut)?.min(end)));
        }
        for (track, history) in self.tracks.iter_mut().zip(&space.types) {
            if let Some(agreed) = self.agreed.as_ref().and_then(|agreed| agreed.track(history, track.selected)) {
                *track = agreed;
            }
        }
        if self.tracks.iter().any(|track| track.trailing.is_some()) {
            self.content_owed_since = Some(space.cuts.newest()?.taken_at);
        }
        opening.goal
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
