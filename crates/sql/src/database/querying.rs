//! Running a query on rows that are current, without waiting for tables that it does not read.

use std::{collections::BTreeSet, sync::MutexGuard, time::Duration};

use instep_device::{Error, Space};
use instep_model::TypeName;
use serde_json::Value;
use web_time::Instant;

use super::{Connections, Database, FILE, locked};
use crate::{
    Rows,
    error::{Failure, Result},
    reader::{Reader, with_stack_for},
    rows::saved_since,
    shortage::Shortage,
    state::{Spellings, State},
    writer::{Edition, Editions, Writer},
};

/// Each holds up to 2 MB of pages.
const IDLE_READERS: usize = 2;
/// With more changed objects than this to look through, a query leaves that to the writer.
const CHANGES_BESIDE: usize = 8192;

/// What the last result of a waiting query was made from.
#[derive(Default)]
pub(crate) struct Watch(Option<Basis>);

#[derive(PartialEq)]
struct Basis {
    types: BTreeSet<TypeName>,
    edition: Edition,
    is_complete: bool,
}

#[derive(Clone, Copy)]
struct Question<'a> {
    space: &'a Space,
    sql: &'a str,
    params: &'a [Value],
    watch: Option<&'a Watch>,
}

enum Outcome {
    /// With the time that the statement itself has taken.
    Answer(Rows, Duration, Watch),
    Unchanged,
    /// The tables of these types have to be finished first.
    Needs(BTreeSet<TypeName>),
    /// It is the first to use these spellings of its tables' indexes.
    Spells(Spellings),
}

impl Database {
    pub async fn query(&self, space: &Space, sql: &str, params: &[Value]) -> instep_device::Result<Rows> {
        let (rows, ..) = self.ask(Question { space, sql, params, watch: None }).await?.expect("it has no last result");
        Ok(rows)
    }

    /// The result, and how long the statement itself has taken. `None` if no table that it reads has changed since the last.
    pub async fn query_again(
        &self,
        space: &Space,
        (sql, params): (&str, &[Value]),
        watch: &mut Watch,
    ) -> instep_device::Result<Option<(Rows, Duration)>> {
        let answer = self.ask(Question { space, sql, params, watch: Some(watch) }).await?;
        Ok(answer.map(|(rows, took, next)| {
            *watch = next;
            (rows, took)
        }))
    }

    async fn ask(&self, question: Question<'_>) -> instep_device::Result<Option<(Rows, Duration, Watch)>> {
        let is_short = locked(&self.shortage).as_ref().is_some_and(|shortage| shortage.lasts(self.parent()));
        if is_short && !instep_disk::exists(&self.folder.join(FILE)) {
            return Err(Error::StorageFull);
        }
        // That call sees to the log, which is long while an index is made.
        if !self.is_defining() {
            self.limit_log()?;
        }
        // Changing rows takes room beside the old ones. A new database does not, so it may fit where that has not.
        for _ in 0..2 {
            match self.answer(question).await {
                Err(Failure::NoRoom) => self.discard()?,
                outcome => {
                    *locked(&self.shortage) = None;
                    return Ok(outcome?);
                }
            }
        }
        let mut shortage = locked(&self.shortage);
        *shortage = Some(Shortage::following(shortage.take(), self.parent()));
        Err(Error::StorageFull)
    }

    async fn answer(&self, question: Question<'_>) -> Result<Option<(Rows, Duration, Watch)>> {
        let mut needed = BTreeSet::new();
        loop {
            match self.mending(|connections| self.try_to_answer(connections, question, &needed))? {
                Outcome::Answer(rows, took, watch) => return Ok(Some((rows, took, watch))),
                Outcome::Unchanged => return Ok(None),
                Outcome::Needs(types) => needed.extend(types),
                Outcome::Spells(spellings) => {
                    let _defining = self.definers.clone();
                    needed.extend(spellings.keys().cloned());
                    self.write(|writer| {
                        writer.add_spellings(&spellings);
                        Ok(())
                    })?;
                    self.finish(question.space, &needed).await?;
                }
            }
            self.finish(question.space, &needed).await?;
        }
    }

    fn try_to_answer(
        &self,
        connections: &Connections,
        question: Question<'_>,
        needed: &BTreeSet<TypeName>,
    ) -> Result<Outcome> {
        let mut guard = match connections.writer.try_lock() {
            Some(guard) => guard,
            None => {
                match self.may_go_beside(question).then(|| self.read(connections, |reader| beside(reader, question))) {
                    Some(Ok(Some(outcome))) => return outcome,
                    // The last commit may lack a table, or be damaged. The writer will tell.
                    _ => connections.writer.lock(),
                }
            }
        };
        let writer = self.writer(&mut guard)?;
        let incomplete = writer.catch_up(question.space, needed)?;
        if let Some(Watch(Some(last))) = question.watch
            && *last == Basis::of(writer.editions(), last.types.clone(), &incomplete)
        {
            return Ok(Outcome::Unchanged);
        }
        // Another call's commits can have half of a batch, so the reader takes its snapshot before there is one.
        self.read(connections, |reader| self.behind(guard, reader, question, &incomplete))
    }

    /// Making one index cannot be split into steps. A waiting query has no hurry, and would have to run at each event.
    fn may_go_beside(&self, question: Question<'_>) -> bool {
        self.is_defining() && question.watch.is_none()
    }

    /// Answers on the snapshot of a writer that has just caught up.
    fn behind(
        &self,
        guard: MutexGuard<'_, Option<Writer>>,
        reader: &Reader,
        question: Question<'_>,
        incomplete: &BTreeSet<TypeName>,
    ) -> Result<Outcome> {
        let writer = guard.as_ref().expect("it has caught up");
        let state = writer.state();
        let mut spellings = state.new_spellings_in(question.sql);
        let is_ready = spellings.is_empty() && state.tables.keys().all(|ty| state.is_done(ty));
        if question.watch.is_none() && incomplete.is_empty() && is_ready {
            drop(guard);
            return run(reader, question, true, None);
        }
        let (state, editions) = (state.clone(), writer.editions().clone());
        drop(guard);
        let names = with_stack_for(question.sql, || reader.tables_read(question.sql))?;
        let types = state.types_of(&names);
        // It does without the indexes that another call is making.
        if !state.has_filled(&names) || !self.is_defining() && !types.iter().all(|ty| state.is_done(ty)) {
            return Ok(Outcome::Needs(types));
        }
        spellings.retain(|ty, _| types.contains(ty));
        if !spellings.is_empty() && !self.is_defining() {
            return Ok(Outcome::Spells(spellings));
        }
        let basis = Basis::of(&editions, types, incomplete);
        run(reader, question, basis.is_complete, Some(basis))
    }

    fn read<T>(&self, connections: &Connections, read: impl FnOnce(&Reader) -> Result<T>) -> Result<T> {
        let idle = locked(&connections.readers).pop();
        let mut reader = idle.map_or_else(|| Reader::open(&self.folder.join(FILE), self.is_closed.clone()), Ok)?;
        let outcome = reader.on_snapshot(read);
        let mut readers = locked(&connections.readers);
        if readers.len() < IDLE_READERS {
            readers.push(reader);
        }
        outcome
    }
}

impl Basis {
    fn of(editions: &Editions, types: BTreeSet<TypeName>, incomplete: &BTreeSet<TypeName>) -> Self {
        Self { edition: editions.of(&types), is_complete: types.is_disjoint(incomplete), types }
    }
}

/// Answers without the writer, if the last commit has the tables that the query reads as they should be now.
fn beside(reader: &Reader, question: Question<'_>) -> Result<Option<Result<Outcome>>> {
    let (Question { space, sql, .. }, state) = (question, State::read(reader.connection())?);
    let names = with_stack_for(sql, || reader.tables_read(sql))?;
    let types = state.types_of(&names);
    let Some(cursor) = state.cursor.as_ref().filter(|_| state.has_filled(&names)) else {
        return Ok(None);
    };
    let status = space.read_whole(|| -> Result<_> {
        let (status, (changed, _)) = (space.status()?, space.changed(Some(cursor), CHANGES_BESIDE)?);
        let mut is_current = changed.len() < CHANGES_BESIDE && !changed.iter().any(|object| types.contains(&object.ty));
        for ty in &types {
            is_current &= saved_since(reader.connection(), space, ty)?.is_empty();
        }
        Ok(is_current.then_some(status))
    })?;
    Ok(status.map(|status| run(reader, question, types.is_disjoint(&state.incomplete(&status)), None)))
}

fn run(
    reader: &Reader,
    Question { sql, params, .. }: Question<'_>,
    is_complete: bool,
    basis: Option<Basis>,
) -> Result<Outcome> {
    let began = Instant::now();
    let rows = with_stack_for(sql, || reader.query(sql, params, is_complete))?;
    Ok(Outcome::Answer(rows, began.elapsed(), Watch(basis)))
}

#[test]
fn a_query_waits_for_the_making_of_an_index_only_if_its_own_tables_have_changed() {
    use instep_device::{Content, Device, Options, Selection, SpaceId};

    use crate::Sql;
    let (cluster, folder) = (instep_server::testing::TestCluster::start(3), tempfile::tempdir().unwrap());
    Device::init(&folder, cluster.folder().cluster_file()).unwrap();
    let device = Device::open_with(&folder, Options { offline: true, ..Options::default() }).unwrap();
    let space = device.join(SpaceId([1; 32]), Selection::All).unwrap();
    let create = |ty| space.create(ty, Content::json(&serde_json::json!({}))).unwrap();
    for ty in ["note", "order"] {
        create(ty);
        space.keep_table(ty, &crate::Table::default()).unwrap();
    }
    let count = |ty: &str| space.query(&format!("SELECT count(*) FROM '{ty}'"), &[]).unwrap().rows[0][0].clone();
    count("note");
    create("order");

    let database = space.derived(Database::new).unwrap();
    let (_defining, connections) = (database.definers.clone(), database.connections.read().unwrap());
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let making = connections.writer.lock();
        scope.spawn(|| ["note", "order"].map(|ty| tell.send(count(ty))));
        assert_eq!(told.recv_timeout(Duration::from_secs(120)), Ok(1.into()));
        assert!(told.recv_timeout(Duration::from_millis(200)).is_err(), "the last commit lacks an order");
        drop(making);
        assert_eq!(told.recv(), Ok(2.into()));
    });
}
