//! Checking a stopped node's folder.

use std::{io::ErrorKind, sync::Arc};

use instep_disk::Disk;
use instep_payload::Files;
use instep_store::{Entry, Record, Report, Store};

use crate::{
    Error,
    layout::Placements,
    ledger::{self, LedgerFile},
    log::replay,
    payloads::large_payload,
};

/// How many problems a report spells out.
const LISTED: usize = 100;

/// Whether a node has run in this folder.
pub fn is_node_folder(disk: &dyn Disk) -> bool {
    ledger::COPIES.iter().any(|path| disk.open(path).is_ok())
}

/// The address of the node that has run in this folder, by its own maps. They list it for as long as it is leaving.
pub fn stored_address(disk: &dyn Disk) -> Option<String> {
    let ledger = is_node_folder(disk).then(|| LedgerFile::open(disk))?.ok()?.1?;
    ledger.layout.nodes().find(|node| node.id == ledger.id).map(|node| node.address.clone())
}

/// Checks a stopped node's folder in full, large payloads included. The node's next start fetches what is wrong again.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Report, Error> {
    let mut report = instep_store::verify(disk.clone(), &mut |_, _, _| None)?;
    let mut note = |problem: String| {
        report.problem_count += 1;
        report.problems.extend((report.problems.len() < LISTED).then_some(problem));
    };
    let store = Store::open(disk.clone(), instep_store::Config::node(0))?;
    let (mut file, ledger) = LedgerFile::open(&*disk).map_err(Error::Ledger)?;
    let Some(mut ledger) = ledger else {
        note("neither copy of the ledger can be read; the node will recover from its peers".into());
        return Ok(report);
    };
    if store.log_end() < ledger.synced {
        note("the log has lost its end; the node will recover from its peers".into());
    }
    // The rest of the log is checked by way of the histories that lead through it.
    for record in store.read_log(replay::indexed(&store)?) {
        let Record { offset, end, entry } = record?;
        if entry == Entry::Damaged && !ledger.holes.cover(offset..end) {
            note(format!("bytes {offset} to {end} of the log fail their checksum"));
        }
    }
    let files = Files::open(disk).map_err(instep_store::Error::from)?;
    let (mut places, mut first_unsound) = (Placements::default(), None);
    for record in store.read_log(0) {
        let record = record?;
        let live = large_payload(&record.entry).filter(|(key, _)| ledger.is_live(&mut places, key.space, record.end));
        let Some((key, Err(error))) = live.map(|(key, _)| (key.clone(), files.verify(&key))) else { continue };
        // The third copy of a payload follows its change, so a recent one may not be here yet.
        if error.kind() != ErrorKind::NotFound || record.offset < ledger.payloads_held {
            note(format!("a payload of object {} cannot be read: {error}", key.tree));
            first_unsound.get_or_insert(record.offset);
        }
    }
    if let Some(offset) = first_unsound {
        ledger.payloads_held = ledger.payloads_held.min(offset);
        file.save(&ledger).map_err(Error::Ledger)?;
    }
    Ok(report)
}
