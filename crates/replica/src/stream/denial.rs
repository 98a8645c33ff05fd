//! What follows when the cluster says that this device is not a member.
//!
//! A cluster that was restored from a backup may lack the device's grant. So the device first *appeals*: it offers the
//! membership that it holds: first the last edits, and all only if the cluster lacks one of those. Only a denial after that is final.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{ChangeId, TypeName};
use instep_wire::{ConnId, Now, ToNode, Verdict};

use crate::{Result, clock::Clock, core::Core, outage::Outage, trees::Trees};

/// The longest wait for a node to take in the membership that it was offered after a denial.
const APPEAL_PATIENCE: Duration = Duration::from_secs(2);
/// A membership of at most about this size is offered whole at once.
const SHORT_BYTES: u64 = 16 << 10;
const APPEAL_FRAME_BYTES: usize = 256 << 10;
/// A device is often started before its grant, and a wrong revocation is soon undone.
const GRANT_IS_LIKELY_FOR: Duration = Duration::from_secs(600);
/// Meanwhile it pauses this long at most.
const EARLY_PAUSE: Duration = Duration::from_secs(30);
/// However late its grant comes, it is to be in step within a minute. `sync` and `wake` ask again at once.
const LONGEST_PAUSE: Duration = Duration::from_secs(45);

/// The last denial, unless a node has admitted the device since.
#[derive(Debug, Default)]
pub(super) struct Admission(Option<Denial>);

#[derive(Debug, Default)]
struct Denial {
    /// False while the answer may be due to a grant that the cluster lost and this device still holds.
    is_final: bool,
    /// Whether a relay has said so while no owner was in reach. The app is told, but an appeal is still to be made.
    is_unappealable: bool,
    /// When that comes to be so, if the last subscription was that relay's.
    unappealable_at: Option<Now>,
    /// The changes of the membership that were offered in answer, until each has a verdict.
    appealed: BTreeSet<ChangeId>,
    /// Whether a node has lacked one of the last edits, so that the next appeal has all, and whether this one has.
    needs_all: bool,
    has_all: bool,
    /// Whether a node has decided on all of that. An appeal that is cut off or put off is made again.
    is_heard: bool,
    outage: Outage,
}

impl Admission {
    pub fn is_in_question(&self) -> bool {
        self.0.is_some()
    }

    pub fn is_denied(&self) -> bool {
        self.0.as_ref().is_some_and(|denial| denial.is_final)
    }

    pub fn is_shut_out(&self) -> bool {
        self.0.as_ref().is_some_and(|denial| denial.is_final || denial.is_unappealable)
    }

    pub fn may_appeal(&self) -> bool {
        self.0.as_ref().is_none_or(|denial| !denial.is_heard)
    }

    /// The device does not subscribe again before this.
    pub fn paused_until(&self) -> Now {
        self.0.as_ref().map_or(Now::ZERO, |denial| denial.outage.until)
    }

    pub fn ask_again(&mut self) {
        if let Some(denial) = &mut self.0 {
            denial.outage.until = Now::ZERO;
        }
    }

    /// Takes in a relay's denial, which the app is told of unless an owner is reached by `then`.
    pub fn seek_owner_until(&mut self, then: Now) {
        self.0.get_or_insert_default().unappealable_at = Some(then);
    }

    /// Takes in that a node is being asked.
    pub fn note_asking(&mut self) {
        if let Some(denial) = &mut self.0 {
            denial.unappealable_at = None;
        }
    }

    /// Whether the time to reach an owner has just run out.
    pub fn gives_up_on_owners(&mut self, clock: &mut Clock) -> bool {
        let Some(denial) = &mut self.0 else { return false };
        let is_over = denial.unappealable_at.take_if(|at| clock.due(*at)).is_some();
        denial.is_unappealable |= is_over;
        is_over
    }

    /// Offers the held membership, by which this device is a member. Gives the bytes that it took, if it has any.
    pub fn appeal(&mut self, core: &mut Core, trees: &Trees, conn: ConnId) -> Result<u64> {
        let (space, ty) = (trees.space(), TypeName::members());
        let Some(stub) = core.store.stub(space, &ty, trees.members().tree())? else { return Ok(0) };
        let mut held = trees.held_records(core, &ty, &stub)?;
        if held.is_empty() {
            return Ok(0);
        }
        let denial = self.0.get_or_insert_default();
        denial.has_all = denial.needs_all
            || held.iter().map(|it| it.change.payload.len()).sum::<u64>() + 150 * held.len() as u64 <= SHORT_BYTES;
        held.retain(|record| denial.has_all || stub.held.heads.contains(&record.change.id()));
        denial.appealed = held.iter().map(|record| record.change.id()).collect();
        let (mut frame, mut sent_bytes) = (Vec::new(), 0);
        for (at, record) in held.iter().enumerate() {
            record.encode(&mut frame);
            if frame.len() >= APPEAL_FRAME_BYTES || at + 1 == held.len() {
                let records = std::mem::take(&mut frame).into();
                sent_bytes += core.send(conn, &ToNode::Offer { space, standing: None, records });
            }
        }
        Ok(sent_bytes)
    }

    /// Takes in a denial, which is final unless the device `has_appealed` in answer.
    pub fn deny(&mut self, core: &mut Core, has_appealed: bool) {
        let denial = self.0.get_or_insert_default();
        denial.is_final = !has_appealed;
        let is_recent = denial.outage.length(core.clock.now) < GRANT_IS_LIKELY_FOR;
        denial.outage.pause_up_to(core, if is_recent { EARLY_PAUSE } else { LONGEST_PAUSE });
        if has_appealed {
            denial.outage.until = denial.outage.until.max(core.clock.now + APPEAL_PATIENCE + 2 * core.links.lag());
        }
    }

    /// Ends the pause once the node has decided on all the membership that it was offered.
    pub fn hear_appeal(&mut self, verdicts: &[(ChangeId, Verdict)]) {
        let Some(denial) = self.0.as_mut().filter(|denial| !denial.appealed.is_empty()) else { return };
        // Verdicts on the outbox come in between, and say nothing of the appeal.
        for (id, verdict) in verdicts {
            let is_put_off = matches!(verdict, Verdict::Unavailable | Verdict::Crowded | Verdict::Contested);
            if denial.appealed.remove(id) {
                if is_put_off {
                    return denial.appealed.clear();
                }
                denial.needs_all |= *verdict != Verdict::Saved;
            }
        }
        if denial.appealed.is_empty() {
            denial.is_heard = denial.has_all || !denial.needs_all;
            self.ask_again();
        }
    }

    /// Takes in that a node has admitted the device, and says whether that ends a final denial.
    pub fn admit(&mut self) -> bool {
        self.0.take().is_some_and(|denial| denial.is_final)
    }
}
