//! The form of a device's content. Each record lies by itself, so it can be read, copied or zeroed without its neighbours.

mod blocks;
mod dictionary;
pub mod record;

pub use blocks::{Blocks, Compressor};
pub use dictionary::Dictionaries;
