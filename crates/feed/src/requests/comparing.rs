//! The steps of comparisons, which scan thousands of entries each and so are answered in jobs.
//!
//! An answer describes the instant at which its job was made, and the type's feed was brought to its end at that instant.
//! The connection's streams and requests stand still until the answer has gone out behind it.

use std::time::Duration;

use bytes::Bytes;
use instep_wire::{Channel, ConnId, RequestId};

use crate::jobs::Work;

/// Where a connection's comparison is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// It waits for a job to be free. Which step that gets is decided then, since a job is made at its own instant.
    InLine,
    /// A job answers the step with this number.
    Step(u64),
}

pub(crate) struct Answering;

impl Work for Answering {
    type Key = (ConnId, Stage);
    type Waiter = (Channel, RequestId);
    type Outcome = Result<Bytes, instep_compare::Error>;

    const LABEL: &'static str = "answer a comparison";
    const JOBS: usize = 4;
    const PATIENCE: Duration = Duration::from_secs(3);
}
