//! What keeps an offer from outliving its refusal.
//!
//! A device that gets no answer from one owner offers to the next. If that one refuses, the app may discard the change. But
//! the first may only be paused, and read the offer after a new grant. So an offer says which edits of its sender's role it
//! was made under, and a node logs it only while those still stand.

use instep_model::{DeviceId, Members, chunk_hash};
use serde::{Deserialize, Serialize};

/// Names the grants and revocations that decide one device's role. Each edit of that role, even back to what it was, gives
/// another. One bit is left for the offer that bears it: see [`Standing::bringing_back`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing([u8; 4]);

const BRINGS_BACK: u8 = 1;

impl Standing {
    /// That of `device` among these `members`.
    pub fn of(members: &Members, device: &DeviceId) -> Self {
        Self(chunk_hash(&crate::encode(&members.excerpt(&[*device]))).as_chunks().0[0]).bringing_back(false)
    }

    /// The same standing, for an offer that has, or has not, a change which was saved before. A restore may have taken that.
    pub fn bringing_back(mut self, is_so: bool) -> Self {
        self.0[0] = self.0[0] & !BRINGS_BACK | if is_so { BRINGS_BACK } else { 0 };
        self
    }

    /// Whether the offer says so.
    pub fn brings_back(self) -> bool {
        self.0[0] & BRINGS_BACK != 0
    }
}
