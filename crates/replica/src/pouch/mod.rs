//! A space's *pouch*: the statements of unsaved writes that have been shared, colleagues' and the device's own.
//!
//! Each is a file, outside the store. None is fsynced, and one that fails a check is dropped: its author still has the writes.

mod exchange;
mod judging;
mod skipped;

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use instep_disk::Disk;
use instep_model::{Change, ChangeId, DeviceId, Heads, Payload, SpaceId};
use instep_wire::{
    Channel, ConnId, Now,
    bundle::{STATEMENT_BYTES, Statement, StatementId, is_payload_of},
};

pub use self::exchange::Exchange;
use self::judging::{Outline, Sweep};
pub(crate) use self::judging::{Verdict, is_saved, judge};
use crate::{Error, Result, core::Core};

const FOLDER: &str = "pouch";
/// While several statements are stored as one, there is an empty file of this name, followed by the first one's number.
const UNFINISHED: &str = "unfinished-";
/// A file begins with its number, and the time of day at which it came.
const LABEL_BYTES: usize = 16;
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// What a pouch takes of colleagues. One author gets half of each, and so does the device itself beside them.
const MOST_STATEMENTS: usize = 4096;
const MOST_CHANGES: usize = 32_768;
const MOST_BYTES: usize = 128 << 20;

/// What memory has of a statement.
#[derive(Debug)]
pub(crate) struct Kept {
    pub id: StatementId,
    pub author: DeviceId,
    received_ms: u64,
    bytes: usize,
    pub changes: Vec<Outline>,
    /// The heads of its first object, if that is skipped, when a node last said that it lacks this statement.
    unsaved_at: Heads,
}

#[derive(Debug)]
pub(crate) struct Pouch {
    disk: Arc<dyn Disk>,
    space: SpaceId,
    /// In the order of arrival, which has an author's changes after their parents.
    pub kept: BTreeMap<u64, Kept>,
    numbers: HashMap<StatementId, u64>,
    next_number: u64,
    /// How many statements have gone since it was opened.
    removals: u64,
    sweep: Sweep,
    /// The statement that a node is being asked about, and its first object's heads at the time.
    question: Option<(u64, Heads)>,
    last_asked: u64,
    /// Whether a colleague's statement has come or gone, and the app has yet to be told.
    pub has_news: bool,
    /// With the box at which the space is followed, on this subscription.
    pub exchange: Option<((ConnId, Channel), Exchange)>,
}

/// The time since 1970.
fn time_of_day(core: &Core, now: Now) -> u64 {
    core.config.clock_began_ms.saturating_add(now.as_millis() as u64)
}

impl Pouch {
    pub fn new(core: &Core, space: SpaceId) -> Self {
        let (kept, numbers, sweep) = Default::default();
        let disk = core.scratch_disk.clone();
        Self {
            disk,
            space,
            kept,
            numbers,
            next_number: 0,
            removals: 0,
            sweep,
            question: None,
            last_asked: 0,
            has_news: false,
            exchange: None,
        }
    }

    /// The pouches on the disk.
    pub fn open_all(core: &Core) -> BTreeMap<SpaceId, Self> {
        let names = core.scratch_disk.list(FOLDER).unwrap_or_default();
        names.iter().filter_map(|name| name.parse().ok()).map(|space| (space, Self::open(core, space))).collect()
    }

    fn open(core: &Core, space: SpaceId) -> Self {
        let mut pouch = Self::new(core, space);
        let names = pouch.disk.list(&pouch.folder()).unwrap_or_default();
        let unfinished = Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix(UNFINISHED)?.parse().ok()));
        for name in names.iter().filter(|name| !name.starts_with(UNFINISHED)) {
            let path = format!("{}/{name}", pouch.folder());
            match pouch.read_head(&path) {
                Ok((statement, [number, received_ms], bytes))
                    if path == pouch.path(&statement.id) && !pouch.kept.contains_key(&number) =>
                {
                    pouch.note(&statement, [number, received_ms], bytes)
                }
                _ => drop(pouch.disk.remove(&path)),
            }
        }
        for first in unfinished {
            pouch.take_back(core, first);
        }
        pouch
    }

    fn folder(&self) -> String {
        format!("{FOLDER}/{}", self.space)
    }

    fn path(&self, id: &StatementId) -> String {
        format!("{}/{}", self.folder(), ChangeId(*id))
    }

    fn unfinished_path(&self, first: u64) -> String {
        format!("{}/{UNFINISHED}{first}", self.folder())
    }

    fn read_head(&self, path: &str) -> Result<(Statement, [u64; 2], usize)> {
        let (file, mut start) = (self.disk.open_to_read(path)?, [0; LABEL_BYTES + 4]);
        file.read_at(0, &mut start)?;
        let (label, first) = start.as_chunks::<8>();
        let mut head = vec![0; Statement::head_bytes(first.try_into().expect("4 are left")).min(STATEMENT_BYTES)];
        file.read_at(LABEL_BYTES as u64, &mut head)?;
        let statement = Statement::read_head(&head, self.space).map_err(|_| Error::Damaged)?;
        let bytes = file.len()? - LABEL_BYTES as u64;
        let is_whole = bytes == statement.whole_bytes();
        is_whole
            .then_some((statement, [label[0], label[1]].map(u64::from_le_bytes), bytes as usize))
            .ok_or(Error::Damaged)
    }

    fn note(&mut self, statement: &Statement, [number, received_ms]: [u64; 2], bytes: usize) {
        let changes = Outline::all_of(statement);
        self.kept.insert(
            number,
            Kept {
                id: statement.id,
                author: statement.author,
                received_ms,
                bytes,
                changes,
                unsaved_at: Heads::default(),
            },
        );
        self.numbers.insert(statement.id, number);
        self.next_number = self.next_number.max(number.saturating_add(1));
    }

    pub fn has(&self, id: &StatementId) -> bool {
        self.numbers.contains_key(id)
    }

    /// Fails unless all these statements fit.
    fn check_room(&self, core: &Core, new: &[(Statement, &[u8])]) -> Result<()> {
        let kept = self.kept.values().map(|it| (it.author, [1, it.changes.len(), it.bytes]));
        let (mut colleagues, mut by_author) = ([0; 3], HashMap::<DeviceId, [usize; 3]>::new());
        for (author, size) in kept.chain(new.iter().map(|(it, bytes)| (it.author, [1, it.records.len(), bytes.len()])))
        {
            let all = Some(&mut colleagues).filter(|_| author != core.config.key.id());
            for sum in all.into_iter().chain([by_author.entry(author).or_default()]) {
                *sum = std::array::from_fn(|at| sum[at] + size[at]);
            }
        }
        let fits = |size: &[usize; 3], share| {
            size.iter().zip([MOST_STATEMENTS, MOST_CHANGES, MOST_BYTES]).all(|(size, most)| *size <= most / share)
        };
        if !fits(&colleagues, 1) || !by_author.values().all(|size| fits(size, 2)) {
            return Err(Error::TooLarge(format!(
                "a device keeps at most {MOST_STATEMENTS} shared batches of a space, with {MOST_CHANGES} changes and {} MiB, \
                 and half of that from one author; they go once they are saved",
                MOST_BYTES >> 20
            )));
        }
        let bytes: u64 = new.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        if bytes > core.room.bulk_bytes() { Err(Error::StorageFull) } else { Ok(()) }
    }

    /// Stores statements that have passed all checks: all of them or none, also if the process is killed.
    pub fn add_all(&mut self, core: &Core, new: &[(Statement, &[u8])]) -> Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        self.check_room(core, new)?;
        if let [(statement, bytes)] = new {
            return self.add(core, statement, bytes);
        }
        let first = self.next_number;
        self.disk.create(&self.unfinished_path(first))?;
        let added = new.iter().try_for_each(|(statement, bytes)| self.add(core, statement, bytes));
        let finished = added.and_then(|()| Ok(self.disk.remove(&self.unfinished_path(first))?));
        finished.inspect_err(|_| self.take_back(core, first))
    }

    /// Undoes an [`add_all`](Self::add_all) that has not ended.
    fn take_back(&mut self, core: &Core, first: u64) {
        for number in Vec::from_iter(self.kept.range(first..).map(|(number, _)| *number)) {
            self.remove(core, number);
        }
        self.disk.remove(&self.unfinished_path(first)).ok();
    }

    fn add(&mut self, core: &Core, statement: &Statement, bytes: &[u8]) -> Result<()> {
        let (path, label) = (self.path(&statement.id), [self.next_number, time_of_day(core, core.clock.now)]);
        let file = self.disk.create(&path)?;
        // In this order, a file that has its whole length has its label.
        let written = file.write_at(0, label.map(u64::to_le_bytes).as_flattened());
        written.and_then(|()| file.write_at(LABEL_BYTES as u64, bytes)).inspect_err(|_| {
            self.disk.remove(&path).ok();
        })?;
        self.note(statement, label, bytes.len());
        self.has_news |= statement.author != core.config.key.id();
        Ok(())
    }

    pub fn remove(&mut self, core: &Core, number: u64) {
        let Some(kept) = self.kept.remove(&number) else { return };
        self.numbers.remove(&kept.id);
        self.removals += 1;
        self.has_news |= kept.author != core.config.key.id();
        if let Err(error) = self.disk.remove(&self.path(&kept.id)) {
            tracing::warn!(%error, "a shared batch stays on the disk until the next opening");
        }
    }

    pub fn remove_all(&self) {
        self.disk.remove_dir(&self.folder()).ok();
    }

    /// A kept statement's changes.
    pub fn statement(&self, id: &StatementId) -> Result<Statement> {
        Ok(self.read_head(&self.path(id))?.0)
    }

    fn read(&self, id: &StatementId, from: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.disk.open_to_read(&self.path(id))?.read_at(LABEL_BYTES as u64 + from, &mut bytes)?;
        Ok(bytes)
    }

    /// The payload of a statement's change, which begins `at` if it is large.
    pub fn payload(&self, id: &StatementId, change: &Change, at: u64) -> Result<Bytes> {
        match &change.payload {
            Payload::Inline(bytes) => Ok(bytes.clone()),
            Payload::Large { len, .. } => {
                let bytes = self.read(id, at, (*len).min(STATEMENT_BYTES as u64) as usize)?;
                if is_payload_of(change, &bytes) { Ok(bytes.into()) } else { Err(Error::Damaged) }
            }
        }
    }
}
