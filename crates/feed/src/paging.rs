//! Building pages in jobs, since each takes hundreds of reads from all over the log.
//!
//! A request for a page that is not at hand leaves its connection, and goes back there once the page is in the cache.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::{End, Fetch, RequestId};

use crate::{
    Feed, Source,
    content::{Page, PageKey, PageSource},
    jobs::{Ended, Work},
    relay::{Asked, Forwarded, StreamId},
    request::Want,
};

pub(crate) struct Paging;

/// Who waits for a page.
pub(crate) enum Asker {
    Device(Forwarded),
    Relay(NodeIndex, StreamId, RequestId),
}

impl Work for Paging {
    type Key = PageKey;
    type Waiter = Asker;
    type Outcome = instep_store::Result<Page>;

    const LABEL: &'static str = "build a page";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(10);
}

impl Feed {
    /// Puts finished pages in the cache and their requests back in their connections, and begins the next pages.
    pub(crate) fn tend_pages(&mut self, source: &impl Source) {
        while let Some(Ended { key, waiters, outcome }) = self.shared.paging.take_ended(self.now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the index for a page");
            let Some(page) = outcome.and_then(|page| page.inspect_err(warn).ok()) else {
                self.turn_askers_away(&key, waiters);
                continue;
            };
            for asker in waiters {
                let (ty, page) = (key.1.clone(), Fetch::Page { first: key.2, last: key.3 });
                match asker {
                    Asker::Device(request) => _ = self.take_back(&request, Want::Fetch(ty, page)),
                    Asker::Relay(node, stream, request) => {
                        self.ask_for_relay((key.0, node), stream, request, Asked::Fetch(ty, page));
                    }
                }
            }
            self.shared.totals.pages_built += 1;
            self.shared.pages.insert(key, page, self.now);
        }
        while let Some((key, waiters)) = self.shared.paging.next_in_line() {
            let Ok(store) = source.store(key.0) else {
                self.turn_askers_away(&key, waiters);
                continue;
            };
            if waiters.iter().any(|asker| !matches!(asker, Asker::Device(request) if !self.has_session(request))) {
                let (page, max_bytes) = (PageSource::new(store, key.clone()), self.shared.config.page_bytes);
                self.shared.paging.start((key, waiters), self.now, move || page.build(max_bytes));
            }
        }
    }

    fn turn_askers_away(&mut self, key: &PageKey, askers: Vec<Asker>) {
        for asker in askers {
            match asker {
                Asker::Device(request) => self.end_session(request.conn, request.channel, End::Unavailable),
                Asker::Relay(node, ..) => self.end_supply((key.0, node)),
            }
        }
    }
}
