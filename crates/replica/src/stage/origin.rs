//! Starting an object in the place of one that an export has.

use std::sync::PoisonError;

use instep_model::Origin;
use rand::Rng;

use super::write_key::Derived;
use crate::{Content, Stager};

impl Stager {
    /// Gives an `origin` to the object whose first change has this `content`.
    pub fn set_origin(&self, content: &mut Content, origin: Origin) {
        let nonce = origin.nonce(self.nonces.lock().unwrap_or_else(PoisonError::into_inner).random());
        content.derived = Some(Derived { mark: origin.mark(), nonce, time_ms: None });
    }
}
