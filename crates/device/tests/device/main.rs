//! The library as an app uses it: on real disks, and against real nodes over loopback sockets.

mod content;
mod deleted;
mod folder;
mod keys;
mod lanes;
mod lifecycle;
mod local;
mod site;
mod syncing;
