//! Payloads too large to sit inside their change. Depends on the model, the wire messages and the disk trait.
//!
//! [`Files`] keeps them, one file each: the bytes, then the hash of each chunk. Whoever lacks one asks for it with a
//! [`Fetcher`], and whoever has it answers with [`Files::serve`], so devices and nodes share all of this code. No byte is
//! stored, read or served unchecked, and no more than a chunk is in memory at a time.

mod download;
mod fetcher;
mod files;
mod gauge;
mod leases;
mod reserve;
mod second_names;
mod shares;
mod stream;
mod window;

pub use fetcher::{Fetcher, Output, Setback, is_fsync};
pub use files::{DamagedPayload, Files, is_hash_list, key_at, path};
pub use gauge::{Gauge, Start};
pub use leases::{Lease, Notes, Sweep};
pub use shares::Share;
pub use stream::{Draft, Reader, Writer};
pub use window::{Flight, Window};
