//! A run and the pruning that follows it, also on a disk that has no room for the run.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use instep_disk::Disk;
use instep_model::SpaceId;
use instep_wire::Now;

use super::{BackedUp, BackupOptions, back_up};
use crate::{Archive, Network, Pruned, Result};

/// Makes a run into the backup on `disk`, and takes out what has been dead or replaced for longer than `undo`.
/// A space whose run has failed is not pruned, since the cluster may have lost or undone something there.
pub fn back_up_and_prune(
    network: &mut dyn Network,
    disk: Arc<dyn Disk>,
    spaces: &[SpaceId],
    options: &BackupOptions,
    undo: Duration,
    watch: &mut dyn FnMut(&BackedUp),
) -> Result<(BackedUp, Pruned)> {
    let admin = network.map().admin;
    let open = || Archive::open_or_create(disk.clone(), admin);
    let began = network.now();
    let time_at = |now: Now| options.time_ms + (now - began).as_millis() as u64;
    let mut attempt = || -> Result<_> {
        // An earlier attempt may have left answers on their way.
        for node in Vec::from_iter(network.map().nodes.iter().map(|node| node.index)) {
            network.close(node);
        }
        let mut archive = open()?;
        let options = BackupOptions { time_ms: time_at(network.now()), ..options.clone() };
        let done = back_up(network, &mut archive, spaces, &options, watch)?;
        let pruned = archive.prune(time_at(network.now()), undo, done.failed.keys().copied().collect())?;
        Ok((done, pruned))
    };
    let no_room = match attempt() {
        Err(error) if error.is_disk_full() => error,
        outcome => return outcome,
    };

    let freed = make_room(open()?, options.time_ms, undo)?;
    if freed.changes + freed.payloads == 0 {
        return Err(no_room);
    }
    let (done, mut pruned) = attempt()?;
    pruned.changes += freed.changes;
    pruned.payloads += freed.payloads;
    Ok((done, pruned))
}

/// No run can end, so none can say which spaces to spare. Only what is due goes.
fn make_room(mut archive: Archive, now_ms: u64, undo: Duration) -> Result<Pruned> {
    archive.remove_unlisted_packs()?;
    archive.prune(now_ms, undo, BTreeSet::new())
}
