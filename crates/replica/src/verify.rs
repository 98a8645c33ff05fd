//! Checking a stopped device's folder in full.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use instep_disk::{Disk, ForgivingDisk};
use instep_model::{Change, Payload, SpaceId, TypeName};
use instep_payload::Files;
use instep_store::{Report, device::Store};
use instep_wire::PayloadKey;

use crate::{
    Error, Result,
    meta::Table,
    outbox::{Marks, RefusedList, decode_record},
};

const PROBLEMS: usize = 100;

/// Checks a stopped device's folder in full: index, content, large payloads, outbox and refused list.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Report> {
    // Opening the payloads clears away drafts, which a running device may be writing.
    let lock =
        disk.lock().map_err(|e| if e.kind() == std::io::ErrorKind::WouldBlock { Error::Locked } else { e.into() })?;
    // A device waits for an unreadable sector of an unsaved payload. This is what gives it up.
    let disk = ForgivingDisk::shared(disk);
    let files = Files::open(disk.clone())?;
    let rebuilt = crate::rebuild::rebuild_if_needed(&disk, lock)?;
    let mut check_payload = |space: SpaceId, ty: &TypeName, change: &Change| {
        let Payload::Large { len, hash } = change.payload else { return None };
        let error = files.verify(&PayloadKey { space, ty: ty.clone(), tree: change.tree(), hash, len }).err()?;
        Some(format!("the payload of change {} cannot be read: {error}", change.id()))
    };
    let mut report = instep_store::verify(disk.clone(), &mut check_payload)?;
    if let Some(listed) = rebuilt {
        report.add(format!(
            "the store's format or checkpoint is lost; a repair makes a new store, whose refused lists have the {listed} \
             local changes that can be read"
        ));
    }

    let store = Store::open(disk, instep_store::Config::device(0))?;
    for table in [Table::Outbox, Table::Refused] {
        let mut unfinished = BTreeMap::new();
        for entry in store.scan_meta(&[table as u8], &[table as u8]) {
            // What is left of an unfinished write is cleared away at the next opening.
            if let (Table::Outbox, Ok((key, value))) = (table, &entry)
                && let Some((space, seq)) = Table::space_of(key).zip(key.last_chunk())
            {
                let marks = match unfinished.entry(space) {
                    Entry::Occupied(marks) => marks.into_mut(),
                    Entry::Vacant(marks) => marks.insert(Marks::load(&store, space, &Marks::default())?),
                };
                if !marks.counts(u64::from_be_bytes(*seq), value) {
                    continue;
                }
            }
            let record = entry.map_err(Error::from).and_then(|(key, value)| {
                let space = Table::space_of(&key).ok_or(Error::Damaged)?;
                Ok(match table {
                    Table::Outbox => (space, decode_record(&value, space)?),
                    _ => (space, RefusedList::decode(&value, space)?.1),
                })
            });
            let problem = match record {
                Ok((space, record)) if record.change.is_signed() => check_payload(space, &record.ty, &record.change),
                Ok((_, record)) => Some(format!("the local change {} has a wrong signature", record.change.id())),
                Err(Error::Damaged) => Some("a local change is damaged".to_owned()),
                Err(error) => return Err(error),
            };
            report.changes += 1;
            report.problem_count += u64::from(problem.is_some());
            report.problems.extend(problem.filter(|_| report.problems.len() < PROBLEMS));
        }
    }
    Ok(report)
}
