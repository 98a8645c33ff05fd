//! Keeping just the objects that a roster lists.

use std::sync::{Mutex, PoisonError};

use crate::{Space, error::Result};

/// Follows a roster until it is stopped or dropped.
#[derive(uniffi::Object)]
pub struct Roster(Mutex<Option<instep_device::Roster>>);

#[uniffi::export]
impl Roster {
    /// The pins stay as they are.
    pub fn stop(&self) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
    }
}

#[uniffi::export]
impl Space {
    /// Keeps those objects of these skipped or on-demand `types` pinned that the object `id` lists, and unpins all others of
    /// them. Its value is `{"objects": {"<id>": true}}`. Keep the result for as long as that is to go on.
    pub fn follow_roster(&self, id: &str, types: Vec<String>) -> Result<Roster> {
        Ok(Roster(Mutex::new(Some(self.0.follow_roster(id.parse()?, &types)?))))
    }
}
