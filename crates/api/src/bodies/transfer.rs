//! What only `instep export` and `instep import` exchange with a device.

use instep_model::Origin;
use serde::{Deserialize, Serialize};

/// That an object has been brought back from an export.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    /// What it stands for.
    pub origin: Origin,
    /// When that was, on its importer's clock.
    pub time_ms: u64,
}

/// How a later import knows an object that has been brought back.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum KnownBy {
    /// What it stands for.
    Origin(Origin),
    /// Its name. The first patch is then its row.
    Name(String),
}

/// An object to make again, in one batch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BroughtBack {
    /// Its type.
    pub ty: String,
    /// Its origin or name.
    pub known_by: KnownBy,
    /// The texts of its patches.
    pub patches: Vec<String>,
    /// Whether bytes follow those.
    pub has_bytes: bool,
}
