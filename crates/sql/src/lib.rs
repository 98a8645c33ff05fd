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
mod reader;
mod rows;
mod schema;
mod shortage;
mod state;
mod writer;

use std::time::{Duration, Instant};

use instep_device::{Error, Result, Space};
use serde_json::Value;

use crate::database::{Database, Watch};
pub use crate::{
    definitions::Table,
    reader::{QUERY_TIME, RESULT_BYTES, Rows},
};

/// A waiting query rests this many times as long as its last run took, so that a busy space cannot make it take a core.
const REST_RATIO: u32 = 4;
/// A longer one, such as the making of a table, does not lengthen that rest.
const USUAL_CATCH_UP: Duration = Duration::from_secs(1);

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
    /// [`QUERY_TIME`], and with [`Error::TooLarge`] beyond [`RESULT_BYTES`].
    fn query(&self, sql: &str, params: &[Value]) -> Result<Rows>;

    /// Waits until the query's result differs from the one whose [`Rows::next`] is `after`. After `timeout` it gives the same
    /// result again.
    fn query_after(&self, sql: &str, params: &[Value], after: &str, timeout: Duration) -> Result<Rows>;
}

impl Sql for Space {
    fn keep_table(&self, ty: &str, table: &Table) -> Result<()> {
        with_database(self, |database| database.define(self, &ty.parse()?, Some(table)))
    }

    fn drop_table(&self, ty: &str) -> Result<()> {
        with_database(self, |database| database.define(self, &ty.parse()?, None))
    }

    fn query(&self, sql: &str, params: &[Value]) -> Result<Rows> {
        with_database(self, |database| database.query(self, sql, params))
    }

    fn query_after(&self, sql: &str, params: &[Value], after: &str, timeout: Duration) -> Result<Rows> {
        let started = Instant::now();
        let left = || timeout.saturating_sub(started.elapsed());
        let (mut watch, mut is_first) = (Watch::default(), true);
        loop {
            let cursor = self.event_cursor();
            let run_started = Instant::now();
            // After a time-out it runs once more, since a result can depend on the clock.
            let is_last = left().is_zero();
            if is_last {
                watch = Watch::default();
            }
            let statement_took =
                match with_database(self, |database| database.query_again(self, (sql, params), &mut watch))? {
                    Some((rows, _)) if rows.next != after || is_last => return Ok(rows),
                    answer => answer.map(|(_, took)| took).unwrap_or_default(),
                };
            let run_took = run_started.elapsed().min(statement_took + USUAL_CATCH_UP);
            // The first run has only confirmed what the app has.
            let rested_at =
                Instant::now() + if std::mem::take(&mut is_first) { Duration::ZERO } else { REST_RATIO * run_took };
            match self.events(cursor, left()) {
                Ok(_) | Err(Error::EventsMissed) => {}
                Err(error) => return Err(error),
            }
            self.pause(rested_at.saturating_duration_since(Instant::now()).min(left()))?;
        }
    }
}

/// Leaving the space closes its database, and so does closing the device. The error says which of the two it was.
fn with_database<T>(space: &Space, work: impl FnOnce(&Database) -> Result<T>) -> Result<T> {
    match work(&*space.derived(Database::new)?) {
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
        let mut watch = Watch::default();
        let mut runs = || with_database(&space, |it| it.query_again(&space, (sql, &[]), &mut watch)).unwrap().is_some();
        assert!(runs());
        save("note");
        assert!(!runs());
        save("order");
        assert!(runs() && !runs());
    }
}
