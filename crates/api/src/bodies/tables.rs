//! Tables and queries.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a table has beside its rows. A field is a name in the object's value, or a path such as `site.km`.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Table {
    /// The fields of each index.
    #[serde(default)]
    pub indexes: Vec<Vec<String>>,
    /// The fields of the full-text table `TYPE_search`.
    #[serde(default)]
    pub search: Vec<String>,
}

/// A query over a space's tables.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SqlQuery {
    /// One SQLite statement that only reads.
    pub sql: String,
    /// A value for each `?`. An array or an object is passed as JSON text.
    #[serde(default)]
    pub params: Vec<serde_json::Value>,
    /// The `next` of an earlier result. The query waits until its result differs from that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

/// A query's result.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Rows {
    /// The columns' names.
    pub columns: Vec<String>,
    /// Each cell is null, a number or text. JSON comes as text, and a blob as hex digits.
    pub rows: Vec<Vec<serde_json::Value>>,
    /// False while an object of a table that the query reads is pending, or the device has not yet listed the whole space.
    pub complete: bool,
    /// The next `after`.
    pub next: String,
}
