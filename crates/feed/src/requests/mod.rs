//! What devices ask for: pulls, look-ups, payloads and the steps of comparisons, and the jobs that answer them.

mod admission;
mod comparing;
mod desk;
mod look_ups;
mod pulls;
mod reading;
mod request;

pub(crate) use admission::Ticket;
pub(crate) use comparing::{Answering, Stage};
pub(crate) use desk::Desk;
pub(crate) use pulls::put_changes;
pub(crate) use reading::{Asker, Read, Subject};
pub(crate) use request::{Rank, Request, Want, soon};
