//! Acting on what a node says of offered batches.

use std::time::Duration;

use instep_model::ChangeId;
use instep_rules::OpenOffers;
use instep_wire::{ConnId, Now, Refusal, RequestId, Standing, Verdict};

use super::{Offers, Seq, Stage};
use crate::{Result, core::Core, outage::Outage, outbox::Local, outbox::Reason};

/// How long other devices get to bring back a parent that the cluster lost, before its child is set aside.
pub(super) const ORPHANED_AFTER: Duration = Duration::from_secs(20);

impl Offers {
    /// Takes in that the node has named all that it has saved of a recall, and offers the rest.
    pub fn take_recalled(&mut self, request: RequestId, now: Now) {
        let asked = self.sent.iter().filter(|(_, sent)| matches!(sent.stage, Stage::Recalled(of) if of == request));
        for last in Vec::from_iter(asked.map(|(last, _)| *last)) {
            self.forget(last);
            self.again.insert(last);
            self.hedging.note_answer(now);
        }
    }

    fn put_to_rest(&mut self, core: &mut Core, last: Seq) {
        if self.resting.is_empty() {
            self.rest.pause(core);
        }
        self.resting.push(last);
    }
}

impl Local {
    pub fn take_verdicts(&mut self, core: &mut Core, conn: ConnId, verdicts: &[(ChangeId, Verdict)]) -> Result<()> {
        let now = core.clock.now;
        let (mut unavailable, mut is_for_another_owner, mut is_answer) = (false, false, false);
        // All are counted first, since a refusal takes the batches that follow it along.
        for (id, _) in verdicts.iter().filter(|(_, verdict)| verdict.rules_out_logging()) {
            if let Some((seq, _)) = self.outbox.find(id) {
                self.outbox.count_offers(self.outbox.batches.last_of(seq), OpenOffers::note_turned_down);
            }
        }
        for &(id, verdict) in verdicts {
            let Some((seq, _)) = self.outbox.find(&id) else {
                if verdict == Verdict::Saved {
                    self.pardon(core, id)?;
                }
                continue;
            };
            let last = self.outbox.batches.last_of(seq);
            if verdict == Verdict::ParentMissing && self.is_orphaned(core, conn, last) {
                self.refuse(core, [last], Reason::ParentLost)?;
                continue;
            }
            if verdict == Verdict::Refused(Refusal::NotPermitted) && self.is_lost_edit_disowned(core, conn, last)? {
                self.refuse(core, [last], Refusal::NotPermitted.into())?;
                continue;
            }
            let offers = &mut self.offers;
            let sent = offers.sent.get(&last).filter(|sent| sent.conn == conn);
            sent.inspect(|sent| offers.hedging.note_verdict(sent, verdict == Verdict::Saved, now));
            // A late refusal from a node that was left must not cut short the patience with the next.
            is_answer |= sent.is_some() || verdict == Verdict::Saved;
            match (verdict, sent) {
                (Verdict::Saved, Some(sent)) => offers.window.note_saved(sent.size.bytes),
                (Verdict::Crowded, Some(sent)) => offers.window.note_turned_away(offers.sent_bytes, sent.at, now),
                _ => {}
            }
            match (verdict, sent) {
                // That decides nothing, and without room for a subscription it never will.
                (Verdict::Refused(Refusal::NotPermitted), Some(sent)) if !sent.membership_agreed => {
                    offers.probing.note_failed(sent)
                }
                (Verdict::Saved | Verdict::Refused(_) | Verdict::Outdated(_), _) => offers.probing.note_decided(),
                (Verdict::ParentMissing, Some(sent)) => offers.probing.note_parent_missing(sent),
                (Verdict::Unavailable, Some(sent)) => offers.probing.note_failed(sent),
                _ => {}
            }
            let is_upload = sent.is_some_and(|sent| sent.is_upload()) && verdict != Verdict::Crowded;
            match (verdict, sent.map(|sent| sent.membership_agreed)) {
                (Verdict::Saved, _) => self.take_saved(core, last),
                // It has gone to another owner since, whose answer will do.
                (_, None) => {}
                (Verdict::Unavailable | Verdict::Crowded | Verdict::NoRoom, _) => {
                    offers.note_head_start(core, last);
                    offers.forget(last);
                    offers.again.insert(last);
                    if is_upload {
                        let large =
                            self.outbox.members(last).filter_map(|seq| self.outbox.changes.get(&seq)?.large.as_ref());
                        let bytes = large.map(|key| key.len).sum();
                        offers.aside.note_turned_away(core, last, bytes, verdict == Verdict::NoRoom);
                    }
                    *(if is_upload { &mut is_for_another_owner } else { &mut unavailable }) = true;
                }
                (Verdict::Outdated(standing), _) => {
                    offers.told_standing = Some((Standing::of(self.trees.members(), &core.config.key.id()), standing));
                    offers.forget(last);
                    offers.again.insert(last);
                }
                (Verdict::ParentMissing | Verdict::Gone, _)
                | (Verdict::Refused(Refusal::NotPermitted), Some(false)) => {
                    offers.forget(last);
                    offers.put_to_rest(core, last);
                }
                (Verdict::Refused(refusal), _) => {
                    if is_upload {
                        core.links.note_upload_decided();
                    }
                    self.refuse(core, Vec::from_iter(self.outbox.members(last)), refusal.into())?
                }
            }
        }
        self.mark_confirmed(core);
        if is_answer {
            self.offers.hedging.note_answer(now);
        }
        if unavailable {
            self.offers.hedging.note_unavailable(core, conn);
        } else if is_for_another_owner {
            self.offers.hedging.pass_over(conn, now);
        }
        Ok(())
    }

    fn take_saved(&mut self, core: &mut Core, last: Seq) {
        self.offers.hedging.note_saved();
        if let Some(sent) = self.offers.sent.get(&last).filter(|sent| sent.is_upload()) {
            self.offers.lingering.note_saved(last, sent, core.clock.now);
            core.links.note_upload_decided();
        }
        if self.offers.resting.is_empty() {
            self.offers.rest = Outage::default();
        }
        if self.outbox.unsaved.contains(&last) {
            return self.confirm(core, last);
        }
        self.offers.forget(last);
        for seq in Vec::from_iter(self.outbox.members(last)) {
            self.offers.note_saved(seq);
            self.newly_saved.push(seq);
        }
    }

    /// Whether the cluster has long lacked a parent of this batch, although all that was held here has been offered.
    fn is_orphaned(&mut self, core: &Core, conn: ConnId, last: Seq) -> bool {
        let (offers, outbox) = (&mut self.offers, &self.outbox);
        let follows_doubted = outbox.batches_before(last).any(|parent| offers.doubted.contains(&parent));
        offers.has_seen_loss |= follows_doubted;
        if follows_doubted
            || outbox.batches_before(last).any(|parent| outbox.unsaved.contains(&parent))
            || !self.footing.is_caught_up
        {
            return false;
        }
        // The verdict on an earlier offer may be from before the parent was saved.
        let Some(sent) = offers.sent.get(&last).filter(|sent| sent.conn == conn) else { return false };
        let now = core.clock.now;
        let (first, latest) = offers.orphaned.entry(last).or_insert((now, now));
        if now > std::mem::replace(latest, now) + ORPHANED_AFTER {
            *first = now;
        }
        sent.at > *first + ORPHANED_AFTER
    }
}
