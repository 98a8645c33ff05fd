//! What abandoned fetches have left on the disk. A later fetch can go on from it, so it stays for a while, unless its room
//! is needed. Removing it is always safe: a fetch that loses its file starts over.

use std::{collections::BTreeMap, time::Duration};

use instep_disk::{Job, Ticket};
use instep_wire::{Now, PayloadKey};

use crate::{Files, files::partial_path};

const KEPT: Duration = Duration::from_secs(3600);
/// How long they are kept from another payload, so that two on failing links do not undo each other at every cut.
const KEPT_IN_A_CROWD: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Remains {
    /// When each was left.
    left: BTreeMap<PayloadKey, Now>,
    /// Those of earlier processes take a walk through all payloads, so they are looked for only once they could go.
    has_searched: bool,
    /// A search or a removal, and what it has found.
    job: Option<Ticket<Vec<PayloadKey>>>,
    /// The least room that would help a payload which found none.
    wanted_bytes: Option<u64>,
    /// Whether a write has failed for want of room, whatever the disk says that it has.
    is_all_wanted: bool,
    swept_at: Now,
}

impl Remains {
    pub fn note(&mut self, key: &PayloadKey) {
        self.left.insert(key.clone(), self.swept_at);
    }

    /// Notes one that was abandoned some time ago, and need not be kept from another payload.
    pub fn note_stale(&mut self, key: &PayloadKey) {
        self.left.insert(key.clone(), self.swept_at.saturating_sub(KEPT_IN_A_CROWD));
    }

    pub fn forget(&mut self, key: &PayloadKey) {
        self.left.remove(key);
    }

    pub fn want_room(&mut self, bytes: u64) {
        self.wanted_bytes = self.wanted_bytes.into_iter().chain((bytes > 0).then_some(bytes)).min();
    }

    pub fn want_all_room(&mut self) {
        self.is_all_wanted = true;
    }

    /// A job for those that have expired or are in the way, or for all if the disk `is_cramped`.
    pub fn sweep(
        &mut self,
        files: &Files,
        is_fetching: impl Fn(&PayloadKey) -> bool,
        is_cramped: bool,
        now: Now,
    ) -> Option<Job> {
        self.swept_at = now;
        let is_cramped = is_cramped || self.is_all_wanted;
        if let Some(job) = &self.job {
            for key in job.take()?.into_iter().filter(|key| !is_fetching(key)) {
                self.left.entry(key).or_default();
            }
            self.job = None;
        }
        if !self.has_searched && (is_cramped || self.wanted_bytes.is_some() || now >= KEPT) {
            self.has_searched = true;
            let files = files.clone();
            return Some(self.start("find remains of payloads", move || files.partial_keys()));
        }
        self.is_all_wanted = false;
        let is_stale = |left: &Now| now >= *left + KEPT_IN_A_CROWD;
        let stale_bytes = || self.left.iter().filter(|(_, left)| is_stale(left)).map(|(key, _)| key.len).sum::<u64>();
        let would_help = self.wanted_bytes.take().is_some_and(|wanted| wanted <= stale_bytes());
        let gone =
            self.left.extract_if(.., |_, left| is_cramped || would_help && is_stale(left) || now >= *left + KEPT);
        let (mut gone, files) = (Vec::from_iter(gone.map(|(key, _)| key)), files.clone());
        (!gone.is_empty()).then(|| {
            self.start("remove remains of payloads", move || {
                gone.retain(|key| files.disk.remove(&partial_path(key)).is_err());
                gone
            })
        })
    }

    fn start(&mut self, label: &'static str, work: impl FnOnce() -> Vec<PayloadKey> + Send + 'static) -> Job {
        let (job, ticket) = Job::new(label, work);
        self.job = Some(ticket);
        job
    }
}
