//! The shipped [`instep_node::Node`] and [`instep_replica::Replica`] in virtual time, on simulated disks and links.
//!
//! A [`World`] is a cluster, its devices and its operator. It keeps its own record of what was written and saved, and
//! panics as soon as anything that it observes contradicts a promise. [`World::settle`] ends the faults and checks that
//! everything converges. Tests script a world by hand; [`run_seed`] and [`run_log_seed`] script one at random. The same
//! seed gives the same run, frame for frame.

mod app;
mod backups;
mod batches;
mod boxes;
mod bundles;
mod caches;
mod checks;
mod command;
mod crowds;
mod deletions;
mod disk_copies;
mod durability;
mod erasure;
mod faults;
mod fetches;
mod following;
mod journals;
mod keyed;
mod library;
mod logs;
mod machine;
mod named;
mod network;
mod on_demand;
mod operator;
mod overlaps;
mod paces;
mod packs;
mod payloads;
mod privacy;
mod process;
mod progress;
mod random;
mod record;
mod refusals;
mod reports;
mod retention;
mod settle;
mod slow_disks;
mod views;
mod wiretap;
mod world;

pub use app::Tablet;
pub use backups::{
    back_up, back_up_and_prune, back_up_spaces, back_up_unchecked, begin_run, carry_out, end_run, plan_restore,
    restore, restore_from_devices, restore_until,
};
pub use boxes::Lie;
pub use command::{During, Meanwhile, Stage};
pub use crowds::{Backlog, Watched};
pub use disk_copies::DiskCopy;
pub use faults::Crash;
pub use following::{Followed, LOSS_WINDOW, brisk_following, follow, follow_unchecked};
pub use journals::{back_up_journals, hand_over_journal, logs_of_owners, restore_journal};
pub use keyed::KeyedWrite;
pub use library::{Call, Library};
pub use logs::{Holes, run_log_seed};
pub use machine::{Host, ServingCost};
pub use network::{Carried, Link, Radio, SharedLink, Site, Uplink};
pub use random::{
    Outcome, run_bundle_seed, run_crowd_seed, run_map_seed, run_mixed_seed, run_private_seed, run_seed, run_site_seed,
    run_zone_seed,
};
pub use slow_disks::DiskSpeed;
pub use wiretap::Traffic;
pub use world::{Options, World, ms, secs};
