//! A device's protocol logic: its index, content and outbox, and how they stay in step with a cluster.
//!
//! [`Replica`] has no sockets, clocks, threads or randomness of its own. A driver feeds it input, calls
//! [`Replica::tick`] when [`Replica::next_wake`] says so or a job ends, and after any of those, and after any call that
//! writes, drains [`Replica::poll`]. Nothing but `open` and `flush` fsyncs, and sync work comes in slices of under a millisecond.
//!
//! The modules are layers, from the bottom up. Each imports only those before it, and a test holds them to that.
//!
//! | module | owns |
//! |---|---|
//! | `error`, `pace`, `problem`, `view`, `event`, `config` | the terms of the interface |
//! | `meta`, `upgrade` | the layout of the stored records, and of earlier releases' |
//! | `stage` | content and signatures, which are made without the replica |
//! | `clock`, `links` | the time, and the connections to nodes |
//! | `core` | what all spaces share: those, the store with its one open commit, and the disk's room |
//! | `outage`, `route` | which node a space turns to, and when |
//! | `trees` | what the cluster has shown: stubs, content, the selection and pins |
//! | `scrub` | the search for damage |
//! | `outbox` | the device's own changes over those, until they are saved or refused |
//! | `pouch` | the unsaved writes that devices have shown each other |
//! | `upload` | the state of each batch on its way to a verdict. It has no access to the store |
//! | `stream` | the session with a node, and all that is asked for in it |
//! | `syncs` | whatever waits for a read barrier |
//! | `value`, `read`, `status` | what the application is shown. They change no other part |
//! | `space` | the order in which those parts take their turn |
//! | `rebuild`, `verify`, `folder`, `replica` | checking or reading a stopped device, and the calls of the application and of the driver |

mod clock;
mod config;
mod core;
mod error;
mod event;
mod folder;
mod links;
mod meta;
mod outage;
mod outbox;
mod pace;
mod pouch;
mod problem;
mod read;
mod rebuild;
mod replica;
mod route;
mod scrub;
mod space;
mod stage;
mod status;
mod stream;
mod syncs;
mod trees;
mod upgrade;
mod upload;
mod value;
mod verify;
mod view;

pub use crate::core::LargeWrite;
pub use config::Config;
pub use error::{Error, Refusal, Result};
pub use event::{Commit, Event, Output, SyncToken};
pub use folder::DeviceFolder;
pub use instep_payload::DamagedPayload;
pub use instep_store::{FSYNC_JOB, Report};
pub use instep_wire::{ConnId, Now, bundle::BUNDLE_BYTES};
pub use links::SITE_NODE;
pub use outbox::{Keyed, LongWrite, Renewal, Retry, Stored};
pub use pace::Pace;
pub use pouch::Exchange;
pub use problem::Problem;
pub use read::{Changed, ChangedCursor, Passed, Snapshot};
pub use replica::{Relayed, Replica};
pub use stage::{
    Content, Edit, Overridden, PayloadReader, Put, Puts, Stager, Target, Unfinished, Written, row_of_first_put,
    write_key::{Staged, WriteKey},
};
pub use stream::{HEADS_JOB, PREPARE_JOB};
pub use syncs::{Barrier, Passage};
pub use trees::Unrelayed;
pub use verify::verify;
pub use view::{
    ChangeInfo, ChangeState, Conflict, Counts, Entry, Filter, Gist, Link, Object, Page, Progress, Proposal, Refused,
    SaveState, Side, SiteStatus, State, Status, Unsaved,
};
