//! A stream that has begun: where it is in each type, and what is due.

use std::{sync::Weak, time::Duration};

use instep_model::{DeviceId, Permit, Selection, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{
    Channel, ConnId, End, Now,
    limits::{DEFAULT_BEAT, SHORTEST_BEAT},
};

use super::{comparing::Compared, passage::Passage, pausing::Pause, signing::Signing, state::Subscription};
use crate::{
    config::Config,
    failure::Failure,
    history::History,
    origin::Origin,
    permit::Flow,
    ring::RingId,
    runs::{Key, Run},
    space::{Layout, MEMBERS, Space, Spaces},
    stream::{Aim, Round, Track, Turn, Walk},
};

/// After a round that a `sync` waited for, a save on the same connection within this time gets a round at once. The
/// `sync` is probably waiting to see it.
pub(super) const ECHO: Duration = Duration::from_secs(1);

/// A round of few changes stops counting as short once it has sent this much.
const SHORT_ROUND_BYTES: usize = 1 << 20;

/// Once a space has not changed for this long, its writes count as stopped.
pub(super) const QUIET: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy)]
pub(super) struct NextRound {
    pub at: Now,
    /// Whether it is an ordinary beat, after a round that ended in time.
    pub is_regular: bool,
    /// Whether it begins only at a flush, although a `sync` waits for it.
    pub awaits_flush: bool,
}

impl NextRound {
    pub fn irregular(at: Now) -> Self {
        Self { at, is_regular: false, awaits_flush: false }
    }

    pub fn regular(at: Now) -> Self {
        Self { is_regular: true, ..Self::irregular(at) }
    }
}

#[derive(Debug)]
pub(crate) struct Following {
    pub(super) conn: ConnId,
    pub(super) device: DeviceId,
    pub(super) channel: Channel,
    pub space: SpaceId,
    pub selection: Selection,
    pub(super) beat: Duration,
    pub(super) long_round_changes: u64,
    /// The token of the last barrier passed.
    pub(super) token: u64,
    /// That of the last round that ended.
    pub(super) told_token: Option<u64>,
    /// Whether a `sync` waits for a round with that token, and for its content.
    pub(super) is_awaited: bool,
    /// Until when a save gets a round of its own, and the last token after which one could.
    pub(super) echo_until: Option<Now>,
    pub(super) echoed: u64,
    pub(super) pause: Option<Pause>,
    pub(super) passage: Passage,
    /// No round sends anything before then.
    pub(super) lingers_until: Now,
    pub(super) signing: Option<Signing>,
    /// One for each place of the space, as of this layout.
    pub(super) tracks: Vec<Track>,
    pub(super) layout: Layout,
    /// For how many of those the first stored run has been asked for.
    pub(super) foreseen_types: usize,
    /// Since when the selected content has failed to reach a round's goal.
    pub(super) content_owed_since: Option<Now>,
    /// What the device may read, and the membership's `changed` when that was last checked.
    permit: Permit,
    pub(super) admitted_at: Offset,
    /// The selected types on their way to a cut, outside a round; and the last cut that they set out for.
    pub(super) flushing: Option<Walk>,
    pub(super) flushed: Offset,
    /// The latest cut that a frame has been made for, in any type but the membership.
    pub(super) furthest: Offset,
    pub(super) round: Option<Round>,
    pub(super) compared: Option<Compared>,
    pub(super) next_round: NextRound,
    /// Whether the last round that a `sync` waited for was overtaken, so that the next must not be.
    pub(super) owes_level_round: bool,
    /// Whether the link takes only frames that are shorter than usual.
    pub is_thin: bool,
    /// Whether its frames are shorter even than those of a device that has yet to measure its link.
    pub is_known_thin: bool,
    /// The goal of the last round that ended.
    pub(super) rounded: Offset,
    /// The ring that it has a seat in, and until when it takes none.
    pub(super) ring: Option<RingId>,
    pub(super) rests_until: Option<Now>,
    /// The type whose next frame waits for a job.
    pub(super) waiting: Option<usize>,
    /// Whether the device is catching up, rather than being kept in step.
    pub behind: bool,
    /// The time of the last cut that a round has taken all its types to.
    pub(super) in_step_at: Option<Now>,
    /// What keeping it in step has taken since this was last read, and what catching up has.
    pub(super) live_bytes: usize,
    pub(super) late_bytes: usize,
}

impl Following {
    /// One that has no tracks yet.
    pub(super) fn new(subscription: &Subscription, permit: Permit, config: &Config) -> Self {
        let signing = subscription.opening.signing.as_ref().map(|_| Signing::new(subscription.beat));
        // A stream in lockstep gets its rounds as the space changes. Its beat is for the time in which nothing does.
        let is_in_lockstep = signing.as_ref().is_some_and(|signing| signing.is_in_lockstep);
        Self {
            conn: subscription.conn,
            device: subscription.device,
            channel: subscription.channel,
            space: subscription.space,
            selection: subscription.selection.clone(),
            beat: if is_in_lockstep { DEFAULT_BEAT } else { subscription.beat.max(SHORTEST_BEAT) },
            long_round_changes: config.long_round_changes,
            token: 0,
            told_token: None,
            is_awaited: subscription.opening.is_awaited,
            echo_until: None,
            echoed: 0,
            pause: None,
            passage: Passage::Free,
            lingers_until: Now::ZERO,
            signing,
            tracks: Vec::new(),
            layout: Layout::default(),
            foreseen_types: 0,
            content_owed_since: None,
            permit,
            admitted_at: Offset::MAX,
            flushing: None,
            flushed: 0,
            furthest: 0,
            round: None,
            compared: None,
            next_round: NextRound::irregular(Now::ZERO),
            owes_level_round: false,
            is_thin: false,
            is_known_thin: false,
            rounded: 0,
            ring: None,
            rests_until: None,
            waiting: None,
            behind: true,
            in_step_at: None,
            live_bytes: 0,
            late_bytes: 0,
        }
    }

    /// Whether it is not waiting for a job.
    pub fn is_flowing(&self) -> bool {
        self.waiting.is_none()
    }

    pub fn permit(&self) -> &Permit {
        &self.permit
    }

    /// Looks the device's permit up again if the members have changed. Each type then flows as that allows.
    pub(super) fn renew_permit(&mut self, turn: &mut Turn<'_, '_>) -> Result<(), Failure> {
        let changed = turn.space.types[MEMBERS].changed;
        if self.admitted_at == changed {
            return Ok(());
        }
        let mut origin = turn.visit.origin(self.space)?;
        let permit = origin.admit(&self.device)?;
        if permit != self.permit {
            // A box may lack what the device can now read.
            if origin.carry(self.device, &self.selection).is_some() {
                return Err(End::Unavailable.into());
            }
            self.permit = permit;
            self.select(Some(turn.space), self.selection.clone());
        }
        self.admitted_at = changed;
        Ok(())
    }

    /// Whether the device has lost its role since that was last checked.
    pub fn is_revoked(&self, origin: &mut dyn Origin, space: &Space) -> bool {
        space.types.get(MEMBERS).is_some_and(|members| self.admitted_at != members.changed)
            && origin.is_member(&self.device) == Ok(false)
    }

    /// Has the round that is under way end soon, since the barrier with this `token` has passed and a `sync` waits.
    pub(super) fn hurry(&mut self, origin: &dyn Origin, space: &mut Space, token: u64, now: Now) -> Result<(), End> {
        self.is_awaited = true;
        // A round in lockstep keeps the goal that it shares. The next follows at once.
        let is_in_lockstep = self.is_in_lockstep();
        let Some(round) = &mut self.round else { return Ok(()) };
        round.hurry();
        if now < round.young_until && (round.walk.aim == Aim::Content && !is_in_lockstep || self.behind) {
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

    /// Takes in that the barrier with this `token` has passed, so that a round is due.
    pub(super) fn note_barrier(&mut self, token: u64, now: Now) {
        self.token = token;
        self.next_round = NextRound::irregular(now);
    }

    /// What keeping it in step has taken since the last call, and what catching up has.
    pub fn take_bytes(&mut self) -> (usize, usize) {
        (std::mem::take(&mut self.live_bytes), std::mem::take(&mut self.late_bytes))
    }

    /// The job that it waited for has made this `run`.
    pub fn run_made(&mut self, key: &Key, run: &Weak<Run>) {
        if let Some(place) = self.waiting.take() {
            self.tracks[place].run = Some((key.clone(), run.clone()));
        }
    }

    /// Whether it waits for a run of a type at one of these places.
    pub fn awaits_run_of(&self, places: &[usize]) -> bool {
        self.waiting.is_some_and(|place| places.contains(&place))
    }

    /// That run will not be made.
    pub fn stop_waiting(&mut self) {
        self.waiting = None;
    }

    pub(super) fn select(&mut self, space: Option<&mut Space>, selection: Selection) {
        assert!(self.ring.is_none(), "a seat is for one selection");
        for (track, history) in self.tracks.iter_mut().zip(space.iter().flat_map(|space| &space.types)) {
            track.select(Flow::of(&history.ty, &selection, &self.permit));
        }
        self.selection = selection;
    }

    /// The device is being told what has become of changes of its own.
    pub fn note_verdict(&mut self, now: Now) {
        if self.echo_until.take().is_some_and(|until| now < until) && self.pause.is_none() {
            self.is_awaited = true;
            self.next_round = NextRound::irregular(now);
        }
    }

    /// Starts following the types that are new to the session, each from its `cursor`, and stops following those that are gone.
    pub(super) fn add_tracks(&mut self, space: &Space, cursor: impl Fn(&History) -> Offset) {
        self.tracks.resize_with(space.types.len(), Track::default);
        for place in space.places_changed_since(std::mem::replace(&mut self.layout, space.layout())) {
            let history = &space.types[place];
            self.compared.take_if(|compared| compared.place == place);
            self.tracks[place] = match space.is_vacant(place) {
                true => Track::at(0, &Default::default(), Flow::HEADS),
                false => Track::new(cursor(history), Flow::of(&history.ty, &self.selection, &self.permit)),
            };
        }
    }

    /// The latest offset after which follows all that the device lacks, if another node could go on from its cursors.
    pub fn reached(&self, space: &Space) -> Option<Offset> {
        if self.ring.is_some() {
            return space.cuts.newest().map(|newest| newest.offset);
        }
        let reached = |(track, history): (&Track, &History)| {
            (track.shared || track.heads == 0).then(|| history.greatest(track.trailing.unwrap_or(track.heads)))
        };
        self.tracks.iter().zip(&space.types).map(reached).min()?
    }

    /// Whether the device's heads of a type stand for a start of the order in which answers come. It relies on that.
    pub fn is_in_order(&self, space: &Space, ty: &TypeName) -> bool {
        let track = space.place(ty).and_then(|place| Some((self.tracks.get(place)?, &space.types[place])));
        track.is_none_or(|(track, history)| !history.has_changed(track.heads, space.reordered_at))
    }

    /// Lets out what has gathered in the selected types, and the next part of a paced round.
    pub fn flush(&mut self, space: &mut Space, config: &Config, now: Now) {
        assert!(self.ring.is_none(), "a ring flushes for its seats");
        space.note_followed(now);
        self.end_standstill_by(now);
        let Some(newest) = space.cuts.newest().cloned() else { return };
        if self.is_held() {
            return;
        }
        let has_news = newest.offset > self.flushed;
        if let Some(at) = self.lockstep_round_at().filter(|_| has_news && self.pause.is_none()) {
            self.next_round = NextRound { at: self.next_round.at.min(at), is_regular: false, ..self.next_round };
        }
        if let Some(round) = &mut self.round {
            round.flush(now);
        }
        if self.round.is_none() && !self.is_awaited {
            self.flush_in_pause(space, &newest, config, now);
        }
        let is_due = self.round.is_none() && self.begins_rounds_at_flushes() && now >= self.next_round.at;
        if is_due && self.falls_in_step(space, has_news, now) {
            self.round = Some(self.begin_round(space, newest.clone(), now));
        }
        let may_flush = match &self.round {
            _ if self.is_in_lockstep() => false,
            _ if self.pause.is_some() && self.content_owed_since.is_none() => false,
            Some(round) if round.is_awaited || round.walk.aim == Aim::Content => false,
            Some(round) => round.is_paced() || now >= round.began + config.content_patience,
            None => now < self.next_round.at,
        };
        // A burst must not hold up a round's start or end. The next round takes it up, and shares the link.
        let is_round_waiting = self.round.is_some() || now >= self.next_round.at;
        self.flushing.take_if(|_| !may_flush && is_round_waiting && self.content_owed_since.is_none());
        if may_flush && self.flushing.is_none() && (has_news || self.content_owed_since.is_some()) {
            self.flushed = newest.offset;
            self.flushing = Some(Walk::new(newest, Aim::Content));
        }
    }

    /// Whether any cut will do for the next round. It then begins at a flush, and shares that cut with other sessions.
    pub(super) fn is_routine(&self) -> bool {
        !self.is_awaited && self.told_token == Some(self.token)
    }

    fn begins_rounds_at_flushes(&self) -> bool {
        self.is_routine() || self.next_round.awaits_flush
    }

    /// Whether its frames are as urgent as live changes: it is in step, or a `sync` waits for a round that is soon over. A
    /// returning crowd's syncs wait too, so a long round does not count. Nor is any soon over on a thin link.
    pub fn is_live(&self) -> bool {
        let is_short = |round: &Round| !round.is_long && round.sent_bytes < SHORT_ROUND_BYTES;
        !self.behind
            || self.is_held()
            || self.is_awaited && !self.is_known_thin && self.round.as_ref().is_none_or(is_short)
    }

    /// Whether it is in a round that goes on as fast as it gets turns, whatever the time.
    pub fn is_under_way(&self, now: Now) -> bool {
        !self.stands_still() && self.round.as_ref().is_some_and(|round| !round.is_paced() && round.is_due(now))
    }

    /// Whether a flush can do anything for it before its connection is next scheduled.
    pub fn needs_flushes(&self, now: Now) -> bool {
        !self.is_held() && !self.is_under_way(now)
    }

    /// When a flush is next needed if nothing changes.
    pub fn next_flush(&self, now: Now) -> Now {
        if self.is_held() {
            now + self.beat
        } else if self.round.is_some()
            || self.stands_still()
            || self.content_owed_since.is_some()
            || self.pause.is_some()
        {
            now
        } else {
            self.next_round.at
        }
    }

    /// Whether the selected types have changes that go ahead of all else.
    pub fn has_selected_due(&self) -> bool {
        self.has_content_due() && !self.behind && self.content_owed_since.is_none()
    }

    /// Whether they have changes that share the link with the round.
    pub fn has_content_due(&self) -> bool {
        self.flushing.is_some() && self.is_flowing() && !self.stands_still() && !self.is_held()
    }

    /// Whether its heads have waited long, in a space whose writes have stopped. Digests are then promised to agree, and the
    /// heads are few enough to go ahead of all else on the link.
    pub fn has_heads_overdue(&self, spaces: &Spaces, config: &Config, now: Now) -> bool {
        let since = self.content_owed_since.or(self.round.as_ref().map(|round| round.began));
        // Until its writes count as stopped, such a round would spend its precedence on content.
        let keeps_to_content = self.round.as_ref().is_some_and(|it| it.is_awaited && it.walk.aim == Aim::Content);
        let quiet_at = |space| if keeps_to_content { self.stopped_at(space, config) } else { space.changed_at + QUIET };
        since.is_some_and(|since| now >= since + self.content_patience(config))
            && self.has_round_due(now)
            && spaces.peek(self.space).is_some_and(|space| now >= quiet_at(space))
    }

    /// When a space's writes count as stopped for a device whose `sync` waits. New heads give that more content to wait for,
    /// so a lull between bursts must not count. It leaves the heads their half of the minute in which digests are promised to
    /// agree, and on a thin link a quarter more for what is ahead of them.
    pub(super) fn stopped_at(&self, space: &Space, config: &Config) -> Now {
        space.changed_at + QUIET.max(self.content_patience(config) * 3 / 2)
    }

    /// How long content goes ahead of the heads. On a thin link, dialling and subscribing take more of the minute in which
    /// digests are promised to agree.
    pub(super) fn content_patience(&self, config: &Config) -> Duration {
        if self.is_thin { config.content_patience / 2 } else { config.content_patience }
    }

    pub fn has_round_due(&self, now: Now) -> bool {
        if self.is_held() {
            return self.is_flowing() && self.has_members_turn_due();
        }
        let is_next_due = self.pause.as_ref().is_some_and(Pause::has_news)
            || now >= self.next_round.at && !self.begins_rounds_at_flushes();
        self.is_flowing() && !self.stands_still() && self.round.as_ref().map_or(is_next_due, |round| round.is_due(now))
    }
}
