//! Noting in the log that spaces have moved away, so that packs may omit their records.
//!
//! The ledger decides that. But a ledger can be lost, and an index that is built again must know what the packs have left
//! out. So each departure is logged, and listed as a deletion once that is durable. After a crash it is simply logged again.

use std::{collections::BTreeSet, sync::Arc};

use instep_model::SpaceId;
use instep_rules::{Cause, Departure};
use instep_store::{Departed, Listed, Result};

use super::{Fullness, Log};
use crate::ledger::Ledger;

/// How far the node has got with freeing the spaces that have moved away. Their large payloads go after the records that name
/// them, so that a copy of the folder can give back each change that it has.
#[derive(Default)]
pub(crate) struct Freeing {
    /// Those that it may free.
    pub due: Arc<Departed>,
    /// Those whose large payloads no record names any more.
    pub done: Departed,
    /// Whether the last census has found files with records to remove.
    pub has_due_files: bool,
    /// Whether an admin's deletion or edit of members has come, since the disk last had all that was logged.
    pub is_asked_for: bool,
    /// Whether a write has found no room while there was something to free, since the last look at the disk.
    pub lacks_room: bool,
}

impl Freeing {
    /// Whether some large payloads wait for the files that name them.
    pub fn awaits_packs(&self) -> bool {
        self.needless_payloads().len() < self.due.len()
    }

    /// The spaces whose large payloads may go.
    pub fn needless_payloads(&self) -> BTreeSet<SpaceId> {
        let needless = self.due.iter().filter(|(space, at)| self.done.get(space).unwrap_or(&0) == *at);
        needless.map(|(space, _)| *space).collect()
    }
}

impl Ledger {
    /// Whether the node needs to keep nothing that it had of a space before it dropped it. A removed node has no
    /// use for the room, and its folder may yet serve a restore.
    pub fn may_free(&self, space: SpaceId) -> bool {
        !self.losses.may_hold_last_copies()
            && !self.is_removed()
            && !self.former.leftovers.contains_key(&space)
            && !self.stranded.contains_key(&space)
    }

    /// The spaces that have moved away, and whose records it still keeps.
    pub fn former_spaces(&self, log: &Log) -> BTreeSet<SpaceId> {
        let is_kept =
            |space, offset| offset > 0 && log.store.departure(space) < Some(Departure { offset, frees: true });
        let dropped = self.former.dropped.iter().filter(|(space, offset)| is_kept(**space, **offset));
        // A space is dropped only by a node that has seen all its new owners get it.
        let undropped = log.spaces().into_iter().filter(|space| !self.place(*space).is_holder(self.me()));
        dropped.map(|(space, _)| space).chain(self.former.leftovers.keys()).copied().chain(undropped).collect()
    }
}

impl Log {
    /// Takes in a failure of the disk. Returns whether it calls for the packing reserve.
    pub fn note_failure(&mut self, error: &instep_store::Error) -> bool {
        let freeing = &mut self.freeing;
        // No file is due for a deletion before the index has that durably.
        let has_something_to_free = freeing.is_asked_for
            || !self.store.are_deletions_durable()
            || freeing.has_due_files
            || freeing.awaits_packs();
        let lacks_room = matches!(error, instep_store::Error::Full) && has_something_to_free;
        freeing.lacks_room |= lacks_room;
        lacks_room
    }

    /// Takes the next step for the spaces that the ledger has dropped. That has to be durable.
    pub fn note_departures(&mut self, ledger: &Ledger) -> Result<()> {
        if let Some(last) = self.unlisted_departures.last() {
            if last.record.end <= self.synced() {
                for listed in std::mem::take(&mut self.unlisted_departures) {
                    self.store.list_departure(listed);
                }
                self.store.commit()?;
            }
            return Ok(());
        }
        for (&space, &offset) in ledger.former.dropped.iter().filter(|(_, offset)| **offset > 0) {
            let departure = Departure { offset, frees: ledger.may_free(space) };
            if self.store.departure(space) < Some(departure) {
                self.unlisted_departures.push(self.store.log_departure(space, departure)?);
            }
        }
        Ok(())
    }

    /// Notes which of the dropped spaces may be freed now.
    pub fn list_spaces_to_free(&mut self, ledger: &Ledger) {
        let mut due = ledger.former.dropped.clone();
        due.retain(|space, _| {
            !ledger.place(*space).is_holder(ledger.me()) && ledger.may_free(*space) && self.has_nothing_of(*space)
        });
        if *self.freeing.due != due {
            self.freeing.due = Arc::new(due);
        }
    }

    /// Breaks off freeing while the new owners may have lost what was passed on to them. A disk that is short of room, without
    /// which the node might never recover, spares only the leftovers. Those have all that a backup has brought.
    pub fn review_freeing(&mut self, ledger: &Ledger, lacks_room: bool) {
        if ledger.losses.may_hold_last_copies() && !lacks_room && self.fullness == Fullness::Roomy {
            self.store.spare_departed(ledger.former.dropped.keys().copied());
        } else {
            self.store.spare_departed(ledger.former.leftovers.keys().copied());
        }
    }

    /// Takes a departure that a replay has come to. It frees nothing yet: with a lost ledger, the index may have its records.
    pub(super) fn replay_departure(&mut self, listed: Listed) -> Result<()> {
        let Cause::Departure(logged) = listed.cause else { return Ok(()) };
        let departure = Departure { frees: false, ..logged };
        if self.store.departure(listed.space) < Some(departure) && listed.record.end <= self.synced() {
            self.store.list_departure(Listed { cause: Cause::Departure(departure), ..listed });
            self.store.commit()?;
        }
        Ok(())
    }
}

#[test]
fn a_space_that_has_moved_away_stays_while_it_may_be_the_last_copy() {
    use instep_model::{ClusterMap, NodeInfo, SecretKey};
    let key = |number| SecretKey::from_seed([number; 32]);
    let node = |number: u8| NodeInfo {
        index: number.into(),
        id: key(number).id(),
        address: format!("node{number}:1"),
        zone: String::new(),
    };
    let map = ClusterMap::new(&key(9), (0..3).map(node).collect()).unwrap();
    let reasons: [fn(&mut Ledger, SpaceId); 3] = [
        |ledger, space| _ = ledger.former.leftovers.insert(space, 0..1),
        |ledger, space| _ = ledger.stranded.insert(space, 1),
        |ledger, _| ledger.losses.lose(crate::LossId(1), true),
    ];
    for give_reason in reasons {
        let store = instep_store::Store::open(instep_disk::SimDisk::new(0).shared(), instep_store::Config::node(0));
        let (mut log, space) = (Log::new(store.unwrap(), map.admin, Default::default()), SpaceId([1; 32]));
        let mut plain = Ledger::new(key(0).id(), 0, crate::map::Layout::steady(map.clone(), true));
        plain.former.dropped.insert(space, log.store.log_note(b"").unwrap());
        let mut wary = plain.clone();
        give_reason(&mut wary, space);
        let frees = [wary, plain].map(|ledger| {
            log.note_departures(&ledger).unwrap();
            log.store.log_sync_job().unwrap().run();
            log.note_departures(&ledger).unwrap();
            let frees = log.store.departure(space).unwrap().frees;
            assert_eq!(
                ledger.former_spaces(&log).is_empty(),
                frees,
                "the status names a copy for as long as it is kept"
            );
            frees
        });
        assert_eq!(frees, [false, true]);
    }
}
