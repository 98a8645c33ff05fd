//! A relay's view of a space that it does not own: what one owner has told it, in memory only.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_model::{Members, NodeIndex, Selection, SpaceId, TypeName, codec::Reader};
use instep_store::Offset;
use instep_wire::{
    Channel, ConnId, Cut, End, Fetch, Malformed, Now, Opening, Position, RequestId, ToDevice, ToNode, TypeState,
};

use super::Note;
use crate::{
    Standing,
    history::{Entry, History, copy_in},
    space::Space,
};

/// A relay whose copy may be this old gives no beats, and one that has had no frame gives its devices up.
const STALE: Duration = Duration::from_secs(3);
/// How long it keeps them without a beat while frames come. Its owner is then overloaded, and the others may be too: they
/// would not catch up sooner for having thousands of devices back.
const PATIENCE: Duration = Duration::from_secs(20);
/// It also gives them up if its link to the owner is not back within this time.
const GRACE: Duration = Duration::from_secs(1);
/// How often it asks for a barrier, to learn how old its copy is. A beat may have been long on its way.
const PROBE: Duration = Duration::from_secs(1);
/// How often a relay's own stream beats.
const BEAT_MS: u32 = 500;

/// A request passed on to the owner, or to a job.
#[derive(Debug)]
pub(crate) struct Forwarded {
    pub conn: ConnId,
    pub channel: Channel,
    pub request: RequestId,
    /// A request for a payload outlives its session, and so must be answered even if that has ended.
    pub is_payload: bool,
    /// What it was, if the answer can be cached.
    pub page: Option<(TypeName, Fetch)>,
}

/// How the subscription to the owner stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stream {
    Asked,
    Flowing,
    /// The link was lost at this time, and the owner has not been heard since.
    Lost(Now),
}

#[derive(Debug)]
pub(crate) struct Mirror {
    pub owner: NodeIndex,
    /// A new one for each link, so that nothing sent on an earlier one counts.
    pub channel: Channel,
    pub stream: Stream,
    pub members: Members,
    /// Where the owner's round ends.
    pub goal: Option<Cut>,
    /// Membership changes that wait for their type's state.
    unstated_members: Vec<Entry>,
    /// The highest barrier wanted, asked for, and passed. The subscription's own is 0.
    wanted: u64,
    asked: u64,
    passed: Option<u64>,
    heard_at: Now,
    beat_at: Now,
    /// When it asked for the last barrier that has passed, and for the one under way.
    fresh_at: Now,
    asked_at: Now,
    is_lagging: bool,
    pub forwarded: BTreeMap<RequestId, Forwarded>,
    /// Set when this node has come to hold the space itself.
    pub obsolete: bool,
}

impl Mirror {
    pub fn new(owner: NodeIndex, channel: Channel, members: Members, now: Now) -> Self {
        Self {
            owner,
            channel,
            stream: Stream::Asked,
            members,
            goal: None,
            unstated_members: Vec::new(),
            wanted: 0,
            asked: 0,
            passed: None,
            heard_at: now,
            beat_at: now,
            fresh_at: now,
            asked_at: now,
            is_lagging: false,
            forwarded: BTreeMap::new(),
            obsolete: false,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.passed.is_some()
    }

    /// Gives the request for a barrier, if it is time for one.
    pub fn keep_time(&mut self, now: Now) -> Option<ToNode> {
        self.is_lagging = now >= self.fresh_at + STALE;
        if self.passed >= Some(self.asked) && self.stream == Stream::Flowing && now >= self.fresh_at + PROBE {
            self.wanted = self.wanted.max(self.asked + 1);
        }
        self.next_sync()
    }

    pub fn is_stale(&self, now: Now) -> bool {
        self.obsolete || self.silent_owner(now).is_some()
    }

    /// The owner, if it has been waited for long enough.
    pub fn silent_owner(&self, now: Now) -> Option<NodeIndex> {
        let is_lost = matches!(self.stream, Stream::Lost(at) if now >= at + GRACE);
        (is_lost || now >= self.heard_at + STALE || now >= self.beat_at + PATIENCE).then_some(self.owner)
    }

    /// The link is lost. The stream will go on from the last entry, on a new `channel`.
    pub fn interrupt(&mut self, channel: Channel, now: Now) {
        if !matches!(self.stream, Stream::Lost(_)) {
            self.stream = Stream::Lost(now);
        }
        (self.channel, self.goal) = (channel, None);
        self.unstated_members.clear();
    }

    /// The request for the owner's stream, from where the `copy` ends, unless it is flowing.
    pub fn subscribe(&mut self, space: SpaceId, copy: &Space) -> Option<ToNode> {
        if self.stream == Stream::Flowing {
            return None;
        }
        self.stream = Stream::Asked;
        let latest = copy.cuts.newest().and_then(|mark| mark.cut.position(self.owner));
        let end = |it: &History| Some((it.ty.clone(), Cut(vec![Position { offset: it.changed, ..latest? }]).into()));
        let (channel, selection, cursors) = (self.channel, Selection::All, copy.types.iter().filter_map(end).collect());
        Some(ToNode::Subscribe { channel, space, selection, beat_ms: BEAT_MS, cursors, opening: Opening::default() })
    }

    /// The stream has begun. Returns the request for a barrier that may have been lost with the one before.
    pub fn started(&mut self) -> Option<ToNode> {
        (self.stream, self.asked) = (Stream::Flowing, self.wanted);
        (self.wanted > self.passed.unwrap_or(0)).then_some(ToNode::Sync { channel: self.channel, token: self.wanted })
    }

    /// Sends a device to the owner, for what a relay cannot do.
    pub fn to_owner(&self) -> End {
        End::Redirect(vec![self.owner])
    }

    pub fn standing(&self, barrier: Option<u64>) -> Standing {
        let has_passed = barrier.map_or(self.is_ready() && !self.is_lagging, |barrier| self.passed >= Some(barrier));
        if has_passed { Standing::Ready } else { Standing::Waiting }
    }

    /// A relay does not know the owner's earlier boots, and each change of map adds one, so it takes the offset on trust.
    /// If that is wrong the digest differs, and the device goes to the owner to compare.
    pub fn locate(&self, cursor: &Cut) -> Option<Offset> {
        cursor.position(self.owner).map(|position| position.offset)
    }

    /// Takes in one of the owner's feed frames. Devices see its entries once a beat has made the round's goal a cut here.
    pub fn feed(
        &mut self,
        space: &mut Space,
        ty: &TypeName,
        batch: &[u8],
        state: Option<TypeState>,
    ) -> Result<(), Malformed> {
        let input = &mut Reader::new(batch);
        let from = input.varint()?;
        let unstated = self.unstated_members.last().filter(|_| ty.is_members()).map_or(0, |entry| entry.end);
        if from > space.copy_of(ty, from).changed.max(unstated) {
            return Err(Malformed("a gap in the owner's history"));
        }
        let mut entries = std::iter::from_fn(|| (!input.is_empty()).then(|| copy_in(input)));
        if !ty.is_members() {
            entries.try_for_each(|entry| entry.map(|entry| space.copy_of(ty, from).push(entry)))?;
        }
        // The membership is sent on at once, so it has to be whole.
        self.unstated_members.extend(entries.collect::<Result<Vec<_>, _>>()?);
        let Some(state) = state else { return Ok(()) };
        let history = space.copy_of(ty, from);
        for entry in self.unstated_members.extract_if(.., |_| ty.is_members()) {
            self.members.apply(entry.change.as_deref().ok_or(Malformed("a membership change is missing"))?);
            history.push(entry);
        }
        history.note_state(state);
        Ok(())
    }

    /// A frame has come. The first beat comes behind the backlog, however long that takes.
    pub fn heard(&mut self, now: Now) {
        self.heard_at = now;
        if !self.is_ready() {
            self.beat_at = now;
        }
    }

    pub fn beat(&mut self, space: &mut Space, token: u64, now: Now) {
        let goal = self.goal.take().and_then(|cut| Some((cut.position(self.owner)?.offset, cut)));
        if let Some((offset, cut)) = goal.filter(|goal| space.cuts.newest().is_none_or(|last| last.offset < goal.0)) {
            space.add_cut(offset, cut, now);
        }
        if self.passed < Some(token) && token >= self.asked {
            // A new relay has no devices until its backlog is in.
            self.fresh_at = if self.is_ready() { self.asked_at } else { now };
        }
        (self.passed, self.heard_at, self.beat_at) = (self.passed.max(Some(token)), now, now);
    }

    /// The request for the next barrier, if one is wanted and none is under way. Waiting devices share it.
    fn next_sync(&mut self) -> Option<ToNode> {
        (self.wanted > self.asked && self.passed >= Some(self.asked)).then(|| {
            (self.asked, self.asked_at) = (self.wanted, self.heard_at);
            ToNode::Sync { channel: self.channel, token: self.asked }
        })
    }
}

/// The spaces that this node relays, and what it has to say to other nodes.
#[derive(Debug, Default)]
pub(crate) struct Mirrors {
    pub spaces: BTreeMap<SpaceId, Mirror>,
    pub outbox: VecDeque<(NodeIndex, Note)>,
    /// The last number used for a channel or a request.
    pub numbered: u64,
    /// The owner that last gave its figures, as it does ahead of an invitation, and what it sends each second.
    pub inviting: Option<(NodeIndex, u64)>,
    /// How much has arrived from each owner that it has not been told of.
    untold_bytes: BTreeMap<NodeIndex, usize>,
}

impl Mirrors {
    pub fn get(&self, space: SpaceId) -> Option<&Mirror> {
        self.spaces.get(&space)
    }

    /// Tells `owner` that a `message` of so many `bytes` has arrived. Each such note wakes it, so once its streams have
    /// caught up, those for their frames wait until they come to `most_bytes`.
    pub fn read(&mut self, owner: NodeIndex, message: &ToDevice, bytes: usize, most_bytes: usize) {
        let bytes = bytes + self.untold_bytes.remove(&owner).unwrap_or(0);
        let is_starting = self.spaces.values().any(|mirror| mirror.owner == owner && !mirror.is_ready());
        if matches!(message, ToDevice::Feed { .. } | ToDevice::Goal { .. } | ToDevice::Beat { .. })
            && bytes < most_bytes
            && !is_starting
        {
            self.untold_bytes.insert(owner, bytes);
        } else {
            self.outbox.push_back((owner, Note::Read(bytes)));
        }
    }

    /// Names a barrier that begins after now, if the space is relayed.
    pub fn barrier(&mut self, space: SpaceId) -> Option<u64> {
        let mirror = self.spaces.get_mut(&space)?;
        mirror.wanted = mirror.asked + 1;
        let barrier = mirror.wanted;
        self.ask_for_barrier(space);
        Some(barrier)
    }

    pub fn ask_for_barrier(&mut self, space: SpaceId) {
        if let Some(mirror) = self.spaces.get_mut(&space) {
            self.outbox.extend(mirror.next_sync().map(|sync| (mirror.owner, Note::Up(sync))));
        }
    }

    /// Passes a device's request on to the owner, under the number that `message` is given.
    pub fn forward(
        &mut self,
        space: SpaceId,
        forwarded: Forwarded,
        message: impl FnOnce(Channel, RequestId) -> ToNode,
    ) {
        let Some(mirror) = self.spaces.get_mut(&space) else { return };
        self.numbered += 1;
        mirror.forwarded.insert(self.numbered, forwarded);
        self.outbox.push_back((mirror.owner, Note::Up(message(mirror.channel, self.numbered))));
    }
}
