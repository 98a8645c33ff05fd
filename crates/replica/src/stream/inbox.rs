//! Frames that have arrived and wait their turn. Their batches are prepared a little ahead, while earlier ones are applied.
//!
//! Reading, hashing, checking signatures and fetching stubs from the disk happen in a job. A change that names a very new
//! tree by prefix needs the store itself, so a batch with such changes takes two jobs, with the look-ups between them.

use std::collections::VecDeque;

use instep_compare::{Awaited, StoredType};
use instep_model::{SpaceId, TypeName};
use instep_store::{Found, Store};
use instep_wire::{Now, ToDevice};

use super::{
    Asked, Request, Session,
    slice::Slice,
    steps::{Step, Steps},
};
use crate::{Result, core::Core, meta::undamaged};

/// The label of the jobs that prepare what has arrived. They only compute and read, and are over in milliseconds.
pub const PREPARE_JOB: &str = "prepare a batch";

/// How many frames are prepared ahead.
const READ_AHEAD: usize = 4;
/// A batch up to this size is read on the spot, and this many signatures are checked on the spot: a job would take longer.
const SMALL_BATCH_BYTES: usize = 4 << 10;
const FEW_SIGNATURES: usize = 4;
/// In units of one stub applied.
const LOOK_UP_COST: usize = 1;
pub(super) const SIGNATURE_COST: usize = 10;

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
                Steps::Unread(..) | Steps::Read(_) => true,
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
                Steps::Unread(ty, batch) if batch.len() <= SMALL_BATCH_BYTES => Steps::read(space, ty, &batch),
                Steps::Unread(ty, batch) => {
                    let index = core.store.look_ahead(space, &ty);
                    Steps::InJob(core.spawn(PREPARE_JOB, move || Steps::read(space, ty, &batch).prepared(index)))
                }
                Steps::Answer(ty, answer, awaited) if is_readable(&awaited, place) => {
                    let range = awaited.range().unwrap_or_default();
                    let own = StoredType { store: &core.store, space, ty: &ty }.range(range);
                    let index = core.store.look_ahead(space, &ty);
                    let read = move || Steps::answered(ty, *awaited, &own, &answer).prepared(index);
                    Steps::InJob(core.spawn(PREPARE_JOB, read))
                }
                other => other,
            };
            let Steps::Read(read) = steps else { continue };
            while slice.lasts() && read.next < read.steps.len() {
                slice.spent += resolve(&core.store, space, &read.ty, &mut read.steps[read.next])?;
                read.next += 1;
            }
            if read.next < read.steps.len() {
                break;
            }
            let Steps::Read(read) = std::mem::take(steps) else { continue };
            *steps = match read.steps.iter().filter_map(Step::change).count() {
                few @ ..=FEW_SIGNATURES => {
                    slice.spent += few * SIGNATURE_COST;
                    read.checked()
                }
                _ => Steps::InJob(core.spawn(PREPARE_JOB, move || read.checked())),
            };
        }
        Ok(())
    }
}

/// Whether an answer at this place in the inbox can be read. One that is set against the index waits for all before it.
fn is_readable(awaited: &Awaited, place: usize) -> bool {
    place == 0 || awaited.range().is_none()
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
