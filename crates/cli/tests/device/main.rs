//! The device's commands and HTTP API, driven as users drive them, with every node and device a process of its own.

mod apps;
mod bundles;
mod commands;
mod fixture;
mod folders;
mod handing_over;
mod http;
mod meanwhile;
mod mistakes;
mod moving_crews;
mod names;
mod private_types;
mod puts;
mod resuming;
mod round_trips;
mod secrets;
mod sharing;
mod tables;
mod transfer;
mod values;
mod whole_or_error;
