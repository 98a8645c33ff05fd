//! The time after a space is opened in which new first puts wait, so that devices can first bring back the saved ones that it has lost.
//!
//! The ledger has the spaces, from when they are closed until that time is over. It has no time, so a restart begins the wait anew.

use std::time::Duration;

use instep_wire::Now;

use crate::{ledger::Ledger, ready::Ready};

/// It counts from the last change that was brought back, and leaves a waiting put the time to be saved within a minute of that.
const HEAD_START: Duration = Duration::from_secs(50);
const LONGEST_HEAD_START: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct HeadStart(Option<Wait>);

struct Wait {
    began_at: Now,
    until: Now,
    /// Whether saved work has been brought back since the last beat.
    is_returning: bool,
}

impl HeadStart {
    /// Begins the wait, when spaces are opened or the node starts.
    pub fn begin(&mut self, now: Now) {
        self.0 = Some(Wait { began_at: now, until: now + HEAD_START, is_returning: false });
    }

    pub(super) fn note_returning_work(&mut self) {
        if let Some(wait) = &mut self.0 {
            wait.is_returning = true;
        }
    }

    /// Ends the wait if it is over. Call it at each beat.
    pub fn review(&mut self, ledger: &mut Ledger, ready: &mut Ready, now: Now) {
        let Some(wait) = &mut self.0 else { return };
        if std::mem::take(&mut wait.is_returning) {
            wait.until = (now + HEAD_START).min(wait.began_at + LONGEST_HEAD_START);
        }
        if now < wait.until {
            return;
        }
        self.0 = None;
        // What is closed now has its head start still to come.
        if ledger.head_start != *ledger.losses.closure() {
            ledger.head_start.clone_from(ledger.losses.closure());
            ready.try_persist_ledger();
        }
    }
}
