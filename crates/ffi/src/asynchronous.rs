//! Calls that suspend: coroutines in Kotlin and Python, and async functions in Swift. Cancelling one ends it at once.
//!
//! None of them does any work on the caller's thread, and no wait holds a thread. Waits have no time-out, since each language has its own.

use std::{
    collections::HashMap,
    process,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use instep_device::{Background, ChangedQuery};
use instep_sql::LiveQuery;

use crate::{
    ChangePage, ChangedPage, Content, Device, EntryPage, EventPage, FeedPage, ObjectPage, ObjectView, PayloadReader,
    PutRow, QueryResult, RefusedPage, Space, State, Status, Synced, UnsavedPage, Write, Written, error::Result,
    space::parse, tables::parameters,
};

const FOR_EVER: Duration = Duration::MAX;

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// One for the process. A fork has none of its parent's threads, so it gets another.
fn background() -> Result<Background> {
    static CURRENT: Mutex<Option<(u32, Background)>> = Mutex::new(None);
    let mut current = locked(&CURRENT);
    std::mem::forget(current.take_if(|(owner, _)| *owner != process::id()));
    Ok(match &*current {
        Some((_, background)) => background.clone(),
        None => current.insert((process::id(), Background::new()?)).1.clone(),
    })
}

/// Call it before the language's runtime shuts down, so that no thread calls into that. Suspended calls then never resume, and
/// further ones fail. The Python package does so by itself.
#[uniffi::export]
pub fn stop_resuming_calls() {
    background().iter().for_each(Background::fall_silent);
}

/// A space whose calls suspend. Each does what the one of its name does in `Space`.
///
/// A write that is cancelled is either absent, or whole and saved like any other. It never lands after a later one.
#[derive(uniffi::Object)]
pub struct AsyncSpace(Arc<Space>);

#[uniffi::export]
impl Space {
    /// The same space, with calls that suspend and can be cancelled.
    pub fn asynchronous(self: Arc<Self>) -> AsyncSpace {
        AsyncSpace(self)
    }
}

impl AsyncSpace {
    async fn work<T: Send + 'static>(&self, call: impl FnOnce(&Space) -> Result<T> + Send + 'static) -> Result<T> {
        let space = self.0.clone();
        background()?.work(async move || Ok(call(&space))).await?
    }

    async fn wait<T: Send + 'static>(
        &self,
        call: impl AsyncFnOnce(&instep_device::Space) -> instep_device::Result<T> + Send + 'static,
    ) -> Result<T> {
        let space = self.0.0.clone();
        Ok(background()?.wait(async move || call(&space).await).await?)
    }
}

#[uniffi::export]
#[allow(missing_docs, reason = "`Space` has them")]
impl AsyncSpace {
    pub async fn wait_saved(&self, written: Written) -> Result<()> {
        let written = written.into_device()?;
        self.wait(async move |space| space.futures().wait_saved(&written, FOR_EVER).await).await
    }

    pub async fn sync(&self) -> Result<Synced> {
        self.wait(async |space| space.futures().sync(FOR_EVER).await).await?;
        let synced = self.work(|space| Ok(instep_device::Synced::of(&space.0)?)).await?;
        Ok(Synced { refused: synced.refused.into_iter().map(Into::into).collect() })
    }

    pub async fn fetch(&self, id: String) -> Result<ObjectView> {
        let id = id.parse()?;
        Ok(self.wait(async move |space| space.futures().fetch(id, FOR_EVER).await).await?.into())
    }

    pub async fn pin(&self, id: String) -> Result<()> {
        let id = id.parse()?;
        self.wait(async move |space| space.futures().pin(id).await).await
    }

    pub fn event_cursor(&self) -> String {
        self.0.event_cursor()
    }

    pub async fn events(&self, cursor: String) -> Result<EventPage> {
        let cursor = cursor.parse()?;
        Ok(EventPage::new(cursor, self.wait(async move |space| space.next_events(cursor, FOR_EVER).await).await?))
    }

    /// A query that gives its result, and then each one that differs from the last.
    #[uniffi::method(default(params = "[]"))]
    pub fn live_query(&self, sql: String, params: String) -> Result<LiveResults> {
        Ok(LiveResults { space: self.0.0.clone(), sql, params: parameters(&params)?, kept: Mutex::default() })
    }

    #[uniffi::method(default(params = "[]"))]
    pub async fn query(&self, sql: String, params: String) -> Result<QueryResult> {
        self.work(move |space| space.query(&sql, &params, None, None)).await
    }

    #[uniffi::method(default(indexes = [], search = []))]
    pub async fn keep_table(&self, type_name: String, indexes: Vec<Vec<String>>, search: Vec<String>) -> Result<()> {
        self.work(move |space| space.keep_table(&type_name, indexes, search)).await
    }

    #[uniffi::method(default(key = None))]
    pub async fn create(&self, type_name: String, content: Content, key: Option<String>) -> Result<Written> {
        self.work(move |space| space.create(&type_name, content, key)).await
    }

    pub async fn edit(&self, shown: ObjectView, content: Content) -> Result<Written> {
        self.work(|space| space.edit(shown, content)).await
    }

    #[uniffi::method(default(parents = None))]
    pub async fn change(&self, id: String, content: Content, parents: Option<Vec<String>>) -> Result<Written> {
        self.work(|space| space.change(id, content, parents)).await
    }

    pub async fn delete(&self, id: String) -> Result<Written> {
        self.work(move |space| space.delete(&id)).await
    }

    pub async fn batch(&self, writes: Vec<Write>) -> Result<Vec<Written>> {
        self.work(|space| space.batch(writes)).await
    }

    #[uniffi::method(default(overwrite = false))]
    pub async fn put_row(&self, type_name: String, name: String, row: Content, overwrite: bool) -> Result<PutRow> {
        self.work(move |space| space.put_row(&type_name, &name, row, overwrite)).await
    }

    #[uniffi::method(default(overwrite = false))]
    pub async fn put_all_named(
        &self,
        type_name: String,
        rows: HashMap<String, Content>,
        overwrite: bool,
    ) -> Result<HashMap<String, PutRow>> {
        self.work(move |space| space.put_all_named(&type_name, rows, overwrite)).await
    }

    pub async fn get(&self, id: String) -> Result<ObjectView> {
        self.work(move |space| space.get(&id)).await
    }

    pub async fn open_bytes(&self, id: String) -> Result<Option<Arc<PayloadReader>>> {
        self.work(move |space| space.open_bytes(&id)).await
    }

    pub async fn unpin(&self, id: String) -> Result<()> {
        self.work(move |space| space.unpin(&id)).await
    }

    #[uniffi::method(default(type_name = None, state = None, after = None, limit = 1000))]
    pub async fn list_objects(
        &self,
        type_name: Option<String>,
        state: Option<State>,
        after: Option<String>,
        limit: u32,
    ) -> Result<EntryPage> {
        self.work(move |space| space.list_objects(type_name, state, after, limit)).await
    }

    #[uniffi::method(default(type_name = None, after = None, limit = 1000))]
    pub async fn conflicted(&self, type_name: Option<String>, after: Option<String>, limit: u32) -> Result<ObjectPage> {
        self.work(move |space| space.conflicted(type_name, after, limit)).await
    }

    #[uniffi::method(default(after = None, limit = 1000))]
    pub async fn history(&self, id: String, after: Option<String>, limit: u32) -> Result<ChangePage> {
        self.work(move |space| space.history(&id, after, limit)).await
    }

    #[uniffi::method(default(after = None, limit = 1000))]
    pub async fn changed(&self, after: Option<String>, limit: u32) -> Result<ChangedPage> {
        self.work(move |space| space.changed(after, limit)).await
    }

    #[uniffi::method(default(after = None, limit = 1000))]
    pub async fn unsaved(&self, after: Option<String>, limit: u32) -> Result<UnsavedPage> {
        self.work(move |space| space.unsaved(after, limit)).await
    }

    #[uniffi::method(default(after = None, limit = 1000))]
    pub async fn refused(&self, after: Option<String>, limit: u32) -> Result<RefusedPage> {
        self.work(move |space| space.refused(after, limit)).await
    }

    pub async fn retry_refused(&self) -> Result<()> {
        self.work(Space::retry_refused).await
    }

    pub async fn discard_refused(&self, change: String) -> Result<()> {
        self.work(move |space| space.discard_refused(&change)).await
    }

    pub async fn status(&self) -> Result<Status> {
        self.work(Space::status).await
    }
}

/// The results of a live query, for one reader.
#[derive(uniffi::Object)]
pub struct LiveResults {
    space: instep_device::Space,
    sql: String,
    params: Vec<serde_json::Value>,
    /// The query as the last call has left it, with the `next` of its result.
    kept: Mutex<Option<(LiveQuery, String)>>,
}

#[uniffi::export]
impl LiveResults {
    /// The result, once it differs from the one whose `next` is `after`. So a call that is cancelled loses none.
    #[uniffi::method(default(after = None))]
    pub async fn next(&self, after: Option<String>) -> Result<QueryResult> {
        let query = match locked(&self.kept).take() {
            Some((query, last)) if Some(&last) == after.as_ref() => query,
            _ => LiveQuery::new(self.space.clone(), self.sql.clone(), self.params.clone(), after),
        };
        let runs = background()?;
        let (query, rows) = background()?.wait(async move || query.next(FOR_EVER, Some(&runs)).await).await?;
        *locked(&self.kept) = Some((query, rows.next.clone()));
        Ok(rows.into())
    }
}

#[uniffi::export]
impl Device {
    /// `changed`, which suspends until there is something to return.
    #[uniffi::method(default(after = None, type_name = None, values = false, limit = 1000))]
    pub async fn next_changed(
        &self,
        after: Option<String>,
        type_name: Option<String>,
        values: bool,
        limit: u32,
    ) -> Result<FeedPage> {
        let (device, after, ty) = (self.0.clone(), parse(after)?, parse(type_name)?);
        let query = ChangedQuery { after, ty, with_values: values, limit: limit as usize, timeout: FOR_EVER };
        let reads = background()?;
        Ok(background()?.wait(async move || device.next_changed(&query, Some(&reads)).await).await?.into())
    }
}
