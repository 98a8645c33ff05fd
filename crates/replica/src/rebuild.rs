//! Making a new store for a device whose own cannot be opened, with the local writes that can still be read.
//!
//! Their signatures show that they are whole. But nothing shows that no later record has been missed, which may have
//! discarded them, so they are listed as in doubt. All that came from the cluster is fetched again.

use std::{io, sync::Arc};

use instep_disk::Disk;
use instep_store::{Config, STORE_DIR, device::Store, read_unchecked_meta};

use crate::{
    Error, Result,
    meta::{self, Joined, Table},
    outbox::{RefusedList, decode_record},
    upgrade,
};

/// Holds the records from before the old store is removed until the new one is durable.
const RECORDS_PATH: &str = "rebuilding";

/// The tables that hold what the cluster cannot give back, besides the selections and the changes themselves.
const KEPT: [Table; 7] =
    [Table::Pins, Table::Marks, Table::Receipts, Table::Batches, Table::BatchCopies, Table::Discarded, Table::Keys];

type Records = Vec<(Vec<u8>, Vec<u8>)>;

/// Fails if a rebuild has been cut short, since the store may then lack the local writes.
pub(crate) fn check_finished(disk: &dyn Disk) -> Result<()> {
    match disk.open_to_read(RECORDS_PATH) {
        Ok(_) => Err(Error::Storage(io::Error::other("it needs `instep verify --repair`, since one was cut short"))),
        Err(_) => Ok(()),
    }
}

/// Rebuilds the store if it has to be, and then says how many changes are on the refused lists.
pub(crate) fn rebuild_if_needed(disk: &Arc<dyn Disk>, lock: instep_disk::Lock) -> Result<Option<usize>> {
    let records: Records = match disk.read(RECORDS_PATH)? {
        Some(bytes) => meta::decode(&bytes)?,
        None => {
            let Some(found) = read_unchecked_meta(disk)? else { return Ok(None) };
            let records = Vec::from_iter(found.into_iter().filter_map(worth_keeping));
            disk.replace(RECORDS_PATH, &instep_wire::encode(&records))?;
            records
        }
    };
    disk.remove_dir(STORE_DIR)?;
    disk.sync_dir("")?;
    drop(lock);
    // The records hold nonces and signatures, so no other writer can foresee their hash.
    let salt = blake3::hash(&instep_wire::encode(&records)).as_bytes().as_chunks().0[0];
    let mut store = Store::open(disk.clone(), Config::device(u64::from_le_bytes(salt)))?;
    meta::put_format(&mut store)?;
    for (key, value) in &records {
        store.put_meta(key, value)?;
    }
    for space in Table::Outbox.spaces(&store)? {
        RefusedList::take_over_outbox(&mut store, space)?;
    }
    let listed = store.scan_meta(&[Table::Refused as u8], &[Table::Refused as u8]).count();
    store.make_durable_twice();
    store.commit_durably()?;
    disk.remove(RECORDS_PATH)?;
    disk.sync_dir("")?;
    Ok(Some(listed))
}

/// The record as the new store is to have it, if at all.
fn worth_keeping((key, mut value): (Vec<u8>, Vec<u8>)) -> Option<(Vec<u8>, Vec<u8>)> {
    if key == meta::MAP_KEY || key == meta::PACE_KEY {
        return Some((key, value));
    }
    let (space, is_in) = (Table::space_of(&key)?, |table: Table| key[0] == table as u8);
    let is_kept = if is_in(Table::Outbox) {
        decode_record(&value, space).is_ok_and(|record| record.change.is_signed())
    } else if is_in(Table::Refused) {
        RefusedList::decode(&value, space).is_ok_and(|(_, record, _)| record.change.is_signed())
    } else if is_in(Table::Spaces) {
        value = instep_wire::encode(&Joined { index_complete: false, ..upgrade::joined(&value).ok()? }).into();
        true
    } else {
        KEPT.into_iter().any(is_in)
    };
    is_kept.then_some((key, value))
}
