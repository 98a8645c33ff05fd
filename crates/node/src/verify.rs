//! Checking a stopped node's folder.

use std::{collections::BTreeMap, io::ErrorKind, sync::Arc};

use instep_disk::{Disk, ForgivingDisk};
use instep_model::SpaceId;
use instep_payload::Files;
use instep_store::{Entry, Offset, Record, Report, Store};

use crate::{
    driver::Error,
    durability::Imprint,
    ledger::{self, LedgerFile},
    log::{damage, replay::is_index_of_this_log},
    payloads::large_payload,
};

/// Whether a node has run in this folder.
pub fn is_node_folder(disk: &dyn Disk) -> bool {
    ledger::COPIES.iter().any(|path| disk.open(path).is_ok())
}

/// Whether the folder says which node has run in it. If not, a node goes by its cluster file.
pub fn has_ledger(disk: &dyn Disk) -> bool {
    stored_ledger(disk).is_some()
}

fn stored_ledger(disk: &dyn Disk) -> Option<ledger::Ledger> {
    is_node_folder(disk).then(|| LedgerFile::open(disk))?.ok()?.1
}

/// The address of the node that has run in this folder, by its own maps. They list it for as long as it is leaving.
pub fn stored_address(disk: &dyn Disk) -> Option<String> {
    let ledger = stored_ledger(disk)?;
    ledger.layout.nodes().find(|node| node.id == ledger.id).map(|node| node.address.clone())
}

/// Checks a stopped node's folder in full, large payloads included. The node's next start fetches what is wrong again,
/// which for a damaged log is all of it.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Report, Error> {
    let disk = ForgivingDisk::shared(disk);
    let mut report = instep_store::verify(disk.clone(), &mut |_, _, _| None)?;
    let mut store = Store::open(disk.clone(), instep_store::Config::node(0))?;
    let (mut file, ledger) = LedgerFile::open(&*disk).map_err(Error::Ledger)?;
    let Some(mut ledger) = ledger else {
        report.add("neither copy of the ledger can be read; the node will recover from its peers".into());
        return Ok(report);
    };
    if file.has_lost_a_copy {
        report.add("one copy of the ledger cannot be read; the node will write it again".into());
    }
    if file.has_a_torn_copy {
        let note =
            "one copy of the ledger fails its checksum, from damage or a power cut; the node will write it again";
        report.notes.push(note.into());
    }
    if store.log_end() < ledger.synced {
        report.add("the log has lost its end; the node will recover from its peers".into());
    }
    if Imprint::load(&store).is_some_and(|imprint| imprint.contradicts(&ledger, &file)) {
        report.add("the ledger is from another time than the store; the node will recover from its peers".into());
    }
    if !is_index_of_this_log(&store) {
        report.add("the log lacks the last change of the index; the node will recover from its peers".into());
    }
    if !ledger.relics.holes.is_empty() || store.has_old_repairs() {
        report.add("an earlier version has mended the log; the node will copy it afresh from its peers".into());
    }
    if store.has_lost_a_deletion() {
        report.add(
            "the log has lost a deletion that a pack relies on; the node will copy it afresh from its peers".into(),
        );
    }
    let is_of_0_7_0 = Imprint::load(&store).is_none();
    let files = Files::open(disk).map_err(instep_store::Error::from)?;
    let (mut first_unsound, mut is_damaged) = (None, false);
    let ((counted_to, known_absent), mut absent) = (ledger.payloads.lacked, 0);
    let mut unread_after_moving = BTreeMap::new();
    for record in store.read_log(0) {
        let Record { offset, end, entry } = record?;
        if entry == Entry::Damaged {
            report.add(format!("bytes {offset} to {end} of the log fail their checksum"));
            is_damaged = true;
        }
        if let Some((key, _)) = large_payload(&entry)
            && is_kept_after_moving(&ledger, key.space, end)
            && let Err(error) = files.inspect(&key)
        {
            // A removed node's folder serves as a backup. Nothing says which payloads it had yet to fetch when it left.
            if ledger.is_removed() && error.kind() != ErrorKind::NotFound {
                report.add(format!(
                    "a payload of object {} cannot be read, and a removed node fetches none, even after a repair: {error}",
                    key.tree
                ));
            } else {
                *unread_after_moving.entry(key.space).or_insert(0) += 1;
            }
        }
        let live = large_payload(&entry).filter(|(key, _)| ledger.is_live(key.space, end));
        let Some((key, Err(error))) = live.map(|(key, _)| (key.clone(), files.verify(&key))) else { continue };
        // The third copy of a payload follows its change, so a recent one may not be here yet.
        if error.kind() != ErrorKind::NotFound || offset < ledger.payloads.held {
            report.add(format!("a payload of object {} cannot be read: {error}", key.tree));
            first_unsound.get_or_insert(offset);
        } else if offset < counted_to {
            absent += 1;
        }
    }
    for (space, count) in unread_after_moving {
        report.notes.push(format!(
            "{count} large payloads of space {space}, which has moved to other nodes, are missing or damaged; \
             this node may never have had them, and does not fetch them"
        ));
    }
    if absent > known_absent {
        report.add(format!("{absent} large payloads are missing, and the node has known of only {known_absent}"));
        first_unsound.get_or_insert(ledger.payloads.held);
    }
    report.add_mended(&store);
    if !is_damaged && let stripes @ 1.. = store.check_parity(is_of_0_7_0)? {
        report.add(format!("{stripes} MiB of the log have lost their parity; the node will make it again"));
    }
    if is_of_0_7_0 && store.is_parity_short() {
        let note = "the end of the log has no parity, which was cut off or never made; the node will make it";
        report.notes.push(note.into());
    }
    if let Some(offset) = first_unsound {
        ledger.payloads.held = ledger.payloads.held.min(offset);
        ledger.payloads.lacked = (0, 0);
        file.save(&ledger).map_err(Error::Ledger)?;
    }
    if is_damaged {
        damage::set_apart(&store, &ledger)()?;
    }
    Ok(report)
}

/// Whether a record is of a space that the node no longer owns, and whose payloads it has not given up.
fn is_kept_after_moving(ledger: &ledger::Ledger, space: SpaceId, end: Offset) -> bool {
    let is_leftover =
        ledger.former.leftovers.get(&space).is_some_and(|records| records.start < end && end <= records.end);
    !ledger.is_live(space, end) && (is_leftover || !ledger.is_dropped(space, end))
}
