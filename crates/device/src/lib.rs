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

mod clock;
mod derived;
mod device;
mod driver;
mod folder;
mod key;
mod moments;
#[doc(hidden)]
pub mod output_file;
mod space;
mod views;

#[doc(hidden)]
pub use derived::Derived;
pub use device::{Device, Observer, Options, repair, verify};
#[doc(hidden)]
pub use driver::fair_lock::FairLock;
#[doc(hidden)]
pub use instep_calls::Identity;
pub use instep_calls::{
    ChangedPage, ChangedQuery, Content, Edits, Error, Event, EventCursor, HeldValue, Progress, PutRow, Result, SyncId,
    Write, Written,
};
pub use instep_disk::close_inherited_locks;
pub use instep_model::{
    ChangeId, ClusterMap, DeviceId, Digest, Heads, Json, Kind, PayloadHash, Role, SecretKey, Selection, SpaceId,
    TreeId, TypeName,
};
pub use instep_net::{Approach, Dialer, Dialing, Gateway, NameForServers, NetworkSettings, Stream, TcpDialer, Way};
#[doc(hidden)]
pub use instep_replica::row_of_first_put;
pub use instep_replica::{
    ChangeInfo, Changed, ChangedCursor, Conflict, Counts, Entry, Object, Pace, Page, PayloadReader, Refusal,
    Refused as RefusedChange, Side, SiteStatus, State, Unsaved as UnsavedChange,
};
#[doc(hidden)]
pub use moments::Moment;
#[doc(hidden)]
pub use space::Inquiry;
pub use space::{Space, Synced, types};
pub use views::{Query, Status, Verified};
