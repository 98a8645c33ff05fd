//! A connection that runs an app's queries. It can only read the tables, and stops at the limits of time and size.

use std::{
    collections::BTreeSet,
    io::{self, BufWriter},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use instep_device::{Error, is_cancelled};
use rusqlite::{
    Connection, ErrorCode, OpenFlags, Statement,
    config::DbConfig,
    hooks::{AuthAction, AuthContext, Authorization},
    limits::Limit,
    params_from_iter,
    types::{Value as Cell, ValueRef},
};
use serde::Serialize;
use serde_json::Value;
use web_time::Instant;

use crate::{
    connection::{self, Budget, Exceeded},
    error::{Failure, Result},
    schema::quoted,
    state::Names,
    writer::STEPS_PER_LOOK,
};

/// How long one query may run.
pub const QUERY_TIME: Duration = Duration::from_secs(10);
/// The memory that one result may take: its text, and 32 bytes for each cell.
pub const RESULT_BYTES: usize = 256 << 20;

/// The memory that compiling one query may take. A list of 100,000 ids takes about a tenth of it.
const COMPILING_BYTES: usize = 256 << 20;

/// Enough for the deepest expression, subquery, JSON value and search that SQLite accepts.
const LEAST_STACK_BYTES: usize = 4 << 20;
/// It limits expressions and subqueries to 1,000 levels each, but walks a statement before it limits the two together.
const DEEPEST: usize = 1_000_000;
/// A level of that walk takes at least one byte of the statement.
const STACK_BYTES_PER_LEVEL: usize = 256;

/// The pragmas that only describe. Full-text search uses the first itself, and reading the database's state the second.
const PRAGMAS: [&str; 6] = ["data_version", "user_version", "table_info", "table_xinfo", "table_list", "index_list"];

/// A query's result.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Rows {
    /// The columns' names.
    pub columns: Vec<String>,
    /// Each cell is null, a number or text. JSON comes as text, and a blob as hex digits.
    pub rows: Vec<Vec<Value>>,
    /// False while an object of a table that the query reads is pending, or the device has not yet listed the whole space.
    pub complete: bool,
    /// Stands for this result in [`Sql::query_after`](crate::Sql::query_after), also after a restart.
    pub next: String,
}

/// How a compiled statement names what it reads.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// A table or an index, by its root page.
    Tree(i64),
    /// A search table, by its handle in this connection.
    Virtual(String),
}

pub(crate) struct Reader {
    connection: Connection,
    is_closed: Arc<AtomicBool>,
    /// That of the query which it has begun last.
    deadline: Instant,
}

impl Reader {
    pub fn open(file: &Path, is_closed: Arc<AtomicBool>) -> Result<Self> {
        let mut connection = connection::open(file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, RESULT_BYTES as i32)?;
        // Otherwise a misspelt "column" is taken for text.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        connection.authorizer(Some(|context: AuthContext<'_>| match context.action {
            AuthAction::Pragma { pragma_name, .. } if PRAGMAS.contains(&pragma_name) => Authorization::Allow,
            // It takes a pointer from a parameter.
            AuthAction::Function { function_name } if function_name.eq_ignore_ascii_case("fts3_tokenizer") => {
                Authorization::Deny
            }
            // SQLite counts these as reading, but they open other files or outlast the statement.
            AuthAction::Pragma { .. }
            | AuthAction::Attach { .. }
            | AuthAction::Detach { .. }
            | AuthAction::Transaction { .. }
            | AuthAction::Savepoint { .. }
            | AuthAction::Unknown { .. } => Authorization::Deny,
            _ => Authorization::Allow,
        }))?;
        Ok(Self { connection, is_closed, deadline: Instant::now() })
    }

    /// Runs `read`, to which the database stays as it is now.
    pub fn on_snapshot<T>(&mut self, read: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + QUERY_TIME;
        self.deadline = deadline;
        let is_closed = self.is_closed.clone();
        let must_stop = move || is_closed.load(Relaxed) || is_cancelled() || Instant::now() > deadline;
        self.connection.progress_handler(STEPS_PER_LOOK, Some(must_stop))?;
        let mut statement = self.connection.prepare_cached("SELECT 1 FROM sqlite_schema")?;
        // A snapshot lasts while any statement is unfinished.
        let mut unfinished = statement.raw_query();
        unfinished.next()?;
        read(self)
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    fn prepare(&self, sql: &str) -> Result<Statement<'_>> {
        if sql.contains('\0') {
            return Err(Error::Invalid("SQL cannot have a NUL character: pass such text as a parameter".into()).into());
        }
        let budget = Budget { bytes: COMPILING_BYTES, deadline: self.deadline };
        let (statement, exceeded) = budget.spend_on(|| self.connection.prepare(sql));
        let statement = statement.map_err(|error| match exceeded {
            Some(Exceeded::Memory) => too_large_to_compile(),
            Some(Exceeded::Time) => stopped(),
            None => explain(error),
        })?;
        if !statement.readonly() || statement.column_count() == 0 { Err(not_a_read()) } else { Ok(statement) }
    }

    /// Call this [on a snapshot](Self::on_snapshot). `complete` goes into the result.
    pub fn query(&self, sql: &str, params: &[Value], complete: bool) -> Result<Rows> {
        let mut statement = self.prepare(sql)?;
        let columns = Vec::from_iter(statement.column_names().map(String::from));
        let mut found = statement.query(params_from_iter(params.iter().map(cell_of))).map_err(explain)?;
        let mut rows = Vec::new();
        let mut bytes = 0;
        while let Some(cells) = found.next().map_err(explain)? {
            let mut row = Vec::with_capacity(columns.len());
            for column in 0..columns.len() {
                let value = value_of(cells.get_ref(column)?)?;
                bytes += size_of::<Value>() + value.as_str().map_or(0, str::len);
                if bytes > RESULT_BYTES {
                    let limit = RESULT_BYTES >> 20;
                    return Err(Error::TooLarge(format!("the result is over {limit} MiB: add a LIMIT")).into());
                }
                row.push(value);
            }
            rows.push(row);
        }
        let next = fingerprint(&(&columns, &rows, complete))?;
        Ok(Rows { columns, rows, complete, next })
    }

    /// The tables that a query reads. It goes by the program, since an authorizer is not told of one that is only joined by `USING` or `NATURAL`.
    /// An `EXPLAIN` counts as reading all, so that it shows the indexes which its query would get.
    pub fn tables_read(&self, sql: &str) -> Result<Names> {
        let mut names = Names::new();
        let is_explain = self.prepare(sql)?.is_explain() != 0;
        let read =
            if is_explain { BTreeSet::new() } else { self.sources_of(sql.trim_start_matches([';', ' ', '\n']))? };
        let parts = "SELECT tbl_name, rootpage FROM sqlite_schema WHERE type IN ('table', 'index')";
        let mut parts = self.connection.prepare_cached(parts)?;
        let mut parts = parts.raw_query();
        while let Some(part) = parts.next()? {
            let table: String = part.get(0)?;
            let is_read = match part.get(1)? {
                0 => !self.sources_of(&format!("SELECT 1 FROM {}", quoted(&table)))?.is_disjoint(&read),
                page => read.contains(&Source::Tree(page)),
            };
            names.extend((is_read || is_explain).then_some(table));
        }
        Ok(names)
    }

    fn sources_of(&self, sql: &str) -> Result<BTreeSet<Source>> {
        let mut program = self.connection.prepare(&format!("EXPLAIN {sql}"))?;
        let (mut steps, mut sources) = (program.raw_query(), BTreeSet::new());
        while let Some(step) = steps.next()? {
            match step.get::<_, String>("opcode")?.as_str() {
                "OpenRead" | "ReopenIdx" => sources.insert(Source::Tree(step.get("p2")?)),
                "VOpen" => sources.insert(Source::Virtual(step.get("p4")?)),
                _ => continue,
            };
        }
        Ok(sources)
    }
}

/// SQLite recurses as deep as a statement nests, and an app's thread may have little stack.
pub(crate) fn with_stack_for<T>(sql: &str, run: impl FnOnce() -> T) -> T {
    let bytes = LEAST_STACK_BYTES + sql.len().min(DEEPEST) * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(bytes, bytes, run)
}

fn fingerprint(result: &impl Serialize) -> io::Result<String> {
    let mut hasher = BufWriter::new(blake3::Hasher::new());
    serde_json::to_writer(&mut hasher, result)?;
    Ok(hasher.into_inner()?.finalize().to_hex()[..32].to_owned())
}

fn not_a_read() -> Failure {
    Error::Invalid("a query is one statement that only reads, such as SELECT: write to the objects instead".into())
        .into()
}

fn stopped() -> Failure {
    Error::Invalid(format!("the query was stopped after {QUERY_TIME:?}: it may never end, or lack an index")).into()
}

fn too_large_to_compile() -> Failure {
    let (limit, advice) =
        (COMPILING_BYTES >> 20, "write its `WITH` tables `AS MATERIALIZED`, or pass long lists as JSON");
    Error::TooLarge(format!("the query takes over {limit} MiB to compile: {advice}")).into()
}

fn explain(error: rusqlite::Error) -> Failure {
    match error.sqlite_error_code() {
        None if error == rusqlite::Error::Empty => not_a_read(),
        Some(ErrorCode::AuthorizationForStatementDenied | ErrorCode::ReadOnly) => not_a_read(),
        Some(ErrorCode::OperationInterrupted) => stopped(),
        // A reader writes only what it sorts, so the database is not at fault.
        _ => match error.into() {
            Failure::NoRoom => Error::StorageFull.into(),
            failure => failure,
        },
    }
}

fn cell_of(value: &Value) -> Cell {
    match value {
        Value::Null => Cell::Null,
        Value::Bool(truth) => Cell::from(*truth),
        Value::Number(number) => number.as_i64().map_or_else(|| Cell::from(number.as_f64()), Cell::Integer),
        Value::String(text) => Cell::Text(text.clone()),
        Value::Array(_) | Value::Object(_) => Cell::Text(value.to_string()),
    }
}

fn value_of(cell: ValueRef<'_>) -> Result<Value> {
    let unfit = |what| Failure::from(Error::Invalid(format!("the result has {what}, which JSON cannot hold")));
    Ok(match cell {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => number.into(),
        ValueRef::Real(number) => {
            serde_json::Number::from_f64(number).ok_or_else(|| unfit("an infinite number"))?.into()
        }
        ValueRef::Text(text) => str::from_utf8(text).map_err(|_| unfit("text that is not UTF-8"))?.into(),
        ValueRef::Blob(bytes) => hex::encode(bytes).into(),
    })
}
