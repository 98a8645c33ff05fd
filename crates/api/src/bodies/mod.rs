//! The JSON that the API takes and gives. Rust clients can use these types too.

mod changes;
mod events;
mod objects;
mod scalars;
mod sharing;
mod spaces;
mod tables;
mod transfer;
mod writes;

pub use changes::{Change, Changed, ChangedInSpace, ChangedInSpaces, ChangedObjects, Changes};
pub use events::{Denial, Event, LocalChange};
pub use instep_device::{Pace, State};
pub use objects::{
    Conflict, Conflicted, Content, Contents, Entries, Entry, Listed, Object, ObjectWithValue, Opaque, Pinned, Side,
};
pub use scalars::{Base64, Id, Type};
pub(crate) use scalars::{STATES, StateName};
pub use sharing::{Countersign, Countersigned, CountersignedChanges, Proposal, Proposals, Received, Seen, Share};
pub use spaces::{AllTypes, Counts, DeviceInfo, Pacing, Progress, Resolved, Select, SiteStatus, Status, Types};
pub use tables::{Rows, SqlQuery, Table};
#[doc(hidden)]
pub use transfer::{BroughtBack, Descent, KnownBy};
pub use writes::{
    Batch, BatchWrite, BatchWritten, Refusal, Refusals, Synced, Unsaved, UnsavedChanges, Written, WrittenInBatch,
};
