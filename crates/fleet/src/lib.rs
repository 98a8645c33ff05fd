//! The workload runner: it starts a cluster and a fleet of devices, plays writes and faults, and checks every promise.
//!
//! A [`plan`] follows from a workload file and its seed. Each part of a run [`play`]s its share of it against the
//! [`cluster`], through shaped [`link`]s and the uplinks of [`site`]s, and leaves a [`record`]. The [`check`]er merges
//! the records into a [`report`].

pub mod check;
pub mod cluster;
pub mod cores;
pub mod link;
pub mod plan;
pub mod play;
pub mod record;
pub mod report;
pub mod site;
