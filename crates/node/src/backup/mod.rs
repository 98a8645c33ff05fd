//! Reading a node's changes out for a backup or a restore: from a running node in `passes`, and from a stopped one in `folder`.

mod folder;
mod news;
mod parcels;
mod passes;

pub use folder::NodeFolder;
pub(crate) use passes::Backups;
