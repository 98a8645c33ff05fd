//! Getting erased objects out of what is derived, without waiting for its next use.
//!
//! A *stamp* in its folder has the last erasure that it has been rid of. So no crash, and no closing, can make it miss one.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, Mutex, OnceLock, Weak},
    time::Duration,
};

use instep_calls::Host;
use instep_disk::{durable, exists, fs};
use instep_model::SpaceId;
use instep_replica::Replica;
use web_time::Instant;

use super::Derivations;
use crate::{
    Error, Result, Space,
    background::{alarm::sleep, run_apart},
    driver::{Driver, locked},
    hosting::Handle,
};

const STAMP: &str = "last-erasure";
/// How the names of the files with content begin.
const ROWS: &str = "rows.";
/// The thread rests this many times as long as it has worked, so that a run of erasures leaves time for queries.
const REST_RATIO: u32 = 4;
/// A wipe that has failed is tried again after this long.
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// A thread that runs only while there is something to wipe.
#[derive(Default)]
pub(super) struct Wiper {
    driver: OnceLock<Weak<Driver>>,
    /// `None` while there is no thread.
    due: Mutex<Option<BTreeSet<SpaceId>>>,
}

impl Derivations {
    pub fn belong_to(&self, driver: &Handle) {
        self.wiper.driver.get_or_init(|| driver.downgrade());
    }

    /// Has what is derived from a space wiped soon.
    pub fn note_erasure(self: &Arc<Self>, space: SpaceId) {
        if !exists(&self.folder_of(space)) {
            return;
        }
        let (mut due, this) = (locked(&self.wiper.due), self.clone());
        if due.is_none()
            && let Err(error) = run_apart("instep-wipe", async move || this.wipe_all_due().await)
        {
            return tracing::warn!(%error, "erased objects stay in the tables' files until the device closes");
        }
        due.get_or_insert_default().insert(space);
    }

    /// The thread has to end if there are none.
    fn take_due(&self) -> Option<BTreeSet<SpaceId>> {
        let mut due = locked(&self.wiper.due);
        due.take_if(|due| due.is_empty());
        due.as_mut().map(std::mem::take)
    }

    async fn wipe_all_due(&self) {
        for space in std::iter::from_fn(|| self.take_due()).flatten() {
            let began = Instant::now();
            let Some(driver) = Handle::for_background(self.wiper.driver.wait()) else { return };
            match self.wipe(&Space::new(driver, space)) {
                Ok(()) | Err(Error::Closed | Error::NotJoined(_)) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot wipe erased objects from the tables' files yet");
                    locked(&self.wiper.due).get_or_insert_default().insert(space);
                    sleep(RETRY_PAUSE).await;
                }
            }
            sleep(REST_RATIO * began.elapsed()).await;
        }
    }

    fn wipe(&self, space: &Space) -> Result<()> {
        let erasure = space.driver.read(|replica| replica.last_erasure(space.id()))?;
        let all = locked(&self.open);
        let Some(derived) = all.as_ref().ok_or(Error::Closed)?.get(&space.id()).cloned() else {
            return Ok(self.drop_rows(space.id(), erasure)?);
        };
        drop(all);
        if self.stamp_of(space.id()) != erasure {
            derived.wipe(space)?;
            self.stamp(space.id(), erasure);
        }
        Ok(())
    }

    /// The last erasure of each space from which anything is derived.
    pub fn last_erasures(&self, replica: &Replica) -> Vec<(SpaceId, u64)> {
        let spaces = replica.spaces().into_iter().filter(|space| exists(&self.folder_of(*space)));
        spaces.filter_map(|space| Some((space, replica.last_erasure(space).ok()?))).collect()
    }

    /// Removes the rows that may have erased objects. It leaves those that are open.
    pub fn drop_erased(&self, last_erasures: Vec<(SpaceId, u64)>) -> io::Result<()> {
        let all = locked(&self.open);
        let is_open = |space: &SpaceId| all.as_ref().is_some_and(|all| all.contains_key(space));
        for (space, erasure) in last_erasures.into_iter().filter(|(space, _)| !is_open(space)) {
            self.drop_rows(space, erasure)?;
        }
        Ok(())
    }

    /// Stamps a folder before its first use, so that earlier erasures do not cost it its rows.
    pub(super) fn prepare(&self, space: SpaceId, erasure: u64) -> io::Result<()> {
        if erasure != 0 {
            durable::make_folder(&self.folder_of(space))?;
        }
        self.drop_rows(space, erasure)
    }

    fn drop_rows(&self, space: SpaceId, erasure: u64) -> io::Result<()> {
        if self.stamp_of(space) == erasure {
            return Ok(());
        }
        for file in fs::read_dir(self.folder_of(space))? {
            let file = file?;
            if file.file_name().to_string_lossy().starts_with(ROWS) {
                fs::remove_file(file.path())?;
            }
        }
        self.stamp(space, erasure);
        Ok(())
    }

    fn stamp_of(&self, space: SpaceId) -> u64 {
        fs::read_to_string(self.folder_of(space).join(STAMP)).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    /// If it fails, the work is only done again.
    fn stamp(&self, space: SpaceId, erasure: u64) {
        let path = self.folder_of(space).join(STAMP);
        // The rows must be gone for good first.
        durable::sync_name(&path).and_then(|()| fs::write(&path, erasure.to_string())).ok();
    }
}
