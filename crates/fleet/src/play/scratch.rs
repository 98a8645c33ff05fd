//! A run's scratch folder and its nodes and boxes, all of which go when the run ends, however it ends.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tokio::signal::unix::{SignalKind, signal};

use super::boxes::Boxes;
use crate::cluster::{Cluster, remove_folder};

/// Clears up when it is dropped, and on SIGINT, SIGTERM or SIGHUP.
pub struct Scratch(Arc<Remains>);

struct Remains {
    folder: PathBuf,
    /// The folder above, if the run made that too.
    parent: Option<PathBuf>,
    keep: bool,
    processes: OnceLock<(Arc<Cluster>, Arc<Boxes>)>,
    clearing: Mutex<()>,
}

impl Scratch {
    /// Uses the folder `name` in `parent`, and nothing else there. With `keep`, its files stay.
    pub fn new(parent: &Path, name: &str, keep: bool, runtime: &tokio::runtime::Handle) -> Result<Self> {
        let made_parent = (!parent.exists()).then(|| parent.to_owned());
        let remains = Remains {
            folder: parent.join(name),
            parent: made_parent,
            keep,
            processes: OnceLock::new(),
            clearing: Mutex::default(),
        };
        let scratch = Self(Arc::new(remains));
        let _in_runtime = runtime.enter();
        for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()] {
            let (mut signals, remains) = (signal(kind)?, scratch.0.clone());
            runtime.spawn(async move {
                signals.recv().await;
                let _clearing = remains.clear();
                std::process::exit(128 + kind.as_raw_value());
            });
        }
        std::fs::create_dir_all(scratch.path())
            .with_context(|| format!("cannot create {}", scratch.path().display()))?;
        Ok(scratch)
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.0.folder
    }

    /// Takes on the ending of the processes.
    pub(super) fn guard(&self, cluster: &Arc<Cluster>, boxes: &Arc<Boxes>) {
        self.0.processes.get_or_init(|| (cluster.clone(), boxes.clone()));
    }
}

impl Remains {
    fn stop_processes(&self) {
        let Some((cluster, boxes)) = self.processes.get() else { return };
        for (_, process) in cluster.processes().chain(boxes.processes()) {
            process.retire();
        }
    }

    /// While the result is held, a second clearing waits.
    fn clear(&self) -> impl Sized + use<'_> {
        const ATTEMPTS: usize = 20;
        let clearing = self.clearing.lock();
        self.stop_processes();
        if !self.keep {
            // Freeing tens of gigabytes takes one thread many seconds. Whatever fails here is tried again below.
            let parts = std::fs::read_dir(&self.folder).into_iter().flatten().flatten().par_bridge();
            parts.for_each(|part| drop(remove_folder(&part.path())));
        }
        if self.keep {
            eprintln!("kept {}", self.folder.display());
        } else if !(0..ATTEMPTS).any(|_| remove_folder(&self.folder).is_ok()) {
            // Devices that still run can add a file in the middle of an attempt.
            eprintln!("cannot remove {}", self.folder.display());
        }
        // This fails, as it should, if anything else has been put there.
        let _ = self.parent.as_ref().map(std::fs::remove_dir);
        clearing
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        drop(self.0.clear());
    }
}
