//! A run and the pruning that follows it, also on a disk that has no room for the run.

use std::{collections::BTreeSet, time::Duration};

use instep_model::SpaceId;
use instep_wire::Now;

use super::{BackedUp, BackupOptions, back_up, take_deletions};
use crate::{Archive, Network, Place, Pruned, Result, network::close_all};

/// Makes a run into the backup at `place`, and takes out what has been dead or replaced for longer than `undo`.
/// A space whose run has failed is not pruned, since the cluster may have lost or undone something there.
pub fn back_up_and_prune(
    network: &mut dyn Network,
    place: impl Into<Place>,
    spaces: &[SpaceId],
    options: &BackupOptions,
    undo: Duration,
    watch: &mut dyn FnMut(&BackedUp),
) -> Result<(BackedUp, Pruned)> {
    let mut attempts = Attempts { began: network.now(), network, place: place.into(), spaces, options, undo };
    let no_room = match attempts.back_up_and_prune(watch) {
        Err(error) if error.is_disk_full() => error,
        outcome => return outcome,
    };
    let freed = attempts.make_room()?;
    if freed.changes + freed.payloads == 0 {
        return Err(no_room);
    }
    let (done, mut pruned) = attempts.back_up_and_prune(watch)?;
    pruned.changes += freed.changes;
    pruned.payloads += freed.payloads;
    Ok((done, pruned))
}

/// Takes out what is due, with the deletions that these `spaces` have saved since the disk became full.
pub(super) fn make_room(
    network: &mut dyn Network,
    place: Place,
    spaces: &[SpaceId],
    options: &BackupOptions,
    undo: Duration,
) -> Result<Pruned> {
    Attempts { began: network.now(), network, place, spaces, options, undo }.make_room()
}

struct Attempts<'a> {
    network: &'a mut dyn Network,
    place: Place,
    spaces: &'a [SpaceId],
    options: &'a BackupOptions,
    undo: Duration,
    began: Now,
}

impl Attempts<'_> {
    fn back_up_and_prune(&mut self, watch: &mut dyn FnMut(&BackedUp)) -> Result<(BackedUp, Pruned)> {
        let (mut archive, options) = self.start_afresh()?;
        let done = back_up(self.network, &mut archive, self.spaces, &options, watch)?;
        let pruned = archive.prune(self.now_ms(), self.undo, done.failed.keys().copied().collect())?;
        Ok((done, pruned))
    }

    /// No run can end, so none can say which spaces to spare. Only what is due goes.
    fn make_room(&mut self) -> Result<Pruned> {
        match self.take_deletions() {
            // An earlier deletion may be due.
            Err(error) if error.is_disk_full() => {}
            outcome => outcome?,
        }
        let (mut archive, _) = self.start_afresh()?;
        let pruned = archive.prune(self.now_ms(), self.undo, BTreeSet::new());
        // Otherwise the run that follows needs the room, and takes it back.
        if !pruned.as_ref().is_ok_and(|pruned| pruned.changes + pruned.payloads > 0) {
            archive.keep_reserve();
        }
        pruned
    }

    fn take_deletions(&mut self) -> Result<()> {
        let (mut archive, options) = self.start_afresh()?;
        archive.release_reserve()?;
        archive.remove_unlisted_packs()?;
        take_deletions(self.network, &mut archive, self.spaces, &options)
    }

    /// A failed attempt leaves answers on their way, and a catalog in memory that is not the disk's.
    fn start_afresh(&mut self) -> Result<(Archive, BackupOptions)> {
        close_all(self.network);
        let archive = Archive::open_or_create(self.place.clone(), self.network.map().admin)?;
        Ok((archive, BackupOptions { time_ms: self.now_ms(), ..self.options.clone() }))
    }

    fn now_ms(&self) -> u64 {
        self.options.time_ms + (self.network.now() - self.began).as_millis() as u64
    }
}
