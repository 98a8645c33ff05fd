//! What is left of the state that all parts work on.

use instep_wire::Now;

use crate::{ledger::Ledger, log::Log, ready::Ready};

pub(crate) struct Shared {
    pub log: Log,
    pub ledger: Ledger,
    pub ready: Ready,
    pub now: Now,
}
