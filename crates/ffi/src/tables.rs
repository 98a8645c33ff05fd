//! SQL tables, and queries over them.

use std::time::Duration;

use instep_device::Error;
use instep_sql::{Rows, Sql, Table};
use serde_json::Value;

use crate::{Space, TimeSpan, error::Result};

/// How long a query waits for another result, unless it is told.
const DEFAULT_WAIT: Duration = Duration::from_secs(10);

/// A query's result.
#[derive(uniffi::Record)]
pub struct QueryResult {
    /// The columns' names.
    pub columns: Vec<String>,
    /// A JSON array of rows, each an array of nulls, numbers and texts.
    pub rows: String,
    /// False while an object of a table that the query reads is pending, or the device has not yet listed the whole space.
    pub complete: bool,
    /// The next `after`.
    pub next: String,
}

#[uniffi::export]
impl Space {
    /// Keeps a SQLite table of the type's live objects, with an index on each list of fields and a full-text search on
    /// others. Asking again for the same table costs nothing.
    #[uniffi::method(default(indexes = [], search = []))]
    pub fn keep_table(&self, type_name: &str, indexes: Vec<Vec<String>>, search: Vec<String>) -> Result<()> {
        Ok(self.0.keep_table(type_name, &Table { indexes, search })?)
    }

    /// Drops the type's table, if there is one. The objects stay.
    pub fn drop_table(&self, type_name: &str) -> Result<()> {
        Ok(self.0.drop_table(type_name)?)
    }

    /// Runs one statement that only reads. `params` is a JSON array. Given the `next` of a result as `after`, it waits
    /// until the result differs, and gives the same one again after `timeout`, or 10 s.
    #[uniffi::method(default(params = "[]", after = None, timeout = None))]
    pub fn query(
        &self,
        sql: &str,
        params: &str,
        after: Option<String>,
        timeout: Option<TimeSpan>,
    ) -> Result<QueryResult> {
        let params = parameters(params)?;
        let rows = match after {
            Some(after) => self.0.query_after(sql, &params, &after, timeout.map_or(DEFAULT_WAIT, |it| it.0))?,
            None => self.0.query(sql, &params)?,
        };
        Ok(rows.into())
    }
}

impl From<Rows> for QueryResult {
    fn from(Rows { columns, rows, complete, next }: Rows) -> Self {
        Self { columns, rows: Value::from(rows).to_string(), complete, next }
    }
}

pub(crate) fn parameters(json: &str) -> Result<Vec<Value>> {
    Ok(serde_json::from_str(json).map_err(|error| Error::Invalid(format!("params must be a JSON array: {error}")))?)
}
