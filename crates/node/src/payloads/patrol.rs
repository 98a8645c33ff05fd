//! Noticing that the files of large payloads have gone while the node runs.
//!
//! The scrub reads every byte, and so takes days to come by. Seeing whether a file is there costs almost nothing, so the
//! patrol goes round the roll by itself. One file that is gone has all the others looked for at once.

use std::time::Duration;

use instep_payload::Files;
use instep_store::Offset;
use instep_wire::Now;

use super::roll::{Look, Named, Roll};
use crate::shared::Shared;

const STEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Patrol {
    from: Offset,
    look: Option<Look>,
    step_at: Now,
}

impl Patrol {
    /// Takes the next step, if it is time, and gives the payloads that the last has not found.
    pub fn advance(&mut self, shared: &mut Shared, roll: &Roll, files: &Files) -> Vec<Named> {
        if let Some(look) = &self.look {
            let Some(absent) = look.absent.take() else { return Vec::new() };
            (self.from, self.look) = (look.next.unwrap_or(0), None);
            return absent;
        }
        if shared.now >= self.step_at && shared.config.scrub_trees_per_s > 0 {
            self.step_at = shared.now + STEP;
            let page = roll.page(shared, self.from, shared.config.scrub_trees_per_s);
            self.look = page.filter(|page| !page.is_empty()).map(|page| page.look_for(shared, files));
            self.from = 0;
        }
        Vec::new()
    }
}
