//! One device following one space: its cursors, and which type's frame comes next.
//!
//! Selected types flow whenever the feed is flushed. Once a beat, a *round* takes every type that has changed to the
//! end of its history, one after another, and closes with a `Beat`. A round that takes long simply delays the next.

use std::{collections::VecDeque, time::Duration};

use instep_model::{DeviceId, Selection, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{Channel, Cut, End, Now, ToDevice, TypeState, limits::SHORTEST_BEAT};

use crate::{
    Config, Source, Standing,
    feed::FLUSH,
    space::{MEMBERS, Space, Spaces},
};

/// About what one entry of a skipped type takes in a frame.
const STUB_BYTES: usize = 42;
/// A paced round sends at least this much at each flush.
const LEAST_PACE_BYTES: usize = 8 << 10;

/// Where a session is in one type.
#[derive(Debug)]
struct Track {
    cursor: Offset,
    selected: bool,
    /// Whether the device has been told the type's state at `cursor`.
    stated: bool,
}

#[derive(Debug)]
struct Round {
    token: u64,
    began: Now,
    /// The types to go, each with the entries it had left when its turn began.
    types: VecDeque<(usize, Option<usize>)>,
    /// For a device in step, what may be sent at each flush, so that a beat is no burst for urgent frames to wait behind.
    pace_bytes: Option<usize>,
    /// What may still be sent before the next flush.
    allowance_bytes: usize,
    /// Whether every type so far has reached its end.
    whole: bool,
}

#[derive(Debug)]
pub(crate) struct Session {
    channel: Channel,
    pub space: SpaceId,
    selection: Selection,
    beat: Duration,
    /// The device's cursors, until the stream starts.
    cursors: Option<Vec<(TypeName, Cut)>>,
    /// Barriers that have not passed, oldest first, with their tokens. At most two.
    barriers: VecDeque<(u64, u64)>,
    /// The token of the last barrier passed.
    token: u64,
    tracks: Vec<Track>,
    /// The membership's `changed` when the device's role was last checked.
    admitted_at: Offset,
    /// The space's version at the last flush.
    flushed: u64,
    /// The first type to look at for selected changes; past the last if none are due.
    flushing: usize,
    round: Option<Round>,
    /// When the next round is due, and whether it is a regular beat after a round that ended in time.
    next_round: (Now, bool),
    /// Whether the device is catching up, rather than being kept in step.
    pub behind: bool,
}

impl Session {
    pub fn new(
        channel: Channel,
        space: SpaceId,
        selection: Selection,
        beat: Duration,
        cursors: Vec<(TypeName, Cut)>,
        barrier: u64,
    ) -> Self {
        Self {
            channel,
            space,
            selection,
            beat: beat.max(SHORTEST_BEAT),
            cursors: Some(cursors),
            barriers: VecDeque::from([(0, barrier)]),
            token: 0,
            tracks: Vec::new(),
            admitted_at: Offset::MAX,
            flushed: 0,
            flushing: usize::MAX,
            round: None,
            next_round: (Now::ZERO, false),
            behind: true,
        }
    }

    pub fn is_started(&self) -> bool {
        self.cursors.is_none()
    }

    pub fn awaits_barrier(&self) -> bool {
        !self.barriers.is_empty()
    }

    pub fn select(&mut self, space: Option<&mut Space>, selection: Selection) {
        for (track, history) in self.tracks.iter_mut().zip(space.iter().flat_map(|space| &space.types)) {
            track.selected = selection.contains(&history.ty);
        }
        self.selection = selection;
    }

    pub fn sync(&mut self, token: u64, barrier: u64) {
        // The oldest stays, so that a device that asks without pause still gets answers.
        self.barriers.truncate(1);
        self.barriers.push_back((token, barrier));
    }

    /// Looks at the barriers, and returns `Started` when the first has passed.
    pub fn pass_barriers(
        &mut self,
        source: &mut impl Source,
        spaces: &mut Spaces,
        device: &DeviceId,
        config: &Config,
        now: Now,
    ) -> Result<Option<ToDevice>, End> {
        while let Some(&(token, barrier)) = self.barriers.front() {
            match source.standing(self.space, Some(barrier)) {
                Standing::Waiting => break,
                Standing::Ended(why) => return Err(why),
                Standing::Ready => {}
            }
            self.barriers.pop_front();
            (self.token, self.next_round) = (token, (now, false));
            if let Some(round) = &mut self.round {
                round.pace_bytes = None;
            }
            if let Some(cursors) = self.cursors.take() {
                source.role(self.space, device).ok_or(End::NotAMember)?;
                return self.start(source, spaces, &cursors, config, now).map(Some);
            }
        }
        Ok(None)
    }

    fn start(
        &mut self,
        source: &impl Source,
        spaces: &mut Spaces,
        cursors: &[(TypeName, Cut)],
        config: &Config,
        now: Now,
    ) -> Result<ToDevice, End> {
        let (store, frontier) = (source.store(), source.frontier(self.space));
        let mut memory_bytes = spaces.memory_bytes;
        let space = spaces.follow(store, self.space, now);
        self.add_tracks(space, frontier);
        for (ty, cursor) in cursors {
            let (Some(place), Some(cursor)) = (space.place(ty), source.locate(cursor)) else { continue };
            let (history, track) = (&mut space.types[place], &mut self.tracks[place]);
            let before = history.memory_bytes();
            let room = config.history_bytes.saturating_sub(memory_bytes);
            history.extend_back(store, cursor, track.selected, room).map_err(|_| End::Unavailable)?;
            memory_bytes = (memory_bytes + history.memory_bytes()).saturating_sub(before);
            track.cursor = cursor.min(frontier);
        }
        let types = space
            .types
            .iter()
            .map(|history| (history.ty.clone(), store.summary(self.space, &history.ty).trees))
            .collect();
        spaces.memory_bytes = memory_bytes;
        self.flushing = 0;
        Ok(ToDevice::Started { channel: self.channel, types })
    }

    /// Starts following the types that are new to the session, from `cursor`.
    fn add_tracks(&mut self, space: &Space, cursor: Offset) {
        let new = space.types.iter().skip(self.tracks.len());
        self.tracks.extend(new.map(|history| Track {
            cursor,
            selected: self.selection.contains(&history.ty),
            stated: false,
        }));
    }

    /// Lets out what has gathered in the selected types, and the next part of a paced round.
    pub fn flush(&mut self, space: &mut Space, now: Now) {
        space.followed_at = now;
        if std::mem::replace(&mut self.flushed, space.version) != space.version && self.flushing >= self.tracks.len() {
            self.flushing = 0;
        }
        if let Some(round) = &mut self.round {
            round.allowance_bytes = round.pace_bytes.unwrap_or(0);
        }
    }

    /// When a flush is next needed if nothing changes.
    pub fn next_flush(&self, now: Now) -> Now {
        if self.round.is_some() || self.flushing != usize::MAX { now } else { self.next_round.0 }
    }

    pub fn has_selected_due(&self) -> bool {
        self.flushing != usize::MAX
    }

    pub fn has_round_due(&self, now: Now) -> bool {
        self.is_started()
            && self.round.as_ref().map_or(now >= self.next_round.0, |round| {
                round.pace_bytes.is_none() || round.allowance_bytes > 0 || round.types.is_empty()
            })
    }

    fn has_news(&self, space: &Space, place: usize) -> bool {
        !self.tracks[place].stated || self.tracks[place].cursor < space.types[place].changed
    }

    /// What must come before any other frame: the end, for a device that is no longer a member, or else new members.
    pub fn members_frame(&mut self, turn: &mut Turn<'_, impl Source>) -> Result<Option<ToDevice>, End> {
        self.add_tracks(turn.space, 0);
        let changed = turn.space.types[MEMBERS].changed;
        if std::mem::replace(&mut self.admitted_at, changed) != changed {
            turn.source.role(self.space, turn.device).ok_or(End::NotAMember)?;
        }
        Ok(self.has_news(turn.space, MEMBERS).then(|| self.frame(turn, MEMBERS, turn.config.frame_bytes).0))
    }

    /// The next frame of a type that is not at its end, so that a comparison's answer can follow.
    pub fn frame_before_answer(&mut self, turn: &mut Turn<'_, impl Source>, ty: &TypeName) -> Option<ToDevice> {
        let place = turn.space.place(ty).filter(|place| self.has_news(turn.space, *place))?;
        Some(self.frame(turn, place, turn.config.frame_bytes).0)
    }

    /// The next frame of a selected type, if any is due.
    pub fn selected_frame(&mut self, turn: &mut Turn<'_, impl Source>) -> Option<ToDevice> {
        // A round is open all the while that the device is behind, and its age limits how long content goes first.
        if self.round.is_none() && turn.now >= self.next_round.0 {
            self.begin_round(turn.space, turn.now);
        }
        let due = (self.flushing..self.tracks.len())
            .find(|place| self.tracks[*place].selected && self.has_news(turn.space, *place));
        self.flushing = due.unwrap_or(usize::MAX);
        let (frame, _, behind) = self.frame(turn, due?, turn.config.frame_bytes);
        self.flushing += usize::from(behind == 0);
        Some(frame)
    }

    /// The next frame of the round, which begins if it is time.
    pub fn round_frame(&mut self, turn: &mut Turn<'_, impl Source>) -> Result<Option<ToDevice>, End> {
        if !self.has_round_due(turn.now) {
            return Ok(None);
        }
        if self.round.is_none() {
            self.begin_round(turn.space, turn.now);
        }
        while let Some((place, most_bytes)) = self.round.as_ref().and_then(|round| round.next(turn.config)) {
            let sent = self.has_news(turn.space, place).then(|| self.frame(turn, place, most_bytes));
            let (bytes, behind) = sent.as_ref().map_or((0, 0), |(_, bytes, behind)| (*bytes, *behind));
            if let Some(round) = &mut self.round {
                round.account(bytes, behind);
            }
            if let Some((frame, ..)) = sent {
                return Ok(Some(frame));
            }
        }
        let Some(round) = self.round.take() else { return Ok(None) };
        if let Standing::Ended(why) = turn.source.standing(self.space, None) {
            return Err(why);
        }
        let due = round.began + self.beat;
        self.behind = !round.whole || turn.now > due + self.beat.max(FLUSH * 4);
        if round.token == self.token {
            self.next_round = (due, turn.now < due);
        }
        Ok(round.whole.then_some(ToDevice::Beat { channel: self.channel, token: round.token }))
    }

    fn begin_round(&mut self, space: &Space, now: Now) {
        let mut types: Vec<_> = (0..self.tracks.len()).filter(|place| self.has_news(space, *place)).collect();
        types.sort_by_key(|place| !self.tracks[*place].selected);
        let pace_bytes = self.next_round.1.then(|| {
            let entries: usize =
                types.iter().map(|place| space.types[*place].entries_after(self.tracks[*place].cursor)).sum();
            // Aim to be done in a third of the beat.
            let flushes = (self.beat.as_millis() / 3 / FLUSH.as_millis()).clamp(1, 12) as usize;
            (entries * STUB_BYTES / flushes).max(LEAST_PACE_BYTES)
        });
        let types = types.into_iter().map(|place| (place, None)).collect();
        let allowance_bytes = pace_bytes.unwrap_or(0);
        self.round = Some(Round { token: self.token, began: now, types, pace_bytes, allowance_bytes, whole: true });
    }

    /// The next frame of one type, its size, and how many entries are left after it.
    fn frame(&mut self, turn: &mut Turn<'_, impl Source>, place: usize, max_bytes: usize) -> (ToDevice, usize, usize) {
        let (history, track) = (&mut turn.space.types[place], &mut self.tracks[place]);
        let (store, frontier) = (turn.source.store(), turn.source.frontier(self.space));
        if !history.reaches(track.cursor) {
            // The digest will differ, and the device will compare.
            track.cursor = frontier.max(history.changed);
        }
        let patient = self.round.as_ref().is_none_or(|round| turn.now < round.began + turn.config.content_patience);
        let piece = history.piece(store, track.cursor, track.selected && (patient || place == MEMBERS), max_bytes);
        track.stated = piece.behind == 0;
        track.cursor = if track.stated { history.changed } else { piece.end };
        let state = track.stated.then(|| TypeState {
            digest: store.digest(self.space, &history.ty),
            trees: store.summary(self.space, &history.ty).trees,
        });
        let cursor = turn.source.cut(self.space, if track.stated { frontier } else { piece.end });
        let bytes = piece.batch.len();
        let (channel, ty, behind) = (self.channel, history.ty.clone(), piece.behind as u64);
        (ToDevice::Feed { channel, ty, batch: piece.batch, cursor, behind, state }, bytes, piece.behind)
    }
}

impl Round {
    /// The type whose turn it is, and how much of it may go in a frame.
    fn next(&self, config: &Config) -> Option<(usize, usize)> {
        let most_bytes =
            self.pace_bytes.map_or(config.frame_bytes, |_| self.allowance_bytes.clamp(1, config.frame_bytes));
        self.types.front().map(|(place, _)| (*place, most_bytes))
    }

    /// Notes a frame of `bytes` for the type whose turn it is, which leaves it `behind` entries.
    fn account(&mut self, bytes: usize, behind: usize) {
        self.allowance_bytes = self.allowance_bytes.saturating_sub(bytes);
        let Some((_, at_first)) = self.types.front_mut() else { return };
        // A type that grows faster than the link can carry it must not keep the others waiting.
        let losing = behind > 2 * *at_first.get_or_insert(behind) + 4096;
        if losing && self.pace_bytes.take().is_some() {
            *at_first = None;
        } else if behind == 0 || losing {
            self.whole &= !losing;
            self.types.pop_front();
        }
    }
}

/// What a session needs to make a frame.
pub(crate) struct Turn<'a, S> {
    pub source: &'a mut S,
    pub space: &'a mut Space,
    pub device: &'a DeviceId,
    pub config: &'a Config,
    pub now: Now,
}
