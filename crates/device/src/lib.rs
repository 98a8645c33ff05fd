//! The library that an app embeds: a [`Device`] keeps the object types it selects from each [`Space`], works offline,
//! and stays in step with the cluster in the background.
//!
//! Every call blocks, needs no async runtime, and may be made from any thread, a runtime's included.

#![allow(unused_variables, dead_code)]

mod device;
mod error;
mod events;
mod space;
mod views;
mod write;

pub use device::{Device, Observer, Options, verify};
pub use error::{Error, Result};
pub use events::{Event, EventCursor, SyncId};
pub use instep_model::{
    ChangeId, ClusterMap, DeviceId, Digest, Heads, Kind, PayloadHash, SecretKey, Selection, SpaceId, TreeId, TypeName,
};
pub use instep_net::{Dialer, Dialing, Stream, TcpDialer};
pub use space::{PayloadReader, Space};
pub use views::{ChangeInfo, Entry, Object, Page, Progress, Query, RefusedChange, State, Status, Verified};
pub use write::{Content, Write, Written};
