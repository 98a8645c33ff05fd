//! One device following one space: its cursors, and which type's frame comes next.
//!
//! Selected types flow whenever the feed is flushed. Once a beat, a *round* takes every type that has changed to the
//! end of its history, one after another, and closes with a `Beat`. A round that takes long simply delays the next.
//! If it takes too long, the selected types' heads run ahead, so that digests can agree, and their content trails.

use std::{collections::VecDeque, time::Duration};

use instep_model::{DeviceId, Selection, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{Channel, ConnId, Cut, End, Now, ToDevice, limits::SHORTEST_BEAT};

use crate::{
    Config, Standing,
    connection::Shared,
    feed::FLUSH,
    history::{Detail, History, Piece, Reach},
    origin::Origin,
    round::Round,
    space::{MEMBERS, Space},
};

/// A selected type that is at most this many changes behind keeps its content with its heads.
const FEW_CHANGES: usize = 128;
/// A relay's copy starts at least this far back in the log, so that it can take devices that have fallen behind.
const RELAY_BACKLOG_BYTES: Offset = 12 << 20;
/// How often a session waits for histories to be rebuilt. Once is not enough if a job had begun without its cursor.
const MOST_REBUILD_WAITS: u8 = 4;

/// How often a device that is catching up gets what has gathered in its selected types. A small frame costs the node
/// nearly as much as a full one.
const FLUSH_WHILE_BEHIND: Duration = Duration::from_millis(500);

/// Where a session is in one type.
#[derive(Debug)]
struct Track {
    cursor: Offset,
    /// Where `cursor` was at first.
    began: Offset,
    selected: bool,
    /// Whether the device has been told the type's state at `cursor`.
    stated: bool,
    /// Whether the device holds `cursor`: it brought it, or has been sent a frame.
    shared: bool,
    /// How far content has got, while the heads run ahead of it.
    trailing: Option<Offset>,
}

#[derive(Debug)]
pub(crate) struct Session {
    channel: Channel,
    pub space: SpaceId,
    selection: Selection,
    beat: Duration,
    /// The device's cursors, until the stream starts.
    cursors: Option<Vec<(TypeName, Cut)>>,
    /// For how many rebuilds it is waiting before it can start, and how often it has waited.
    rebuilds: (usize, u8),
    /// Barriers that have not passed, oldest first, with their tokens. At most two.
    barriers: VecDeque<(u64, u64)>,
    /// The token of the last barrier passed.
    token: u64,
    tracks: Vec<Track>,
    /// Whether any track has ever trailed. Spares looking at them all for each frame.
    has_trailed: bool,
    /// The membership's `changed` when the device's role was last checked.
    admitted_at: Offset,
    /// The space's version at the last flush of the selected types, and the time of that.
    flushed: (u64, Now),
    /// The first type to look at for selected changes; past the last if none are due.
    flushing: usize,
    round: Option<Round>,
    /// How many changes the skipped types had had when the last round began.
    skipped_changes: u64,
    /// When the next round is due, and whether it is a regular beat after a round that ended in time.
    next_round: (Now, bool),
    /// Whether the device is catching up, rather than being kept in step.
    pub behind: bool,
    /// What keeping it in step has taken since this was last read, and what catching up has.
    pub live_bytes: usize,
    pub late_bytes: usize,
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
            rebuilds: (0, 0),
            barriers: VecDeque::from([(0, barrier)]),
            token: 0,
            tracks: Vec::new(),
            has_trailed: false,
            admitted_at: Offset::MAX,
            flushed: (0, Now::ZERO),
            flushing: usize::MAX,
            round: None,
            skipped_changes: 0,
            next_round: (Now::ZERO, false),
            behind: true,
            live_bytes: 0,
            late_bytes: 0,
        }
    }

    pub fn is_started(&self) -> bool {
        self.cursors.is_none()
    }

    pub fn awaits_barrier(&self) -> bool {
        !self.barriers.is_empty() && self.rebuilds.0 == 0
    }

    /// One of the rebuilds that it waits for has ended. After the last, gives the barrier that is to be looked at again.
    pub fn rebuild_ended(&mut self) -> Option<u64> {
        self.rebuilds.0 = self.rebuilds.0.checked_sub(1)?;
        self.barriers.front().filter(|_| self.rebuilds.0 == 0).map(|(_, barrier)| *barrier)
    }

    pub fn select(&mut self, space: Option<&mut Space>, selection: Selection) {
        for (track, history) in self.tracks.iter_mut().zip(space.iter().flat_map(|space| &space.types)) {
            track.selected = selection.contains(&history.ty);
            track.trailing = track.trailing.filter(|_| track.selected);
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
        origin: &mut Origin<'_>,
        shared: &mut Shared,
        (conn, device): (ConnId, Option<DeviceId>),
        now: Now,
    ) -> Result<Option<ToDevice>, End> {
        let mut started = None;
        while let Some(&(token, barrier)) = self.barriers.front() {
            match origin.standing(self.space, Some(barrier)) {
                Standing::Waiting => break,
                Standing::Ended(why) => return Err(why),
                Standing::Ready => {}
            }
            if !self.is_started() {
                self.admit(origin, device)?;
                started = self.start(origin, shared, (conn, device.is_none()), now)?;
                if started.is_none() {
                    break;
                }
            }
            self.barriers.pop_front();
            (self.token, self.next_round) = (token, (now, false));
            if let Some(round) = &mut self.round {
                round.hurry();
            }
        }
        Ok(started)
    }

    /// Checks that the device is a member. A relay, which is a node of the cluster, needs no role.
    fn admit(&self, origin: &mut Origin<'_>, device: Option<DeviceId>) -> Result<(), End> {
        if device.is_none_or(|device| origin.is_member(self.space, &device)) { Ok(()) } else { Err(End::NotAMember) }
    }

    /// Gives `Started`, unless it has to wait for histories to be rebuilt.
    fn start(
        &mut self,
        origin: &Origin<'_>,
        Shared { spaces, extending, .. }: &mut Shared,
        (conn, for_relay): (ConnId, bool),
        now: Now,
    ) -> Result<Option<ToDevice>, End> {
        let (store, mirror) = (origin.node.store(), origin.mirrors.get(self.space));
        let space = spaces.follow(store, self.space, now);
        let cursors = self.cursors.iter().flatten();
        let mut cursors: Vec<_> =
            cursors.filter_map(|(ty, cursor)| Some((space.place(ty)?, origin.locate(self.space, cursor)))).collect();
        if for_relay {
            if !cursors.iter().all(|(place, cursor)| cursor.is_some_and(|at| space.types[*place].continues_copy(at))) {
                return Err(End::Unavailable);
            }
            // A relay checks devices' roles itself, so it needs the whole membership tree.
            cursors.push((MEMBERS, Some(0)));
        }
        for (history, cursor) in cursors.iter().filter_map(|(place, cursor)| Some((&space.types[*place], (*cursor)?))) {
            let lacking = history.lacks(Reach { cursor, content: self.selection.contains(&history.ty) });
            if let Some(reach) = lacking.filter(|_| self.rebuilds.1 < MOST_REBUILD_WAITS) {
                if extending.is_crowded() {
                    return Err(End::Unavailable);
                }
                extending.wait((self.space, history.ty.clone()), (conn, self.channel, reach));
                self.rebuilds.0 += 1;
            }
        }
        if self.rebuilds.0 > 0 {
            self.rebuilds.1 += 1;
            return Ok(None);
        }
        let backlog = for_relay.then(|| origin.node.frontier(self.space).saturating_sub(RELAY_BACKLOG_BYTES));
        let laggard = |history: &History| space.laggards.get(space.place(&history.ty)?).copied();
        self.add_tracks(space, |history| match backlog {
            Some(offset) => history.nearest_whole(offset.min(laggard(history).unwrap_or(offset))),
            None => history.changed,
        });
        for (place, cursor) in cursors {
            let (history, track) = (&space.types[place], &mut self.tracks[place]);
            if let Some(cursor) = cursor {
                track.cursor = cursor.min(history.changed);
                (track.began, track.shared) = (track.cursor, true);
            }
            if let Some(mirror) = mirror.filter(|_| cursor.is_none_or(|cursor| !history.reaches(cursor, Detail::Heads)))
            {
                return Err(mirror.to_owner());
            }
        }
        let types = space
            .types
            .iter()
            .map(|history| (history.ty.clone(), origin.state(self.space, &history.ty).0.trees))
            .collect();
        (self.cursors, self.flushing) = (None, 0);
        Ok(Some(ToDevice::Started { channel: self.channel, types }))
    }

    /// Starts following the types that are new to the session, each from its `cursor`.
    fn add_tracks(&mut self, space: &Space, cursor: impl Fn(&History) -> Offset) {
        let new = space.types.iter().skip(self.tracks.len());
        self.tracks.extend(new.map(|history| Track {
            cursor: cursor(history),
            began: cursor(history),
            selected: self.selection.contains(&history.ty),
            stated: false,
            shared: false,
            trailing: None,
        }));
    }

    /// How far it has got in the type at `place`.
    pub fn cursor(&self, place: usize) -> Option<Offset> {
        self.tracks.get(place).map(|track| track.cursor)
    }

    /// For a relay, where its copy of each type's history begins.
    pub fn beginnings(&self) -> Vec<Offset> {
        self.tracks.iter().map(|track| track.began).collect()
    }

    /// Whether a relay with these `beginnings` could take over. The device need not be in step, since on an overloaded
    /// node none is.
    pub fn is_past(&self, beginnings: &[Offset]) -> bool {
        self.is_started()
            && !self.is_trailing()
            && self.tracks.len() >= beginnings.len()
            && self.tracks.iter().zip(beginnings).all(|(track, began)| track.shared && track.cursor >= *began)
    }

    /// Lets out what has gathered in the selected types, and the next part of a paced round.
    pub fn flush(&mut self, space: &mut Space, now: Now) {
        space.note_followed(now);
        let is_time = !self.behind || now >= self.flushed.1 + FLUSH_WHILE_BEHIND;
        if is_time && self.flushed.0 != space.version && self.flushing >= self.tracks.len() {
            (self.flushing, self.flushed) = (0, (space.version, now));
        }
        if let Some(round) = &mut self.round {
            round.flush(now);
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
        self.is_started() && self.round.as_ref().map_or(now >= self.next_round.0, Round::is_due)
    }

    pub fn is_trailing(&self) -> bool {
        self.has_trailed && self.tracks.iter().any(|track| track.trailing.is_some())
    }

    fn has_news(&self, space: &Space, place: usize) -> bool {
        !self.tracks[place].stated || self.tracks[place].cursor < space.types[place].changed
    }

    /// What must come before any other frame: the end, for a device that is no longer a member, or else new members.
    pub fn members_frame(&mut self, turn: &mut Turn<'_, '_>) -> Result<Option<ToDevice>, End> {
        self.add_tracks(turn.space, |_| 0);
        let changed = turn.space.types[MEMBERS].changed;
        if std::mem::replace(&mut self.admitted_at, changed) != changed {
            self.admit(turn.origin, turn.device)?;
        }
        Ok(self.has_news(turn.space, MEMBERS).then(|| self.frame(turn, MEMBERS, turn.config.frame_bytes).0))
    }

    /// The next frame of a type that is not at its end, so that an answer about the same instant can follow.
    pub fn frame_before_answer(&mut self, turn: &mut Turn<'_, '_>, ty: &TypeName) -> Option<ToDevice> {
        let place = turn.space.place(ty).filter(|place| self.has_news(turn.space, *place))?;
        Some(self.frame(turn, place, turn.config.frame_bytes).0)
    }

    /// The next frame of a selected type, if any is due.
    pub fn selected_frame(&mut self, turn: &mut Turn<'_, '_>) -> Option<ToDevice> {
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
    pub fn round_frame(&mut self, turn: &mut Turn<'_, '_>) -> Result<Option<ToDevice>, End> {
        if !self.has_round_due(turn.now) {
            return Ok(None);
        }
        if self.round.is_none() {
            self.begin_round(turn.space, turn.now);
        }
        while let Some((place, most_bytes)) = self.round.as_ref().and_then(|round| round.next(turn.config.frame_bytes))
        {
            let sent = self.has_news(turn.space, place).then(|| self.frame(turn, place, most_bytes));
            let (bytes, behind) = sent.as_ref().map_or((0, 0), |(_, bytes, behind)| (*bytes, *behind));
            if let Some(round) = &mut self.round {
                round.account(bytes, behind);
            }
            if let Some((frame, ..)) = sent {
                return Ok(Some(frame));
            }
        }
        let Some(mut round) = self.round.take() else { return Ok(None) };
        match turn.origin.standing(self.space, None) {
            Standing::Ended(why) => return Err(why),
            Standing::Waiting => round.whole = false,
            Standing::Ready => {}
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
        // Types go on growing until their turn, so the last beat says more about this one than what is waiting now.
        let skipped = space.types.iter().zip(&self.tracks).filter(|(_, track)| !track.selected);
        let changes: u64 = skipped.map(|(history, _)| history.added).sum();
        let entries = changes - std::mem::replace(&mut self.skipped_changes, changes).min(changes);
        let round = self.round.insert(Round::new(self.token, types, now));
        if self.next_round.1 {
            round.pace(entries as usize, self.beat);
        }
    }

    /// The next frame of content that trails its heads.
    pub fn trailing_frame(&mut self, turn: &mut Turn<'_, '_>) -> Option<ToDevice> {
        let (place, cursor) =
            self.tracks.iter().enumerate().find_map(|(place, track)| Some((place, track.trailing?)))?;
        let history = &mut turn.space.types[place];
        if !history.reaches(cursor, Detail::Content) {
            // The device will pull it, once a frame says that no more is coming.
            self.tracks[place].trailing = None;
            return Some(self.frame(turn, place, turn.config.frame_bytes).0);
        }
        let piece = history.piece(turn.origin.node.store(), cursor, Detail::Content, turn.config.frame_bytes, true);
        self.tracks[place].trailing = (piece.behind > 0).then_some(piece.end);
        Some(self.message(turn, place, piece))
    }

    /// The next frame of one type, its size, and how many entries are left after it.
    fn frame(&mut self, turn: &mut Turn<'_, '_>, place: usize, max_bytes: usize) -> (ToDevice, usize, usize) {
        let (history, track) = (&mut turn.space.types[place], &mut self.tracks[place]);
        if !history.reaches(track.cursor, if turn.device.is_some() { Detail::Heads } else { Detail::Copy }) {
            // The digest will differ, and the device will compare.
            track.cursor = history.changed;
        }
        let overdue = self.round.as_ref().is_some_and(|round| turn.now >= round.began + turn.config.content_patience);
        let may_trail = track.selected && place != MEMBERS && turn.device.is_some();
        // A device whose content trails cannot be handed to a relay, which is the only way out for a braking owner.
        if overdue && may_trail && !turn.braking && history.entries_after(track.cursor) > FEW_CHANGES {
            track.trailing.get_or_insert(track.cursor);
            self.has_trailed = true;
        }
        let detail = match turn.device {
            None => Detail::Copy,
            Some(_) if track.selected && track.trailing.is_none() => Detail::Content,
            Some(_) => Detail::Heads,
        };
        let piece = history.piece(turn.origin.node.store(), track.cursor, detail, max_bytes, self.behind);
        let (bytes, behind) = (piece.batch.len(), piece.behind);
        *(if self.behind { &mut self.late_bytes } else { &mut self.live_bytes }) += bytes;
        (self.message(turn, place, piece), bytes, behind)
    }

    /// Moves a type's cursor past `piece`, and wraps that in a message.
    fn message(&mut self, turn: &Turn<'_, '_>, place: usize, piece: Piece) -> ToDevice {
        let (history, track) = (&turn.space.types[place], &mut self.tracks[place]);
        let at_end = piece.behind == 0;
        if at_end || piece.end > track.cursor {
            (track.cursor, track.stated) = (if at_end { history.changed } else { piece.end }, at_end);
            track.shared = true;
        }
        let (state, offset) = at_end.then(|| turn.origin.state(self.space, &history.ty)).unzip();
        let cursor = turn.origin.cut(self.space, offset.unwrap_or(piece.end));
        let behind = track.trailing.map_or(piece.behind, |trailing| history.entries_after(trailing)) as u64;
        ToDevice::Feed { channel: self.channel, ty: history.ty.clone(), batch: piece.batch, cursor, behind, state }
    }
}

/// What a session needs to make a frame.
pub(crate) struct Turn<'a, 'o> {
    pub origin: &'a mut Origin<'o>,
    pub space: &'a mut Space,
    /// `None` for a relay.
    pub device: Option<DeviceId>,
    pub config: &'a Config,
    pub braking: bool,
    pub now: Now,
}
