//! The library that an app embeds: a [`Device`] keeps the object types it selects from each [`Space`], works offline,
//! and stays in step with the cluster in the background.
//!
//! Every call blocks, needs no async runtime, and may be made from any thread, a runtime's included.
//!
//! ```no_run
//! use std::time::Duration;
//! use instep_device::{Content, Device, Query};
//! use serde_json::json;
//!
//! # fn main() -> instep_device::Result<()> {
//! let id = Device::init("tablet", "cluster.toml")?; // once; the space's admin grants `id` a role
//! let device = Device::open("tablet")?;
//! let space = device.join(device.space_id("north"), instep_device::types(["work_order"])?)?;
//!
//! let order = space.create("work_order", Content::json(&json!({"title": "Replace rail clip"})))?;
//! space.wait_saved(&order, Duration::from_secs(10))?;
//!
//! let shown = space.get(order.id)?;
//! space.edit(&shown, Content::json(&json!({"done": true})))?;
//!
//! for refused in space.sync_and_report(Duration::from_secs(60))?.refused {
//!     println!("not saved: {}", refused.reason);
//! }
//! for entry in space.list(&Query::default())?.items {
//!     println!("{} {} {}", entry.id, entry.ty, entry.state);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! The protocol itself is in `instep-replica`, and the logic of the calls in `instep-calls`. This crate gives them a disk, a clock, links and threads.
//! For WebAssembly it has another driver, which needs no threads.

mod background;
mod clock;
mod derived;
#[cfg(not(target_family = "wasm"))]
mod device;
#[cfg_attr(target_family = "wasm", path = "browser/mod.rs")]
mod driver;
#[cfg(not(target_family = "wasm"))]
mod folder;
mod hosting;
#[cfg(not(target_family = "wasm"))]
mod key;
mod moments;
#[cfg(not(target_family = "wasm"))]
#[doc(hidden)]
pub mod output_file;
#[cfg(not(target_family = "wasm"))]
mod roster;
mod space;
mod spaces;
mod views;

pub use background::{Background, is_cancelled};
#[doc(hidden)]
pub use derived::Derived;
#[cfg(not(target_family = "wasm"))]
pub use device::{Device, Observer, Options, repair, verify};
#[doc(hidden)]
pub use driver::block_on;
#[cfg(target_family = "wasm")]
pub use driver::{Device, Heard, Sockets, poll_calls, turn};
#[doc(hidden)]
pub use hosting::FairLock;
#[doc(hidden)]
pub use instep_calls::Identity;
pub use instep_calls::{
    ChangedPage, ChangedQuery, Content, Countersigned, Denial, Edits, Error, Event, EventCursor, HeldValue, Progress,
    PutRow, Result, SyncId, Upload, Write, Written,
};
#[cfg(not(target_family = "wasm"))]
pub use instep_disk::close_inherited_locks;
pub use instep_model::{
    ChangeId, ClusterMap, DeviceId, Digest, Heads, Json, Kind, PayloadHash, Role, SecretKey, Selection, SpaceId,
    TreeId, TypeName,
};
#[cfg(not(target_family = "wasm"))]
pub use instep_net::{
    Approach, Dialer, Dialing, Gateway, NameForServers, NetworkSettings, Stream, TcpDialer, Way, generate_key,
};
pub use instep_replica::BUNDLE_BYTES;
#[doc(hidden)]
pub use instep_replica::row_of_first_put;
pub use instep_replica::{
    ChangeInfo, ChangeState, Changed, ChangedCursor, Conflict, Counts, Entry, Object, Pace, Page, PayloadReader,
    Proposal, Refusal, Refused as RefusedChange, Side, SiteStatus, State, Unsaved as UnsavedChange,
};
#[doc(hidden)]
pub use moments::Moment;
#[cfg(not(target_family = "wasm"))]
pub use roster::Roster;
#[doc(hidden)]
pub use space::Inquiry;
pub use space::{Space, Synced, types};
pub use views::{Query, Status, Verified};

/// The time since 1970.
fn time_of_day_ms() -> u64 {
    web_time::SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}
