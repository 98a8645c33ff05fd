//! The store through its public interface, on the simulated disk.

mod age;
mod bulk;
mod content;
mod copying;
mod crash;
mod damage;
mod deletions;
mod entries;
mod failed_writes;
mod format;
mod heads_runs;
mod history;
mod node;
mod outbox_files;
mod packs;
mod parity;
mod shards;
mod spares;
mod wiping;
mod world;
