//! Joining large spaces before a split run, once for many devices.
//!
//! Listing such a space for every device keeps its owners busy for longer than most plays last.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rayon::prelude::*;

use super::Stage;
use super::cache::{clone_folder, copy, join, pattern_name, stored_devices};

/// The file that says that a folder of stores is complete.
const COMPLETE: &str = "complete";

/// How parts pass stores to each other. Whoever starts the parts moves the folder between their machines.
#[derive(Clone, Debug, Default)]
pub enum Stores {
    /// This part joins for itself.
    #[default]
    Own,
    /// It also leaves a copy of each store in this folder.
    Give(PathBuf),
    /// It waits for this folder to be complete, and joins only for what that lacks.
    Take(PathBuf),
}

/// Gives this part's real devices in large spaces their stores, with at most one join for each space and selection.
pub(super) fn share(stage: &Stage, stores: &Stores, deadline: Instant) -> Result<()> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    let own = stored_devices(&stage.plan).filter(|device| stage.part.plays(device));
    for device in own.filter(|device| stage.plan.spaces[device.space].is_large()) {
        alike.entry(pattern_name(device)).or_default().push(device);
    }
    while !alike.is_empty() && matches!(stores, Stores::Take(folder) if !folder.join(COMPLETE).exists()) {
        ensure!(Instant::now() < deadline, "no stores came");
        std::thread::sleep(Duration::from_millis(200));
    }
    alike.into_par_iter().try_for_each(|(name, devices)| {
        if let Stores::Take(folder) = stores
            && folder.join(&name).exists()
        {
            return devices.iter().try_for_each(|device| copy(stage, device, &folder.join(&name)));
        }
        let pattern = stage.device_folder(devices[0].index);
        join(stage, devices[0], &pattern)?;
        if let Stores::Give(folder) = stores {
            clone_folder(&pattern, &folder.join(name))?;
        }
        devices[1..].iter().try_for_each(|device| copy(stage, device, &pattern))
    })?;
    if let Stores::Give(folder) = stores {
        std::fs::create_dir_all(folder)?;
        std::fs::write(folder.join(COMPLETE), "")?;
    }
    Ok(())
}
