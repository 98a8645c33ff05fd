//! Reading and writing one space.

use std::{
    collections::HashMap,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use instep_model::{ChangeId, Digest, Heads, Selection, SpaceId, TreeId, TypeName};
use instep_replica::{Filter, Renewal, Replica, SaveState, Target};

use crate::{
    ChangeInfo, Changed, ChangedCursor, Content, Entry, Error, Event, EventCursor, Inquiry, Object, Page,
    PayloadReader, Query, RefusedChange, Result, State, Status, SyncId, UnsavedChange, Write, Written,
    batch::{Batch, Closed, wall_clock_ms},
    driver::{Driver, Effect, Topic},
};

/// The most objects listed under one hold of the lock.
const LIST_STEP: usize = 1024;
/// How often a `sync` looks whether it is still wanted, and a `wait_saved` whether a node can still answer.
const WANTED_POLL: Duration = Duration::from_secs(1);
/// How long a `pin` waits to hear whether an unknown object exists.
const PIN_PATIENCE: Duration = Duration::from_secs(10);
/// The most that are looked up.
const LOOK_UP_STEP: usize = 128;

/// The selection of these types, whose backlogs come in this order. With none, a device keeps heads alone; [`Selection::All`] keeps everything.
pub fn types(names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Selection> {
    names.into_iter().map(|name| Ok(TypeName::new(name.as_ref())?)).collect()
}

/// A space that a device has joined. Cheap to clone.
#[derive(Clone)]
pub struct Space {
    pub(crate) driver: Arc<Driver>,
    id: SpaceId,
}

impl fmt::Debug for Space {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Space({:?})", self.id)
    }
}

/// # Choosing what to keep
impl Space {
    pub(crate) fn new(driver: Arc<Driver>, id: SpaceId) -> Self {
        Self { driver, id }
    }

    /// The space's id.
    pub fn id(&self) -> SpaceId {
        self.id
    }

    /// Changes the selection. Durable on return; works offline. No type is on demand afterwards.
    pub fn select(&self, types: Selection) -> Result<()> {
        self.driver.set(Some(self.id), |replica, now| replica.select(self.id, types, now))
    }

    /// [`Space::select`], with further types that are selected object by object. The device can create objects of those. It
    /// holds, and may change, the ones that are pinned or whose writes are still on their way. The rest are skipped.
    pub fn select_with_on_demand(&self, types: Selection, on_demand: &[impl AsRef<str>]) -> Result<()> {
        let on_demand = on_demand.iter().map(|name| TypeName::new(name.as_ref())).collect::<Result<_, _>>()?;
        self.driver.set(Some(self.id), |replica, now| replica.select_with_on_demand(self.id, types, on_demand, now))
    }

    /// Forgets the space, and frees its disk. Durable on return; works offline. The device stays a member, and can join
    /// again. Fails with [`Error::UnsavedWrites`] while there are unsaved or refused changes.
    pub fn leave(&self) -> Result<()> {
        let freed = self.driver.commit(Effect::Change, Some(self.id), |core, now| {
            let commit = core.replica.leave(self.id, now)?;
            core.waiters.forget_space(self.id);
            Ok((commit, core.waiters.begin(Topic::Left(self.id))))
        })?;
        if let Err(error) = self.driver.derivations.remove(self.id) {
            tracing::warn!(%error, "the tables of a space that was left stay until the next opening");
        }
        match self.driver.finish(freed, Duration::MAX) {
            // The space is left, and the next opening frees the rest.
            Err(Error::Closed) => Ok(()),
            outcome => outcome,
        }
    }

    /// Keeps one object of a skipped type, and keeps it current. It is read-only unless its type is on demand.
    ///
    /// If the device does not know the object, it first asks a node, for up to 10 s. So [`Error::NotFound`] means that it
    /// was not saved before the call, and [`Error::NotHeld`] that no node could be asked.
    pub fn pin(&self, object: TreeId) -> Result<()> {
        let pin = || self.driver.set(Some(self.id), |replica, now| replica.pin(self.id, object, true, now));
        match pin() {
            Err(Error::NotFound(_) | Error::NotHeld(_)) => {
                self.inquire(object, PIN_PATIENCE)?.find(Duration::MAX)?;
                pin()
            }
            outcome => outcome,
        }
    }

    /// Stops keeping a pinned object.
    pub fn unpin(&self, object: TreeId) -> Result<()> {
        self.driver.set(Some(self.id), |replica, now| replica.pin(self.id, object, false, now))
    }

    /// Gets an object ahead of all other content, and waits until it has all that was saved before the call. One that keeps
    /// changing can come as pending.
    /// One of a skipped type is pinned, also after a time-out.
    ///
    /// If no node can be reached, an object that is present comes as it is held, with [`Object::unchecked`] set. One that
    /// the device does not know is then [`Error::NotHeld`].
    pub fn fetch(&self, object: TreeId, timeout: Duration) -> Result<Object> {
        self.inquire(object, timeout)?.fetch(Duration::MAX)
    }

    /// Begins [`Space::fetch`], or a part of it, for a server.
    #[doc(hidden)]
    pub fn inquire(&self, object: TreeId, timeout: Duration) -> Result<Inquiry> {
        Inquiry::begin(self.driver.clone(), self.id, object, timeout)
    }
}

/// # Writing
impl Space {
    /// Starts an object. Like every write, it is fsynced on return, and saved in the background.
    pub fn create(&self, ty: &str, content: Content<'_>) -> Result<Written> {
        self.write(Write::create(ty.parse()?, content))
    }

    /// [`Space::create`], safe to repeat: if `key` has already created an object of this type on this device, it gives
    /// that first change again, and writes nothing. Fails with [`Error::KeyReused`] if the payloads differ, and
    /// with [`Error::Refused`] while that change is on the refused list. Patches are compared as values.
    ///
    /// A folder that is restored from a copy may not know the key. It then writes a *repeat*: another change of the same
    /// object, which alters nothing.
    pub fn create_keyed(&self, ty: &str, key: &str, content: Content<'_>) -> Result<Written> {
        let batch = self.stage(Some(key), [Write::create(ty.parse()?, content)])?;
        self.driver.write(self.id, |replica, now| batch.commit_one(replica, now))
    }

    /// Changes an object, on top of the heads that the device holds.
    pub fn change(&self, object: TreeId, content: Content<'_>) -> Result<Written> {
        self.write(Write::change(object, content))
    }

    /// Deletes an object, by writing a tombstone. Any later write to it fails with [`Error::Deleted`].
    pub fn delete(&self, object: TreeId) -> Result<Written> {
        self.change(object, Content::tombstone())
    }

    /// Makes any write. Writes from several threads share an fsync.
    pub fn write(&self, write: Write<'_>) -> Result<Written> {
        Ok(self.batch([write])?.remove(0))
    }

    /// Makes all of the writes or none, and waits for one fsync. The cluster, too, saves or refuses them together, up to
    /// 32,768 changes and 64 MiB besides large payloads. A longer write is saved as several such batches.
    ///
    /// Any number of new objects is stored a slice at a time, unseen. Other calls wait while changes to existing objects
    /// are stored, so keep those to some dozens where reads must stay quick.
    pub fn batch<'a>(&self, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Vec<Written>> {
        let batch = self.stage(None, writes)?;
        self.driver.write(self.id, |replica, now| batch.commit(replica, now))
    }

    /// [`Space::batch`], safe to repeat. The last write starts an object, and has the `key` as in
    /// [`Space::create_keyed`]. A known repeat writes and lists nothing. If any write differs, it is [`Error::KeyReused`].
    #[doc(hidden)]
    pub fn batch_keyed(&self, key: &str, writes: Vec<Write<'_>>) -> Result<Vec<Written>> {
        let batch = self.stage(Some(key), writes)?;
        self.driver.write(self.id, |replica, now| batch.commit(replica, now))
    }

    /// Makes a write without waiting for its fsync. Unless this fails, `on_durable` is told how that went, under the
    /// rules of an [`Observer`](crate::Observer), before the change can be reported as saved.
    pub fn submit(
        &self,
        write: Write<'_>,
        on_durable: impl FnOnce(Result<&Written>) + Send + 'static,
    ) -> Result<Written> {
        let batch = self.stage(None, [write])?;
        self.driver.update_for_app(self.id, |core, now| {
            let (commit, mut written) = batch.commit(&mut core.replica, now)?;
            let told = written[0].clone();
            core.when_durable(commit, Effect::Change, Box::new(move |outcome| on_durable(outcome.map(|()| &told))));
            Ok(written.remove(0))
        })
    }

    /// Does all for a batch but its commit.
    pub(crate) fn stage<'a>(&self, key: Option<&str>, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Closed> {
        // Staging writes to the folder, which may be another opening's once this device has closed.
        self.driver.ensure_writable()?;
        // That opening clears away this one's drafts, which is no fault of the disk.
        let closed = self.stage_each(key, writes).and_then(Batch::close);
        closed.map_err(|error| self.driver.ensure_writable().err().unwrap_or(error))
    }

    fn stage_each<'a>(&self, key: Option<&str>, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Batch<'_>> {
        let (mut batch, mut status, mut keyed) = (Batch::new(&self.driver, self.id), None, Vec::new());
        for write in writes {
            // Better to refuse now than after gigabytes have been copied.
            let streamed = match write.streams_to() {
                Some(Target::Create(ty)) => Some((ty.clone(), false)),
                Some(Target::Append { object, .. }) => {
                    Some(self.entry_now(*object).map(|entry| (entry.ty, entry.state == State::Skipped))?)
                }
                Some(Target::After(_)) | None => None,
            };
            if let Some((ty, is_skipped)) = streamed {
                let known = status.take().map_or_else(|| self.status(), Ok)?;
                let Status { types, on_demand, .. } = status.insert(known);
                if is_skipped || !types.contains(&ty) && !on_demand.contains(&ty) {
                    return Err(Error::TypeNotSelected(ty));
                }
            }
            if write.may_be_large() {
                batch.expect_large_payload()?;
            }
            let staged = write.stage(&self.driver.stager)?;
            if staged.contents.iter().any(instep_replica::Content::is_draft) {
                self.driver.ensure_writable()?;
            }
            if key.is_some() {
                keyed.push(staged);
            } else {
                batch.push(staged)?;
            }
        }
        if let Some(key) = key {
            batch.push_keyed(key, keyed)?;
        }
        Ok(batch)
    }

    /// Waits until a change is on two nodes. Fails with [`Error::Refused`] or [`Error::TimedOut`]; after a time-out
    /// the change stays queued. If it is neither queued here nor shown by its object, that is [`Error::NotFound`].
    /// Where the object's history is not here, a node is asked. Unless that has the change, it is [`Error::NotHeld`].
    pub fn wait_saved(&self, written: &Written, timeout: Duration) -> Result<()> {
        let (started, mut called_at) = (Instant::now(), None);
        loop {
            let left = timeout.saturating_sub(started.elapsed());
            let unknown = match self.wait_for_verdict(written, left) {
                Err(unknown @ Error::NotHeld(_)) => unknown,
                outcome => return outcome,
            };
            let asked = self.driver.update(|core, now| {
                let called_at = *called_at.get_or_insert(now);
                let is_asked = !core.is_offline()
                    && core.replica.ask_if_saved(self.id, written.id, written.change, called_at, now)?;
                Ok(is_asked.then(|| core.waiters.begin(Topic::Changed(written.id))))
            });
            let wait = match asked {
                Err(Error::ReadOnly) => None,
                asked => asked?,
            };
            match self.driver.finish(wait.filter(|_| !timeout.is_zero()).ok_or(unknown)?, left.min(WANTED_POLL)) {
                Ok(()) | Err(Error::TimedOut) if !left.is_zero() => {}
                outcome => return outcome.and(Err(Error::TimedOut)),
            }
        }
    }

    /// [`Space::wait_saved`], by what the device itself has.
    fn wait_for_verdict(&self, written: &Written, timeout: Duration) -> Result<()> {
        let wait = self.driver.inspect(|core, _| {
            let recorded_object = core.replica.object_of(self.id, written.change)?;
            if recorded_object.is_some_and(|object| object != written.id) {
                return Err(Error::NotFound("that change is another object's".into()));
            }
            let check_shown = || core.replica.check_shown(self.id, written.id, written.change);
            match core.replica.save_state(self.id, written.change)? {
                SaveState::Saved => Ok(None),
                SaveState::Unknown => Ok(check_shown().map(|()| None)?),
                SaveState::Refused(refusal) if recorded_object.is_some() => Err(Error::Refused(refusal)),
                // Nothing watches a discarded change, which may have been in doubt.
                SaveState::Refused(reason) => check_shown().map(|()| None).map_err(|error| match error {
                    instep_replica::Error::Erased(_) => error.into(),
                    _ => Error::Refused(reason),
                }),
                SaveState::Unsaved => {
                    self.driver.ensure_writable().map(|()| Some(core.waiters.begin(Topic::Saved(written.change))))
                }
            }
        })?;
        wait.map_or(Ok(()), |wait| self.driver.finish(wait, timeout))
    }

    /// The changes that wait to be saved, in the order of writing. `after` is the `next` of the page before.
    pub fn unsaved(&self, after: Option<u64>, limit: usize) -> Result<Page<UnsavedChange, u64>> {
        let step = |replica: &Replica, after, limit: usize| replica.unsaved(self.id, after, limit.min(LIST_STEP));
        self.read_whole(|| self.fill(after, limit, step))
    }

    /// Local changes that the cluster refused, in the order of writing. [`Space::payload`] still reads them.
    /// One that is [in doubt](RefusedChange::in_doubt) leaves the list by itself if it turns up saved.
    pub fn refused(&self, after: Option<ChangeId>, limit: usize) -> Result<Page<RefusedChange, ChangeId>> {
        self.read_whole(|| self.fill(after, limit, |replica, after, limit| replica.refused(self.id, after, limit)))
    }

    /// Offers all refused changes again, with their ids and batches as they were written. Durable on return; works
    /// offline. A batch stays refused if it is no longer whole or a payload of it is lost, and so does what follows it.
    ///
    /// Under retention, a new object that cannot be saved in the period that it was made in gets another, and so a new id.
    ///
    /// A long list moves a few megabytes at a time, and what has moved may be saved at once. So a failure after the first
    /// of those is [`Error::Unconfirmed`]. The rest stay listed, for a repeat.
    pub fn retry_refused(&self) -> Result<()> {
        let mut has_begun = false;
        self.retry_in_slices(&mut has_begun).map_err(|error| match has_begun {
            true => Error::Unconfirmed(format!(
                "only some of the refused changes are queued again, so repeat this: {error}"
            )),
            false => error,
        })
    }

    fn retry_in_slices(&self, has_begun: &mut bool) -> Result<()> {
        self.driver.ensure_writable()?;
        let mut renewal = Renewal::new(self.id, wall_clock_ms());
        while self.driver.read(|replica| replica.find_misplaced(&mut renewal))? {
            if renewal.sign(&self.driver.stager)? {
                self.driver.set(Some(self.id), |replica, now| replica.renew(&mut renewal, now))?;
                *has_begun = true;
            }
        }
        let mut retry = self.driver.read(|replica| replica.begin_retry(self.id))?;
        loop {
            self.driver.wait_for_disk()?;
            self.driver.set(Some(self.id), |replica, now| replica.retry_slice(&mut retry, now))?;
            *has_begun = true;
            if retry.is_done() {
                return Ok(());
            }
        }
    }

    /// Takes a change off the refused list, and frees its payload.
    pub fn discard_refused(&self, change: ChangeId) -> Result<()> {
        self.driver.set(Some(self.id), |replica, _| replica.discard_refused(self.id, change))
    }
}

/// # Reading
///
/// A power cut can take back a write that is not yet fsynced, and [`Space::changed`] would never name its object. So once
/// that is in use, a read of objects waits for the fsync of any write to them that it shows.
impl Space {
    /// An object, its value and its conflicts.
    pub fn get(&self, object: TreeId) -> Result<Object> {
        self.read_lasting(object, || self.driver.lend(|lend| Replica::object_on_loan(lend, self.id, object)))
    }

    /// An object's type, state and heads, without reading its content.
    pub fn entry(&self, object: TreeId) -> Result<Entry> {
        self.read_lasting(object, || self.entry_now(object))
    }

    fn entry_now(&self, object: TreeId) -> Result<Entry> {
        self.driver.read(|replica| replica.entry(self.id, object))
    }

    fn read_lasting<T>(&self, object: TreeId, read: impl Fn() -> Result<T>) -> Result<T> {
        self.driver.read_lasting(self.id, read, |_| vec![object])
    }

    /// The entries of some objects of one type, such as those of an [`Event::Changed`](crate::Event::Changed): `None`
    /// for one that [`Space::list`] lacks. Several times quicker than [`Space::entry`] for each, most of all in order of id.
    pub fn entries(&self, ty: &TypeName, objects: &[TreeId]) -> Result<Vec<Option<Entry>>> {
        let pass = || {
            let mut entries = Vec::with_capacity(objects.len());
            for some in objects.chunks(LOOK_UP_STEP) {
                entries.extend(self.driver.read(|replica| replica.entries(self.id, ty, some))?);
            }
            Ok(entries)
        };
        let read = || if objects.len() <= LOOK_UP_STEP { pass() } else { self.read_whole(pass) };
        self.driver.read_lasting(self.id, read, |_| objects.to_vec())
    }

    /// Repeats `pass` until it has seen each of the device's own batches whole, under one selection. The app's writes may
    /// wait for the last pass, so a pass must make none.
    #[doc(hidden)]
    pub fn read_whole<T, E: From<Error>>(
        &self,
        pass: impl FnMut() -> std::result::Result<T, E>,
    ) -> std::result::Result<T, E> {
        self.driver.read_whole(self.id, pass)
    }

    /// For checkers: a type's heads as they are now, to be read later without holding up the device.
    #[doc(hidden)]
    pub fn snapshot(&self, ty: &TypeName) -> Result<instep_replica::Snapshot> {
        self.driver.read(|replica| replica.snapshot(self.id, ty))
    }

    /// The one object whose id starts with these hex digits. One whose creation is on the refused list counts too.
    pub fn resolve(&self, id_prefix: &str) -> Result<TreeId> {
        let prefix = id_prefix.to_ascii_lowercase();
        let lowest = format!("{prefix:0<64}").parse().ok().filter(|_| !prefix.is_empty());
        let lowest: TreeId =
            lowest.ok_or_else(|| Error::Invalid(format!("{id_prefix:?} is not the start of an object id")))?;
        if prefix.len() == 64 {
            return Ok(lowest);
        }
        let status = self.status()?;
        let mut found = self.driver.read(|replica| replica.refused_objects(self.id, lowest, 2))?;
        for (ty, _) in status.by_type {
            let page = self.list_now(&Query { ty: Some(ty), state: None, after: id_before(lowest), limit: 2 })?;
            found.extend(page.items.iter().map(|entry| entry.id));
        }
        found.retain(|id| id.to_string().starts_with(&prefix));
        found.sort();
        found.dedup();
        match found[..] {
            [id] => Ok(id),
            [] if status.index_complete => Err(Error::NotFound(format!("no object's id starts with {prefix}"))),
            [] => Err(Error::NotHeld(format!("no id starts with {prefix} yet, and the index is still arriving"))),
            _ => Err(Error::Invalid(format!("several objects' ids start with {prefix}: give more digits"))),
        }
    }

    /// An object's held changes in the order they are replayed: the root first, and parents before children.
    ///
    /// `after` is the `next` of the page before. All pages are of the heads that the first had. If the device no longer
    /// has or remembers those, as after a refusal, this fails with [`Error::CursorExpired`]: begin again.
    pub fn history(&self, object: TreeId, after: Option<ChangeId>, limit: usize) -> Result<Page<ChangeInfo, ChangeId>> {
        self.changes_since(object, &Heads::default(), after, limit)
    }

    /// [`Space::history`], of only the changes that the heads `since` do not cover: what is new since they were shown.
    pub fn changes_since(
        &self,
        object: TreeId,
        since: &Heads,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        self.prepare_history(object)?;
        self.read_lasting(object, || {
            self.fill(after, limit, |replica, after, limit| replica.changes_since(self.id, object, since, after, limit))
        })
    }

    /// The payload of a held or refused change.
    pub fn payload(&self, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        self.driver.read(|replica| replica.payload(self.id, object, change))
    }

    /// The payload of the object's last opaque change in replay order, if it has one and is not deleted: the bytes of a
    /// photo or a file.
    pub fn bytes(&self, object: TreeId) -> Result<Option<PayloadReader>> {
        let last =
            self.read_lasting(object, || self.driver.lend(|lend| Replica::last_opaque(lend, self.id, object)))?;
        last.map(|change| self.payload(object, change)).transpose()
    }

    /// Lists objects. Only the last page is short.
    pub fn list(&self, query: &Query) -> Result<Page<Entry, TreeId>> {
        let read = || self.read_whole(|| self.list_now(query));
        self.driver.read_lasting(self.id, read, |page| page.items.iter().map(|it| it.id).collect())
    }

    /// [`Space::list`], with whether each object is [deleted](Object::deleted).
    pub fn list_with_deleted(&self, query: &Query) -> Result<Page<(Entry, bool), TreeId>> {
        let filter = query.filter();
        let step = |replica: &Replica, after, limit: usize| {
            replica.list_with_deleted(self.id, &filter, after, limit.min(LIST_STEP))
        };
        let read = || self.read_whole(|| self.fill(query.after, query.limit, step));
        self.driver.read_lasting(self.id, read, |page| page.items.iter().map(|(entry, _)| entry.id).collect())
    }

    fn list_now(&self, query: &Query) -> Result<Page<Entry, TreeId>> {
        self.list_by(&query.filter(), query.after, query.limit)
    }

    fn list_by(&self, filter: &Filter, after: Option<TreeId>, limit: usize) -> Result<Page<Entry, TreeId>> {
        self.fill(after, limit, |replica, after, limit| replica.list(self.id, filter, after, limit.min(LIST_STEP)))
    }

    /// Lists the present objects that have a conflict. It reads only those whose history may have a fork.
    pub fn conflicted(
        &self,
        ty: Option<TypeName>,
        mut after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<Object, TreeId>> {
        check_limit(limit)?;
        let (filter, mut ids) = (Filter { ty, state: Some(State::Present), may_conflict: true }, Vec::new());
        loop {
            // The limit does not bound the search, so writes wait only while its finds are read again.
            let found = self.find_conflicted(&filter, after, limit - ids.len())?;
            ids.extend(found.items);
            let read =
                || ids.iter().filter_map(|id| self.get_if_conflicted(*id).transpose()).collect::<Result<Vec<_>>>();
            let items = self.read_whole(read)?;
            if items.len() == limit || found.next.is_none() {
                return Ok(Page { items, next: found.next });
            }
            ids = items.iter().map(|object| object.entry.id).collect();
            after = found.next;
        }
    }

    fn find_conflicted(
        &self,
        filter: &Filter,
        mut after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<TreeId, TreeId>> {
        let mut items = Vec::new();
        loop {
            let page = self.list_by(filter, after, LIST_STEP)?;
            for entry in page.items {
                if self.get_if_conflicted(entry.id)?.is_some() {
                    items.push(entry.id);
                }
                if items.len() == limit {
                    return Ok(Page { items, next: Some(entry.id) });
                }
            }
            if page.next.is_none() {
                return Ok(Page { items, next: None });
            }
            after = page.next;
        }
    }

    fn get_if_conflicted(&self, id: TreeId) -> Result<Option<Object>> {
        match self.get(id) {
            Ok(object) if object.entry.state == State::Present && !object.conflicts.is_empty() => Ok(Some(object)),
            // It has gone since it was listed, or is damaged and so turns pending.
            Ok(_) | Err(Error::NotFound(_) | Error::NotHeld(_) | Error::Erased(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Reads a long history in steps for as long as that gets anywhere, letting other threads in between them.
    fn prepare_history(&self, object: TreeId) -> Result<()> {
        let mut before = u64::MAX;
        loop {
            let left = self.driver.read(|replica| replica.prepare_history(self.id, object))?;
            if left == 0 || left >= std::mem::replace(&mut before, left) {
                return Ok(());
            }
        }
    }

    /// Joins the replica's short pages into a full one, letting other threads in between them.
    fn fill<T, Id: Copy>(
        &self,
        after: Option<Id>,
        limit: usize,
        step: impl Fn(&Replica, Option<Id>, usize) -> instep_replica::Result<Page<T, Id>>,
    ) -> Result<Page<T, Id>> {
        check_limit(limit)?;
        let mut page = self.driver.read(|replica| step(replica, after, limit))?;
        while page.next.is_some() && page.items.len() < limit {
            let more = self.driver.read(|replica| step(replica, page.next, limit - page.items.len()))?;
            page.items.extend(more.items);
            page.next = more.next;
        }
        Ok(page)
    }
}

pub(crate) fn check_limit(limit: usize) -> Result<()> {
    if limit == 0 { Err(Error::Invalid("the limit must be at least 1".into())) } else { Ok(()) }
}

/// # Keeping up
impl Space {
    /// Waits until the device has all that was saved before the call, and its own earlier writes are saved or refused.
    /// Fails with [`Error::NotPermitted`] if the cluster does not let the device read the space.
    pub fn sync(&self, timeout: Duration) -> Result<()> {
        self.sync_and_look(timeout, || true, || Ok(()))
    }

    /// [`Space::sync`] for a server. It times out soon after `is_wanted` turns false, since a client may leave. Nothing
    /// more is received until `look` has returned, so that must be quick, and must not panic.
    #[doc(hidden)]
    pub fn sync_and_look<T>(
        &self,
        timeout: Duration,
        is_wanted: impl Fn() -> bool,
        look: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let started = Instant::now();
        let (token, wait) = self.driver.update(|core, now| {
            let token = core.replica.sync(self.id, now)?;
            core.replica.watch_sync(self.id, token, true, now)?;
            Ok((token, core.waiters.begin(Topic::Synced(self.id, SyncId(token.0)))))
        })?;
        let mut pauses = std::iter::from_fn(|| timeout.checked_sub(started.elapsed()).filter(|_| is_wanted()));
        let outcome = pauses.find_map(|left| wait.outcome(left.min(WANTED_POLL)));
        let outcome = outcome.unwrap_or_else(|| self.driver.finish(wait, Duration::ZERO)).and_then(|()| look());
        // This fails only once the device is closed or has left the space.
        let _ = self.driver.update(|core, now| {
            if let Err(Error::TimedOut) = outcome {
                core.replica.cancel_sync(self.id, token);
            }
            Ok(core.replica.watch_sync(self.id, token, false, now)?)
        });
        outcome
    }

    /// Says whether the device is to be closed after its next [`Space::sync`]. If so, it receives nothing in this space
    /// past the end of a sync, but for a further one. So it is closed on whole batches, however late that comes.
    pub fn end_on_sync(&self, is_closing: bool) -> Result<()> {
        self.driver.update(|core, now| Ok(core.replica.end_on_sync(self.id, is_closing, now)?))
    }

    /// [`Space::sync`] without the wait: [`Event::SelectedSynced`] and then [`Event::Synced`] follow, or else
    /// [`Event::SyncDenied`].
    pub fn start_sync(&self) -> Result<SyncId> {
        self.driver.update(|core, now| Ok(SyncId(core.replica.sync(self.id, now)?.0)))
    }

    /// The digest, the counts and the progress.
    pub fn status(&self) -> Result<Status> {
        self.driver.inspect(|core, now| core.status(self.id, now))
    }

    /// [`Status::digest`] alone.
    pub fn digest(&self) -> Result<Digest> {
        self.driver.read(|replica| replica.digest(self.id))
    }

    /// The selected and pinned objects that have changed since `after`, or else all of them, and the cursor to go on from.
    /// A page is short only if there are no more for now.
    ///
    /// The cursor outlives restarts and crashes. No object is missed, and some may come more than once. The first call
    /// has the device keep a log of the last million ids; a cursor beyond that fails with [`Error::CursorExpired`]. So
    /// does one that is newer than a copy from which the folder was restored.
    pub fn changed(&self, after: Option<&ChangedCursor>, limit: usize) -> Result<(Vec<Changed>, ChangedCursor)> {
        check_limit(limit)?;
        let first = || self.driver.update(|core, now| Ok(core.replica.first_changed_cursor(self.id, now)?));
        let mut cursor = after.cloned().map_or_else(first, Ok)?;
        let (mut objects, mut places) = (Vec::new(), HashMap::new());
        while objects.len() < limit {
            let before = cursor.clone();
            for object in self.driver.read(|replica| replica.changed(self.id, &mut cursor, limit - objects.len()))? {
                match *places.entry(object.id).or_insert(objects.len()) {
                    place if place < objects.len() => objects[place] = object,
                    _ => objects.push(object),
                }
            }
            if cursor == before {
                if !self.driver.read(|replica| replica.has_untold_expiries(self.id))? {
                    break;
                }
                self.driver.update(|core, now| Ok(core.replica.tell_of_expiries(self.id, now)?))?;
            }
        }
        if after != Some(&cursor) {
            self.driver.make_durable()?;
        }
        Ok((objects, cursor))
    }

    /// The cursor of the latest event. Take it before reading the state that events are to keep fresh.
    pub fn event_cursor(&self) -> EventCursor {
        self.driver.ensure_unforked().map_or(EventCursor::NOWHERE, |()| self.driver.events.cursor())
    }

    /// The events after `cursor`, each with its own cursor, waiting for one if need be. Empty on a time-out.
    ///
    /// Fails with [`Error::EventsMissed`] if the cursor is too old, from an earlier opening, or from before the space was left.
    pub fn events(&self, cursor: EventCursor, timeout: Duration) -> Result<Vec<(EventCursor, Event)>> {
        self.driver.ensure_unforked()?;
        self.driver.events.after(self.id, cursor, timeout)
    }
}

/// The next lower id, if there is one.
fn id_before(TreeId(mut id): TreeId) -> Option<TreeId> {
    let last = id.iter().rposition(|byte| *byte > 0)?;
    id[last] -= 1;
    id[last + 1..].fill(u8::MAX);
    Some(TreeId(id))
}
