//! Which of a backup's lacking payloads are lost: no owner had them, or they were here and have been damaged.
//!
//! The others have only not been fetched, by a run that did not end well. A restore can do without that run's changes.

use std::collections::BTreeSet;

use instep_disk::Disk;
use instep_wire::PayloadKey;

use super::sealed;
use crate::Result;

const PATH: &str = "lost-payloads";

pub(crate) struct LostPayloads {
    pub keys: BTreeSet<PayloadKey>,
    stored: Option<BTreeSet<PayloadKey>>,
}

impl LostPayloads {
    /// Without a sound file, all `lacking` ones count as lost, so that a restore leaves no change out.
    pub(super) fn load(disk: &dyn Disk, lacking: &BTreeSet<PayloadKey>) -> Self {
        let stored = sealed::load::<BTreeSet<_>>(disk, PATH).ok().flatten();
        Self { keys: stored.as_ref().unwrap_or(lacking).clone(), stored }
    }

    /// Call it before the catalog with these `lacking` ones is stored.
    pub(super) fn store(&mut self, disk: &dyn Disk, lacking: &BTreeSet<PayloadKey>) -> Result<()> {
        self.keys.retain(|key| lacking.contains(key));
        if self.stored.as_ref() != Some(&self.keys) {
            disk.replace(PATH, &sealed::seal(&self.keys))?;
            self.stored = Some(self.keys.clone());
        }
        Ok(())
    }
}
