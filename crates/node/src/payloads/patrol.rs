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
use crate::{ledger::Ledger, log::Log, ready::Ready};

const STEP: Duration = Duration::from_secs(1);
/// How many changes one step reads for such payloads. Any member can ask for ones that do not exist.
const READS: usize = 256;

pub(super) struct Patrol {
    files: Files,
    /// How many files one step looks for.
    step_files: usize,
    from: Offset,
    look: Option<Look>,
    step_at: Now,
}

impl Patrol {
    pub fn new(files: Files, files_per_s: usize) -> Self {
        Self { files, step_files: files_per_s, from: 0, look: None, step_at: Now::ZERO }
    }

    /// Takes the next step, if it is time, and gives the payloads that may have gone. Those that the node `is_fetching` have not.
    pub fn advance(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        roll: &Roll,
        is_fetching: impl Fn(&PayloadKey) -> bool,
        now: Now,
    ) -> Vec<Named> {
        if let Some(look) = &self.look {
            let Some(absent) = look.absent.take() else { return Vec::new() };
            self.from = look.next.unwrap_or(0);
            self.look = None;
            return absent;
        }
        if now < self.step_at {
            return Vec::new();
        }
        self.step_at = now + STEP;
        let page = roll.page(log, ledger, std::mem::take(&mut self.from), self.step_files);
        self.look = page.filter(|page| !page.is_empty()).map(|page| page.look_for(ready, &self.files));
        let (mut absent, mut left) = (Vec::new(), READS);
        let mut asked = self.files.take_absent().into_iter().filter(|key| !is_fetching(key));
        while let Some(key) = asked.next().filter(|_| left > 0) {
            let (naming, read) = naming(log, &key, left);
            left = left.saturating_sub(read);
            if let Naming::At(start) = naming {
                absent.push((key, start));
            }
        }
        absent
    }
}
