//! Why payloads cannot be stored, if the cause is not a lack of room. Fetches only try again, so this is all that tells
//! an operator.

use std::{collections::BTreeMap, io, time::Duration};

use instep_model::{SpaceId, TypeName};
use instep_wire::{Now, PayloadKey};

/// A payload that is still wanted is tried more often than this.
const REMEMBERED: Duration = Duration::from_secs(60);

struct Failure {
    at: Now,
    error: String,
}

/// The last failure in each folder of payloads. One can fail while the others work.
#[derive(Default)]
pub(crate) struct Failures(BTreeMap<SpaceId, BTreeMap<TypeName, Failure>>);

impl Failures {
    pub fn note(&mut self, key: &PayloadKey, error: &io::Error, now: Now) {
        self.0.entry(key.space).or_default().insert(key.ty.clone(), Failure { at: now, error: error.to_string() });
    }

    pub fn note_stored(&mut self, key: &PayloadKey) {
        if let Some(types) = self.0.get_mut(&key.space) {
            types.remove(&key.ty);
        }
    }

    pub fn forget_old(&mut self, now: Now) {
        self.0.retain(|_, types| {
            types.retain(|_, failure| now < failure.at + REMEMBERED);
            !types.is_empty()
        });
    }

    pub fn has_any_in(&self, space: SpaceId) -> bool {
        self.0.get(&space).is_some_and(|types| !types.is_empty())
    }

    /// The error of one of them.
    pub fn first(&self) -> Option<&str> {
        self.0.values().flat_map(BTreeMap::values).next().map(|failure| failure.error.as_str())
    }
}
