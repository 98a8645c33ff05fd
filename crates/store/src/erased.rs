//! Finding the files of a node's log that have records of erased trees. No count of bytes shows those.
//!
//! A purge that the node indexes itself leads to its history, which is walked. Nothing leads to the records if the purge has
//! come in a copy, or if a restart has cut the work short. The files of its space are then searched.
//!
//! The index marks a space in the commit that lists a purge, until no file is left to write again. So only a restart
//! in between costs a search.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Mutex,
};

use instep_model::{SpaceId, TreeId, TypeName};

use crate::{
    BoundsReader, DurableLog, Offset, Result, Store,
    index::{Index, Section, TableId},
    locked,
    log::Holder,
    scan::{Scanned, State},
};

/// How many records of erased histories one job reads, and how much of the log it searches.
const JOB_RECORDS: usize = 1 << 16;
const JOB_BYTES: u64 = 32 << 20;
/// What a pack counts as if only its footer is read.
const FOOTER_BYTES: u64 = 64 << 10;

/// What has yet to be looked through. The store adds to it and a job works it off, so nobody holds the lock for long.
#[derive(Debug, Default)]
pub(crate) struct Leads(Mutex<Open>);

#[derive(Debug, Default)]
struct Open {
    /// The erased trees, by the record at which the walk of each goes on.
    walks: BTreeMap<Offset, (SpaceId, TypeName, TreeId)>,
    next_search: Option<Search>,
    search: Option<Search>,
}

#[derive(Debug, Default)]
struct Search {
    spaces: BTreeSet<SpaceId>,
    unread: Range<Offset>,
}

impl Search {
    fn may_be_in(&self, holder: &Holder) -> bool {
        let Holder::Pack(pack) = holder else { return true };
        pack.contents().is_ok_and(|it| it.bytes_by_type.keys().any(|(space, _)| self.spaces.contains(space)))
    }

    /// Reads on, and leaves each file at its first dead record. What cannot be read is the scrub's to find.
    fn go_on(&mut self, log: &DurableLog, found: &mut impl FnMut(Offset)) {
        let mut read_bytes = 0;
        while !self.unread.is_empty() && read_bytes < JOB_BYTES {
            let (holder, file_end) = log.log.segments().holder_at(self.unread.start);
            let part = self.unread.start..file_end.min(self.unread.end);
            self.unread.start = part.end;
            read_bytes += FOOTER_BYTES;
            let Some(file) = holder.start().filter(|_| self.may_be_in(&holder)) else { continue };
            let mut scan = log.scan(&part);
            while let Ok(Some(Scanned { frame, state })) = scan.next() {
                match state {
                    State::Dead { under: Some(_), .. } => {
                        found(file);
                        break;
                    }
                    State::Dead { .. } => {}
                    State::Live { .. } | State::Damaged => read_bytes += frame.end - frame.offset,
                }
                if frame.end >= part.end || read_bytes >= JOB_BYTES {
                    self.unread.start = frame.end.min(part.end);
                    break;
                }
            }
        }
    }
}

impl Leads {
    /// Has the history walked that ends with the record at `last`.
    pub fn add_history(&self, last: Offset, space: SpaceId, ty: TypeName, tree: TreeId) {
        locked(&self.0).walks.insert(last, (space, ty, tree));
    }

    /// Has the files before `end` searched that have records of a space.
    pub fn add_search(&self, space: SpaceId, end: Offset) {
        let mut open = locked(&self.0);
        let search = open.next_search.get_or_insert_default();
        search.spaces.insert(space);
        search.unread.end = search.unread.end.max(end);
    }

    /// Begins the next search, unless one is under way. Every purge has to be durably indexed, or its records would pass for live.
    fn begin_search(&self) {
        let mut open = locked(&self.0);
        if open.search.is_none() {
            open.search = open.next_search.take();
        }
    }

    pub fn has_search(&self) -> bool {
        let open = locked(&self.0);
        open.search.is_some() || open.next_search.is_some()
    }

    /// Searches further, and tells where each file starts in which it has `found` a dead record.
    pub fn search(&self, log: &DurableLog, mut found: impl FnMut(Offset)) {
        let Some(mut search) = locked(&self.0).search.take() else { return };
        search.go_on(log, &mut found);
        locked(&self.0).search = Some(search).filter(|search| !search.unread.is_empty());
    }

    /// The same for the histories whose purges are durably indexed. Returns whether it has come to the end of all those.
    pub fn walk(&self, log: &DurableLog, mut found: impl FnMut(Offset)) -> bool {
        let is_durable = |_: &Offset, (space, ty, tree): &mut (_, _, _)| log.is_tree_dead(*space, ty, *tree);
        let mut walks = BTreeMap::from_iter(locked(&self.0).walks.extract_if(.., is_durable));
        let mut reader = BoundsReader::default();
        for _ in 0..JOB_RECORDS {
            let Some((start, tree)) = walks.pop_last() else { return true };
            let Ok(bounds) = reader.read(log, start) else {
                // The record is damaged, or gone already.
                self.add_search(tree.0, start);
                continue;
            };
            if let Some(file) = log.log.segments().holder_at(start).0.start() {
                found(file);
            }
            walks.extend(bounds.previous.map(|previous| (previous, tree)));
        }
        locked(&self.0).walks.append(&mut walks);
        false
    }
}

fn mark_key(space: SpaceId) -> Vec<u8> {
    [&[Section::Erasing as u8], &space.0[..]].concat()
}

/// Notes in the next commit that the log may have erased records of a space.
pub(crate) fn mark(index: &mut Index, space: SpaceId) {
    index.put(TableId::Meta, &mark_key(space), Some(&[]));
}

fn marked_spaces(index: &Index) -> Result<Vec<SpaceId>> {
    let entries = index.table(TableId::Meta).scan(&[Section::Erasing as u8], &[]);
    entries.map(|key, _| key.last_chunk().copied().map(SpaceId)).collect()
}

/// The searches that an earlier opening has left undone, in a log that ends at `end`.
pub(crate) fn leads_at_opening(index: &Index, end: Offset) -> Result<Leads> {
    let leads = Leads::default();
    for space in marked_spaces(index)? {
        leads.add_search(space, end);
    }
    Ok(leads)
}

impl Store {
    pub(crate) fn begin_search_for_erased(&self) {
        if self.are_deletions_durable() {
            self.side.erased.begin_search();
        }
    }

    /// Takes in that a census has found [no file due](crate::Counted::has_due_files). It may make a commit.
    pub fn note_no_file_due(&mut self) -> Result<()> {
        let leads = &self.side.erased;
        if self.deletion_count() == 0 || leads.has_search() || !locked(&leads.0).walks.is_empty() {
            return Ok(());
        }
        let spaces = marked_spaces(&self.index)?;
        for space in &spaces {
            self.index.put(TableId::Meta, &mark_key(*space), None);
        }
        if spaces.is_empty() { Ok(()) } else { self.commit() }
    }
}
