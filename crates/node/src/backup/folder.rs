//! A stopped node's folder, as a source for a restore.
//!
//! It gives every change that can be read: those of spaces that have moved away, of logs that were set apart, and those not known to
//! be saved. A snapshot's last second may have the only copy of a saved change, and whatever is logged gets saved anyway.

use std::{collections::BTreeSet, sync::Arc};

use instep_disk::{Disk, ForgivingDisk};
use instep_model::{ChangeId, SpaceId};
use instep_payload::Files;
use instep_store::{Entry, Limits, Record, Store};

use super::parcels::{ParcelBuilder, tier_of};
use crate::{
    backup_protocol::{Block, Tier},
    driver::Error,
    durability::Birthmark,
    ledger::LedgerFile,
    log::{
        record_of,
        replay::{indexed, is_index_of_this_log},
    },
};

/// The data folder of a stopped node, of any release.
#[derive(Debug)]
pub struct NodeFolder {
    store: Store,
    /// Whether anything else in the folder knows of records that the log lacks.
    is_cut_short: bool,
    /// Its large payloads.
    pub files: Files,
    /// Its number and its map, unless it has lost its ledger.
    pub place: Option<(instep_model::NodeIndex, instep_model::ClusterMap)>,
    /// Where its log ends, unless it has lost its ledger.
    pub log_end: Option<instep_wire::Position>,
    /// The places in its own log and in its peers' that it had reached, before any loss that has closed spaces.
    pub reached: Vec<instep_wire::Position>,
}

impl NodeFolder {
    /// Whether the folder has a store, which may also be a device's.
    pub fn has_store(disk: &dyn Disk) -> bool {
        disk.list(instep_store::STORE_DIR).is_ok_and(|names| !names.is_empty())
    }

    /// Opening upgrades and tidies a store, so give it a disk that keeps its writes in memory.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, Error> {
        let disk = ForgivingDisk::shared(disk);
        let open = || Store::open(disk.clone(), instep_store::Config::node(0));
        let store = open()?;
        let (_, ledger) = LedgerFile::open(&*disk).map_err(Error::Ledger)?;
        let marked = Birthmark::new(disk.clone()).durable_log().map_err(Error::Ledger)?;
        let durable = marked.max(ledger.as_ref().map_or(0, |ledger| ledger.synced));
        let is_cut_short = store.log_end() < durable
            || store.has_lost_its_end()
            || store.has_lost_a_deletion()
            || !is_index_of_this_log(&store);
        let log_end = ledger.as_ref().map(|ledger| ledger.position(store.log_end()));
        let reached = ledger.as_ref().map(|ledger| ledger.reached_while_open(store.log_end())).unwrap_or_default();
        // A log that is set apart is read as it lies: with 0.5.0's repairs, and with no regard for its index or its length.
        // The index has only saved changes, and is up to a second ahead of the ledger.
        let indexed = if is_index_of_this_log(&store) { indexed(&store).unwrap_or(0) } else { 0 };
        let saved = ledger.as_ref().map_or(store.log_end(), |ledger| ledger.saved.max(indexed).min(store.log_end()));
        store.set_apart(&Limits { saved, ..Limits::default() })?;
        drop(store);
        let store = open()?;
        let files = Files::open(disk).map_err(instep_store::Error::from)?;
        Ok(Self {
            store,
            is_cut_short,
            files,
            log_end,
            reached,
            place: ledger.map(|ledger| (ledger.me(), ledger.layout.map)),
        })
    }

    /// The puts that began named objects, and that the node did not know to be saved. Their names may have gone to others.
    pub fn unconfirmed_puts(&self) -> Result<BTreeSet<ChangeId>, Error> {
        let mut puts = BTreeSet::new();
        for log in self.store.logs_set_apart()? {
            for record in log.read(log.limits.saved.min(log.end)) {
                if let Entry::Change(logged, _) = record?.entry
                    && logged.takes_a_name()
                {
                    puts.insert(logged.id);
                }
            }
        }
        Ok(puts)
    }

    /// Gives the wanted changes to `take`, in the order of each log. Returns what is lost or could not be read, in words.
    pub fn read<E: From<Error>>(
        &self,
        mut is_wanted: impl FnMut(SpaceId, Tier) -> bool,
        mut take: impl FnMut(Block) -> Result<(), E>,
    ) -> Result<Vec<String>, E> {
        let mut damaged_bytes = 0;
        let mut is_cut_short = self.is_cut_short;
        for log in self.store.logs_set_apart().map_err(Error::from)? {
            damaged_bytes += read_log(log.read(0), &mut is_wanted, &mut take)?;
            is_cut_short |= log.end < log.limits.saved;
        }
        let mut damage = Vec::new();
        if damaged_bytes > 0 {
            damage.push(format!("{damaged_bytes} bytes of the log are damaged"));
        }
        if is_cut_short {
            damage.push("the log has lost its end".into());
        }
        Ok(damage)
    }
}

fn read_log<E: From<Error>>(
    records: impl Iterator<Item = instep_store::Result<Record>>,
    mut is_wanted: impl FnMut(SpaceId, Tier) -> bool,
    mut take: impl FnMut(Block) -> Result<(), E>,
) -> Result<u64, E> {
    let mut parcel = ParcelBuilder::default();
    let mut damaged_bytes = 0;
    for record in records {
        let Record { offset, end, entry } = record.map_err(Error::from)?;
        let is_in_batch = entry.is_in_batch();
        let is_sound = match entry {
            Entry::Change(logged, body) if is_wanted(logged.space, tier_of(&logged, &body)) => {
                record_of(&logged, body).map(|record| parcel.push(&logged, &record)).is_ok()
            }
            Entry::Change(..) | Entry::Note(_) | Entry::Dead { .. } => true,
            Entry::Damaged => false,
        };
        if !is_sound {
            damaged_bytes += end - offset;
            parcel.end_batch();
        }
        if parcel.is_full() && !is_in_batch {
            std::mem::take(&mut parcel).finish().blocks.into_iter().try_for_each(&mut take)?;
        }
    }
    parcel.finish().blocks.into_iter().try_for_each(take)?;
    Ok(damaged_bytes)
}
