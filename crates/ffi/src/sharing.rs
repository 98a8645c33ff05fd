//! Showing unsaved writes to colleagues, and countersigning theirs.

use std::sync::Arc;

use instep_device as device;

use crate::{PayloadReader, Space, Written, error::Result, records::texts};

/// What one colleague has written to one object, and has shared. It may never be saved.
#[derive(uniffi::Record)]
pub struct Proposal {
    /// The object, which may not exist yet.
    pub id: String,
    /// Its type.
    pub type_name: String,
    /// Its name, if these changes start a named object.
    pub name: Option<String>,
    /// The device that has written and signed the changes.
    pub author: String,
    /// The changes, oldest first.
    pub changes: Vec<String>,
    /// When the last was written, by its author's clock.
    pub time_ms: u64,
    /// The value as the changes leave it, without any edit that they have not seen. Null if this device lacks one that they follow.
    pub json: Option<String>,
    /// The last of them that has opaque bytes.
    pub bytes_change: Option<String>,
    /// Whether one of them deletes the object.
    pub deleted: bool,
}

/// What a device knows of a change.
#[derive(uniffi::Enum)]
pub enum ChangeState {
    /// It is a colleague's proposal or an unsaved write of this device, and is not known to be saved.
    Proposed,
    /// The cluster has it.
    Saved,
    /// Neither. If its object is skipped or pending here, fetch that and ask again.
    Unknown,
}

/// A change that a countersignature names.
#[derive(uniffi::Record)]
pub struct Countersigned {
    /// Its object.
    pub id: String,
    /// The change.
    pub change: String,
    /// What this device knows of it now.
    pub state: ChangeState,
}

#[uniffi::export]
impl Space {
    /// Makes a bundle of this device's unsaved writes of these types, to be moved by any means. The devices at the same
    /// site's box get those writes by themselves. Later writes need another call.
    pub fn share(&self, types: Vec<String>) -> Result<Vec<u8>> {
        Ok(self.0.share(&types)?)
    }

    /// Takes in a colleague's bundle, or none of it, and says how many changes were new.
    pub fn receive(&self, bundle: Vec<u8>) -> Result<u64> {
        Ok(self.0.receive(&bundle)?)
    }

    /// What colleagues have shared and is not known to be saved. An event tells when that changes.
    #[uniffi::method(default(type_name = None))]
    pub fn proposals(&self, type_name: Option<String>) -> Result<Vec<Proposal>> {
        let translate = |it: device::Proposal| Proposal {
            id: it.object.to_string(),
            type_name: it.ty.to_string(),
            name: it.name,
            author: it.author.to_string(),
            changes: texts(&it.changes),
            time_ms: it.time_ms,
            json: it.value.map(|value| value.to_string()),
            bytes_change: it.bytes.map(|change| change.to_string()),
            deleted: it.deleted,
        };
        Ok(self.0.proposals(type_name.as_deref())?.into_iter().map(translate).collect())
    }

    /// The payload of a proposed change, such as a photo.
    pub fn proposed_payload(&self, change: &str) -> Result<Arc<PayloadReader>> {
        Ok(PayloadReader::new(self.0.proposed_payload(change.parse()?)?, &self.1))
    }

    /// Creates an ordinary object that names the changes of the proposals that were `seen`. `json` has its other fields.
    #[uniffi::method(default(json = "{}"))]
    pub fn countersign(&self, type_name: &str, seen: Vec<Proposal>, json: &str) -> Result<Written> {
        let named = seen.iter().flat_map(|it| it.changes.iter().map(|change| Ok((it.id.parse()?, change.parse()?))));
        Ok(self.0.countersign(type_name, &named.collect::<Result<Vec<_>>>()?, json)?.into())
    }

    /// The changes that the countersignature with this value names. It counts as approval only of those that are saved.
    pub fn countersigned(&self, json: &str) -> Result<Vec<Countersigned>> {
        let value = json.parse().map_err(|error| device::Error::Invalid(format!("not JSON: {error}")))?;
        let translate = |it: device::Countersigned| Countersigned {
            id: it.object.to_string(),
            change: it.change.to_string(),
            state: match it.state {
                device::ChangeState::Proposed => ChangeState::Proposed,
                device::ChangeState::Saved => ChangeState::Saved,
                device::ChangeState::Unknown => ChangeState::Unknown,
            },
        };
        Ok(self.0.countersigned(&value)?.into_iter().map(translate).collect())
    }
}
