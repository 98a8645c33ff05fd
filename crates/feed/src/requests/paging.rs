//! Building pages in jobs, since each takes hundreds of reads from all over the log.
//!
//! A request for a page that is not at hand leaves its connection, and goes back there once the page is in the cache.

use std::time::Duration;

use instep_model::NodeIndex;
use instep_wire::RequestId;

use super::pages::{Page, PageKey};
use crate::{
    jobs::Work,
    relay::{Forwarded, StreamId},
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
