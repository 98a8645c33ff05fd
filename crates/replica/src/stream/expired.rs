//! Leaving off following the periods that have expired. The session goes on.
//!
//! A node sends a cutoff ahead of all that relies on it. Whatever still comes of such a period is passed over: the answers
//! to earlier requests, and the feed of a restored cluster that has yet to get the cutoff back.

use super::{Phase, Stream};
use crate::{Result, core::Core, outbox::Local};

impl Stream {
    /// Has the open commit drop what the members have cut off.
    pub fn drop_expired(&mut self, core: &mut Core, local: &mut Local) -> Result<()> {
        let Some(periods) = local.drop_expired(core)? else { return Ok(()) };
        self.heed_demands(local);
        if let Phase::Following(following) = &mut self.phase {
            following.forget_expired(local.trees());
            following.subscription.inbox.forget_codebooks(&periods);
        }
        self.position.forget_cursors(&mut core.store, |ty| local.trees().has_expired(ty))
    }
}
