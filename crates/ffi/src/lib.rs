//! The one definition from which UniFFI generates the Kotlin, Swift and Python bindings.
//!
//! It only translates `instep-device`: ids are lowercase hex, JSON is text, and a selection is a list of type names,
//! or null for all types. Its names avoid those languages' keywords and built-ins, such as `object`, `type` and `close`.

mod asynchronous;
mod changed;
mod device;
mod error;
mod event;
mod records;
mod roster;
mod sharing;
mod space;
mod tables;

pub use asynchronous::{AsyncSpace, LiveResults, stop_resuming_calls};
pub use changed::{FeedItem, FeedPage};
pub use device::{Device, close_inherited_locks, init_device, verify_device};
pub use error::InstepError;
pub use event::{Event, EventPage};
pub use records::*;
pub use roster::Roster;
pub use sharing::{ChangeState, Countersigned, Proposal};
pub use space::{PayloadReader, Space};
pub use tables::QueryResult;

uniffi::setup_scaffolding!("instep");
