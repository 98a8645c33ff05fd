//! Which tables the app has asked for. They are stored apart from the database, so that they outlast its loss.

use std::{collections::BTreeMap, io, path::Path};

use instep_disk::{durable, fs, is_bad_sector};
use instep_model::TypeName;
use serde::{Deserialize, Serialize};

const FILE: &str = "tables.json";

/// What a table has beside its rows. A field is a name in the object's value, or a path such as `site.km`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The fields of each index.
    pub indexes: Vec<Vec<String>>,
    /// The fields of the full-text table `TYPE_search`, whose `rowid`s are those of the table.
    pub search: Vec<String>,
}

impl Table {
    /// Adds an index on these fields.
    pub fn index(mut self, fields: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.indexes.push(fields.into_iter().map(Into::into).collect());
        self
    }

    /// Makes these fields searchable.
    pub fn search(mut self, fields: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.search.extend(fields.into_iter().map(Into::into));
        self
    }
}

pub(crate) type Definitions = BTreeMap<TypeName, Table>;

/// `None` if the file is missing or damaged.
pub(crate) fn load(folder: &Path) -> io::Result<Option<Definitions>> {
    match fs::read(folder.join(FILE)) {
        read if is_bad_sector(&read) => Ok(None),
        Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

pub(crate) fn store(folder: &Path, definitions: &Definitions) -> io::Result<()> {
    durable::replace(&folder.join(FILE), &serde_json::to_vec(definitions)?)
}
