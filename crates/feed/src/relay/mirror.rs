//! A relay's hold on a space that it does not own: which owner it follows, its barriers, and its devices' requests.
//!
//! It asks the next owner as soon as its own fails or falters, and changes over when that one has started. Its devices
//! stay. They have seen the old owner's last cut, which the new one may not have yet. So the copy takes no cut of the new
//! owner's until a barrier has passed that was asked for after the change.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{Members, NodeIndex, Selection, SpaceId, TypeName};
use instep_wire::{
    Channel, ConnId, End, Malformed, Now, PayloadKey, PayloadMessage, PayloadPart, Positions, RequestId, ToDevice,
};

use super::{
    copy::Copy,
    load::Duty,
    note::{Asked, Count, Down, Note, Outbox, StreamId, Up, widen},
};
use crate::{permit::Guarded, seam::Standing, space::Space};

/// An owner that makes no progress for this long, beyond twice what its barriers take, is raced by the next.
const QUIET: Duration = Duration::from_millis(500);
/// With no word from any owner for this long, three rosters of each are missing. No device then waits here for a barrier.
const CUT_OFF: Duration = Duration::from_millis(700);
/// A relay whose copy may be this old gives no beats, and one that has heard from no owner gives its devices up.
const STALE: Duration = Duration::from_secs(3);
/// How long it keeps them without a cut while entries come. The owners are then overloaded: they would not catch up sooner
/// for having thousands of devices back.
const PATIENCE: Duration = Duration::from_secs(20);
/// It gives them up in any case once its copy may be this old. Its own link may be too slow, and digests are to agree
/// within a minute.
const OLDEST: Duration = Duration::from_secs(30);
/// It stops when no owner has wanted it for this long.
const LEASE: Duration = Duration::from_secs(5);
/// How often it asks for a barrier, to learn how old its copy is.
const PROBE: Duration = Duration::from_secs(1);
/// How often it tries the owner of its choice again, so that the owners share the relays' requests.
const HOMING: Duration = Duration::from_secs(30);
/// It says how much it has read each time that this much has come.
const UNTOLD_BYTES: u64 = 128 << 10;

/// A device's request that waits for the owner.
#[derive(Debug)]
pub(crate) struct Forwarded {
    pub conn: ConnId,
    pub channel: Channel,
    pub request: RequestId,
    /// The type that it names, unless it is a look-up.
    pub ty: Option<TypeName>,
    /// A request for a payload outlives its session, and so must be answered even if that has ended.
    pub is_payload: bool,
}

/// What a note from an owner means for the relay's devices.
#[derive(Debug)]
pub(crate) enum Event {
    /// There is a new cut, or a barrier has passed.
    Advanced,
    /// The copy has gone on from a new stream.
    Spliced,
    Answered(Forwarded, Guarded),
    /// No answer will come.
    Lost(Forwarded),
    /// The session was reading a long history by its places in the last owner's order, and cannot go on.
    Disordered(ConnId, Channel),
}

#[derive(Debug)]
struct Stream {
    owner: NodeIndex,
    id: StreamId,
    notes: u64,
    read_bytes: u64,
    told_bytes: u64,
    progress_at: Now,
}

/// The highest barrier that is wanted, has been asked for, and has passed.
#[derive(Debug, Default)]
struct Barriers {
    wanted: u64,
    asked: u64,
    passed: u64,
    /// The first that was asked of the present stream.
    first: u64,
    /// When the last was asked for, when the last that has passed was, and how long that took.
    asked_at: Now,
    fresh_at: Now,
    /// When the last one that has passed was asked for.
    vouched_at: Now,
    took: Duration,
}

#[derive(Debug)]
pub(crate) struct Mirror {
    space: SpaceId,
    pub copy: Copy,
    /// The space's owners in this relay's order of choice, and the version of the map that gave them.
    pub owners: Vec<NodeIndex>,
    pub ranked_by: Option<u64>,
    /// The types that it wants with their content.
    content: Selection,
    stream: Option<Stream>,
    /// The stream that has been asked for and has not started, and whether it is wanted even if the present one flows.
    rival: Option<(Stream, bool)>,
    /// How many have been asked for since one last reached a cut, and when the next may be.
    attempts: u32,
    retry_at: Now,
    /// The owner that was asked last.
    tried: Option<NodeIndex>,
    home_at: Now,
    positions: Positions,
    /// When each owner's last roster came, unless its link has been lost since.
    rostered: BTreeMap<NodeIndex, Now>,
    /// The owners that it has followed since its last barrier passed.
    followed: BTreeSet<NodeIndex>,
    barriers: Barriers,
    /// The most changes that an owner has said the space has had, while the copy is late.
    pub counted: Option<Count>,
    /// With what was asked, if that is a payload.
    forwarded: BTreeMap<RequestId, (Forwarded, Option<(PayloadKey, PayloadPart)>)>,
    /// Requests for payloads that wait for the next owner. A device that was told `Missing` would leave.
    held: Vec<(Forwarded, Asked)>,
    /// The sessions that have been told where to go on in a long history.
    long_readers: BTreeSet<(ConnId, Channel)>,
    /// The last number used for a stream or a request.
    numbered: u64,
    now: Now,
    heard_at: Now,
    cut_at: Now,
    wanted_at: Now,
    /// Set when it cannot go on: its first stream has broken off, or this node has come to hold the space itself.
    pub is_over: bool,
    pub events: Vec<Event>,
}

impl Mirror {
    pub fn new(space: SpaceId, members: Members, now: Now) -> Self {
        Self {
            space,
            copy: Copy::new(members),
            owners: Vec::new(),
            ranked_by: None,
            content: Selection::from_iter([]),
            stream: None,
            rival: None,
            attempts: 0,
            retry_at: now,
            tried: None,
            home_at: now + HOMING,
            positions: Positions::default(),
            rostered: BTreeMap::new(),
            followed: BTreeSet::new(),
            barriers: Barriers::default(),
            counted: None,
            forwarded: BTreeMap::new(),
            held: Vec::new(),
            long_readers: BTreeSet::new(),
            // Above all that an earlier mirror of the space has used.
            numbered: now.as_nanos() as u64,
            now,
            heard_at: now,
            cut_at: now,
            wanted_at: now,
            is_over: false,
            events: Vec::new(),
        }
    }

    fn is_filled(&self) -> bool {
        self.barriers.passed > 0
    }

    pub fn duty(&self) -> Duty {
        let is_filled = self.is_filled();
        let takes_devices = if is_filled { !self.is_late() } else { self.stream.is_some() };
        if takes_devices { Duty::Relay { is_filled } } else { Duty::Invited }
    }

    /// Whether it is time to give the devices up.
    pub fn has_ended(&self, now: Now) -> bool {
        // A roster may be on its way behind the stream, but not behind the answer to a later barrier.
        let is_unwanted = self.barriers.fresh_at >= self.wanted_at + LEASE;
        // Owners that still send rosters will soon send a stream, and sooner without its devices.
        let silent_at = (self.heard_at.max(self.wanted_at) + STALE).min(self.heard_at + PATIENCE / 2);
        let is_too_old = self.is_filled() && now >= self.barriers.fresh_at + OLDEST;
        self.is_over || is_unwanted || is_too_old || now >= silent_at.min(self.cut_at + PATIENCE)
    }

    /// An owner has sent a roster. The link may have been down when it was asked for a stream, so it is asked again.
    pub fn note_roster(&mut self, space: &Space, owner: NodeIndex, outbox: &mut Outbox, now: Now) {
        self.wanted_at = now;
        self.rostered.insert(owner, now);
        if self.rival.as_ref().is_some_and(|(rival, _)| rival.owner == owner) {
            self.ask_rival(space, outbox);
        }
    }

    /// The link to a node has dropped. That says nothing of how slow the owners are.
    pub fn lose(&mut self, node: NodeIndex, outbox: &mut Outbox) {
        if self.rostered.remove(&node).is_some() {
            self.attempts = 0;
        }
        self.leave(|owner| owner == node, outbox);
    }

    fn ask_rival(&self, space: &Space, outbox: &mut Outbox) {
        let follow = || Up::Follow(space.cuts.newest().map(|last| last.cut.clone()), self.content.clone(), true);
        outbox.extend(self.rival.as_ref().map(|(rival, _)| (rival.owner, self.space, Note::Up(rival.id, follow()))));
    }

    /// Whether its copy has fallen behind.
    pub fn is_late(&self) -> bool {
        self.is_filled() && self.standing(None) != Standing::Ready
    }

    /// Whether what comes from `owner` may have waited long behind a stream.
    pub fn is_held_up(&self, owner: NodeIndex) -> bool {
        self.is_late() && self.followed.contains(&owner)
    }

    pub fn standing(&self, barrier: Option<u64>) -> Standing {
        let is_fresh = self.is_filled() && self.now < self.barriers.fresh_at + STALE;
        let has_passed = barrier.map_or(is_fresh, |barrier| self.barriers.passed >= barrier);
        if has_passed {
            Standing::Ready
        } else if barrier.is_some() && self.now >= self.heard_at.max(self.wanted_at) + CUT_OFF {
            Standing::Ended(End::Unavailable)
        } else {
            Standing::Waiting
        }
    }

    /// When it asked for the last barrier that has passed.
    pub fn current_at(&self) -> Now {
        self.barriers.vouched_at
    }

    /// The owner that it follows.
    pub fn owner(&self) -> Option<NodeIndex> {
        self.stream.as_ref().map(|stream| stream.owner)
    }

    /// Sends a device to that owner, for what a relay cannot do.
    pub fn to_owner(&self) -> End {
        self.owner().map_or(End::Unavailable, |owner| End::Redirect(vec![owner]))
    }

    fn send(&self, up: Up, outbox: &mut Outbox) {
        outbox.extend(self.stream.as_ref().map(|it| (it.owner, self.space, Note::Up(it.id, up))));
    }

    /// From now on, has these types come with their content too.
    pub fn carry(&mut self, selection: &Selection, outbox: &mut Outbox) {
        if widen(&mut self.content, selection) {
            self.send(Up::Carry(self.content.clone()), outbox);
        }
    }

    /// Names a barrier that begins after now.
    pub fn barrier(&mut self, outbox: &mut Outbox) -> u64 {
        self.barriers.wanted = self.barriers.asked + 1;
        self.ask_for_barrier(outbox);
        self.barriers.wanted
    }

    /// One is under way at a time, and all who wait share the next.
    fn ask_for_barrier(&mut self, outbox: &mut Outbox) {
        let Barriers { wanted, asked, passed, .. } = self.barriers;
        if wanted > asked && passed >= asked {
            self.barriers.asked = wanted;
            self.barriers.asked_at = self.now;
            self.send(Up::Barrier(wanted), outbox);
        }
    }

    /// Passes a device's request on to the owner, and says whether there is one to ask.
    pub fn forward(&mut self, forwarded: Forwarded, asked: Asked, outbox: &mut Outbox) -> bool {
        let payload = if let Asked::Payload(key, part) = &asked { Some((key.clone(), *part)) } else { None };
        if self.may_ask() {
            self.numbered += 1;
            self.forwarded.insert(self.numbered, (forwarded, payload));
            self.send(Up::Ask(self.numbered, asked), outbox);
        } else if payload.is_some() {
            self.held.push((forwarded, asked));
        } else {
            return false;
        }
        true
    }

    /// How many devices' requests wait for the owner.
    pub fn open_requests(&self) -> usize {
        self.forwarded.len()
    }

    fn may_ask(&self) -> bool {
        self.stream.is_some() && !self.copy.is_splicing()
    }

    /// Leaves all owners for good, and gives the requests that are left unanswered.
    pub fn end(mut self, outbox: &mut Outbox) -> impl Iterator<Item = Forwarded> + use<> {
        self.leave(|_| true, outbox);
        let lost = self.events.into_iter().filter_map(|event| match event {
            Event::Lost(forwarded) | Event::Answered(forwarded, _) => Some(forwarded),
            Event::Advanced | Event::Spliced | Event::Disordered(..) => None,
        });
        lost.chain(self.held.into_iter().map(|(forwarded, _)| forwarded))
    }

    /// Forgets the sessions that are gone.
    pub fn sweep(&mut self, is_open: impl Fn(ConnId, Channel) -> bool) {
        self.long_readers.retain(|(conn, channel)| is_open(*conn, *channel));
    }

    /// Looks at the timers.
    pub fn tend(&mut self, space: &Space, outbox: &mut Outbox, now: Now) {
        self.now = now;
        if self.barriers.passed >= self.barriers.asked && now >= self.barriers.fresh_at + PROBE {
            self.barrier(outbox);
        }
        // It grows, so that a slow link is not taken for one silent owner after another.
        let patience = (QUIET + 2 * self.barriers.took) * self.attempts.max(1);
        let is_flowing = self.stream.as_ref().is_some_and(|it| !self.is_filled() || now < it.progress_at + patience);
        let is_in_vain = |(rival, is_home): &mut (Stream, bool)| {
            is_flowing && !*is_home || now >= rival.progress_at + if is_flowing { STALE } else { patience }
        };
        if let Some((rival, _)) = self.rival.take_if(is_in_vain) {
            outbox.push_back((rival.owner, self.space, Note::Up(rival.id, Up::Leave)));
        }
        let owners = &self.owners;
        let is_in_reach = |owner| self.rostered.get(owner).is_some_and(|at| now < *at + STALE);
        // Stored runs are named by one owner's log, so each change of owner has them all fetched again.
        let is_good = |owner| is_in_reach(owner) && (!is_flowing || self.positions.are_good_for(*owner));
        let has_better = owners.iter().take_while(|owner| Some(**owner) != self.owner()).any(is_good);
        let is_homing = is_flowing && self.is_filled() && now >= self.home_at && has_better;
        if self.rival.is_some() || now < self.retry_at || is_flowing && !is_homing {
            return;
        }
        let last = owners.iter().position(|owner| Some(*owner) == self.tried).filter(|_| !is_homing);
        let mut next = owners.iter().cycle().skip(last.map_or(0, |last| last + 1)).take(owners.len());
        let Some(&owner) = next.find(|owner| Some(**owner) != self.owner() && is_good(*owner)) else { return };
        self.numbered += 1;
        self.attempts += 1;
        self.tried = Some(owner);
        self.home_at = now + HOMING;
        self.retry_at = if (self.attempts as usize) < owners.len() { now } else { now + QUIET / 4 };
        let id = StreamId(self.numbered);
        self.rival = Some((Stream { owner, id, notes: 0, read_bytes: 0, told_bytes: 0, progress_at: now }, is_homing));
        self.ask_rival(space, outbox);
    }

    /// Gives up the streams of the chosen owners.
    fn leave(&mut self, is_chosen: impl Fn(NodeIndex) -> bool, outbox: &mut Outbox) {
        let rival = self.rival.take_if(|(rival, _)| is_chosen(rival.owner)).map(|(rival, _)| rival);
        let stream = self.stream.take_if(|stream| is_chosen(stream.owner));
        if stream.is_some() {
            self.is_over |= !self.is_filled();
            for (forwarded, payload) in std::mem::take(&mut self.forwarded).into_values() {
                match payload {
                    Some((key, part)) => self.held.push((forwarded, Asked::Payload(key, part))),
                    None => self.events.push(Event::Lost(forwarded)),
                }
            }
        }
        outbox.extend(rival.into_iter().chain(stream).map(|it| (it.owner, self.space, Note::Up(it.id, Up::Leave))));
    }

    /// Takes the note with this `number` in an owner's stream.
    pub fn hear(
        &mut self,
        space: &mut Space,
        (owner, id, number): (NodeIndex, StreamId, u64),
        down: Down,
        outbox: &mut Outbox,
        now: Now,
    ) -> Result<(), Malformed> {
        self.now = now;
        let is_named = |stream: &Stream| (stream.owner, stream.id) == (owner, id);
        if let Some((rival, _)) = self.rival.take_if(|(rival, _)| is_named(rival)) {
            if number == 1 && matches!(down, Down::Started { .. }) {
                self.leave(|_| true, outbox);
                self.stream = Some(rival);
            } else {
                outbox.push_back((owner, self.space, Note::Up(id, Up::Leave)));
            }
        }
        let Some(stream) = self.stream.as_mut().filter(|stream| is_named(stream)) else { return Ok(()) };
        stream.notes += 1;
        stream.read_bytes += down.bytes();
        if stream.notes != number || matches!(down, Down::Ended) {
            self.leave(|node| node == owner, outbox);
            return Ok(());
        }
        // An owner that is cut off from the others still sends its last cut.
        let is_awaited = self.barriers.passed < self.barriers.asked;
        let is_idle =
            matches!(&down, Down::Stretch(parts, Some(end)) if parts.is_empty() && end.token < self.barriers.asked);
        stream.progress_at = if is_awaited && is_idle { stream.progress_at } else { now };
        self.heard_at = now;
        if stream.read_bytes >= stream.told_bytes + UNTOLD_BYTES {
            stream.told_bytes = stream.read_bytes;
            outbox.push_back((owner, self.space, Note::Up(id, Up::Read(stream.told_bytes))));
        }
        self.apply(space, owner, down, outbox)?;
        if self.may_ask() {
            for (it, asked) in std::mem::take(&mut self.held) {
                _ = self.forward(it, asked, outbox);
            }
        }
        Ok(())
    }

    fn apply(&mut self, space: &mut Space, owner: NodeIndex, down: Down, outbox: &mut Outbox) -> Result<(), Malformed> {
        let bytes = down.bytes();
        match down {
            Down::Started { from, boots } => {
                self.copy.begin(space, owner, from, boots);
                self.followed.insert(owner);
                let first = self.barriers.wanted.max(self.barriers.asked + 1);
                self.barriers = Barriers { wanted: first, asked: first, first, asked_at: self.now, ..self.barriers };
                self.send(Up::Carry(self.content.clone()), outbox);
                self.send(Up::Barrier(first), outbox);
            }
            Down::Members(bytes, is_last) => self.copy.take_members(&bytes, is_last)?,
            Down::Stretch(parts, end) => {
                self.copy.take(space, parts)?;
                self.positions.count(bytes);
                // A new copy comes behind its backlog, however long that takes.
                self.cut_at = if self.is_filled() { self.cut_at } else { self.now };
                let Some(end) = end.filter(|end| end.token >= self.barriers.first) else { return Ok(()) };
                self.pass(end.token, outbox);
                self.positions.note(&end.cut, &self.owners, self.now);
                if self.copy.is_splicing() {
                    self.events.push(Event::Spliced);
                }
                if self.copy.reach(space, end, self.now)? {
                    let readers = std::mem::take(&mut self.long_readers).into_iter();
                    self.events.extend(readers.map(|(conn, channel)| Event::Disordered(conn, channel)));
                }
                space.vouch(self.current_at());
                self.events.push(Event::Advanced);
            }
            Down::Answer(answer) => self.take_answer(answer),
            Down::Ended => {}
        }
        Ok(())
    }

    /// A cut has come that follows the barrier for `token`.
    fn pass(&mut self, token: u64, outbox: &mut Outbox) {
        let (is_filled, barriers) = (self.is_filled(), &mut self.barriers);
        if barriers.passed < barriers.asked && token >= barriers.asked {
            // A new relay's first barrier has waited behind the backlog, and no beat rests on it yet.
            barriers.fresh_at = if is_filled { barriers.asked_at } else { self.now };
            barriers.vouched_at = barriers.asked_at;
            barriers.passed = barriers.asked;
            barriers.took = (self.now - barriers.fresh_at).min(QUIET);
            self.followed = self.owner().into_iter().collect();
        }
        self.cut_at = self.now;
        self.attempts = 0;
        self.ask_for_barrier(outbox);
    }

    fn take_answer(&mut self, mut answer: Box<ToDevice>) {
        let is_long = matches!(*answer, ToDevice::Pulled { rest: Some(_), .. });
        let (ToDevice::Pulled { request, .. }
        | ToDevice::LookedUp { request, .. }
        | ToDevice::Later { request, .. }
        | ToDevice::Payload(PayloadMessage::Part { request, .. } | PayloadMessage::Missing { request })) = &mut *answer
        else {
            return;
        };
        let Some((forwarded, _)) = self.forwarded.remove(request) else { return };
        *request = forwarded.request;
        self.long_readers.extend(is_long.then_some((forwarded.conn, forwarded.channel)));
        let answer = Guarded::new(self.space, forwarded.ty.clone(), answer);
        self.events.push(Event::Answered(forwarded, answer));
    }
}
