//! One device's connection: its sessions and requests, and the order in which they use the link.
//!
//! Its [port](crate::port) puts verdicts first. Of the frames made here, the selected types come first. Skipped heads and requested content share the rest.

mod awaited;
mod comparing;
mod depth;
mod frames;
mod paging;
mod riding;
mod scheduler;
mod sessions;
mod slack;
mod state;

pub(crate) use frames::Means;
pub(crate) use scheduler::{Class, Scheduler};
pub(crate) use slack::Slack;
pub(crate) use state::{Connection, Question, Topic};
