//! What devices ask for: pages, pulls, payloads and the steps of comparisons, and the caches and jobs that answer them.

mod answers;
mod comparing;
mod desk;
mod look_ups;
mod pages;
mod paging;
mod parts;
mod pulls;
mod request;

pub(crate) use comparing::{Answering, Stage};
pub(crate) use desk::Desk;
pub(crate) use look_ups::look_up;
pub(crate) use paging::Asker;
pub(crate) use request::{Rank, Request, Want, soon};
