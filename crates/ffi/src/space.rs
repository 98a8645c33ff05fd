//! Reading and writing one space.

use std::{
    collections::HashMap,
    fmt,
    io::{self, Read, Seek},
    path::PathBuf,
    process,
    str::FromStr,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
};

use instep_device::{
    Edits, Error, Query,
    output_file::{OutputFile, PRIVATE, cannot_write},
};

use crate::{
    ChangePage, ChangedPage, Content, Entry, EntryPage, EventPage, ObjectPage, ObjectView, RefusedPage, Status,
    TimeSpan, UnsavedPage, Write, Written,
    error::Result,
    records::{FilePath, PutRow, State, Synced, heads, selection},
};

/// What a device's readers need to know of it, since they do not go through it.
pub(crate) struct Opening {
    /// With no link in it.
    pub folder: PathBuf,
    pub shut_down: OnceLock<()>,
}

/// A space that a device has joined.
#[derive(uniffi::Object)]
#[uniffi::export(Debug)]
pub struct Space(pub(crate) instep_device::Space, pub(crate) Arc<Opening>);

impl fmt::Debug for Space {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "<Space {} in {}>", self.0.id(), self.1.folder.display())
    }
}

#[uniffi::export]
impl Space {
    /// The space's id.
    pub fn id(&self) -> String {
        self.0.id().to_string()
    }

    /// Changes the selection. Null selects all types, and an empty list none. Backlogs come in the order of the list. Works offline.
    ///
    /// The device can also create objects of the types `on_demand`. It holds, and may change, those that are pinned or
    /// whose writes are still on their way. The rest are skipped.
    #[uniffi::method(default(on_demand = []))]
    pub fn select(&self, types: Option<Vec<String>>, on_demand: Vec<String>) -> Result<()> {
        Ok(self.0.select_with_on_demand(selection(types)?, &on_demand)?)
    }

    /// Forgets the space, and frees its disk. Fails while there are unsaved or refused writes. Works offline.
    pub fn leave(&self) -> Result<()> {
        Ok(self.0.leave()?)
    }

    /// Starts an object. Like every write, it is fsynced on return, and saved in the background.
    ///
    /// A `key` makes the call safe to repeat: with the same key, type and payload, this device gives the same object
    /// again, and writes nothing.
    #[uniffi::method(default(key = None))]
    pub fn create(&self, type_name: &str, content: Content, key: Option<String>) -> Result<Written> {
        let written = match key {
            Some(key) => self.0.create_keyed(type_name, &key, content.into_device()),
            None => self.0.create(type_name, content.into_device()),
        };
        Ok(written?.into())
    }

    /// Starts or updates the object with this type and name, which has the same id on every device. `row` is a
    /// JSON object. Only the fields that differ from the earlier puts are written, so putting a row again undoes no edit.
    pub fn put_named(&self, type_name: &str, name: &str, row: Content) -> Result<Written> {
        Ok(self.0.put_named(type_name, name, &row.into_row()?)?.into())
    }

    /// `put_named`, whose result also names the fields of the row that edits have overridden. With `overwrite`, those get
    /// the row's values.
    #[uniffi::method(default(overwrite = false))]
    pub fn put_row(&self, type_name: &str, name: &str, row: Content, overwrite: bool) -> Result<PutRow> {
        Ok(self.0.put_row(type_name, name, &row.into_row()?, Edits::overwrite_if(overwrite))?.into())
    }

    /// `put_row` for each name and row, as one batch. A deleted object does not fail the others.
    #[uniffi::method(default(overwrite = false))]
    pub fn put_all_named(
        &self,
        type_name: &str,
        rows: HashMap<String, Content>,
        overwrite: bool,
    ) -> Result<HashMap<String, PutRow>> {
        let rows = rows.into_iter().map(|(name, row)| Ok((name, row.into_row()?))).collect::<Result<Vec<_>>>()?;
        let puts = self.0.put_rows(type_name, &rows, Edits::overwrite_if(overwrite))?;
        Ok(rows.into_iter().map(|(name, _)| name).zip(puts.into_iter().map(PutRow::from)).collect())
    }

    /// The id of the object with this type and name, whether or not it exists.
    pub fn named_id(&self, type_name: &str, name: &str) -> Result<String> {
        Ok(self.0.named_id(type_name, name)?.to_string())
    }

    /// Changes an object as it was `shown`. A change that has arrived since it was read stays concurrent, so if both write
    /// one field, that is a conflict.
    pub fn edit(&self, shown: ObjectView, content: Content) -> Result<Written> {
        self.change(shown.entry.id, content, Some(shown.entry.held_heads))
    }

    /// Changes an object, on top of `parents` or else of the heads that the device holds now. The latter overwrites, with
    /// no conflict, whatever has arrived since the app read it.
    #[uniffi::method(default(parents = None))]
    pub fn change(&self, id: String, content: Content, parents: Option<Vec<String>>) -> Result<Written> {
        Ok(self.0.write(Write::Change { id, content, parents }.into_device()?)?.into())
    }

    /// Deletes an object, by writing a tombstone.
    pub fn delete(&self, id: &str) -> Result<Written> {
        Ok(self.0.delete(id.parse()?)?.into())
    }

    /// Makes all of the writes or none, with one fsync.
    pub fn batch(&self, writes: Vec<Write>) -> Result<Vec<Written>> {
        let writes = writes.into_iter().map(Write::into_device).collect::<Result<Vec<_>>>()?;
        Ok(self.0.batch(writes)?.into_iter().map(Written::from).collect())
    }

    /// Waits until a change is on two nodes. After a time-out the change stays queued.
    pub fn wait_saved(&self, written: Written, timeout: TimeSpan) -> Result<()> {
        Ok(self.0.wait_saved(&written.into_device()?, timeout.0)?)
    }

    /// Waits until the device has all that was saved before the call, and its own earlier writes are saved or refused.
    /// The result lists the refused ones.
    pub fn sync(&self, timeout: TimeSpan) -> Result<Synced> {
        Ok(Synced { refused: self.0.sync_and_report(timeout.0)?.refused.into_iter().map(Into::into).collect() })
    }

    /// An object, its value and its conflicts.
    pub fn get(&self, id: &str) -> Result<ObjectView> {
        Ok(self.0.get(id.parse()?)?.into())
    }

    /// An object's type, state and heads, without reading its content.
    pub fn entry(&self, id: &str) -> Result<Entry> {
        Ok(self.0.entry(id.parse()?)?.into())
    }

    /// Lists objects, in order of type and id.
    #[uniffi::method(default(type_name = None, state = None, after = None, limit = 1000))]
    pub fn list_objects(
        &self,
        type_name: Option<String>,
        state: Option<State>,
        after: Option<String>,
        limit: u32,
    ) -> Result<EntryPage> {
        Ok(self.0.list(&Query { ty: parse(type_name)?, state, after: parse(after)?, limit: limit as usize })?.into())
    }

    /// Lists the present objects that have a conflict. It reads only those whose history may have a fork.
    #[uniffi::method(default(type_name = None, after = None, limit = 1000))]
    pub fn conflicted(&self, type_name: Option<String>, after: Option<String>, limit: u32) -> Result<ObjectPage> {
        Ok(self.0.conflicted(parse(type_name)?, parse(after)?, limit as usize)?.into())
    }

    /// An object's held changes: the root first, and parents before children.
    #[uniffi::method(default(after = None, limit = 1000))]
    pub fn history(&self, id: &str, after: Option<String>, limit: u32) -> Result<ChangePage> {
        Ok(self.0.history(id.parse()?, parse(after)?, limit as usize)?.into())
    }

    /// The held changes that the heads `since` do not cover: what is new since they were shown.
    #[uniffi::method(default(after = None, limit = 1000))]
    pub fn changes_since(&self, id: &str, since: Vec<String>, after: Option<String>, limit: u32) -> Result<ChangePage> {
        Ok(self.0.changes_since(id.parse()?, &heads(&since)?, parse(after)?, limit as usize)?.into())
    }

    /// The payload of a held or refused change.
    pub fn payload(&self, id: &str, change: &str) -> Result<Arc<PayloadReader>> {
        Ok(PayloadReader::new(self.0.payload(id.parse()?, change.parse()?)?, &self.1))
    }

    /// The payload of the object's last opaque change, if it has one: the bytes of a photo or a file.
    pub fn open_bytes(&self, id: &str) -> Result<Option<Arc<PayloadReader>>> {
        Ok(self.0.bytes(id.parse()?)?.map(|reader| PayloadReader::new(reader, &self.1)))
    }

    /// Keeps one object of a skipped type, and keeps it current. It is read-only unless its type is on demand. If the
    /// device does not know the object, it first asks a node, for up to 10 s.
    pub fn pin(&self, id: &str) -> Result<()> {
        Ok(self.0.pin(id.parse()?)?)
    }

    /// Stops keeping a pinned object.
    pub fn unpin(&self, id: &str) -> Result<()> {
        Ok(self.0.unpin(id.parse()?)?)
    }

    /// Gets an object ahead of all other content, and waits until it is present with all that was saved before the call.
    /// One of a skipped type is pinned. If no node can be reached, a present object comes as it is held, with `unchecked` set.
    pub fn fetch(&self, id: &str, timeout: TimeSpan) -> Result<ObjectView> {
        Ok(self.0.fetch(id.parse()?, timeout.0)?.into())
    }

    /// The changes that wait to be saved, in the order of writing.
    #[uniffi::method(default(after = None, limit = 1000))]
    pub fn unsaved(&self, after: Option<String>, limit: u32) -> Result<UnsavedPage> {
        let after = parse(after).map_err(|_| Error::Invalid("`after` is not the `next` of a page".into()))?;
        Ok(self.0.unsaved(after, limit as usize)?.into())
    }

    /// Local changes that the cluster refused, in the order of writing.
    #[uniffi::method(default(after = None, limit = 1000))]
    pub fn refused(&self, after: Option<String>, limit: u32) -> Result<RefusedPage> {
        Ok(self.0.refused(parse(after)?, limit as usize)?.into())
    }

    /// Offers all refused changes again, as they were written. Durable on return; works offline.
    pub fn retry_refused(&self) -> Result<()> {
        Ok(self.0.retry_refused()?)
    }

    /// The same, and makes a new object of each one that this device has created and that is refused as expired. If the folder
    /// is an old copy, that can bring back an object which has expired or was erased.
    pub fn retry_refused_as_new(&self) -> Result<()> {
        Ok(self.0.retry_refused_as_new()?)
    }

    /// Takes a change off the refused list, and frees its payload.
    pub fn discard_refused(&self, change: &str) -> Result<()> {
        Ok(self.0.discard_refused(change.parse()?)?)
    }

    /// The digest, the counts and the progress.
    pub fn status(&self) -> Result<Status> {
        Ok(self.0.status()?.into())
    }

    /// The selected and pinned objects that have changed since the cursor `after`, or else all of them. The cursor
    /// outlives restarts and crashes. No object is missed, and some may come more than once.
    #[uniffi::method(default(after = None, limit = 1000))]
    pub fn changed(&self, after: Option<String>, limit: u32) -> Result<ChangedPage> {
        let (objects, next) = self.0.changed(parse(after)?.as_ref(), limit as usize)?;
        Ok(ChangedPage { items: objects.into_iter().map(Into::into).collect(), next: next.to_string() })
    }

    /// The cursor of the latest event. Take it before reading the state that events are to keep fresh.
    pub fn event_cursor(&self) -> String {
        self.0.event_cursor().to_string()
    }

    /// The events after `cursor`, waiting for one if need be.
    pub fn events(&self, cursor: &str, timeout: TimeSpan) -> Result<EventPage> {
        let cursor = cursor.parse()?;
        Ok(EventPage::new(cursor, self.0.events(cursor, timeout.0)?))
    }
}

pub(crate) fn parse<T: FromStr>(text: Option<String>) -> std::result::Result<Option<T>, T::Err> {
    text.map(|text| text.parse()).transpose()
}

/// A payload's bytes, checked against its hash as they are read.
#[derive(uniffi::Object)]
#[uniffi::export(Debug)]
pub struct PayloadReader {
    reader: Mutex<instep_device::PayloadReader>,
    size: u64,
    /// A fork of this process may have copied the lock while it was held.
    process: u32,
    opening: Arc<Opening>,
}

impl PayloadReader {
    pub(crate) fn new(reader: instep_device::PayloadReader, opening: &Arc<Opening>) -> Arc<Self> {
        Arc::new(Self {
            size: reader.size(),
            reader: Mutex::new(reader),
            process: process::id(),
            opening: opening.clone(),
        })
    }

    fn reader_at(&self, offset: u64) -> Result<MutexGuard<'_, instep_device::PayloadReader>> {
        if process::id() != self.process {
            return Err(Error::Forked(self.process).into());
        }
        if self.opening.shut_down.get().is_some() {
            return Err(Error::Closed.into());
        }
        let mut reader = self.reader.lock().unwrap_or_else(PoisonError::into_inner);
        reader.seek(io::SeekFrom::Start(offset))?;
        Ok(reader)
    }
}

impl fmt::Debug for PayloadReader {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "<PayloadReader of {} bytes>", self.size)
    }
}

#[uniffi::export]
impl PayloadReader {
    /// The payload's length.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// `length` bytes from `offset`, or fewer at the end. One call gives less than 2 GiB.
    pub fn read(&self, offset: u64, length: u32) -> Result<Vec<u8>> {
        // UniFFI gives lengths 31 bits, and panics beyond that.
        if self.size.saturating_sub(offset).min(length.into()) > i32::MAX as u64 {
            return Err(
                Error::TooLarge("one read gives less than 2 GiB: read in parts, or use `save_to`".into()).into()
            );
        }
        let mut bytes = Vec::new();
        self.reader_at(offset)?.by_ref().take(length.into()).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Copies the payload to a file, which appears only once it is whole, and is durable on return. Links are followed,
    /// and a file that is replaced keeps its permissions. Nothing is written into the device's own folder.
    pub fn save_to(&self, path: FilePath) -> Result<()> {
        let mut reader = self.reader_at(0)?;
        Ok(OutputFile::at(&path, &self.opening.folder)?.write(None, PRIVATE, |mut file| {
            io::copy(&mut *reader, &mut file).map(drop).map_err(|error| cannot_write(&path, error))
        })?)
    }
}
