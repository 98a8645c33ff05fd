//! Owners compare digests, in case a stream has left something out.
//!
//! A node tells its co-owners a space's digest when a link begins, and whenever the space has gone quiet. One that has
//! another digest makes an [`Inquiry`], and fetches what it lacks. Nothing is ever taken away.

mod inquiry;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use inquiry::Inquiry;
use instep_compare::{Question, StoredType};
use instep_model::{Digest, NodeIndex, SpaceId};
use instep_wire::{ConnId, Now, Record};

use crate::{
    ledger::Ledger,
    log::Log,
    map::Lane,
    protocol::{Message, audit::Note},
    ready::Ready,
    replication::Replication,
};

/// How often digests go out. A space is quiet once a whole such time has passed without a change.
pub(crate) const PERIOD: Duration = Duration::from_secs(2);
/// The number of every request for history that an inquiry makes.
pub(crate) const REQUEST: u64 = u64::MAX;
/// The pause before an unfinished inquiry is made again.
const RETRY: Duration = Duration::from_secs(20);
const DIGESTS_IN_NOTE: usize = 1024;

#[derive(Default)]
pub(crate) struct Audit {
    /// The spaces that have changed in this period, and in the last.
    changed: [BTreeSet<SpaceId>; 2],
    /// The followers that have been told of every quiet space.
    greeted: BTreeSet<ConnId>,
    /// What each shipper has told that may not fit, and when an inquiry may begin.
    told: BTreeMap<(ConnId, NodeIndex, SpaceId), (Digest, Now)>,
    /// One at a time, since the first mostly leaves nothing for the next.
    inquiry: Option<Inquiry>,
    /// Whether `told` is worth another look: after each period, and after each inquiry.
    may_inquire: bool,
    /// How many trees have been found to lack a saved change.
    pub short_trees: u64,
}

fn is_quiet(changed: &[BTreeSet<SpaceId>; 2], space: &SpaceId) -> bool {
    changed.iter().all(|changed| !changed.contains(space))
}

impl Audit {
    pub fn note_changed(&mut self, spaces: impl IntoIterator<Item = SpaceId>) {
        self.changed[0].extend(spaces);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.greeted.remove(&conn);
        self.told.retain(|(from, ..), _| *from != conn);
        self.inquiry.take_if(|inquiry| inquiry.conn == conn);
    }

    /// Ends a period: tells the digests that are due.
    pub fn end_period(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, replication: &Replication) {
        let earlier = std::mem::take(&mut self.changed[1]);
        self.changed.swap(0, 1);
        self.may_inquire = true;
        if ledger.layout.extra_lane().is_some() || !replication.groups().standing().awaited.is_empty() {
            return self.greeted.clear();
        }
        for shipper in replication.links().shippers.values() {
            let all = self.greeted.insert(shipper.conn).then(|| log.spaces());
            let (me, follower) = (ledger.me(), shipper.need.follower);
            let is_due = |space: &&SpaceId| {
                is_quiet(&self.changed, space) && ledger.place(**space).lane(follower, me) == Some(Lane::Kept)
            };
            let due = all.as_ref().unwrap_or(&earlier).iter().filter(is_due);
            let digests: Vec<_> = due.map(|space| (*space, log.store.space_digest(*space))).collect();
            for part in digests.chunks(DIGESTS_IN_NOTE) {
                ready.send(shipper.conn, &Message::Audit(Note::Digests(part.to_vec())));
            }
        }
    }

    /// Answers a follower. Returns false if it has broken the protocol.
    pub fn answer(&self, log: &Log, ready: &mut Ready, conn: ConnId, note: Note) -> bool {
        let store = &log.store;
        let answer = match note {
            Note::WantTypes(space) => {
                let types = store.types(space).filter(|_| is_quiet(&self.changed, &space));
                Note::Types(types.map(|(ty, summary)| (ty.clone(), summary.trees, store.digest(space, ty))).collect())
            }
            Note::Ask(space, ty, ask) => {
                let Ok(question) = Question::new(StoredType { store, space, ty: &ty }, ask) else { return false };
                Note::Answer(question.answer().ok())
            }
            Note::Digests(_) | Note::Types(_) | Note::Answer(_) => return false,
        };
        ready.send(conn, &Message::Audit(answer));
        true
    }

    /// Takes a shipper's note.
    pub fn hear(&mut self, log: &Log, ledger: &Ledger, conn: ConnId, peer: NodeIndex, note: Note, now: Now) {
        let Note::Digests(digests) = note else {
            return self.step(now, Some(conn), |inquiry| inquiry.answered(log, ledger, note, now));
        };
        self.told.extend(digests.into_iter().map(|(space, digest)| ((conn, peer, space), (digest, now))));
    }

    /// Takes the history that an inquiry asked for.
    pub fn history(&mut self, log: &mut Log, ready: &mut Ready, conn: ConnId, records: Option<Vec<Record>>, now: Now) {
        let mut mended = false;
        self.step(now, Some(conn), |inquiry| inquiry.fetched(log, records).map(|it| mended = it));
        self.short_trees += u64::from(mended);
        ready.counters.repaired_trees += u64::from(mended);
    }

    /// Asks the next question, unless an answer is awaited.
    pub fn advance(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, replication: &mut Replication, now: Now) {
        self.step(now, None, |inquiry| inquiry.advance(log, ledger, ready, replication, now));
        if self.inquiry.is_some() || !std::mem::take(&mut self.may_inquire) {
            return;
        }
        self.told.retain(|(.., space), (theirs, _)| *theirs != log.store.space_digest(*space));
        let is_settled = |space: &SpaceId| {
            is_quiet(&self.changed, space)
                && !log.has_unsaved(*space)
                && replication.groups().is_clear(ledger, &ledger.place(*space))
        };
        // The one that has waited longest, so that those which are made again and again keep out no other.
        let due = self.told.iter().filter(|((.., space), (_, due))| *due <= now && is_settled(space));
        if let Some((&(conn, peer, space), _)) = due.min_by_key(|(_, (_, due))| *due) {
            self.told.remove(&(conn, peer, space));
            self.inquiry = Some(Inquiry::begin(ready, conn, peer, space, now));
        }
    }

    /// Takes the inquiry a step further, unless that comes `from` another link. It ends at a step that gives `None`.
    fn step(&mut self, now: Now, from: Option<ConnId>, step: impl FnOnce(&mut Inquiry) -> Option<()>) {
        let ends = |inquiry: &mut Inquiry| from.is_none_or(|conn| conn == inquiry.conn) && step(inquiry).is_none();
        let Some(ended) = self.inquiry.take_if(ends) else { return };
        self.may_inquire = true;
        if ended.is_unfinished() {
            // No space has this digest. The peer's types will tell whether there is still a difference.
            self.told.entry((ended.conn, ended.peer, ended.space)).or_insert((Digest::default(), now + RETRY));
        }
    }
}
