//! What all connections' requests share: the cache of pages, the jobs, and a budget.

use std::collections::VecDeque;

use instep_compare::StoredType;
use instep_disk::Job;
use instep_model::{Since, SpaceId, TreeId, TypeName};
use instep_wire::{ConnId, Fetch, Now, RequestId, ToDevice};

use super::{
    comparing::Answering,
    pages::{PageKey, PageSource, Pages},
    paging::{Asker, Paging},
    parts::Parts,
    pulls::{PartSource, pull},
    request::{Request, Want},
};
use crate::{
    config::Config,
    jobs::{Awaited, Ended, Jobs},
    seam::Source,
    stats::Totals,
};

#[derive(Debug, Default)]
pub(crate) struct Desk {
    pub pages: Pages,
    paging: Jobs<Paging>,
    parts: Jobs<Parts>,
    pub answering: Jobs<Answering>,
    /// The size of all waiting requests.
    pub request_bytes: usize,
    /// Those that are about requests.
    pub totals: Totals,
}

impl Desk {
    /// Answers `request` if it is for a page that is at hand.
    pub fn cached_page(
        &mut self,
        (space, ty): (SpaceId, &TypeName),
        what: &Fetch,
        request: RequestId,
        config: &Config,
        now: Now,
    ) -> Option<ToDevice> {
        self.pages.tidy(config.page_cache_bytes, now);
        self.pages.cached(space, ty, what, request, &mut self.totals)
    }

    /// Has `asker` wait for a job to build a page, or if too many do, gives the answer that it is to come back.
    pub fn await_page(&mut self, key: PageKey, asker: Asker, request: RequestId) -> Option<ToDevice> {
        if self.paging.is_crowded() {
            return Some(self.later(request));
        }
        self.paging.wait(key, asker);
        None
    }

    /// Has a job read the `part` of a history that a connection's `request` is for.
    pub fn await_part(&mut self, conn: ConnId, request: Request, part: PartSource) {
        self.parts.wait((conn, request.id), (request, Some(part)));
    }

    /// Answers `request` for what `trees` lack, up to about `max_bytes`.
    pub fn pull(
        &mut self,
        index: StoredType<'_>,
        request: RequestId,
        trees: &[(TreeId, Since)],
        max_bytes: usize,
    ) -> instep_store::Result<ToDevice> {
        pull(index, request, trees, max_bytes, &mut self.totals)
    }

    /// Tells a device to ask again. The delays are spread over a second, so that a crowd does not come back at once.
    pub fn later(&mut self, request: RequestId) -> ToDevice {
        self.totals.deferred += 1;
        ToDevice::Later { request, after_ms: 250 + (self.totals.deferred * 397 % 1000) as u32 }
    }

    /// Puts finished pages in the cache, and begins the next that somebody `is_waiting` for. Gives those who need wait no
    /// longer, and whether their page is there.
    pub fn tend_pages(
        &mut self,
        source: &impl Source,
        is_waiting: impl Fn(&Asker) -> bool,
        max_bytes: usize,
        now: Now,
    ) -> Vec<(PageKey, Vec<Asker>, bool)> {
        let mut ended = Vec::new();
        while let Some(Ended { key, waiters, outcome }) = self.paging.take_ended(now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the index for a page");
            let page = outcome.and_then(|page| page.inspect_err(warn).ok());
            ended.push((key.clone(), waiters, page.is_some()));
            if let Some(page) = page {
                self.totals.pages_built += 1;
                self.pages.insert(key, page, now);
            }
        }
        while let Some((key, waiters)) = self.paging.next_in_line() {
            match source.store(key.0) {
                Err(_) => ended.push((key, waiters, false)),
                Ok(store) if waiters.iter().any(&is_waiting) => {
                    let page = PageSource::new(store, key.clone(), self.pages.remove(&key));
                    self.paging.start((key, waiters), now, move || page.build(max_bytes));
                }
                Ok(_) => {}
            }
        }
        ended
    }

    /// Gives what is to go first in their connections for the parts that have been read, and begins the next ones.
    pub fn tend_parts(&mut self, max_bytes: usize, now: Now) -> Vec<Awaited<Request>> {
        let mut awaited = Vec::new();
        while let Some(Ended { key: (conn, _), mut waiters, outcome }) = self.parts.take_ended(now) {
            let Some((mut request, _)) = waiters.pop() else { continue };
            let channel = request.channel;
            let outcome = outcome.map(|answer| {
                match (answer, &mut request.want) {
                    (Ok(answer), want) => *want = Want::Answered(answer.into()),
                    // An urgent pull is answered from the store itself, which notes the damage.
                    (Err(_), Want::Fetch(_, Fetch::Pull { urgent, .. })) => *urgent = true,
                    (Err(_), _) => unreachable!("only a pull is read in parts"),
                }
                request
            });
            awaited.push(Awaited { conn, channel, outcome });
        }
        while let Some((key, mut waiters)) = self.parts.next_in_line() {
            if let Some(part) = waiters.first_mut().and_then(|(_, part)| part.take()) {
                self.parts.start((key, waiters), now, move || part.read(key.1, max_bytes));
            }
        }
        awaited
    }

    /// The next job for the driver.
    pub fn next_job(&mut self) -> Option<Job> {
        let unstarted = [&mut self.answering.unstarted, &mut self.paging.unstarted, &mut self.parts.unstarted];
        unstarted.into_iter().find_map(VecDeque::pop_front)
    }

    /// Drops the pages of the chosen spaces, and the jobs for them.
    pub fn forget(&mut self, is_chosen: impl Fn(&SpaceId) -> bool) {
        self.paging.forget(|key| is_chosen(&key.0));
        self.pages.forget(is_chosen);
    }
}
