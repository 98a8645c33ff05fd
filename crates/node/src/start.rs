//! Opening a node's folder: telling a sound disk from one that has lost data, and bringing the index up to the log.

use std::{io, sync::Arc};

use instep_disk::Disk;
use instep_model::Payload;
use instep_payload::Files;
use instep_store::{Damage, Report, Store};
use instep_wire::{Now, PayloadKey};

use crate::{
    Config, Counters, Error,
    layout::{Layout, Placements},
    ledger::{self, Ledger, LedgerFile},
    log::Log,
    shared::Shared,
};

/// Whether a node has run in this folder.
pub fn is_node_folder(disk: &dyn Disk) -> bool {
    ledger::COPIES.iter().any(|path| disk.open(path).is_ok())
}

/// Checks a stopped node's folder in full, large payloads included.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Report, Error> {
    let mut files: Option<io::Result<Files>> = None;
    let mut report = instep_store::verify(disk.clone(), &mut |space, ty, change| {
        let Payload::Large { len, hash } = change.payload else { return None };
        let key = PayloadKey { space, ty: ty.clone(), tree: change.tree(), hash, len };
        // Opening them tidies up, which has to wait until the store has taken the folder's lock.
        let checked = files.get_or_insert_with(|| Files::open(disk.clone())).as_ref().map(|files| files.verify(&key));
        let problem = checked.map_or_else(|error| Some(error.to_string()), |result| Some(result.err()?.to_string()))?;
        Some(format!("the payload of change {} cannot be read: {problem}", change.id()))
    })?;
    let _lock = disk.lock().map_err(Error::Ledger)?;
    match LedgerFile::open(&*disk).map_err(Error::Ledger)? {
        (_, Some(_)) if report.problem_count == 0 => {}
        (mut file, Some(ledger)) => file.save(&Ledger { payloads_held: 0, ..ledger }).map_err(Error::Ledger)?,
        (_, None) => {
            report.problem_count += 1;
            report.problems.push("both copies of the ledger are damaged; the node will recover from its peers".into());
        }
    }
    Ok(report)
}

/// Opens the store and the ledger, and begins a new boot.
pub(crate) fn open(disk: &Arc<dyn Disk>, config: Config, seed: u64, now: Now) -> Result<Shared, Error> {
    let mut settings = instep_store::Config::node(seed);
    settings.overlay_bytes = config.overlay_bytes.unwrap_or(settings.overlay_bytes);
    let store = Store::open(disk.clone(), settings)?;
    let (ledger_file, found) = LedgerFile::open(&**disk).map_err(Error::Ledger)?;
    let lost = config.recover || found.as_ref().is_none_or(|ledger| store.log_end() < ledger.synced);
    let mut ledger = match (found, config.map.node_with_id(&config.id)) {
        (Some(ledger), _) if ledger.id == config.id && ledger.layout.map.admin == config.map.admin => ledger,
        (Some(_), _) => return Err(Error::ForeignDisk),
        (None, Some(node)) => Ledger::new(config.id, node.index, Layout::steady(config.map.clone(), false)),
        (None, None) => return Err(Error::NotInMap),
    };
    if store.log_end() < ledger.synced {
        tracing::warn!(expected = ledger.synced, found = store.log_end(), "the log has lost its end");
        ledger.start_over();
    }
    if lost {
        ledger.owed = ledger.peers().collect();
    }
    let offsets = [&mut ledger.synced, &mut ledger.saved, &mut ledger.payloads_held, &mut ledger.sealed_at];
    offsets.into_iter().chain(ledger.dropped.values_mut()).for_each(|offset| *offset = store.log_end().min(*offset));
    ledger.boots.begin(xxhash_rust::xxh3::xxh3_64_with_seed(&config.id.0, seed), store.log_end());

    let mut shared = Shared {
        now,
        log: Log::new(store, config.map.admin),
        config,
        ledger,
        ledger_file,
        places: Placements::default(),
        counters: Counters::default(),
        outputs: Default::default(),
        to_devices: Vec::new(),
        busy: true,
        hole_met: false,
        fatal: None,
    };
    let damaged = shared.log.store.take_damage().contains(&Damage::Index);
    catch_up_index(&mut shared, damaged)?;
    shared.ledger_file.save(&shared.ledger).map_err(Error::Ledger)?;
    Ok(shared)
}

/// Indexes what the index lacks of the log, or all of it anew. Returns whether the log had holes, in which case the
/// ledger now asks for everything from the peers again.
pub(crate) fn catch_up_index(shared: &mut Shared, anew: bool) -> Result<bool, Error> {
    let holes = match replay(shared, anew) {
        Err(instep_store::Error::Damaged(_)) if !anew => replay(shared, true),
        other => other,
    }?;
    if holes {
        tracing::warn!("part of the log is unreadable; reading the peers' logs again from their starts");
        shared.ledger.start_over();
        shared.ledger.boots.renew(shared.log.end());
    }
    Ok(holes)
}

fn replay(shared: &mut Shared, anew: bool) -> instep_store::Result<bool> {
    let Shared { log, ledger, places, .. } = shared;
    if anew {
        tracing::warn!("the index is damaged; building it again from the log");
        log.store.rollback();
        log.store.reset_index()?;
    }
    for (space, dropped) in &ledger.dropped {
        if log.has_saved(*space) && log.store.types(*space).all(|(_, summary)| summary.changed <= *dropped) {
            log.store.remove_space(*space)?;
            log.store.commit()?;
        }
    }
    let is_live =
        |space, end| places.of(&ledger.layout, space).is_holder(ledger.index) && !ledger.is_dropped(space, end);
    log.replay(ledger.saved, is_live)
}
