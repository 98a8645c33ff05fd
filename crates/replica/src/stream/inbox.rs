//! Frames that have arrived and wait their turn. Their batches are read a little ahead, so that signatures can be checked
//! in a job while earlier frames are applied.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_disk::Ticket;
use instep_model::{Change, Heads, Root, SpaceId, TreeId, TypeName, verify_changes};
use instep_store::{Found, Store};
use instep_wire::{BatchReader, Item, Malformed, Now, ToDevice, TreeRef};

use super::Session;
use crate::{Result, core::Core, meta::undamaged};

/// How many frames are read ahead.
const READ_AHEAD: usize = 4;
/// Up to this many signatures are checked on the spot, which is quicker than a job.
const FEW_SIGNATURES: usize = 6;

/// One item of a batch, ready to be applied.
#[derive(Debug)]
pub(super) enum Step {
    Ready {
        tree: TreeRef,
        root: Option<Box<Root>>,
        /// Its signature is checked before the step is applied.
        change: Option<Box<Change>>,
        heads: Option<Heads>,
    },
    /// A change to a tree that the index lacked when the batch was read.
    Unresolved(Box<Item>),
    /// A tree that the node does not have.
    Remove(TreeId),
}

impl Step {
    /// The step for `item`, whose change, if it has one, is to the tree `id`.
    pub fn open(mut item: Item, id: Option<TreeId>) -> Result<Self, Malformed> {
        let (tree, root) = (id.map_or(item.tree, TreeRef::Id), item.root.take().map(Box::new));
        let (change, heads) = item.open(id.unwrap_or_default())?;
        Ok(Self::Ready { tree, root, change: change.map(Box::new), heads })
    }

    pub fn change(&self) -> Option<&Change> {
        if let Self::Ready { change, .. } = self { change.as_deref() } else { None }
    }
}

#[derive(Debug)]
pub(super) enum Steps {
    Unread(TypeName, Bytes),
    /// The job gives `None` if a signature is wrong.
    Checking(Ticket<Option<Vec<Step>>>),
    Ready(std::vec::IntoIter<Step>),
    /// The node sent what no honest node would.
    Bad(&'static str),
}

#[derive(Debug)]
pub(super) struct Arrival {
    pub message: ToDevice,
    bytes: usize,
    pub steps: Steps,
    /// Whether any step so far has carried a change.
    pub had_changes: bool,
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

    /// Takes in finished checks, and says whether a slice would find something to do.
    pub fn has_work(&mut self) -> bool {
        for arrival in self.arrivals.iter_mut().take(READ_AHEAD) {
            if let Steps::Checking(ticket) = &arrival.steps
                && let Some(checked) = ticket.take()
            {
                arrival.steps = Steps::checked(checked);
            }
        }
        self.arrivals.front().is_some_and(|arrival| !matches!(arrival.steps, Steps::Checking(_)))
            || self.arrivals.iter().take(READ_AHEAD).any(|arrival| matches!(arrival.steps, Steps::Unread(..)))
    }

    pub(super) fn pop(&mut self) -> Option<Arrival> {
        self.arrivals.pop_front().inspect(|arrival| self.bytes -= arrival.bytes)
    }

    pub(super) fn put_back(&mut self, arrival: Arrival) {
        self.bytes += arrival.bytes;
        self.arrivals.push_front(arrival);
    }

    /// Reads the next batch. Returns how many items that had.
    pub(super) fn read_ahead(&mut self, core: &mut Core, space: SpaceId) -> Result<usize> {
        let mut items = 0;
        for arrival in self.arrivals.iter_mut().take(READ_AHEAD) {
            match &arrival.steps {
                Steps::Unread(..) if items > 0 => core.clock.again(),
                Steps::Unread(ty, batch) => {
                    arrival.steps = match read_batch(&core.store, space, ty, batch)? {
                        Ok(steps) => {
                            items = steps.len();
                            check(core, steps)
                        }
                        Err(Malformed(why)) => Steps::Bad(why),
                    };
                }
                _ => {}
            }
        }
        Ok(items)
    }
}

impl Steps {
    fn checked(steps: Option<Vec<Step>>) -> Self {
        steps.map_or(Self::Bad("a change has a wrong signature"), |steps| Self::Ready(steps.into_iter()))
    }
}

fn check(core: &mut Core, steps: Vec<Step>) -> Steps {
    let few = steps.iter().filter_map(Step::change).nth(FEW_SIGNATURES).is_none();
    let verify = move || verify_changes(steps.iter().filter_map(Step::change)).then_some(steps);
    if few { Steps::checked(verify()) } else { Steps::Checking(core.spawn("check signatures", verify)) }
}

fn read_batch(store: &Store, space: SpaceId, ty: &TypeName, batch: &Bytes) -> Result<Result<Vec<Step>, Malformed>> {
    let items = match BatchReader::new(batch, space, ty) {
        Ok(items) => items,
        Err(malformed) => return Ok(Err(malformed)),
    };
    let mut steps = Vec::new();
    for item in items {
        let step = match item {
            Ok(item) => match (item.tree, item.body()) {
                (TreeRef::Id(id), _) => Step::open(item, Some(id)),
                (TreeRef::Prefix(_), None) => Step::open(item, None),
                (TreeRef::Prefix(prefix), Some(_)) => match undamaged(store.find_prefix(space, ty, prefix))? {
                    Some(Found::One(stub)) => Step::open(item, Some(stub.id)),
                    _ => Ok(Step::Unresolved(Box::new(item))),
                },
            },
            Err(malformed) => Err(malformed),
        };
        match step {
            Ok(step) => steps.push(step),
            Err(malformed) => return Ok(Err(malformed)),
        }
    }
    Ok(Ok(steps))
}

impl Session {
    /// Queues a message of this stream that came in a frame of `bytes`. Returns whether it answers a fetch of content.
    pub fn receive(&mut self, message: ToDevice, bytes: usize, now: Now) -> bool {
        let mut steps = Steps::Ready(Vec::new().into_iter());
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
            _ => {}
        }
        let bytes = bytes + size_of::<Arrival>();
        self.inbox.bytes += bytes;
        self.inbox.arrivals.push_back(Arrival { message, bytes, steps, had_changes: false });
        is_content
    }
}
