//! Giving back the disk that the large payloads of skipped types take. The store frees their other content itself.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use instep_disk::Ticket;
use instep_model::TypeName;

use crate::{core::Core, space::Space};

#[derive(Debug)]
struct Running {
    types: BTreeSet<TypeName>,
    interrupted: Arc<AtomicBool>,
    ticket: Ticket<io::Result<()>>,
}

/// Nothing of this is stored: every skipped type is due again when the replica opens.
#[derive(Debug, Default)]
pub(crate) struct Reclaim {
    due: BTreeSet<TypeName>,
    /// The commit that must be durable first, or a crash could bring back content without its payloads.
    after: Option<u64>,
    running: Option<Running>,
}

impl Reclaim {
    /// Notes, if `so`, that a type may have payloads that nothing needs.
    pub fn note(&mut self, ty: &TypeName, so: bool) {
        if so {
            self.due.insert(ty.clone());
            self.after = None;
        }
    }

    /// Stops a job that goes by an earlier idea of what is wanted.
    pub fn interrupt(&mut self) {
        if let Some(running) = &mut self.running {
            running.interrupted.store(true, Ordering::SeqCst);
            self.due.append(&mut running.types);
        }
    }
}

impl Space {
    pub fn reclaim_payloads(&mut self, core: &mut Core) {
        let reclaim = &mut self.reclaim;
        if let Some(running) = &reclaim.running {
            let Some(result) = running.ticket.take() else { return };
            result.unwrap_or_else(|error| tracing::warn!(%error, "cannot remove the payloads of a skipped type"));
            reclaim.running = None;
        }
        reclaim.due.retain(|ty| !self.joined.selection.contains(ty));
        if reclaim.due.is_empty()
            || self.must_reload
            || *reclaim.after.get_or_insert(core.store.committed()) > core.store.synced()
        {
            return;
        }
        let queued = self.outbox.changes.values().filter(|queued| queued.large.is_some()).map(|queued| queued.tree);
        let refused = self.refused.0.values().filter(|refused| refused.large.is_some()).map(|refused| refused.tree);
        let keep: BTreeSet<_> = self.pins.keys().copied().chain(queued).chain(refused).collect();
        let (types, interrupted) = (std::mem::take(&mut reclaim.due), Arc::new(AtomicBool::new(false)));
        let (space, files, job_types, stop) = (self.id, core.files.clone(), types.clone(), interrupted.clone());
        let ticket = core.spawn("remove payloads", move || {
            let keep = |tree| stop.load(Ordering::SeqCst) || keep.contains(&tree);
            job_types.iter().try_for_each(|ty| files.remove_type(space, ty, keep))
        });
        (reclaim.running, reclaim.after) = (Some(Running { types, interrupted, ticket }), None);
    }
}
