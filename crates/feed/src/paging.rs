//! Building pages in jobs, since each takes hundreds of reads from all over the log.
//!
//! A request for a page that is not at hand leaves its connection, and goes back there once the page is in the cache.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_wire::{End, Fetch, Now};

use crate::{
    Feed, Source,
    content::{Page, PageKey, PageSource},
    relay::Forwarded,
    request::Want,
};

/// The most jobs at once.
const JOBS: usize = 2;
/// The most requests that wait for pages.
const MOST_WAITING: usize = 1 << 16;
/// If no page gets built for this long the disk has stalled, and the devices are better off elsewhere.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Builder {
    /// The requests for each page that is in line or being built.
    wanted: BTreeMap<PageKey, Vec<Forwarded>>,
    waiting: usize,
    line: VecDeque<PageKey>,
    /// A page of an index that has since been replaced has no key.
    running: Vec<(Option<PageKey>, Ticket<instep_store::Result<Page>>)>,
    /// When a job last began.
    moved_at: Now,
}

impl Builder {
    /// Has `request` wait for a page, unless too many do.
    pub fn want(&mut self, key: PageKey, request: Forwarded) -> bool {
        let has_room = self.waiting < MOST_WAITING;
        if has_room {
            let is_running = self.running.iter().any(|(running, _)| running.as_ref() == Some(&key));
            self.line.extend((!is_running && !self.wanted.contains_key(&key)).then(|| key.clone()));
            self.wanted.entry(key).or_default().push(request);
            self.waiting += 1;
        }
        has_room
    }

    /// Drops all about a space whose index was replaced. The caller ends its sessions.
    pub fn forget(&mut self, space: SpaceId) {
        self.line.retain(|key| key.0 != space);
        self.running.iter_mut().for_each(|(key, _)| drop(key.take_if(|key| key.0 == space)));
        self.wanted.retain(|key, _| key.0 != space);
        self.waiting = self.wanted.values().map(Vec::len).sum();
    }

    fn take_requests(&mut self, key: &PageKey) -> Vec<Forwarded> {
        self.wanted.remove(key).inspect(|requests| self.waiting -= requests.len()).unwrap_or_default()
    }
}

impl Feed {
    /// Puts finished pages in the cache, and their requests back in their connections.
    pub(crate) fn collect_pages(&mut self, source: &impl Source) {
        let (builder, mut ended) = (&mut self.shared.builder, Vec::new());
        builder.running.retain_mut(|(key, ticket)| ticket.take().map(|page| ended.push((key.take(), page))).is_none());
        let mut failed = Vec::new();
        if ended.is_empty() && !builder.running.is_empty() && self.now >= builder.moved_at + PATIENCE {
            failed.extend(std::mem::take(&mut builder.wanted).into_values().flatten());
            (builder.waiting, builder.line) = Default::default();
        }
        for (key, page) in ended.into_iter().filter_map(|(key, page)| Some((key?, page))) {
            let requests = self.shared.builder.take_requests(&key);
            let Ok(page) = page.inspect_err(|error| tracing::warn!(%error, "cannot read the index for a page")) else {
                failed.extend(requests);
                continue;
            };
            for request in requests {
                self.take_back(&request, Want::Fetch(key.1.clone(), Fetch::Page { first: key.2, last: key.3 }));
            }
            self.shared.totals.pages_built += 1;
            self.shared.pages.insert(key, page, self.now);
        }
        for request in failed {
            if self.has_session(&request) {
                self.end_session(source, request.conn, request.channel, End::Unavailable);
            }
        }
    }

    /// The job for the next page that somebody still waits for, if there is room for one.
    pub(crate) fn next_page_job(&mut self, source: &impl Source) -> Option<Job> {
        while self.shared.builder.running.len() < JOBS {
            let key = self.shared.builder.line.pop_front()?;
            if !self.shared.builder.wanted.get(&key)?.iter().any(|request| self.has_session(request)) {
                self.shared.builder.take_requests(&key);
                continue;
            }
            let (page, max_bytes) = (PageSource::new(source.store(), key.clone()), self.shared.config.page_bytes);
            let (job, ticket) = Job::new("build a page", move || page.build(max_bytes));
            self.shared.builder.running.push((Some(key), ticket));
            self.shared.builder.moved_at = self.now;
            return Some(job);
        }
        None
    }
}
