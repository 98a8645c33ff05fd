//! Acting on what a node says of offered batches.

use std::time::Duration;

use instep_model::{ChangeId, NodeIndex};
use instep_rules::OpenOffers;
use instep_wire::{ConnId, Now, Refusal, RequestId, Verdict};

use super::{Facts, Io, Rest, Uploader, offers::Stage};
use crate::{
    Result,
    outbox::{Outbox, Reason, Seq},
};

/// How long other devices get to bring back a parent that the cluster lost, before its child is set aside.
const ORPHANED_AFTER: Duration = Duration::from_secs(20);

/// What a verdict leaves to be done to the outbox.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// Nothing: the batch is offered again, or waits for another owner's verdict.
    Open,
    /// This batch is saved.
    Saved(Seq),
    /// These changes were saved before, and the cluster still has them.
    SavedAgain(Vec<Seq>),
    /// These changes are to be listed, with all that goes with them.
    Refused(Vec<Seq>, Reason),
    /// This batch has a dead change. It rests until the deletion has come.
    Gone(Seq),
}

/// What one message of verdicts has shown of its node.
#[derive(Debug)]
pub(crate) struct Answers {
    conn: ConnId,
    facts: Facts,
    is_any_awaited: bool,
    is_unavailable: bool,
    has_turned_away_upload: bool,
}

impl Uploader {
    /// Takes in that the node has named all that it has saved of a recall, and offers the rest.
    pub fn take_recalled(&mut self, outbox: &mut Outbox, request: RequestId, now: Now) {
        self.follow(outbox);
        let asked =
            self.offers.all_sent().filter(|(_, sent)| matches!(sent.stage, Stage::Recalled(of) if of == request));
        for last in Vec::from_iter(asked.map(|(last, _)| last)) {
            self.send_again(last);
            self.hedging.note_answer(now);
        }
    }

    /// Begins with a message of verdicts. Give each to [`Uploader::take_verdict`], and then call [`Uploader::end_verdicts`].
    pub fn begin_verdicts(
        outbox: &mut Outbox,
        conn: ConnId,
        facts: Facts,
        verdicts: &[(ChangeId, Verdict)],
    ) -> Answers {
        // All are counted first, since a refusal takes the batches that follow it along.
        for (id, _) in verdicts.iter().filter(|(_, verdict)| verdict.rules_out_logging()) {
            if let Some((seq, _)) = outbox.find(id) {
                outbox.count_offers(outbox.last_of(seq), OpenOffers::note_turned_down);
            }
        }
        Answers { conn, facts, is_any_awaited: false, is_unavailable: false, has_turned_away_upload: false }
    }

    /// Takes the verdict on the batch that ends with `last`.
    pub fn take_verdict(
        &mut self,
        io: &mut impl Io,
        outbox: &mut Outbox,
        answers: &mut Answers,
        last: Seq,
        verdict: Verdict,
    ) -> Result<Outcome> {
        self.follow(outbox);
        let conn = answers.conn;
        // A node of an earlier release takes a new kind of edit only from its co-owners. One that was saved is not invalid.
        let is_too_new =
            verdict == Verdict::Refused(Refusal::Invalid) && outbox.lost_member_edits().any(|it| it == last);
        let verdict = if is_too_new { Verdict::Unavailable } else { verdict };
        if verdict == Verdict::ParentMissing && self.is_orphaned(outbox, answers, last, io.now()) {
            return Ok(Outcome::Refused(vec![last], Reason::ParentLost));
        }
        if verdict == Verdict::Refused(Refusal::NotPermitted) && self.is_lost_edit_disowned(io, outbox, conn, last)? {
            return Ok(Outcome::Refused(vec![last], Reason::NotPermitted));
        }
        // The owner has only had no memory for it, and tells when it has.
        if verdict == Verdict::Crowded && self.waiting.window_bytes(conn, io.clock()) == Some(0) {
            if self.offers.sent_on(last, conn).is_some() {
                self.send_again(last);
            }
            return Ok(Outcome::Open);
        }
        self.learn_from(conn, last, verdict, io.now());
        let sent = self.offers.sent_on(last, conn);
        // A late refusal from a node that was left must not cut short the patience with the next.
        answers.is_any_awaited |= sent.is_some() || verdict == Verdict::Saved;
        if verdict == Verdict::Saved {
            return Ok(self.take_saved(io, outbox, last));
        }
        // If it has gone to another owner since, that one's answer will do.
        let Some(sent) = sent else { return Ok(Outcome::Open) };
        let is_upload = sent.is_upload();
        let membership_agreed = sent.membership_agreed;
        if !is_upload && let Some(link) = io.links().open.get(&conn) {
            self.note_room(link.node, verdict);
        }
        match verdict {
            Verdict::Unavailable | Verdict::NoRoom if is_upload => {
                self.note_head_start(io, last);
                self.aside.note_turned_away(io, last, outbox.payload_bytes(last), verdict == Verdict::NoRoom);
                self.send_again(last);
                answers.has_turned_away_upload = true;
            }
            Verdict::Unavailable | Verdict::NoRoom | Verdict::Crowded => {
                self.note_head_start(io, last);
                self.send_again(last);
                answers.is_unavailable = true;
            }
            Verdict::Outdated(standing) => {
                self.told_standing = Some((io.standing(), standing));
                self.send_again(last);
            }
            Verdict::ParentMissing => self.put_to_rest(last),
            Verdict::Contested => {
                self.rest.contested_bytes += outbox.size(last).bytes;
                self.put_to_rest(last);
            }
            // A device that is shut out never gets the deletion. It is told this only of a batch that is all dead.
            Verdict::Gone if answers.facts.is_denied && membership_agreed && outbox.was_saved(last) => {
                if outbox.unsaved.contains(&last) {
                    return Ok(Outcome::Refused(outbox.members(last).collect(), Reason::NotPermitted));
                }
                self.take_saved(io, outbox, last);
            }
            Verdict::Gone => {
                self.put_to_rest(last);
                return Ok(Outcome::Gone(last));
            }
            Verdict::Refused(Refusal::NotPermitted) if !membership_agreed => self.put_to_rest(last),
            Verdict::Refused(Refusal::NotPermitted | Refusal::Named) if self.show_proofs(io, outbox, conn, last)? => {
                self.put_to_rest(last);
            }
            Verdict::Refused(refusal) => {
                if is_upload {
                    io.links_mut().note_upload_decided();
                }
                return Ok(Outcome::Refused(outbox.members(last).collect(), refusal.into()));
            }
            Verdict::Saved => unreachable!("that has been taken"),
        }
        Ok(Outcome::Open)
    }

    /// Turns to another owner if these answers call for it.
    pub fn end_verdicts(&mut self, io: &mut impl Io, outbox: &mut Outbox, answers: Answers) {
        self.follow(outbox);
        if answers.is_any_awaited {
            self.hedging.note_answer(io.now());
        }
        if answers.is_unavailable {
            self.hedging.note_unavailable(io, answers.conn);
        } else if answers.has_turned_away_upload {
            self.hedging.pass_over(answers.conn, io.now());
        }
    }

    fn note_room(&mut self, owner: NodeIndex, verdict: Verdict) {
        if verdict == Verdict::NoRoom {
            self.full_owner.get_or_insert(owner);
        } else {
            self.full_owner.take_if(|full| *full == owner);
        }
    }

    /// Stops waiting for a batch's verdict, and lines it up again.
    fn send_again(&mut self, last: Seq) {
        self.offers.take_sent(last);
        self.offer_again(last);
    }

    /// Fits the waits, the window and the probes to a verdict.
    fn learn_from(&mut self, conn: ConnId, last: Seq, verdict: Verdict, now: Now) {
        let sent = self.offers.sent_on(last, conn);
        if verdict == Verdict::Saved
            && self.offers.sent(last).is_some_and(|sent| sent.conn != conn && !sent.is_upload())
        {
            self.hedging.note_late_save(conn, now);
        }
        if let Some(sent) = sent {
            self.hedging.note_verdict(sent, verdict == Verdict::Saved, now);
            match verdict {
                Verdict::Saved => self.window.note_saved(sent.size.bytes),
                Verdict::Crowded => self.window.note_turned_away(self.offers.sent_bytes(), sent.at, now),
                _ => {}
            }
        }
        match (verdict, sent) {
            // That decides nothing until the membership has come.
            (Verdict::Refused(Refusal::NotPermitted), Some(sent)) if !sent.membership_agreed => {
                self.awaits_members = true;
                self.probing.note_failed(sent);
            }
            (Verdict::Saved | Verdict::Refused(_) | Verdict::Outdated(_) | Verdict::Gone | Verdict::Contested, _) => {
                self.awaits_members = false;
                self.probing.note_decided();
            }
            (Verdict::ParentMissing, Some(sent)) => self.probing.note_parent_missing(sent),
            (Verdict::Unavailable, Some(sent)) => self.probing.note_failed(sent),
            (Verdict::NoRoom, Some(sent)) if !sent.is_upload() => self.probing.note_failed(sent),
            _ => {}
        }
    }

    fn take_saved(&mut self, io: &mut impl Io, outbox: &Outbox, last: Seq) -> Outcome {
        self.hedging.note_saved();
        if let Some(sent) = self.offers.take_sent(last).filter(|sent| sent.is_upload()) {
            let has_moved = self.offers.past(last).is_some_and(|past| past.moves > 0);
            self.lingering.note_saved(&sent, has_moved, io.now());
            io.links_mut().note_upload_decided();
        }
        if !self.offers.is_any_resting() {
            self.rest = Rest::default();
        }
        if outbox.unsaved.contains(&last) {
            return Outcome::Saved(last);
        }
        let members = Vec::from_iter(outbox.members(last));
        for &seq in &members {
            self.note_saved(seq);
        }
        Outcome::SavedAgain(members)
    }

    /// Whether the cluster has long lacked a parent of this batch, although all that was held here has been offered.
    fn is_orphaned(&mut self, outbox: &Outbox, answers: &Answers, last: Seq, now: Now) -> bool {
        let follows_doubted = outbox.batches_before(last).any(|parent| self.doubts.has(parent));
        self.doubts.has_seen_loss |= follows_doubted;
        if follows_doubted
            || outbox.batches_before(last).any(|parent| outbox.unsaved.contains(&parent))
            || !answers.facts.is_caught_up
        {
            return false;
        }
        // The verdict on an earlier offer may be from before the parent was saved.
        let Some(sent_at) = self.offers.sent_on(last, answers.conn).map(|sent| sent.at) else { return false };
        let (first, latest) = self.offers.past_mut(last).orphaned.get_or_insert((now, now));
        if now > std::mem::replace(latest, now) + ORPHANED_AFTER {
            *first = now;
        }
        sent_at > *first + ORPHANED_AFTER
    }
}
