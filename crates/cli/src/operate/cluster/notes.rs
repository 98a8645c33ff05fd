//! Small JSON files in a cluster's folder, in which commands keep what the nodes do not know.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use instep_disk::durable;
use serde::{Serialize, de::DeserializeOwned};

/// The default if there is no such file.
pub fn read<T: DeserializeOwned + Default>(path: &Path) -> Result<T> {
    let value = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        read => read.and_then(|text| Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)),
    };
    value.with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces the file atomically and durably.
pub fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || {
        let mut draft = durable::draft_of(path)?;
        serde_json::to_writer_pretty(&mut draft, value)?;
        durable::keep(draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
