//! What a space offers once in each new restore epoch, beside what comparing with a node shows to be lost.
//!
//! A member offers the others' work again that it could not pass on before. A denied device [hands back](super::handback) its own.

use instep_model::{ChangeId, SpaceId};
use instep_wire::{ConnId, Verdict};

use super::{Space, handback::Handback};
use crate::{
    Result, Retry,
    core::Core,
    meta::{self, Table, undamaged},
};

#[derive(Debug, Default)]
pub(super) struct NewEpoch {
    /// The last epoch that this has been done for, or begun for if there is a `task`.
    era: u64,
    task: Option<Task>,
}

#[derive(Debug)]
enum Task {
    PassOnAgain(Retry),
    HandBack(Box<Handback>),
}

impl NewEpoch {
    pub fn load(core: &Core, space: SpaceId) -> Result<Self> {
        let stored = undamaged(core.store.meta(&Table::OfferedEra.key(space, &[])))?.flatten();
        Ok(Self { era: stored.and_then(|era| meta::decode(&era).ok()).unwrap_or(0), task: None })
    }

    pub fn is_handing_back(&self) -> bool {
        matches!(self.task, Some(Task::HandBack(_)))
    }

    pub fn take_verdicts(&mut self, core: &mut Core, conn: ConnId, verdicts: &[(ChangeId, Verdict)]) {
        if let Some(Task::HandBack(handback)) = &mut self.task {
            handback.take_verdicts(core, conn, verdicts);
        }
    }
}

impl Space {
    /// Takes a step, once a node has said in the new epoch whether the device is a member.
    pub(super) fn offer_in_new_epoch(&mut self, core: &mut Core) -> Result<()> {
        let (era, is_admitted) = (core.config.map.era(), self.stream.following().is_some());
        let is_due = self.new_epoch.era < era || is_admitted && self.new_epoch.is_handing_back();
        if self.local.trees().members().is_deleted() {
            self.new_epoch.task = None;
        } else if is_due && is_admitted {
            self.new_epoch = NewEpoch { era, task: Some(Task::PassOnAgain(self.local.begin_passing_on_again(core)?)) };
        } else if is_due && self.stream.is_denied() {
            self.new_epoch = NewEpoch { era, task: Some(Task::HandBack(Handback::begin(core, &self.local)?.into())) };
        }
        match &mut self.new_epoch.task {
            None => return Ok(()),
            Some(Task::PassOnAgain(retry)) if retry.is_done() => {}
            Some(Task::PassOnAgain(_)) if core.room.is_tight() || core.is_blocked() => return Ok(()),
            Some(Task::PassOnAgain(retry)) => {
                core.clock.again();
                return self.local.retry_slice(core, retry);
            }
            Some(Task::HandBack(handback)) if handback.has_ended() => {
                let (was_first_walk, goes_on) = (handback.is_first_walk(), handback.repeat_for_orphans(core));
                // The outbox may have saved changes that the feed had yet to show when the device was revoked.
                if was_first_walk || !goes_on {
                    self.restart_offers();
                }
                if goes_on {
                    return Ok(());
                }
            }
            Some(Task::HandBack(handback)) => {
                let sent_bytes = handback.advance(core, &self.local, self.stream.route_mut())?;
                self.monitor.count_sent(sent_bytes);
                return Ok(());
            }
        }
        self.new_epoch.task = None;
        // Without the record, the next opening does it all again.
        if !core.room.is_tight() && !core.is_blocked() {
            Table::OfferedEra.put(&mut core.store, self.local.id(), &[], &self.new_epoch.era)?;
        }
        Ok(())
    }
}
