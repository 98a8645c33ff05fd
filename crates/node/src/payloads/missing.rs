//! Which of the payloads that the node lacks are being fetched, and which wait their turn.

use std::collections::BTreeSet;

use instep_model::SpaceId;
use instep_payload::Fetcher;
use instep_rules::{Finding, Search};
use instep_store::Offset;
use instep_wire::{ConnId, Now, PayloadKey};

use super::{Found, MISSING, Missing, Payloads, TAKEN_UP, payload_at};
use crate::{ledger::Ledger, log::Log, ready::Ready, replication::Replication};

impl Payloads {
    /// Sees to it that the payload of the logged change at `start` gets here.
    pub fn need(&mut self, ledger: &Ledger, replication: &Replication, key: PayloadKey, start: Offset, now: Now) {
        self.roll.note(&key, start);
        self.deposits.note_record(ledger, &key, start);
        if !self.is_newly_missing(ledger, &key, start) {
            return;
        }
        if let Some(it) = &mut self.stocktaking {
            it.note_absent(start);
        }
        self.lacks.set(key.space, start, Finding::Owed);
        if self.missing.len() < MISSING || self.fetcher.is_wanted(&key) && self.missing.len() < 2 * MISSING {
            self.fetch(ledger, replication, key, Finding::Owed, now).starts.insert(start);
        } else {
            self.untried.push_back((key.space, start));
        }
    }

    fn is_newly_missing(&self, ledger: &Ledger, key: &PayloadKey, start: Offset) -> bool {
        ledger.place(key.space).is_holder(ledger.me())
            && self.lacks.finding(key.space, start).is_none()
            && self.files.holds(key) != Some(true)
    }

    /// Looks for the payload of a record that the scrub or the patrol has come to. If that has gone, others may have gone with it.
    pub fn look_for(&mut self, ledger: &Ledger, ready: &mut Ready, key: &PayloadKey, start: Offset) {
        if self.roll.unknown_from().is_none_or(|from| start < from) && self.is_newly_missing(ledger, key, start) {
            tracing::warn!(tree = %key.tree, "a large payload has gone from the disk; looking for all the others");
            ready.counters.repaired_trees += 1;
            self.roll.doubt_all();
        }
    }

    /// [`Payloads::need`], for the records of a copy.
    pub fn need_all(&mut self, records: Vec<Offset>) {
        self.roll.queue(records);
    }

    /// Begins to fetch a payload of which this is the last `finding`.
    pub(super) fn fetch(
        &mut self,
        ledger: &Ledger,
        replication: &Replication,
        key: PayloadKey,
        finding: Finding,
        now: Now,
    ) -> &mut Missing {
        if !self.missing.contains_key(&key) {
            let is_uploading = self.fetcher.is_wanted(&key) && !self.holds.contains_key(&key);
            let first = ask_holders(&mut self.fetcher, ledger, replication, &key, false);
            // Another owner has logged the change, so the device need not send its payload a second time.
            if let Some(conn) = first.filter(|_| is_uploading) {
                self.fetcher.turn_to(&key, conn);
            }
        }
        let (starts, bringers, search) = (BTreeSet::new(), BTreeSet::new(), Search::after(finding));
        self.missing.entry(key).or_insert(Missing { starts, search, search_at: now, is_stuck: false, bringers })
    }

    /// [`Payloads::fetch`], by the record alone. Gives the payload, if that is still missing.
    pub(super) fn take_up(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        (space, start): (SpaceId, Offset),
        now: Now,
    ) -> Option<PayloadKey> {
        let finding = self.lacks.finding(space, start)?;
        match payload_at(log, ledger, start) {
            Ok(Some(key)) if self.files.holds(&key) != Some(true) => {
                self.fetch(ledger, replication, key.clone(), finding, now).starts.insert(start);
                return Some(key);
            }
            Ok(_) => self.lacks.remove(space, start),
            Err(_) => self.stuck.push_back((space, start)),
        }
        None
    }

    /// Stops fetching a logged change's payload, until its turn comes again.
    pub(super) fn put_aside(&mut self, key: &PayloadKey, has_finding: bool) {
        let starts = self.missing.remove(key).into_iter().flat_map(|missing| missing.starts);
        let queue = if has_finding { &mut self.excused } else { &mut self.stuck };
        queue.extend(starts.map(|start| (key.space, start)));
        self.put_aside.push(key.clone());
    }

    /// What has been found of a payload that is being fetched: for each of its records, and for its deposits.
    pub(super) fn findings(&self, key: &PayloadKey, missing: &Missing) -> impl Iterator<Item = Finding> {
        let of_records = missing.starts.iter().filter_map(|start| self.lacks.finding(key.space, *start));
        of_records.chain(self.deposits.lacks.get(key).map(|lack| lack.finding))
    }

    /// Whether the payload of a logged change or a deposit is being fetched from the other holders.
    pub fn is_missing(&self, key: &PayloadKey) -> bool {
        self.missing.contains_key(key)
    }

    /// Takes a device's answer to an appeal.
    pub fn found(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        replication: &Replication,
        Found { conn, space, held }: Found,
        now: Now,
    ) {
        for start in self.appeals.answered(conn, space, &held, now) {
            if self.missing.len() >= 2 * MISSING {
                return self.appeals.repeat(space);
            } else if let Some(key) = self.take_up(log, ledger, replication, (space, start), now) {
                self.fetcher.want(&key, conn, false);
                self.missing.entry(key).and_modify(|missing| _ = missing.bringers.insert(conn));
            }
        }
    }

    /// Asks again for what is missing, since there is a new link.
    pub fn relink(&mut self, ledger: &Ledger, replication: &Replication, now: Now) {
        for key in self.missing.keys() {
            ask_holders(&mut self.fetcher, ledger, replication, key, false);
        }
        self.untried.append(&mut self.stuck);
        // What was found without this holder may have been too little for an excuse.
        for missing in self.missing.values_mut() {
            missing.search_at = now;
        }
    }

    /// Forgets where payloads were found to be, since the stage of the map has changed. No link may be open.
    pub fn enter_stage(&mut self, ledger: &Ledger, replication: &Replication, now: Now) {
        let is_kept = |space| ledger.place(space).is_holder(ledger.me());
        self.lacks.start_over(is_kept);
        self.deposits.doubt_findings(|_| true);
        self.put_aside.extend(self.missing.extract_if(.., |key, _| !is_kept(key.space)).map(|(key, _)| key));
        for (key, it) in &mut self.missing {
            // A link that has outlasted the stage may have an answer on its way, and then the space has the same holders.
            if !it.search.is_asking() || replication.links().holders(&ledger.place(key.space)).next().is_none() {
                it.search = Search::default();
                it.search_at = now;
            }
        }
        self.untried.append(&mut self.excused);
    }

    /// A pledged node confirms nothing while it lacks an unsaved change's payload, so those go ahead of any backlog.
    pub(super) fn hurry_unsaved(&mut self, log: &mut Log, ledger: &Ledger, replication: &Replication, now: Now) {
        let unsaved = |space| self.lacks.with(space, Finding::Owed, log.visible_to(space)).map(move |it| (space, it));
        for record in Vec::from_iter(self.lacks.spaces().flat_map(unsaved).take(TAKEN_UP)) {
            if self.missing.len() < 2 * MISSING
                && let Some(key) = self.take_up(log, ledger, replication, record, now)
            {
                ask_holders(&mut self.fetcher, ledger, replication, &key, true);
            }
        }
    }
}

/// Gives a fetch every holder in reach as a source, and returns the first.
pub(super) fn ask_holders(
    fetcher: &mut Fetcher,
    ledger: &Ledger,
    replication: &Replication,
    key: &PayloadKey,
    is_urgent: bool,
) -> Option<ConnId> {
    let mut conns: Vec<_> = replication.links().holders(&ledger.place(key.space)).collect();
    // Payloads are spread over the sources by their hashes.
    let first = usize::from(key.hash.0[0]) % conns.len().max(1);
    conns.rotate_left(first);
    for conn in &conns {
        fetcher.want(key, *conn, is_urgent);
    }
    conns.first().copied()
}
