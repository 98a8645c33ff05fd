//! `instep table` and `instep query`.

use anyhow::Result;
use clap::Args;
use instep_api::bodies::{self, Rows, SqlQuery};
use serde_json::Value;
use ureq::http::Method;

use super::{Action, Space, select::warn_of_unknown_types, write::segment};
use crate::output::{Format, note, plain};

pub const TABLE_EXAMPLES: &str = "Examples:
  instep table work_order --index assignee,due --search title,notes
  instep table work_order --remove";

pub const QUERY_EXAMPLES: &str = r#"Examples:
  instep query "SELECT id, value->>'title' FROM work_order WHERE value->>'assignee' = ?" crew-7
  instep query "SELECT id FROM work_order WHERE value->>'km' > ?" --params '[12.5]' --watch
  instep query "SELECT id, title FROM work_order_search(?) ORDER BY rank" clip"#;

#[derive(Args)]
pub struct Table {
    /// The type, which is also the table's name
    #[arg(value_name = "TYPE")]
    ty: String,
    /// Index these fields together; repeat it for more indexes
    #[arg(long, value_name = "FIELD,...")]
    index: Vec<String>,
    /// Make these fields searchable, in the table TYPE_search
    #[arg(long, value_name = "FIELD,...", value_delimiter = ',')]
    search: Vec<String>,
    /// Drop the table; its objects stay
    #[arg(long, conflicts_with_all = ["index", "search"])]
    remove: bool,
}

impl Action for Table {
    const OFFLINE: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let path = format!("/tables/{}", segment(&self.ty));
        let indexes = self.index.iter().map(|fields| fields.split(',').map(String::from).collect()).collect();
        let table = bodies::Table { indexes, search: self.search };
        if self.remove {
            space.client.remove(space.request(Method::DELETE, &path).local())?;
            return format.print(&table, format_args!("no table of {}", plain(&self.ty)));
        }
        let table: bodies::Table = space.client.call_json(space.request(Method::PUT, &path).local(), &table)?;
        warn_of_unknown_types(std::slice::from_ref(&self.ty), &space.status()?, true);
        format.print(&table, format_args!("keeping a table of {}", plain(&self.ty)))
    }
}

#[derive(Args)]
pub struct Query {
    /// One SQLite statement that only reads
    sql: String,
    /// A text for each `?`
    #[arg(value_name = "TEXT")]
    texts: Vec<String>,
    /// The values of the `?`s as a JSON array, for numbers and nulls
    #[arg(long, value_name = "JSON", conflicts_with = "texts", value_parser = parse_params)]
    params: Option<Box<[Value]>>,
    /// Print the result again whenever it changes, until interrupted
    #[arg(long)]
    watch: bool,
}

fn parse_params(text: &str) -> serde_json::Result<Box<[Value]>> {
    serde_json::from_str(text)
}

impl Action for Query {
    const OFFLINE: bool = true;

    fn watches(&self) -> bool {
        self.watch
    }

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let params = self.params.map_or_else(|| self.texts.into_iter().map(Value::String).collect(), Vec::from);
        let mut query = SqlQuery { sql: self.sql, params, after: None };
        loop {
            let rows: Rows = space.client.call_json(space.request(Method::POST, "/query").local(), &query)?;
            if query.after.as_ref() != Some(&rows.next) {
                let gap = if query.after.is_some() { "\n" } else { "" };
                format.print(&rows, format_args!("{gap}{}", as_lines(&rows)))?;
                if !rows.complete && !self.watch {
                    note("some objects are not here yet; `instep sync` fetches them");
                }
            }
            if !self.watch {
                return Ok(());
            }
            query.after = Some(rows.next);
        }
    }
}

/// A line of names and a line for each row, with tabs between cells.
fn as_lines(rows: &Rows) -> String {
    let cell = |value: &Value| match value {
        Value::Null => String::new(),
        Value::String(text) => plain(text).into_owned(),
        number => number.to_string(),
    };
    let mut lines = vec![Vec::from_iter(rows.columns.iter().map(|name| plain(name))).join("\t")];
    lines.extend(rows.rows.iter().map(|row| Vec::from_iter(row.iter().map(cell)).join("\t")));
    lines.join("\n")
}
