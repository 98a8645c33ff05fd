//! What a device tells its app.

use instep_device::{self as device, Denial};

use crate::{Progress, records::texts};

/// Something that has happened in a space.
#[derive(uniffi::Enum)]
pub enum Event {
    /// The heads or the held content of these objects changed. Skipped objects are reported too.
    Changed {
        /// Their type.
        type_name: String,
        /// The objects.
        ids: Vec<String>,
    },
    /// A local change is now on two nodes.
    Saved {
        /// Its object.
        id: String,
        /// The change.
        change: String,
    },
    /// The cluster refused a local change, which is now on the refused list.
    Refused {
        /// Its object.
        id: String,
        /// The change.
        change: String,
        /// Why.
        reason: String,
        /// Whether it may yet turn up saved.
        in_doubt: bool,
    },
    /// A local change that was unsaved or refused has been dropped, since its object is erased.
    Dropped {
        /// Its object.
        id: String,
        /// The change.
        change: String,
    },
    /// Fetching has moved on. The last of a run has nothing pending.
    Fetching {
        /// How far it has come.
        progress: Progress,
    },
    /// The device gained or lost its node.
    Connected {
        /// Whether it has one now.
        connected: bool,
    },
    /// The device came into step, or fell out of it.
    InStep {
        /// Whether it is in step now.
        in_step: bool,
    },
    /// What colleagues have shared has changed.
    Proposals,
    /// The cluster no longer lets this device in. Lock the app, but wipe nothing: a restore or a slip can cause it too.
    AccessEnded {
        /// Why.
        cause: Denial,
    },
    /// The cluster lets it in again.
    AccessRestored,
}

/// Why a device that was a member of a space is shut out.
#[uniffi::remote(Enum)]
pub enum Denial {
    /// It has been revoked, or has lapsed.
    Revoked,
    /// The space has been deleted.
    SpaceDeleted,
}

impl Event {
    /// `None` for the events of a sync in progress, since the bindings offer only the sync that waits.
    fn from_device(event: device::Event) -> Option<Self> {
        Some(match event {
            device::Event::Changed { ty, objects } => Self::Changed { type_name: ty.to_string(), ids: texts(&objects) },
            device::Event::Saved { object, change } => {
                Self::Saved { id: object.to_string(), change: change.to_string() }
            }
            device::Event::Refused { object, change, reason: device::Refusal { reason, in_doubt } } => {
                Self::Refused { id: object.to_string(), change: change.to_string(), reason, in_doubt }
            }
            device::Event::Dropped { object, change } => {
                Self::Dropped { id: object.to_string(), change: change.to_string() }
            }
            device::Event::Progress(progress) => Self::Fetching { progress: progress.into() },
            device::Event::Connected { connected } => Self::Connected { connected },
            device::Event::InStep { in_step } => Self::InStep { in_step },
            device::Event::AccessEnded { cause } => Self::AccessEnded { cause },
            device::Event::AccessRestored => Self::AccessRestored,
            device::Event::Proposals => Self::Proposals,
            _ => return None,
        })
    }
}

/// The events after a cursor.
#[derive(uniffi::Record)]
pub struct EventPage {
    /// The events, in order. There may be none.
    pub events: Vec<Event>,
    /// The cursor for the next call.
    pub cursor: String,
}

impl EventPage {
    pub(crate) fn new(after: device::EventCursor, events: Vec<(device::EventCursor, device::Event)>) -> Self {
        let cursor = events.last().map_or(after, |(cursor, _)| *cursor).to_string();
        Self { events: events.into_iter().filter_map(|(_, event)| Event::from_device(event)).collect(), cursor }
    }
}
