//! Frames that have arrived and wait their turn. Their batches are prepared a little ahead, while earlier ones are applied.
//!
//! Reading, hashing, checking signatures and fetching stubs from the disk happen in a job. A change that names a very new
//! tree by prefix needs the store itself, so a batch with such changes takes two jobs, with the look-ups between them.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_compare::{Awaited, Error as CompareError, Repairs, Sequel, StoredRange, StoredType};
use instep_disk::Ticket;
use instep_model::{Change, Heads, Prefix, Root, SpaceId, TreeId, TypeName, verify_changes};
use instep_store::{Foreseen, Found, LookAhead, Store};
use instep_wire::{BatchReader, Item, Malformed, Now, ToDevice, TreeRef};

use super::{Asked, Request, Session, slice::Slice};
use crate::{Result, core::Core, meta::undamaged};

/// How many frames are prepared ahead.
const READ_AHEAD: usize = 4;
/// A batch up to this size is read on the spot, and this many signatures are checked on the spot: a job would take longer.
const SMALL_BATCH_BYTES: usize = 4 << 10;
const FEW_SIGNATURES: usize = 4;
/// In units of one stub applied.
const LOOK_UP_COST: usize = 1;
pub(super) const SIGNATURE_COST: usize = 10;

/// One item of a batch, ready to be applied.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly all steps are ready")]
pub(super) enum Step {
    Ready {
        tree: TreeRef,
        root: Option<Box<Root>>,
        /// Its signature is checked before the step is applied.
        change: Option<Box<Change>>,
        heads: Option<Heads>,
        foreseen: Option<Foreseen>,
    },
    /// A change that names its tree by a prefix which has not been found in the index yet.
    Unresolved(Box<Item>),
    /// A tree that the node does not have.
    Remove(TreeId),
    /// The last step of an answer in a comparison, or the only one if the index could not be read.
    GoOn(Box<Result<Sequel, instep_store::Error>>),
}

impl Step {
    /// The step for `item`, whose change, if it has one, is to the tree `id`.
    pub fn open(mut item: Item, id: Option<TreeId>) -> Result<Self, Malformed> {
        let (tree, root) = (id.map_or(item.tree, TreeRef::Id), item.root.take().map(Box::new));
        let (change, heads) = item.open(id.unwrap_or_default())?;
        Ok(Self::Ready { tree, root, change: change.map(Box::new), heads, foreseen: None })
    }

    fn prefix(&self) -> Option<Prefix> {
        match self {
            Self::Ready { tree, .. } => Some(tree.prefix()),
            Self::Unresolved(item) => Some(item.tree.prefix()),
            Self::Remove(tree) => Some(tree.prefix()),
            Self::GoOn(_) => None,
        }
    }

    /// Hashes a change that named its tree by prefix.
    fn resolve(&mut self, id: TreeId) {
        if let Self::Unresolved(item) = self
            && let Ok(opened) = Self::open((**item).clone(), Some(id))
        {
            *self = opened;
        }
    }

    pub fn change(&self) -> Option<&Change> {
        if let Self::Ready { change, .. } = self { change.as_deref() } else { None }
    }
}

#[derive(Debug)]
pub(super) enum Steps {
    Unread(TypeName, Bytes),
    /// An unread answer in a comparison.
    Answer(TypeName, Bytes, Box<Awaited>),
    InJob(Ticket<Steps>),
    /// Read, with prefixes to look up from the step `next` on.
    Read {
        ty: TypeName,
        steps: Vec<Step>,
        next: usize,
    },
    Ready(std::vec::IntoIter<Step>),
    /// The node sent what no honest node would.
    Bad(&'static str),
}

#[derive(Debug)]
pub(super) struct Arrival {
    pub message: ToDevice,
    bytes: usize,
    pub steps: Steps,
}

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub(super) arrivals: VecDeque<Arrival>,
    pub bytes: usize,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    /// Takes in finished jobs, and says whether a slice would find something to do.
    pub fn has_work(&mut self) -> bool {
        let mut has_work = false;
        for (place, arrival) in self.arrivals.iter_mut().take(READ_AHEAD).enumerate() {
            if let Steps::InJob(ticket) = &arrival.steps
                && let Some(steps) = ticket.take()
            {
                arrival.steps = steps;
            }
            has_work |= match arrival.steps {
                Steps::InJob(_) => false,
                Steps::Unread(..) | Steps::Read { .. } => true,
                Steps::Answer(_, _, ref awaited) => is_readable(awaited, place),
                Steps::Ready(_) | Steps::Bad(_) => place == 0,
            };
        }
        has_work
    }

    pub(super) fn pop(&mut self) -> Option<Arrival> {
        self.arrivals.pop_front().inspect(|arrival| self.bytes -= arrival.bytes)
    }

    pub(super) fn put_back(&mut self, arrival: Arrival) {
        self.bytes += arrival.bytes;
        self.arrivals.push_front(arrival);
    }

    /// Moves the next few batches on while the slice lasts.
    pub(super) fn prepare(&mut self, core: &mut Core, space: SpaceId, slice: &mut Slice) -> Result<()> {
        for (place, Arrival { steps, .. }) in self.arrivals.iter_mut().take(READ_AHEAD).enumerate() {
            *steps = match std::mem::take(steps) {
                Steps::Answer(ty, answer, awaited) if is_readable(&awaited, place) => {
                    let own =
                        StoredType { store: &core.store, space, ty: &ty }.range(awaited.range().unwrap_or_default());
                    let index = core.store.look_ahead(space, &ty);
                    let read = move || Steps::answered(ty, *awaited, &own, &answer).foreseen(index).checked_if_whole();
                    Steps::InJob(core.spawn("take in an answer", read))
                }
                other => other,
            };
            if let Steps::Unread(ty, batch) = steps {
                let (ty, batch) = (ty.clone(), std::mem::take(batch));
                *steps = match batch.len() <= SMALL_BATCH_BYTES {
                    true => Steps::read(space, ty, &batch),
                    false => {
                        let index = core.store.look_ahead(space, &ty);
                        let read = move || Steps::read(space, ty, &batch).foreseen(index).checked_if_whole();
                        Steps::InJob(core.spawn("read a batch", read))
                    }
                };
            }
            let Steps::Read { ty, steps: read, next } = steps else { continue };
            while slice.lasts() && *next < read.len() {
                slice.spent += resolve(&core.store, space, ty, &mut read[*next])?;
                *next += 1;
            }
            if *next < read.len() {
                break;
            }
            let read = std::mem::take(read);
            *steps = match read.iter().filter_map(Step::change).count() {
                few @ ..=FEW_SIGNATURES => {
                    slice.spent += few * SIGNATURE_COST;
                    Steps::checked(read)
                }
                _ => Steps::InJob(core.spawn("check signatures", move || Steps::checked(read))),
            };
        }
        Ok(())
    }
}

/// Whether an answer at this place in the inbox can be read. One that is set against the index waits for all before it.
fn is_readable(awaited: &Awaited, place: usize) -> bool {
    place == 0 || awaited.range().is_none()
}

impl Default for Steps {
    fn default() -> Self {
        Self::Ready(Vec::new().into_iter())
    }
}

impl Steps {
    fn read(space: SpaceId, ty: TypeName, batch: &Bytes) -> Self {
        let open = |item: Result<Item, Malformed>| {
            let item = item?;
            match (item.tree, item.body()) {
                (TreeRef::Id(id), _) => Step::open(item, Some(id)),
                (TreeRef::Prefix(_), None) => Step::open(item, None),
                (TreeRef::Prefix(_), Some(_)) => Ok(Step::Unresolved(Box::new(item))),
            }
        };
        match BatchReader::new(batch, space, &ty).and_then(|items| items.map(open).collect()) {
            Ok(steps) => Self::Read { ty, steps, next: 0 },
            Err(Malformed(why)) => Self::Bad(why),
        }
    }

    /// The steps for an answer in a comparison. `own` is the range of the index that it is about.
    fn answered(ty: TypeName, awaited: Awaited, own: &StoredRange, answer: &Bytes) -> Self {
        let (Repairs { items, remove }, sequel) = match awaited.read(own, answer) {
            Ok((repairs, sequel)) => (repairs, Ok(sequel)),
            Err(CompareError::Malformed(Malformed(why))) => return Self::Bad(why),
            Err(CompareError::Store(error)) => (Repairs::default(), Err(error)),
        };
        let mut steps: Vec<_> = remove.into_iter().map(Step::Remove).collect();
        steps.reserve_exact(items.len() + 1);
        for item in items {
            let id = if let TreeRef::Id(id) = item.tree { Some(id) } else { None };
            match Step::open(item, id) {
                Ok(step) if step.change().is_none() => steps.push(step),
                _ => return Self::Bad("a comparison carried a change"),
            }
        }
        steps.push(Step::GoOn(Box::new(sequel)));
        Self::Read { ty, steps, next: 0 }
    }

    fn foreseen(mut self, index: Option<LookAhead>) -> Self {
        if let (Self::Read { steps, .. }, Some(index)) = (&mut self, index) {
            let found = index.find(steps.iter().map_while(Step::prefix));
            for (step, found) in steps.iter_mut().zip(found) {
                found.iter().filter_map(Foreseen::id).for_each(|id| step.resolve(id));
                if let Step::Ready { foreseen, .. } = step {
                    *foreseen = found;
                }
            }
        }
        self
    }

    fn checked_if_whole(self) -> Self {
        match self {
            Self::Read { steps, .. } if !steps.iter().any(|step| matches!(step, Step::Unresolved(_))) => {
                Self::checked(steps)
            }
            other => other,
        }
    }

    fn checked(steps: Vec<Step>) -> Self {
        match verify_changes(steps.iter().filter_map(Step::change)) {
            true => Self::Ready(steps.into_iter()),
            false => Self::Bad("a change has a wrong signature"),
        }
    }
}

/// Hashes a change that names its tree by prefix, if the index has that tree, and gives the cost.
fn resolve(store: &Store, space: SpaceId, ty: &TypeName, step: &mut Step) -> Result<usize> {
    let Step::Unresolved(item) = step else { return Ok(0) };
    if let Some(Found::One(stub)) = undamaged(store.find_prefix(space, ty, item.tree.prefix()))? {
        step.resolve(stub.id);
    }
    Ok(LOOK_UP_COST)
}

impl Session {
    /// Queues a message of this stream that came in a frame of `bytes`. Returns whether it answers a fetch of content.
    pub fn receive(&mut self, message: ToDevice, bytes: usize, now: Now) -> bool {
        let mut steps = Steps::default();
        let mut is_content = false;
        match &message {
            ToDevice::Feed { ty, batch, .. } => steps = Steps::Unread(ty.clone(), batch.clone()),
            ToDevice::Page { request, batch, .. } | ToDevice::Pulled { request, batch, .. } => {
                let Some(request) = self.requests.get_mut(request) else { return false };
                if let Some(flight) = request.flight.take() {
                    self.window.answered(flight, bytes as u64, now);
                }
                (steps, is_content) = (Steps::Unread(request.ty.clone(), batch.clone()), true);
            }
            ToDevice::Compared { request, answer } => {
                let Some(Request { ty, asked, .. }) = self.requests.get(request) else { return false };
                let awaited = match (asked, self.types.get(ty)) {
                    (Asked::Compare(ask), Some(followed)) => followed.comparing.awaited(*ask),
                    _ => None,
                };
                steps = awaited.map_or(Steps::Bad("an answer of the wrong kind"), |awaited| {
                    Steps::Answer(ty.clone(), answer.clone(), Box::new(awaited))
                });
            }
            _ => {}
        }
        let bytes = bytes + size_of::<Arrival>();
        self.inbox.bytes += bytes;
        self.inbox.arrivals.push_back(Arrival { message, bytes, steps });
        is_content
    }
}
