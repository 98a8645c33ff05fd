//! What is kept of a change that the application has discarded from the refused list.

use instep_model::{ChangeId, SpaceId};
use instep_store::device::Store;
use serde::Serialize;

use super::{Seq, refused::refusal};
use crate::{Refusal, Result, meta::Table, upgrade};

#[derive(Debug, Clone, Copy, Default, Serialize)]
pub(super) struct Discard {
    /// Its number in the outbox.
    pub seq: Seq,
    /// Whether its refusal was final.
    pub is_final: bool,
}

impl Discard {
    pub fn decode(value: &[u8]) -> Option<Self> {
        upgrade::discard(value).ok().map(|(seq, is_final)| Self { seq, is_final })
    }

    pub fn read(store: &Store, space: SpaceId, id: ChangeId) -> Result<Option<Self>> {
        let value = store.meta(&Table::Discarded.key(space, &id.0))?;
        Ok(value.map(|value| Self::decode(&value).unwrap_or_default()))
    }

    pub fn refusal(self) -> Refusal {
        refusal("it was refused, and has been discarded", self.is_final)
    }
}
