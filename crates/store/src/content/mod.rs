//! The form of a device's content. Each record lies by itself, so it can be read, copied or zeroed without its neighbours.

mod dictionary;
pub mod record;

pub use dictionary::Dictionaries;
