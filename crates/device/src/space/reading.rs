//! Reading a space's objects.

use instep_calls::{Device as _, Host, check_limit};
use instep_model::{ChangeId, Heads, TreeId, TypeName};
use instep_replica::{Filter, Replica};

use super::{LIST_STEP, Space};
use crate::{ChangeInfo, Entry, Error, Object, Page, PayloadReader, Query, Result, State, driver::block_on};

/// The most that are looked up.
const LOOK_UP_STEP: usize = 128;

/// # Reading
///
/// A power cut can take back a write that is not yet fsynced, and [`Space::changed`] would never name its object. So once
/// that is in use, a read of objects waits for the fsync of any write to them that it shows.
impl Space {
    /// An object, its value and its conflicts.
    pub fn get(&self, object: TreeId) -> Result<Object> {
        block_on(self.calls().get(object))
    }

    /// For the HTTP API's lists of contents.
    #[doc(hidden)]
    pub fn gist(&self, object: TreeId) -> Result<instep_replica::Gist> {
        block_on(self.calls().gist(object))
    }

    /// An object's type, state and heads, without reading its content.
    pub fn entry(&self, object: TreeId) -> Result<Entry> {
        block_on(self.calls().entry(object))
    }

    /// Gives what `read` has found of some `objects`, once no power cut can take that back unnoticed.
    fn read_lasting<T>(&self, read: impl Fn() -> Result<T>, objects: impl FnOnce(&T) -> Vec<TreeId>) -> Result<T> {
        let found = read()?;
        block_on(self.driver.make_lasting(self.id, &objects(&found)))?;
        Ok(found)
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
        self.read_lasting(read, |_| objects.to_vec())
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
        block_on(self.calls().changes_since(object, since, after, limit))
    }

    /// The payload of a held or refused change.
    pub fn payload(&self, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        self.calls().payload(object, change)
    }

    /// The payload of the object's last opaque change in replay order, if it has one and is not deleted: the bytes of a
    /// photo or a file.
    pub fn bytes(&self, object: TreeId) -> Result<Option<PayloadReader>> {
        block_on(self.calls().bytes(object))
    }

    /// Lists objects. Only the last page is short.
    pub fn list(&self, query: &Query) -> Result<Page<Entry, TreeId>> {
        let read = || self.read_whole(|| self.list_now(query));
        self.read_lasting(read, |page| page.items.iter().map(|it| it.id).collect())
    }

    /// [`Space::list`], with whether each object is [deleted](Object::deleted).
    pub fn list_with_deleted(&self, query: &Query) -> Result<Page<(Entry, bool), TreeId>> {
        let filter = query.filter();
        let step = |replica: &Replica, after, limit: usize| {
            replica.list_with_deleted(self.id, &filter, after, limit.min(LIST_STEP))
        };
        let read = || self.read_whole(|| self.calls().fill(query.after, query.limit, step));
        self.read_lasting(read, |page| page.items.iter().map(|(entry, _)| entry.id).collect())
    }

    fn list_now(&self, query: &Query) -> Result<Page<Entry, TreeId>> {
        self.list_by(&query.filter(), query.after, query.limit)
    }

    fn list_by(&self, filter: &Filter, after: Option<TreeId>, limit: usize) -> Result<Page<Entry, TreeId>> {
        self.calls()
            .fill(after, limit, |replica, after, limit| replica.list(self.id, filter, after, limit.min(LIST_STEP)))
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
}

/// The next lower id, if there is one.
fn id_before(TreeId(mut id): TreeId) -> Option<TreeId> {
    let last = id.iter().rposition(|byte| *byte > 0)?;
    id[last] -= 1;
    id[last + 1..].fill(u8::MAX);
    Some(TreeId(id))
}
