//! Asking nodes about themselves with the admin key.

use std::path::Path;

use anyhow::{Result, ensure};
use instep_model::{ClusterMap, SecretKey};
use instep_net::read_key;
pub use instep_survey::*;

use crate::exit::bad_input;

/// Reads a key file that must hold the cluster's admin key.
pub fn read_admin_key(path: &Path, map: &ClusterMap) -> Result<SecretKey> {
    let key = read_key(path)?;
    ensure!(key.id() == map.admin, bad_input(format!("{} is not this cluster's admin key", path.display())));
    Ok(key)
}
