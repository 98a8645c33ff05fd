//! SQL over the objects that a device keeps. Importing [`Sql`] adds its methods to [`Space`].
//!
//! ```no_run
//! use instep_sql::{Sql, Table};
//!
//! # fn show(space: &instep_device::Space) -> instep_device::Result<()> {
//! space.keep_table("work_order", &Table::default().index(["assignee", "due"]).search(["title"]))?;
//! let sql = "SELECT id, value->>'title' FROM work_order WHERE value->>'assignee' = ? ORDER BY value->>'due'";
//! for row in space.query(sql, &["crew-7".into()])?.rows {
//!     println!("{} {}", row[0], row[1]);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! A space's tables are a SQLite database in the device's folder. Each query first applies what [`Space::changed`] lists, so
//! no thread runs while nobody asks, but after an erasure. The database is a cache: only the tables' definitions cannot be made again.

mod connection;
mod database;
mod definitions;
mod error;
mod live;
mod reader;
mod rows;
mod schema;
mod shortage;
mod state;
mod writer;

use std::time::Duration;

use instep_device::{Error, Result, Space, block_on};
use serde_json::Value;

use crate::database::Database;
pub use crate::{
    definitions::Table,
    live::LiveQuery,
    reader::{QUERY_TIME, RESULT_BYTES, Rows},
};

/// Tables and queries. All of it works offline.
pub trait Sql {
    /// Keeps a table `ty(id, name, value, held_heads, conflicted, unsaved)` of the type's live objects, and returns once it is
    /// filled. It lasts until it is dropped, and other queries go on while it is made or changed. Asking again for the same table costs nothing, so an app can do so at each start.
    fn keep_table(&self, ty: &str, table: &Table) -> Result<()>;

    /// Drops a type's table, if there is one. The objects stay.
    fn drop_table(&self, ty: &str) -> Result<()>;

    /// Runs one statement that only reads. It sees all that the device had before the call, unsaved writes included.
    ///
    /// `params` fill its `?`s. An array or an object is passed as JSON text. A query fails with [`Error::Invalid`] after
    /// [`QUERY_TIME`], and with [`Error::TooLarge`] beyond [`RESULT_BYTES`], or if compiling it takes as much.
    fn query(&self, sql: &str, params: &[Value]) -> Result<Rows>;

    /// Waits until the query's result differs from the one whose [`Rows::next`] is `after`. After `timeout` it gives the same
    /// result again.
    fn query_after(&self, sql: &str, params: &[Value], after: &str, timeout: Duration) -> Result<Rows>;
}

impl Sql for Space {
    fn keep_table(&self, ty: &str, table: &Table) -> Result<()> {
        block_on(define(self, ty, Some(table)))
    }

    fn drop_table(&self, ty: &str) -> Result<()> {
        block_on(define(self, ty, None))
    }

    fn query(&self, sql: &str, params: &[Value]) -> Result<Rows> {
        block_on(query(self, sql, params))
    }

    fn query_after(&self, sql: &str, params: &[Value], after: &str, timeout: Duration) -> Result<Rows> {
        let query = LiveQuery::new(self.clone(), sql.into(), params.into(), Some(after.into()));
        block_on(query.next(timeout, None)).map(|(_, rows)| rows)
    }
}

/// [`Sql::keep_table`] or [`Sql::drop_table`], which gives way between its steps.
#[doc(hidden)]
pub async fn define(space: &Space, ty: &str, table: Option<&Table>) -> Result<()> {
    with_database(space, async |database| database.define(space, &ty.parse()?, table).await).await
}

/// [`Sql::query`], likewise.
#[doc(hidden)]
pub async fn query(space: &Space, sql: &str, params: &[Value]) -> Result<Rows> {
    with_database(space, async |database| database.query(space, sql, params).await).await
}

/// Leaving the space closes its database, and so does closing the device. The error says which of the two it was.
async fn with_database<T>(space: &Space, work: impl AsyncFnOnce(&Database) -> Result<T>) -> Result<T> {
    match work(&*space.derived(Database::new)?).await {
        Err(Error::Closed) => space.derived(Database::new).and(Err(Error::NotJoined(space.id()))),
        outcome => outcome,
    }
}

#[test]
fn a_waiting_query_runs_again_only_for_the_tables_that_it_reads() {
    use instep_device::{Content, Device, Role, Selection};
    let (cluster, folder) = (instep_server::testing::TestCluster::start(3), tempfile::tempdir().unwrap());
    let id = cluster.create_space("north");
    cluster.grant(id, &[Device::init(&folder, cluster.folder().cluster_file()).unwrap()], Role::Writer);
    let device = Device::open(&folder).unwrap();
    let space = device.join(id, Selection::All).unwrap();
    let save = |ty| {
        space.create(ty, Content::json(&serde_json::json!({"title": "clip"}))).unwrap();
        space.sync(Duration::from_secs(120)).unwrap();
    };
    for ty in ["order", "note"] {
        save(ty);
        space.keep_table(ty, &Table::default().search(["title"])).unwrap();
    }
    for sql in [r#"SELECT count(*) FROM "order""#, "SELECT count(*) FROM order_search('clip')"] {
        let (mut watch, database) = (database::Watch::default(), space.derived(Database::new).unwrap());
        let mut runs = || block_on(database.query_again(&space, (sql, &[]), &mut watch)).unwrap().is_some();
        assert!(runs());
        save("note");
        assert!(!runs());
        save("order");
        assert!(runs() && !runs());
    }
}
