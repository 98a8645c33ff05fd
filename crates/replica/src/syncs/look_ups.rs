//! Asking the node at once for the objects that the app names or has pinned, while the stream is behind, or a barrier is late.
//!
//! The call's own barrier runs beside this. So a look-up can be dropped at any point, which costs only time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_disk::Ticket;
use instep_model::{Heads, Since, TreeId, TypeName, codec::Reader, verify_changes};
use instep_wire::{Channel, Finding, LookUp, Now, PayloadKey, Record, RequestId};

use super::sent_look_up::SentLookUp;
use crate::{
    Result,
    core::{Core, Level},
    outbox::{Fetched, Local, Uptake},
    stream::{PREPARE_JOB, Stream},
    trees::Trees,
};

/// The most objects that wait for their turn, and that are remembered to have passed.
const REMEMBERED: usize = 1024;
/// The most that are under way. Pins get half, so that their large payloads hold up no `fetch`.
const UNDER_WAY: usize = 32;
/// The most that wait for the node. Answers go ahead of heads, so a thin link has one.
const ASKED: usize = 8;
/// The memory for answers. A history that has grown by more is left to the feed.
const ANSWER_BYTES: usize = 4 << 20;
/// A relay that changes its owner loses its answers. So the device asks again after this long, and a few round trips.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_LAGS: u32 = 4;
/// It does so this often.
const REPEATS: u32 = 2;
/// The pause between two tries to store an answer.
const RETRY: Duration = Duration::from_millis(50);
/// A barrier is late once it has taken this long, and a few round trips.
const LATE_BARRIER: Duration = Duration::from_secs(1);
/// A return that takes longer than this, and a few round trips, has the pinned objects looked up.
const SHORT_RETURN: Duration = Duration::from_millis(100);
/// At most so many, which cost a node about as much as a minute's absence. A thin link has room for few beside its heads.
const RETURN_PINS: usize = 256;
const THIN_RETURN_PINS: usize = 8;

/// Numbers the app's calls.
pub(super) type Call = u64;

/// Up to whose heads an answer may take its object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Index,
    Node,
}

/// The calls for one object that have yet to pass.
#[derive(Debug)]
struct Awaited {
    since: Now,
    /// The last, and the token of its barrier.
    call: Call,
    token: u64,
}

#[derive(Debug, Default)]
pub(super) struct LookUps {
    last_call: Call,
    awaited: BTreeMap<TreeId, Awaited>,
    /// Objects for which nothing has been asked since their last call.
    fetched: VecDeque<TreeId>,
    pinned: VecDeque<TreeId>,
    /// When the last subscription was made, until the pins have been queued for it.
    subscribed_at: Option<Now>,
    under_way: BTreeMap<TreeId, UnderWay>,
    /// For each object, the last call before which it has all that was saved.
    passed: BTreeMap<TreeId, Call>,
    /// How often one has been added to those.
    pub passes: u64,
}

#[derive(Debug)]
struct UnderWay {
    /// The last call before its first request.
    call: Call,
    /// The size of its answers so far.
    bytes: usize,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Asking(Asking),
    /// A job checks the signatures.
    Checking(Ticket<Option<Fetched>>),
    Storing(Storing),
}

#[derive(Debug, Default)]
struct Asking {
    ty: Option<TypeName>,
    /// The heads of what the device has, with the `records` so far.
    reached: Heads,
    records: Vec<Record>,
    /// The node's heads in its first answer.
    goal: Option<Heads>,
    /// What that node has said to go on with.
    rest: Option<Since>,
    /// The open request.
    sent: Option<SentLookUp>,
    repeats: u32,
}

#[derive(Debug)]
struct Storing {
    fetched: Fetched,
    payloads: Vec<PayloadKey>,
    retry_at: Now,
    /// Whether it waits because its heads are out of [`Reach`].
    is_held_up: bool,
}

/// How far a step has taken a look-up.
enum Step {
    GoesOn,
    Passed,
    Dropped,
}

impl LookUps {
    /// Takes in that the app waits for a barrier, and for which object if it has named one.
    pub fn note_fetch(&mut self, tree: Option<TreeId>, token: u64, now: Now) -> Call {
        self.last_call += 1;
        if let Some(tree) = tree.filter(|tree| self.awaited.len() < REMEMBERED || self.awaited.contains_key(tree)) {
            let since = self.awaited.get(&tree).map_or(now, |earlier| earlier.since);
            self.awaited.insert(tree, Awaited { since, call: self.last_call, token });
            enqueue(&mut self.fetched, tree);
        }
        self.last_call
    }

    pub fn is_any_fetch_late(&self, core: &mut Core) -> bool {
        let first = self.awaited.values().map(|awaited| awaited.since).min();
        first.is_some_and(|since| core.clock.due(since + LATE_BARRIER + PATIENCE_LAGS * core.links.round_trip()))
    }

    /// Whether only the feed can bring an object that a call waits for.
    pub fn is_any_fetch_held_up(&self) -> bool {
        self.awaited.keys().any(|tree| match self.under_way.get(tree) {
            Some(look_up) => matches!(look_up.stage, Stage::Storing(Storing { is_held_up: true, .. })),
            None => !self.fetched.contains(tree),
        })
    }

    pub fn note_pin(&mut self, tree: TreeId) {
        // It goes ahead of the older pins.
        self.pinned.retain(|other| *other != tree);
        self.pinned.push_front(tree);
        self.pinned.truncate(REMEMBERED);
    }

    pub fn note_subscribed(&mut self, now: Now) {
        self.subscribed_at = Some(now);
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty() && self.pinned.is_empty() && self.under_way.is_empty() && self.subscribed_at.is_none()
    }

    pub fn has_passed(&self, tree: TreeId, call: Call) -> bool {
        self.passed.get(&tree).is_some_and(|passed| *passed >= call)
    }

    /// Follows a commit that has failed, and that may have had answers.
    pub fn roll_back(&mut self) {
        self.passed.clear();
    }

    /// Takes in that a large payload is here, and says whether an answer waits for it.
    pub fn note_payload(&mut self, key: &PayloadKey) -> bool {
        let Some(UnderWay { stage: Stage::Storing(storing), .. }) = self.under_way.get_mut(&key.tree) else {
            return false;
        };
        storing.retry_at = Now::ZERO;
        true
    }

    /// Gives up the look-ups for calls whose barriers the index has passed, up to this `token`.
    pub fn forget_passed(&mut self, core: &mut Core, local: &mut Local, token: u64) {
        for (tree, _) in Vec::from_iter(self.awaited.extract_if(.., |_, awaited| awaited.token <= token)) {
            self.end(core, local, tree, Step::Dropped);
        }
        self.fetched.retain(|tree| self.awaited.contains_key(tree));
    }

    /// Gives up those that no call waits for.
    pub fn forget_pins(&mut self, core: &mut Core, local: &mut Local) {
        self.pinned.retain(|tree| self.awaited.contains_key(tree));
        self.subscribed_at = None;
        for tree in Vec::from_iter(self.under_way.keys().copied().filter(|tree| !self.awaited.contains_key(tree))) {
            self.end(core, local, tree, Step::Dropped);
        }
    }

    /// Stores what can be stored, and asks for what is next.
    pub fn advance(&mut self, core: &mut Core, local: &mut Local, stream: &mut Stream, reach: Reach) -> Result<()> {
        let Some(channel) = stream.channel() else { return Ok(()) };
        for tree in Vec::from_iter(self.under_way.keys().copied()) {
            let step = self.store(core, local, stream, tree, reach)?;
            self.end(core, local, tree, step);
        }
        self.queue_pins(core, local.trees());
        self.begin_next(core, local);
        for tree in Vec::from_iter(self.under_way.keys().copied()) {
            let step = self.ask(core, stream, channel, tree);
            self.end(core, local, tree, step);
        }
        Ok(())
    }

    /// Queues the pinned objects once a return has turned out long. Those of skipped types go first, since the feed brings them last.
    fn queue_pins(&mut self, core: &mut Core, trees: &Trees) {
        let short = SHORT_RETURN + PATIENCE_LAGS * core.links.round_trip();
        if self.subscribed_at.take_if(|at| trees.pins().len() == 0 || core.clock.due(*at + short)).is_none() {
            return;
        }
        let pins = |is_selected| trees.pins().of_app().filter(move |(_, pin)| trees.selects(&pin.ty) == is_selected);
        let most = if core.links.is_thin() { THIN_RETURN_PINS } else { RETURN_PINS };
        for (tree, _) in pins(false).chain(pins(true)).take(most) {
            enqueue(&mut self.pinned, *tree);
        }
    }

    fn begin_next(&mut self, core: &Core, local: &Local) {
        let most_asked = if core.links.is_thin() { 1 } else { ASKED };
        while self.under_way.values().filter(|it| matches!(it.stage, Stage::Asking(_))).count() < most_asked {
            // An object that is under way may have been asked for before its latest call, and so waits for a turn of its own.
            let take_next = |queue: &mut VecDeque<TreeId>, most: usize| {
                let place = queue.iter().position(|tree| !self.under_way.contains_key(tree));
                queue.remove(place.filter(|_| self.under_way.len() < most)?)
            };
            let next = take_next(&mut self.fetched, UNDER_WAY).or_else(|| take_next(&mut self.pinned, UNDER_WAY / 2));
            let Some(tree) = next else { return };
            self.pinned.retain(|other| *other != tree);
            let (ty, stub) = local.locate(core, tree).ok().unzip();
            // A skipped object gets its turn once it is pinned.
            if ty.as_ref().is_none_or(|ty| local.trees().wants(ty, tree)) {
                let asking = Asking { ty, reached: local.received_heads(tree, stub.flatten()), ..Asking::default() };
                self.under_way.insert(tree, UnderWay { call: self.last_call, bytes: 0, stage: Stage::Asking(asking) });
            }
        }
    }

    /// Sends a look-up's request, unless the node on `channel` may still answer one.
    fn ask(&mut self, core: &mut Core, stream: &mut Stream, channel: Channel, tree: TreeId) -> Step {
        let Some(UnderWay { stage: Stage::Asking(asking), .. }) = self.under_way.get_mut(&tree) else {
            return Step::GoesOn;
        };
        let patience = ANSWER_PATIENCE + PATIENCE_LAGS * core.links.lag();
        match asking.sent {
            Some(sent) if !sent.is_on(channel) => asking.rest = None,
            Some(sent) if !sent.is_overdue(core, patience) => return Step::GoesOn,
            Some(_) if asking.repeats == REPEATS => return Step::Dropped,
            Some(_) => asking.repeats += 1,
            None => {}
        }
        let since = asking.rest.clone().unwrap_or_else(|| Since::Heads(asking.reached.clone()));
        asking.sent = SentLookUp::send(core, stream, LookUp::Tree { tree, ty: asking.ty.clone(), since }, patience);
        if asking.sent.is_some() { Step::GoesOn } else { Step::Dropped }
    }

    pub fn take_answer(&mut self, core: &mut Core, local: &mut Local, request: RequestId, finding: Finding) {
        let room_bytes = ANSWER_BYTES.saturating_sub(self.under_way.values().map(|it| it.bytes).sum());
        let is_asked = |it: &UnderWay| matches!(&it.stage, Stage::Asking(Asking { sent: Some(sent), .. }) if sent.request == request);
        let Some((&tree, look_up)) = self.under_way.iter_mut().find(|(_, it)| is_asked(it)) else { return };
        let step = look_up.take_finding(core, local, tree, finding, room_bytes);
        self.end(core, local, tree, step);
    }

    fn store(
        &mut self,
        core: &mut Core,
        local: &mut Local,
        stream: &Stream,
        tree: TreeId,
        reach: Reach,
    ) -> Result<Step> {
        let Some(UnderWay { stage, .. }) = self.under_way.get_mut(&tree) else { return Ok(Step::GoesOn) };
        if let Stage::Checking(ticket) = stage {
            match ticket.take() {
                Some(Some(fetched)) => {
                    *stage = Stage::Storing(Storing {
                        fetched,
                        payloads: Vec::new(),
                        retry_at: Now::ZERO,
                        is_held_up: false,
                    })
                }
                Some(None) => return Ok(Step::Dropped),
                None => core.clock.wake(core.clock.now + RETRY),
            }
        }
        let Stage::Storing(storing) = stage else { return Ok(Step::GoesOn) };
        if !core.clock.due(storing.retry_at) {
            return Ok(Step::GoesOn);
        }
        storing.is_held_up = reach == Reach::Index
            && !matches!(local.locate(core, tree), Ok((_, Some(stub))) if stub.known == storing.fetched.heads);
        let may_download = self.awaited.contains_key(&tree) || local.trees().downloads().may_download(tree);
        let uptake = match core.room.level() {
            Level::Content if core.is_blocked() || storing.is_held_up => Uptake::NotYet,
            Level::Content => local.take_fetched(core, &storing.fetched)?,
            _ => Uptake::Unfit,
        };
        match uptake {
            Uptake::Covered => return Ok(Step::Passed),
            Uptake::Unfit => return Ok(Step::Dropped),
            Uptake::NotYet => {}
            Uptake::NeedsPayloads(_) if !may_download => return Ok(Step::Dropped),
            Uptake::NeedsPayloads(keys) => storing.download(core, stream, keys),
        }
        storing.retry_at = core.clock.now + RETRY;
        core.clock.wake(storing.retry_at);
        Ok(Step::GoesOn)
    }

    /// Forgets a look-up, unless it goes on.
    fn end(&mut self, core: &mut Core, local: &mut Local, tree: TreeId, step: Step) {
        if matches!(step, Step::GoesOn) {
            return;
        }
        let Some(UnderWay { call, stage, .. }) = self.under_way.remove(&tree) else { return };
        core.clock.again();
        if matches!(step, Step::Passed) {
            if self.passed.len() >= REMEMBERED {
                self.passed.pop_first();
            }
            self.passed.insert(tree, call);
            self.passes += 1;
            if self.awaited.get(&tree).is_some_and(|awaited| awaited.call <= call) {
                self.awaited.remove(&tree);
            }
        } else if let Stage::Storing(Storing { fetched, payloads, .. }) = stage
            && !local.trees().wants(&fetched.ty, tree)
        {
            // The feed will need those of an object that is kept.
            for key in &payloads {
                core.fetcher.cancel(key);
                local.note_abandoned(key);
            }
        }
    }
}

impl UnderWay {
    fn take_finding(
        &mut self,
        core: &mut Core,
        local: &Local,
        tree: TreeId,
        finding: Finding,
        room_bytes: usize,
    ) -> Step {
        let Stage::Asking(asking) = &mut self.stage else { return Step::GoesOn };
        let (heads, records, is_cut, rest) = match finding {
            Finding::Tree { heads, records, is_cut, rest } if records.len() <= room_bytes => {
                (heads, records, is_cut, rest)
            }
            // A restored cluster may lack what the index has. What only the outbox has may have been saved, and have expired.
            Finding::Absent | Finding::Erased if local.locate(core, tree).is_err() => return Step::Passed,
            _ => return Step::Dropped,
        };
        self.bytes += records.len();
        let mut input = Reader::new(&records);
        while !input.is_empty() {
            let Ok(record) = Record::decode(&mut input, local.id()) else { return Step::Dropped };
            // If the object is new here, the history has to begin with a root, and that proves the type.
            if record.change.tree() != tree || *asking.ty.get_or_insert_with(|| record.ty.clone()) != record.ty {
                return Step::Dropped;
            }
            asking.reached.advance(&record.change);
            asking.records.push(record);
        }
        let heads = asking.goal.get_or_insert(heads).clone();
        asking.rest = rest;
        asking.sent = None;
        if !is_cut {
            let Some(ty) = asking.ty.take() else { return Step::Dropped };
            let fetched = Fetched { ty, tree, heads, records: std::mem::take(&mut asking.records) };
            let check = move || verify_changes(fetched.records.iter().map(|record| &record.change)).then_some(fetched);
            self.stage = Stage::Checking(core.spawn(PREPARE_JOB, check));
        }
        Step::GoesOn
    }
}

impl Storing {
    fn download(&mut self, core: &mut Core, stream: &Stream, keys: Vec<PayloadKey>) {
        let Some(conn) = stream.conn_to_node(core) else { return };
        for key in &keys {
            core.fetcher.want(key, conn, true);
        }
        if self.payloads.is_empty() {
            self.payloads = keys;
        }
    }
}

fn enqueue(queue: &mut VecDeque<TreeId>, tree: TreeId) {
    if queue.len() < REMEMBERED && !queue.contains(&tree) {
        queue.push_back(tree);
    }
}
