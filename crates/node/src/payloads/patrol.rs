//! Noticing that the files of large payloads have gone while the node runs.
//!
//! The scrub reads every byte, and so takes days to come by. Seeing whether a file is there costs almost nothing, so the
//! patrol goes round the roll by itself, and also looks up the payloads that the node was asked for in vain.
//! One file that is gone has all the others looked for at once.

use std::time::Duration;

use instep_payload::Files;
use instep_store::Offset;
use instep_wire::{Now, PayloadKey};

use super::{
    Naming, naming,
    roll::{Look, Named, Roll},
};
use crate::shared::Shared;

const STEP: Duration = Duration::from_secs(1);
/// How many changes one step reads for such payloads. Any member can ask for ones that do not exist.
const READS: usize = 256;

#[derive(Default)]
pub(super) struct Patrol {
    from: Offset,
    look: Option<Look>,
    step_at: Now,
}

impl Patrol {
    /// Takes the next step, if it is time, and gives the payloads that may have gone. Those that the node `is_fetching` have not.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        roll: &Roll,
        files: &Files,
        is_fetching: impl Fn(&PayloadKey) -> bool,
    ) -> Vec<Named> {
        if let Some(look) = &self.look {
            let Some(absent) = look.absent.take() else { return Vec::new() };
            (self.from, self.look) = (look.next.unwrap_or(0), None);
            return absent;
        }
        if shared.now < self.step_at {
            return Vec::new();
        }
        self.step_at = shared.now + STEP;
        let page = roll.page(shared, std::mem::take(&mut self.from), shared.config.scrub_trees_per_s);
        self.look = page.filter(|page| !page.is_empty()).map(|page| page.look_for(shared, files));
        let (mut absent, mut left) = (Vec::new(), READS);
        let mut asked = files.take_absent().into_iter().filter(|key| !is_fetching(key));
        while let Some(key) = asked.next().filter(|_| left > 0) {
            let (naming, read) = naming(shared, &key, left);
            left = left.saturating_sub(read);
            if let Naming::At(start) = naming {
                absent.push((key, start));
            }
        }
        absent
    }
}
