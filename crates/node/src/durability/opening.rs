//! Opening a node's folder: noting any sign that it has lost data, and bringing the index up to the log.

use std::{collections::BTreeSet, sync::Arc};

use instep_disk::Disk;
use instep_store::{Damage, Entry, Record, Store};

use super::{
    Birthmark, Imprint, Persister,
    reindexing::{Next, Reindexing},
};
use crate::{
    driver::{Config, Error},
    ledger::{Ledger, LedgerFile, LossId},
    log::{Log, damage, replay::is_index_of_this_log},
    map::Layout,
};

pub(crate) struct Opened {
    pub log: Log,
    pub ledger: Ledger,
    pub persister: Persister,
    pub birthmark: Birthmark,
}

/// Opens the store and the ledger, and begins a new boot. If the log turns out to be damaged, it begins without that.
pub(crate) fn open(disk: &Arc<dyn Disk>, config: &Config, seed: u64) -> Result<Opened, Error> {
    match try_open(disk, config, seed) {
        Err(Error::Damaged) => try_open(disk, config, seed),
        other => other,
    }
}

fn try_open(disk: &Arc<dyn Disk>, config: &Config, seed: u64) -> Result<Opened, Error> {
    config.map.check_known().map_err(|error| Error::Map(error.into()))?;
    let mut settings = instep_store::Config::node(seed);
    settings.overlay_bytes = config.overlay_bytes.unwrap_or(settings.overlay_bytes);
    settings.recent_bytes = config.recent_bytes.unwrap_or(settings.recent_bytes);
    settings.segment_bytes = config.segment_bytes.unwrap_or(settings.segment_bytes);
    settings.pack_block_bytes = settings.pack_block_bytes.min(settings.segment_bytes as usize / 4);
    let store = Store::open(disk.clone(), settings)?;
    disk.sync_all().map_err(instep_store::Error::from)?;
    let is_index_foreign = !is_index_of_this_log(&store);
    keep_ledger_in_place(&**disk);
    let (mut ledger_file, found) = LedgerFile::open(&**disk).map_err(Error::Ledger)?;
    let mut lost = config.recover || found.is_none();
    let may_be_new = !config.recover && found.is_none() && store.log_end() == 0;
    let has_lost_its_ledger = found.is_none() && store.log_end() > 0;
    let mut ledger = match (found, config.map.node_with_id(&config.id)) {
        (Some(ledger), _) if ledger.id == config.id && ledger.layout.map.admin == config.map.admin => ledger,
        (Some(_), _) => return Err(Error::ForeignDisk),
        (None, Some(node)) => Ledger::new(config.id, node.index, Layout::steady(config.map.clone(), false)),
        (None, None) => return Err(Error::NotInMap),
    };
    ledger.forget_outlived_restore(store.spaces());
    if is_index_foreign {
        // It may be the log that has been swapped, and then the ledger describes another one too.
        tracing::warn!("the log lacks the last change of the index");
        ledger.boots = Default::default();
        ledger.start_over();
        lost = true;
    } else if let Some(imprint) = Imprint::load(&store).filter(|it| it.contradicts(&ledger, &ledger_file)) {
        tracing::warn!("the ledger is lost, or from another time than the store");
        imprint.correct(&mut ledger);
        lost = true;
    }
    let birthmark = Birthmark::new(disk.clone());
    if birthmark.shows_a_copy(ledger_file.was_old).map_err(Error::Ledger)? {
        tracing::warn!("this folder is a copy, so it may be from a backup");
        lost = true;
    }
    let has_old_holes = !std::mem::take(&mut ledger.relics.holes).is_empty() && store.log_end() > 0;
    if has_old_holes || store.has_old_repairs() || store.has_lost_a_deletion() {
        damage::set_apart(&store, &ledger)()?;
        return Err(Error::Damaged);
    }
    let expected = ledger.synced.max(birthmark.durable_log().map_err(Error::Ledger)?);
    if store.log_end() < expected || store.has_lost_its_end() {
        tracing::warn!(expected, found = store.log_end(), "the log has lost its end");
        ledger.start_over();
        lost = true;
    }
    if lost {
        ledger.lossy = true;
        ledger.owed = ledger.peers().collect();
        // A backup taken file by file may lack payloads that its ledger counts on.
        ledger.payloads.held = Default::default();
        ledger.payloads.lacked = Default::default();
        ledger.pledges.notes.clear();
        // Other records may come to lie at those offsets.
        ledger.payloads.lost_records.clear();
    }
    let offsets = [&mut ledger.synced, &mut ledger.saved, &mut ledger.payloads.held, &mut ledger.sealed_at];
    let leftovers = ledger.former.leftovers.values_mut().flat_map(|records| [&mut records.start, &mut records.end]);
    for offset in offsets.into_iter().chain(ledger.former.dropped.values_mut()).chain(leftovers) {
        *offset = store.log_end().min(*offset);
    }
    if ledger_file.was_old || has_lost_its_ledger {
        find_leftovers(&store, &mut ledger);
    }
    ledger.begin_boot(xxhash_rust::xxh3::xxh3_64_with_seed(&config.id.0, seed), store.log_end());
    if lost {
        ledger.losses.lose(LossId(ledger.boots.current().0), !may_be_new);
        ledger.losses.note_birth(ledger.index, may_be_new.then_some(LossId(ledger.boots.current().0)));
        if let Some(past) = Imprint::load_past(&store).filter(|_| has_lost_its_ledger && !is_index_foreign) {
            ledger.losses.merge(&past);
        } else if has_lost_its_ledger {
            // Nothing shows that the other nodes have not all begun anew since, so it counts as from before that.
            let nodes = ledger.layout.nodes().map(|node| node.index);
            ledger.losses.note_unknown_past(nodes, LossId(ledger.boots.current().0));
        }
        ledger.doubt_earlier_boots();
        ledger.boots.forget_emptied();
    }
    if ledger_file.was_old && ledger.losses.own.is_none() {
        ledger.losses.note_upgrade();
    }
    if ledger.losses.is_from_a_backup() {
        keep_unfreed_spaces(&store, &mut ledger);
    }

    let &Config { shipment_bytes, unsaved_bytes, memory, .. } = config;
    let mut log = Log::new(store, config.map.admin, crate::log::Budgets { shipment_bytes, unsaved_bytes, memory });
    let damaged = log.store.take_damage().contains(&Damage::Index);
    // First, since a new index no longer shows what has been lost.
    ledger_file.save(&ledger).map_err(Error::Ledger)?;
    birthmark.renew(ledger.boot());
    catch_up_index(&mut log, &mut ledger, &mut ledger_file, damaged || is_index_foreign)?;
    Imprint::of(&ledger, &ledger_file).write(&ledger, &mut log.store);
    let persister = Persister::new(ledger_file, &ledger);
    Ok(Opened { log, ledger, persister, birthmark })
}

/// A node stops if it cannot write its ledger, so that must work on a full disk too.
fn keep_ledger_in_place(disk: &dyn Disk) {
    for path in crate::ledger::COPIES {
        // Its times may be the only sign that the folder is a copy. The next start finds them renewed.
        if !disk.is_backdated(path).unwrap_or(false)
            && let Err(error) = disk.keep_in_place(path)
        {
            tracing::warn!(%error, path, "cannot have the ledger overwritten in place");
        }
    }
}

/// An index that was built again leaves out the spaces that had moved away, so a ledger with no note of those has to get
/// them from the log.
fn find_leftovers(store: &Store, ledger: &mut Ledger) {
    if !ledger.layout.may_have_former_owners() {
        return;
    }
    for Record { entry, end, .. } in store.read_log(0).map_while(Result::ok) {
        if let Entry::Change(logged, _) = entry
            && ledger.is_left_behind(logged.space, end)
        {
            ledger.keep_leftovers(logged.space, store.log_end());
        }
    }
}

/// A folder may have been copied just after its node had passed a space on, and be put back beside older folders of the new
/// owners. What it has not freed of that space is then the only copy.
fn keep_unfreed_spaces(store: &Store, ledger: &mut Ledger) {
    let dropped = ledger.former.dropped.keys().copied();
    let passed_on = BTreeSet::from_iter(dropped.filter(|space| !ledger.place(*space).is_holder(ledger.index)));
    let Some(end) = passed_on.iter().map(|space| ledger.former.dropped[space]).max() else { return };
    // A file that cannot be read may have any of them.
    for space in store.spaces_with_records(&passed_on, end).unwrap_or(passed_on) {
        // The range is empty, since the large payloads before it may have gone with a move under 0.9.0.
        let dropped_at = ledger.former.dropped[&space];
        ledger.former.leftovers.entry(space).or_insert(dropped_at..dropped_at);
    }
}

/// Indexes what the index lacks of the log, or all of it anew. If that cannot be read, the log is set apart.
fn catch_up_index(log: &mut Log, ledger: &mut Ledger, ledger_file: &mut LedgerFile, anew: bool) -> Result<(), Error> {
    let mut reindexing = if anew { Reindexing::anew() } else { Reindexing::of_the_rest() };
    loop {
        match reindexing.step(log, ledger)? {
            Next::Nothing | Next::Wait => {}
            Next::Run(job) => job.run(),
            Next::PersistLedger => {
                ledger.synced = log.synced();
                ledger_file.save(ledger).map_err(Error::Ledger)?;
            }
            Next::Done => return Ok(()),
        }
    }
}
