//! Checking a box's word that others are uploading. A device that waits for a turn looks at the queue now and then, and
//! goes ahead if that stays empty for longer than it does between turns.

use std::time::Duration;

use super::yielding::LISTENED_ECHOES;
use crate::Now;

/// How long a wait has lasted at its first look, and the time between looks.
const FIRST_LOOK: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(20);

/// The looks during one wait.
#[derive(Debug, Clone, Copy)]
pub(super) struct Idleness {
    pub waits_since: Now,
    pub look_at: Now,
    /// How many more echoes have to find the queue empty.
    pub echoes_left: usize,
}

impl Idleness {
    pub fn new(waits_since: Now) -> Self {
        Self { waits_since, look_at: waits_since + FIRST_LOOK, echoes_left: LISTENED_ECHOES }
    }

    /// Takes in the echo of a mark that was `sent_at` this time, and says whether the link is idle.
    pub fn take(&mut self, sent_at: Now, is_empty: bool) -> bool {
        if sent_at >= self.look_at && is_empty {
            self.echoes_left = self.echoes_left.saturating_sub(1);
        } else if sent_at >= self.look_at {
            self.look_at = sent_at + LOOK_EVERY;
            self.echoes_left = LISTENED_ECHOES;
        }
        self.echoes_left == 0
    }
}
