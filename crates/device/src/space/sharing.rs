//! Showing unsaved writes to colleagues, with no cluster in reach.

use instep_model::{ChangeId, Json, TreeId};

use super::Space;
use crate::{Countersigned, PayloadReader, Proposal, Result, Written, driver::block_on};

/// # Sharing with colleagues
impl Space {
    /// Makes a *bundle* of this device's unsaved writes of these types, payloads included, to be moved by any means.
    /// The devices at the same site's box get those writes by themselves. Later writes need another call.
    pub fn share(&self, types: &[impl AsRef<str>]) -> Result<Vec<u8>> {
        self.calls().share(types)
    }

    /// Takes in a colleague's bundle, or none of it, and says how many changes were new. They show only as [`Space::proposals`].
    pub fn receive(&self, bundle: &[u8]) -> Result<u64> {
        self.calls().receive(bundle)
    }

    /// What colleagues have shared and is not known to be saved, of one type or of all.
    /// [`Event::Proposals`](crate::Event::Proposals) tells when that changes.
    pub fn proposals(&self, ty: Option<&str>) -> Result<Vec<Proposal>> {
        self.calls().proposals(ty)
    }

    /// The payload of a proposed change, such as a photo.
    pub fn proposed_payload(&self, change: ChangeId) -> Result<PayloadReader> {
        self.calls().proposed_payload(change)
    }

    /// Creates an ordinary object that names the changes which were `seen`, each with its object. `fields` is a JSON object.
    pub fn countersign(&self, ty: &str, seen: &[(TreeId, ChangeId)], fields: &str) -> Result<Written> {
        block_on(self.calls().countersign(ty, seen, fields))
    }

    /// The changes that a countersignature with this `value` names. It counts as approval only of those that are saved.
    pub fn countersigned(&self, value: &Json) -> Result<Vec<Countersigned>> {
        self.calls().countersigned(value)
    }
}
