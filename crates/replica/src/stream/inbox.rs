//! Frames that have arrived and wait their turn. Their batches are prepared a little ahead, while earlier ones are applied.
//!
//! Reading, hashing, checking signatures and fetching stubs from the disk happen in jobs. What the feed names briefly may be
//! in the frames just before it, or too new for the disk, so such a batch takes two jobs, with look-ups in order between them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use instep_compare::StoredType;
use instep_model::{SpaceId, TypeName};
use instep_store::Found;
use instep_wire::{Codebook, Now, ToDevice, limits::FRAME_BYTES};

use super::{
    brief::{self, Aim, Search},
    doubts::Places,
    new_trees::NewTrees,
    resolve::RecentIds,
    signatures::{FEW_CHANGES, JointCheck},
    site::{Draft, Proof},
    slice::Slice,
    steps::{Step, Steps},
};
use crate::{Result, core::Core, meta::undamaged};

/// The label of the jobs that prepare what has arrived. They only compute and read, and are over in milliseconds.
pub const PREPARE_JOB: &str = "prepare a batch";
/// The label of those that also write a run of heads, and wait for its fsync.
pub const HEADS_JOB: &str = "write heads";

/// Nodes get no more credit while this much waits to be applied in all spaces, beyond what the link holds.
pub(crate) const INBOX_BYTES: usize = 2 << 20;
/// How many frames are prepared ahead, at least.
const READ_AHEAD: usize = 4;
/// In step, the frames of one flush come together and take less than this. So many of them are prepared together.
pub(crate) const NEWS_BYTES: usize = 48 << 10;
const NEWS_READ_AHEAD: usize = 16;
/// A batch up to this size is read on the spot, and this many signatures are checked on the spot: a job would take longer.
const SMALL_BATCH_BYTES: usize = 4 << 10;
const FEW_SIGNATURES: usize = 4;
/// A codebook packs more changes into a batch, and its tables have left the processor's cache since the last one.
const SMALL_CODED_BYTES: usize = 1 << 10;
/// In units of one stub applied.
const LOOK_UP_COST: usize = 1;
const BYTES_READ_PER_COST: usize = 64;
pub(super) const SIGNATURE_COST: usize = 10;

/// What batches are prepared for.
#[derive(Clone, Copy)]
pub(super) enum Use<'a> {
    /// It says whose heads may be written as runs.
    Apply(&'a dyn Fn(&TypeName) -> bool),
    /// They follow on these drafts.
    Prove(&'a BTreeMap<TypeName, Draft>),
}

#[derive(Debug)]
pub(super) struct Arrival {
    pub message: ToDevice,
    /// When it came, which may be long before its turn.
    pub at: Now,
    bytes: usize,
    pub steps: Steps,
    /// Set if the device has made it itself, from what a site's box has sent.
    pub proof: Option<Proof>,
}

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub(super) arrivals: VecDeque<Arrival>,
    bytes: usize,
    pub(super) places: Places,
    /// The types whose feed has to wait. With the members, that of all types does.
    pub(super) held_types: BTreeSet<TypeName>,
    recent: RecentIds,
    preparing_threads: usize,
    /// The last that has come for each type.
    codebooks: BTreeMap<TypeName, Arc<Codebook>>,
}

impl Inbox {
    pub(super) fn new(core: &Core) -> Self {
        Self { preparing_threads: core.config.preparing_threads, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it keeps more than so many different ones. The periods of a type share theirs.
    pub(super) fn has_codebooks_over(&self, most: usize) -> bool {
        self.codebooks.len() > most && BTreeSet::from_iter(self.codebooks.values().map(Arc::as_ptr)).len() > most
    }

    pub(super) fn forget_codebooks(&mut self, types: &[TypeName]) {
        self.codebooks.retain(|ty, _| !types.contains(ty));
    }

    /// The codebook of a type's next batch in the feed. It may have come with another period of the type.
    fn codebook_for(&mut self, ty: &TypeName, batch: &[u8]) -> Option<Arc<Codebook>> {
        self.codebooks.extend(Codebook::brought_by(batch).map(|codebook| (ty.clone(), Arc::new(codebook))));
        let name = Codebook::named_by(batch)?;
        let mut known = self.codebooks.get(ty).into_iter().chain(self.codebooks.values());
        let codebook = known.find(|codebook| codebook.name() == name)?.clone();
        self.codebooks.insert(ty.clone(), codebook.clone());
        Some(codebook)
    }

    /// Queues a message that came in a frame of `bytes`, unless it is the answer to a fetch.
    pub(super) fn receive(&mut self, message: ToDevice, bytes: usize, now: Now) {
        let steps = match &message {
            ToDevice::Feed { ty, batch, .. } => Steps::Unread(ty.clone(), batch.clone(), self.codebook_for(ty, batch)),
            ToDevice::Page { .. } | ToDevice::Pulled { .. } | ToDevice::Compared { .. } => return,
            _ => Steps::default(),
        };
        self.push(message, steps, bytes, now);
    }

    pub(super) fn push(&mut self, message: ToDevice, steps: Steps, bytes: usize, now: Now) {
        if self.is_empty() {
            assert_eq!(self.bytes, 0, "an empty inbox counts no bytes");
            self.recent = RecentIds::default();
        }
        // A longer message is one tree's heads, and must not pass for a node that sends on without credit.
        let bytes = bytes.min(FRAME_BYTES) + size_of::<Arrival>();
        self.bytes += bytes;
        self.arrivals.push_back(Arrival { message, at: now, bytes, steps, proof: None });
    }

    pub(super) fn push_proven(&mut self, message: ToDevice, (steps, proof): (Steps, Proof), bytes: usize, now: Now) {
        self.push(message, steps, bytes, now);
        self.arrivals.back_mut().expect("it has just been pushed").proof = Some(proof);
    }

    pub(super) fn len(&self) -> usize {
        self.arrivals.len()
    }

    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    /// When its oldest frame came, unless that waits for the node.
    pub fn waits_since(&self) -> Option<Now> {
        self.arrivals.front().filter(|_| !self.places.are_awaited()).map(|arrival| arrival.at)
    }

    /// Whether it has no answer to a request, which may take long however short it is.
    pub fn is_all_feed(&self) -> bool {
        self.arrivals.iter().all(|arrival| matches!(arrival.message, ToDevice::Feed { .. } | ToDevice::Beat { .. }))
    }

    /// How many of the arrivals may be prepared now.
    fn ahead(&self) -> usize {
        let in_bulk = READ_AHEAD.max(2 * self.preparing_threads);
        self.arrivals.len().min(if self.bytes <= NEWS_BYTES { NEWS_READ_AHEAD } else { in_bulk })
    }

    /// Takes in finished jobs, and says whether a slice would find something to do.
    pub(super) fn has_work(&mut self) -> bool {
        let ahead = self.ahead();
        for Arrival { steps, .. } in self.arrivals.iter_mut().take(ahead) {
            if let Steps::Reading(ticket) | Steps::Checking(ticket) = steps
                && let Some(done) = ticket.take()
            {
                *steps = done;
            }
        }
        !self.places.are_awaited() && (0..ahead).any(|place| self.may_move(place))
    }

    /// Whether the arrival at this place can take its next step.
    fn may_move(&self, place: usize) -> bool {
        let (arrival, mut before) = (&self.arrivals[place], self.arrivals.range(..place));
        match (&arrival.steps, &arrival.message) {
            (Steps::Reading(_) | Steps::Checking(_), _) => false,
            (Steps::Read(_) | Steps::Ready(_), ToDevice::Feed { ty, .. })
                if self.held_types.iter().any(|held| held == ty || held.is_members()) =>
            {
                false
            }
            (Steps::Ready(_) | Steps::Bad(_), _) => place == 0,
            // One that is set against the index waits for all before it.
            (Steps::Answer(.., awaited), _) => place == 0 || awaited.range().is_none(),
            // Brief names are looked for in the index, so it must have all the trees in their range.
            (Steps::Read(read), _) if read.brief.is_some() => before.all(|earlier| match &earlier.message {
                ToDevice::Feed { ty, cursor, .. } => *ty != read.ty || cursor.partial.is_some(),
                message => !matches!(message, ToDevice::Compared { .. }),
            }),
            (Steps::Read(read), ToDevice::Feed { .. }) => before.all(|earlier| {
                let is_alike = matches!(&earlier.message, ToDevice::Feed { ty, .. } if *ty == read.ty);
                !is_alike || matches!(earlier.steps, Steps::Checking(_) | Steps::Ready(_) | Steps::Bad(_))
            }),
            (Steps::Unread(..) | Steps::Proven(..) | Steps::Read(_), _) => true,
        }
    }

    pub(super) fn pop(&mut self) -> Option<Arrival> {
        self.arrivals.pop_front().inspect(|arrival| self.bytes -= arrival.bytes)
    }

    /// The oldest arrival, if it is prepared and its type is not held.
    pub(super) fn pop_ready(&mut self) -> Option<Arrival> {
        let is_ready = matches!(self.arrivals.front()?.steps, Steps::Ready(_) | Steps::Bad(_)) && self.may_move(0);
        if is_ready { self.pop() } else { None }
    }

    pub(super) fn put_back(&mut self, arrival: Arrival) {
        self.bytes += arrival.bytes;
        self.arrivals.push_front(arrival);
    }

    /// Moves the next few batches on while the slice lasts.
    pub(super) fn prepare(
        &mut self,
        core: &mut Core,
        space: SpaceId,
        slice: &mut Slice,
        purpose: Use<'_>,
    ) -> Result<()> {
        let joint = &mut None;
        for place in 0..self.ahead() {
            if self.may_move(place) && slice.lasts() {
                slice.spent += begin(core, space, &mut self.arrivals[place]);
            }
            if self.may_move(place) && !self.resolve(core, space, place, slice, (purpose, joint))? {
                break;
            }
        }
        Ok(())
    }

    /// Looks up what is left of a batch that has been read, and has it checked. Says whether the slice sufficed.
    fn resolve(
        &mut self,
        core: &mut Core,
        space: SpaceId,
        place: usize,
        slice: &mut Slice,
        (purpose, joint): (Use<'_>, &mut Option<Arc<JointCheck>>),
    ) -> Result<bool> {
        let Arrival { steps, message, .. } = &mut self.arrivals[place];
        let Steps::Read(read) = steps else { return Ok(true) };
        let is_feed = matches!(message, ToDevice::Feed { .. });
        while let Some(step) = read.steps.get_mut(read.next) {
            if let Step::Unresolved(item) = step
                && item.own_change().is_none()
            {
                if !slice.lasts() {
                    return Ok(false);
                }
                let (prefix, drafts) = (item.tree.prefix(), if let Use::Prove(it) = purpose { Some(it) } else { None });
                let found = match drafts.and_then(|drafts| drafts.get(&read.ty)?.stub(prefix)) {
                    Some(stub) => Some(Found::One(stub)),
                    None => undamaged(core.store.find_prefix(space, &read.ty, prefix))?,
                };
                self.recent.resolve(step, if let Some(Found::One(stub)) = &found { Some(stub) } else { None });
                slice.spent += LOOK_UP_COST;
            }
            if let Some(change) = step.change().filter(|_| is_feed) {
                self.recent.note(change);
            }
            read.next += 1;
        }
        let Steps::Read(mut read) = std::mem::take(steps) else { return Ok(true) };
        let is_bulk = is_feed && matches!(purpose, Use::Apply(is_bulk) if is_bulk(&read.ty));
        if is_bulk && let Some(trees) = NewTrees::of(core, space, &read) {
            *steps = Steps::Checking(core.spawn(HEADS_JOB, move || trees.write(read)));
            return Ok(true);
        }
        let search = read.brief.as_ref().map(|brief| Search {
            aim: match purpose {
                Use::Prove(_) => Aim::Sum(core.store.summary(space, &read.ty).trees),
                Use::Apply(_) if is_bulk => core.store.heads_writer().map_or(Aim::Steps, Aim::Run),
                Use::Apply(_) => Aim::Steps,
            },
            own: core.store.stub_range(space, &read.ty, brief::range(brief, &read.steps)),
        });
        let label = if matches!(search, Some(Search { aim: Aim::Run(_), .. })) { HEADS_JOB } else { PREPARE_JOB };
        *steps = match if read.is_signed { 0 } else { read.steps.iter().filter_map(Step::change).count() } {
            few @ ..=FEW_SIGNATURES if search.is_none() && (few == 0 || joint.is_none()) => {
                slice.spent += few * SIGNATURE_COST;
                read.checked(None)
            }
            count => {
                let changes = read.steps.iter().filter_map(Step::change);
                read.share = (1..=FEW_CHANGES).contains(&count).then(|| joint.get_or_insert_default().join(changes));
                Steps::Checking(core.spawn(label, move || read.checked(search)))
            }
        };
        Ok(true)
    }
}

/// Reads a batch or an answer that has not been: on the spot if it is small, and otherwise in a job. Gives the cost.
fn begin(core: &mut Core, space: SpaceId, Arrival { steps, message, .. }: &mut Arrival) -> usize {
    let is_feed = matches!(message, ToDevice::Feed { .. });
    let mut cost = 0;
    *steps = match std::mem::take(steps) {
        Steps::Unread(ty, batch, codebook)
            if batch.len() <= if codebook.is_some() { SMALL_CODED_BYTES } else { SMALL_BATCH_BYTES } =>
        {
            cost = batch.len() / BYTES_READ_PER_COST;
            Steps::read(space, ty, &batch, codebook)
        }
        Steps::Unread(ty, batch, codebook) => {
            let index = core.store.look_ahead(space, &ty);
            Steps::Reading(
                core.spawn(PREPARE_JOB, move || Steps::read(space, ty, &batch, codebook).prepared(index, is_feed)),
            )
        }
        Steps::Proven(ty, batch) if batch.len() <= SMALL_BATCH_BYTES => {
            cost = batch.len() / BYTES_READ_PER_COST;
            batch.read(space, ty)
        }
        Steps::Proven(ty, batch) => {
            let index = core.store.look_ahead(space, &ty);
            Steps::Reading(core.spawn(PREPARE_JOB, move || batch.read(space, ty).prepared(index, false)))
        }
        Steps::Answer(ty, answer, awaited) => {
            let own = StoredType { store: &core.store, space, ty: &ty }.range(awaited.range().unwrap_or_default());
            let index = core.store.look_ahead(space, &ty);
            let read = move || Steps::answered(ty, *awaited, &own, &answer).prepared(index, false);
            Steps::Reading(core.spawn(PREPARE_JOB, read))
        }
        other => other,
    };
    cost
}
