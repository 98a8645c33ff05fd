//! Reading the parts of long histories in jobs, since each takes hundreds of reads.
//!
//! A connection has one part read at a time. Its later pulls wait meanwhile, so that answers keep their order.

use std::time::Duration;

use instep_wire::{ConnId, RequestId, ToDevice};

use super::{pulls::PartSource, request::Request};
use crate::jobs::Work;

pub(crate) struct Parts;

impl Work for Parts {
    type Key = (ConnId, RequestId);
    /// The request, and until its job begins, what that needs.
    type Waiter = (Request, Option<PartSource>);
    type Outcome = instep_store::Result<ToDevice>;

    const LABEL: &'static str = "read a part of a history";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(10);
}
