//! The journal's way into a backup, and back.
//!
//! | module | job |
//! |---|---|
//! | `content` | what a copy says |
//! | `signing` | bringing a folder's own copy up to date |
//! | `keepers` | handing that to the nodes, and fetching all folders' copies from them |
//! | `merging` | adding to a folder's journal what the copies in a restore's sources have |

mod content;
mod keepers;
mod merging;
mod signing;
#[cfg(test)]
mod tests;

pub use content::JournalCopy;
pub use keepers::{Handed, JournalFetcher, hand_over};
pub use signing::{Scope, Signer};
