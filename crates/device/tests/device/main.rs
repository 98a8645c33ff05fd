//! The library as an app uses it: on real disks, and against real nodes over loopback sockets.

mod access;
mod cancelling;
mod content;
mod deleted;
mod edits;
mod folder;
mod keys;
mod lanes;
mod leaving;
mod lifecycle;
mod local;
#[cfg(unix)]
mod moved_folder;
mod resuming;
mod short_packets;
mod site;
mod syncing;
mod truthful;
