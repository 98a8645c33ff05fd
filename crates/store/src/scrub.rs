//! Finding and mending damage: what reads have met first, then a slow pass over everything.
//!
//! A device drops what it cannot trust and counts what is left, so that its digest differs from a node's and the
//! comparison refills it. A node has its log, so it restores a skip record from there, and for worse rebuilds the index.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::atomic::Ordering,
};

use instep_model::{Change, SpaceId, TreeId, TypeName};

use crate::{
    Damage, Error, Result, Side, StoreOf, Stub, Tip,
    history::HistoryCheck,
    index::{Index, Recount, Section, TableId, Tally, last_number},
    locked,
    spot::Spots,
    stub::{Edition, tree_key, tree_of},
    sums::Sums,
    table::Cursor,
};

/// More damaged histories than this are left for the slow pass to find again.
const SUSPECT_HISTORIES: usize = 100_000;
/// After a type of this many trees, the pass stores how far it is, so that restarts do not starve the later types.
const MARKED_TREES: u64 = 10_000;
/// Comparing one part of a run with its spare counts as this many entries of a step.
const TREES_PER_SPARE_PART: usize = 16;

/// A node that commits nothing for this many scrub steps flushes its overlay, to give the memory back,
const IDLE_STEPS: u32 = 32;
/// if it holds this much.
const IDLE_OVERLAY_BYTES: usize = 1 << 20;

/// Stands for the metadata among the numbers of the types that have lost entries.
const METADATA: u64 = u64::MAX;
/// The same for a whole commit.
const COMMIT: u64 = u64::MAX - 1;
/// The same for a loss of either that no person has been told of by `verify`.
const UNREPORTED: u64 = u64::MAX - 2;
/// Added to the number of a type that has lost only content.
const CONTENT: u64 = 1 << 62;

/// What reads have met.
#[derive(Debug, Default)]
pub(crate) struct Suspects {
    /// The types to count again.
    types: BTreeSet<u64>,
    /// The histories that a device has to check, and drop.
    histories: BTreeSet<(u64, TreeId)>,
    /// For the caller.
    damage: BTreeSet<Damage>,
}

#[derive(Debug, Default)]
pub(crate) struct Scrub {
    /// The suspect type that is being counted again.
    urgent: Option<u64>,
    /// The slow pass is at the first type whose number is at least this.
    next_type: u64,
    pub spots: Spots,
    pub sums: Sums,
    /// Whether the commit log has a damaged record, which every opening would meet until a flush retires it.
    pub lost_commit: bool,
    /// See [`StoreOf::has_lost_metadata`].
    has_lost_metadata: bool,
    /// Whether a half-written pair has made every type suspect since the slow pass last ran.
    alerted: bool,
    /// The stored notes of loss that the caller has taken, and has had until the next step to act on.
    taken: BTreeSet<u64>,
    /// The end of the commits after the last step, and how many steps have found it unmoved.
    idle: (u64, u32),
    /// The long histories that the pass has come to. They are read before it goes on.
    long: VecDeque<LongCheck>,
}

/// The check of a history that takes more than one step.
#[derive(Debug)]
pub(crate) struct LongCheck {
    number: u64,
    pub tree: TreeId,
    /// A history only grows while this stays the same.
    edition: Option<Edition>,
    pub check: HistoryCheck,
    /// Whether a read has met damage in it.
    is_suspect: bool,
}

impl LongCheck {
    fn new(number: u64, stub: &Stub, is_suspect: bool) -> Self {
        Self { number, tree: stub.id, edition: stub.held.edition, check: HistoryCheck::new(&stub.held), is_suspect }
    }
}

impl Scrub {
    pub fn resume(index: &Index) -> Self {
        Self { next_type: index.number(Section::ScrubMark, 0).ok().flatten().unwrap_or(0), ..Self::default() }
    }
}

/// What is wrong with one tree, or with a type's summary.
#[derive(Debug)]
pub(crate) enum Flaw {
    NoStub(TreeId),
    NoRoot(Stub),
    History(Stub, &'static str),
    Summary,
}

/// What a look at some of a type's entries has found.
#[derive(Default)]
pub(crate) struct Inspected {
    pub flaws: Vec<Flaw>,
    /// The histories that it has left unread.
    pub long: Vec<LongCheck>,
    /// The sound ones that lack an index.
    unindexed: Vec<TreeId>,
    /// Whether the entries were the type's last.
    pub ended: bool,
}

impl Suspects {
    /// Notes that a read has met damage in a history. A device checks it, and a node only reports it.
    pub fn note_history(&mut self, index: &Index, space: SpaceId, ty: &TypeName, tree: TreeId) {
        if self.histories.len().max(self.damage.len()) < SUSPECT_HISTORIES {
            self.damage.insert(Damage::History { space, ty: ty.clone(), tree });
            let number = index.catalog.number(space, ty).filter(|_| !index.folder.is_node());
            self.histories.extend(number.map(|number| (number, tree)));
        } else if !index.folder.is_node() {
            self.damage.insert(Damage::Content { space, ty: ty.clone() });
        }
    }

    /// Has a device count a type again, which alone shows heads that are wrong under a right checksum.
    pub fn note_heads(&mut self, index: &Index, space: SpaceId, ty: &TypeName) {
        self.types.extend(index.catalog.number(space, ty).filter(|_| !index.folder.is_node()));
    }

    pub fn append(&mut self, other: &mut Self) {
        self.types.append(&mut other.types);
        self.histories.append(&mut other.histories);
        self.damage.append(&mut other.damage);
    }
}

/// Sees what a check of a type finds.
pub(crate) trait Witness {
    /// Whether histories are read too.
    fn reads_content(&self) -> bool;
    /// Whether long histories are left for later steps.
    fn is_hurried(&self) -> bool {
        false
    }
    fn change(&mut self, _change: Change) {}
    fn flaw(&mut self, _flaw: &Flaw) {}
}

/// A scrub step, which says nothing of what it finds but through [`Damage`].
pub(crate) struct Quiet {
    pub content: bool,
}

impl Witness for Quiet {
    fn reads_content(&self) -> bool {
        self.content
    }

    fn is_hurried(&self) -> bool {
        true
    }
}

impl<S: Side> StoreOf<S> {
    pub(crate) fn suspect_type(&self, number: u64) {
        locked(&self.suspects).types.insert(number);
    }

    /// Has a device's scrub check a history next, since it may not fit its heads.
    pub fn doubt_history(&self, space: SpaceId, ty: &TypeName, tree: TreeId) {
        let histories = &mut locked(&self.suspects).histories;
        let number = self.index.catalog.number(space, ty).filter(|_| histories.len() < SUSPECT_HISTORIES);
        histories.extend(number.map(|number| (number, tree)));
    }

    /// Has a device's scrub count a type again at full speed, since its digest may not be that of its entries.
    pub fn doubt_digest(&self, space: SpaceId, ty: &TypeName) {
        locked(&self.suspects).note_heads(&self.index, space, ty);
    }

    /// After the loss of a block or a commit, which may have belonged to any type.
    pub(crate) fn suspect_everything(&mut self, metadata: bool) {
        self.index.forget_recent();
        let mut suspects = locked(&self.suspects);
        if S::IS_NODE {
            suspects.damage.insert(Damage::Index);
        } else {
            suspects.types.extend(self.index.catalog.from(0).map(|(number, _)| number));
            suspects.damage.extend(metadata.then_some(Damage::Metadata));
            self.scrub.has_lost_metadata |= metadata;
        }
    }

    /// Follows a device's opening with a damaged commit, which may have held anything.
    pub(crate) fn suspect_lost_commit(&mut self) {
        self.suspect_everything(true);
        locked(&self.suspects).damage.insert(Damage::Commit);
        self.scrub.lost_commit = true;
        self.index.doubts_places = true;
    }

    /// Whether [`Damage::Commit`] is yet to be taken. Until then too, entries may be older than they were.
    pub fn has_lost_commit(&self) -> bool {
        locked(&self.suspects).damage.contains(&Damage::Commit)
    }

    /// Whether a device has lost metadata, which nothing brings back, since [`crate::verify`] last reported that.
    pub fn has_lost_metadata(&self) -> bool {
        self.scrub.has_lost_metadata
    }

    pub(crate) fn forget_lost_metadata(&mut self) {
        if std::mem::take(&mut self.scrub.has_lost_metadata) {
            self.index.put(TableId::Meta, &Section::Loss.key(UNREPORTED), None);
        }
    }

    /// Reports again the losses that the caller may not have acted on before the store was last closed.
    pub(crate) fn recall_losses(&mut self) -> Result<()> {
        let notes = self.index.table(TableId::Meta).scan(&[Section::Loss as u8], &[]);
        for number in notes.map(|key, _| Some(last_number(key))) {
            let (number, mut suspects) = (number?, locked(&self.suspects));
            if let Some(state) = self.index.catalog.get(number) {
                suspects.types.insert(number);
                suspects.damage.insert(Damage::Entries { space: state.space, ty: state.ty.clone() });
            } else if number == METADATA {
                suspects.damage.insert(Damage::Metadata);
            } else if number == UNREPORTED {
                self.scrub.has_lost_metadata = true;
            } else if number == COMMIT {
                suspects.damage.insert(Damage::Commit);
            } else if let Some(state) = self.index.catalog.get(number ^ CONTENT) {
                suspects.damage.insert(Damage::Content { space: state.space, ty: state.ty.clone() });
            }
        }
        Ok(())
    }

    /// Stores a note of a loss, in the commit that removes its other traces.
    fn note_loss(&mut self, number: u64) {
        self.scrub.taken.remove(&number);
        self.index.put_number(Section::Loss, number, 0);
    }

    fn heed_alarm(&mut self) {
        if self.index.alarm.swap(false, Ordering::AcqRel) {
            self.suspect_everything(self.index.table(TableId::Meta).holes() > 0 || self.index.outbox.has_lost());
            self.index.doubts_places = !self.index.trusts_places();
        }
    }

    /// Whether damage, or a history without its index, is waiting for [`Self::scrub`], which should then be called without pause.
    pub fn needs_scrub(&self) -> bool {
        let is_checking = self.scrub.long.front().is_some_and(|long| long.is_suspect);
        let is_indexing = self.index.doubts_places || self.is_indexing();
        let is_checking = is_checking || self.scrub.spots.sweep.is_some() || self.index.outbox.needs_scrub();
        self.entries_in_doubt() || is_indexing || is_checking || !locked(&self.suspects).histories.is_empty()
    }

    /// Whether entries may be missing without their summaries showing it yet. Ask after a read: until this is false, a
    /// device's lookup that finds nothing, or its scan, proves nothing. [`Damage::Entries`] then names what to refill.
    pub fn entries_in_doubt(&self) -> bool {
        let counting = self.scrub.urgent.is_some() || !locked(&self.suspects).types.is_empty();
        counting || self.scrub.lost_commit || self.index.alarm.load(Ordering::Acquire)
    }

    /// The damage met since the last call, at opening too. Commit what follows from it before the next scrub step:
    /// until then a device's store remembers it across restarts, a [`Damage::History`] as [`Damage::Content`].
    pub fn take_damage(&mut self) -> Vec<Damage> {
        self.heed_alarm();
        let damage = std::mem::take(&mut locked(&self.suspects).damage);
        self.scrub.taken.extend(damage.iter().filter_map(|damage| match damage {
            Damage::Entries { space, ty } => self.index.catalog.number(*space, ty),
            Damage::Metadata => Some(METADATA),
            Damage::Commit => Some(COMMIT),
            Damage::History { space, ty, .. } | Damage::Content { space, ty } if !S::IS_NODE => {
                self.index.catalog.number(*space, ty).map(|number| number | CONTENT)
            }
            Damage::History { .. } | Damage::Content { .. } | Damage::Index => None,
        }));
        damage.into_iter().collect()
    }

    /// Mends what reads have met, then checks about `trees` more entries and their content, and commits.
    /// Returns whether that ended a pass over the whole store. Call it with nothing uncommitted.
    pub fn scrub(&mut self, trees: usize) -> Result<bool> {
        self.heed_alarm();
        self.flush_if_idle();
        let urgent = self.scrub.urgent;
        let ended = self.scrub_step(trees.max(1)).and_then(|ended| self.commit().map(|()| ended));
        if ended.is_err() {
            self.rollback();
            // What was mended has been undone.
            let again = urgent.into_iter().chain(self.scrub.urgent.take());
            for number in again.filter(|_| !S::IS_NODE) {
                self.suspect_type(number);
            }
        }
        self.scrub.idle.0 = self.committed();
        match ended {
            // A node's damaged block is for its caller to deal with, and must not stop the pass for good.
            Err(Error::Damaged(_)) if S::IS_NODE => {
                self.suspect_everything(true);
                Ok(false)
            }
            other => other,
        }
    }

    fn flush_if_idle(&mut self) {
        let (committed, steps) = self.scrub.idle;
        self.scrub.idle.1 = if committed == self.committed() { steps.saturating_add(1) } else { 0 };
        if S::IS_NODE && self.scrub.idle.1 == IDLE_STEPS && self.index.load_bytes() >= IDLE_OVERLAY_BYTES {
            self.index.flush_next();
        }
    }

    fn scrub_step(&mut self, mut budget: usize) -> Result<bool> {
        let budget = &mut budget;
        self.distrust_places()?;
        for number in std::mem::take(&mut self.scrub.taken) {
            self.index.put(TableId::Meta, &Section::Loss.key(number), None);
        }
        for (damage, number) in [(Damage::Metadata, METADATA), (Damage::Commit, COMMIT)] {
            if locked(&self.suspects).damage.contains(&damage) {
                self.note_loss(number);
            }
        }
        if self.scrub.has_lost_metadata && self.index.number(Section::Loss, UNREPORTED)?.is_none() {
            self.note_loss(UNREPORTED);
        }
        self.index.remove_lost_outbox_records()?;
        while *budget > 0
            && let Some((number, tree)) = { locked(&self.suspects).histories.pop_first() }
        {
            *budget -= 1;
            let Some(stub) = self.index.stub(number, tree)? else { continue };
            if stub.held.edition.is_some() {
                if !self.scrub.long.iter().any(|long| long.is_suspect && (long.number, long.tree) == (number, tree)) {
                    self.scrub.long.push_front(LongCheck::new(number, &stub, true));
                }
            } else if self.history_flaw(number, &stub, &mut |_| {})?.is_some() {
                self.drop_history(number, &stub)?;
            }
        }
        while *budget > 0 && self.scrub.long.front().is_some_and(|long| long.is_suspect) {
            self.check_long_history(budget)?;
        }
        // A suspect type takes a whole step, so that a failed commit has only that type to try again.
        if self.scrub.urgent.is_none()
            && let Some(number) = { locked(&self.suspects).types.pop_first() }
        {
            self.scrub.urgent = Some(number);
            self.restart_check(number);
        }
        if let Some(number) = self.scrub.urgent {
            if self.check_type(number, budget, &mut Quiet { content: false })? {
                self.store_type(number);
                self.commit()?;
                self.scrub.urgent = None;
            }
            return Ok(false);
        }
        self.scrub.alerted = false;
        if self.scrub.lost_commit {
            self.index.flush_next();
            self.commit()?;
            self.scrub.lost_commit = false;
        }
        self.index_backlog(budget)?;
        if !S::IS_NODE {
            self.index.check_outbox_records(*budget, true)?;
        }
        if self.scrub.spots.sweep.is_some() {
            return self.sweep_content(budget).map(|()| false);
        } else if !S::IS_NODE {
            self.check_spots()?;
            self.check_sums()?;
        }
        while *budget > 0 && !self.scrub.alerted {
            if !self.scrub.long.is_empty() {
                self.check_long_history(budget)?;
                continue;
            }
            let Some((number, trees)) = self.next_to_check(self.scrub.next_type) else {
                if self.index.table(TableId::Meta).compare_more_spares() {
                    *budget = budget.saturating_sub(TREES_PER_SPARE_PART);
                    continue;
                }
                self.check_metadata()?;
                if self.index.number(Section::ScrubMark, 0)?.is_some_and(|mark| mark > 0) {
                    self.index.put_number(Section::ScrubMark, 0, 0);
                }
                self.scrub.next_type = 0;
                self.scrub.sums.steps = 0;
                return Ok(true);
            };
            if self.check_type(number, budget, &mut Quiet { content: true })? {
                self.scrub.next_type = number + 1;
                if trees >= MARKED_TREES {
                    self.index.put_number(Section::ScrubMark, 0, number + 1);
                }
            }
        }
        Ok(false)
    }

    /// The number and size of the first type from `first` on.
    pub(crate) fn next_to_check(&self, first: u64) -> Option<(u64, u64)> {
        self.index.catalog.from(first).next().map(|(number, state)| (number, state.summary.trees))
    }

    /// Reads the catalog's blocks, which nothing else does until a restart. A damaged one raises the alarm.
    fn check_metadata(&self) -> Result<()> {
        self.index.table(TableId::Meta).scan(&[Section::Type as u8], &[]).read_through()
    }

    fn restart_check(&mut self, number: u64) {
        if let Some(recount) = self.index.catalog.edit(number).and_then(|state| state.recount.as_mut()) {
            **recount = Recount { dropped: recount.dropped, ..Recount::default() };
        }
    }

    /// Stores a type's state again, in case it was in a lost block.
    fn store_type(&mut self, number: u64) {
        self.index.edit(number);
        self.index.settle_next();
    }

    fn history_flaw(&self, number: u64, stub: &Stub, each: &mut dyn FnMut(Change)) -> Result<Option<&'static str>> {
        let Some(state) = self.index.catalog.get(number) else { return Ok(None) };
        match HistoryCheck::new(&stub.held).go_on(self.tree(state.space, &state.ty, stub.id), usize::MAX, each) {
            Err(Error::Damaged(why)) => Ok(Some(why)),
            other => other.map(|_| None),
        }
    }

    /// Goes on with the first of the long histories, unless it has been dropped or moved meanwhile.
    fn check_long_history(&mut self, budget: &mut usize) -> Result<()> {
        let Some(mut long) = self.scrub.long.pop_front() else { return Ok(()) };
        let stub = self.index.stub(long.number, long.tree)?.filter(|stub| stub.held.edition == long.edition);
        let Some((stub, state)) = stub.zip(self.index.catalog.get(long.number)) else { return Ok(()) };
        let tree = self.tree(state.space, &state.ty, stub.id);
        match long.check.go_on(tree, *budget, &mut |_| *budget -= 1) {
            Ok(true) => {}
            Ok(false) => self.scrub.long.push_front(long),
            Err(Error::Damaged(_)) => self.drop_history(long.number, &stub)?,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Stores a skip record again from the log, unless the history is damaged too.
    fn restore_root(&mut self, number: u64, stub: &Stub) -> Result<()> {
        match S::spare_root(self, number, stub) {
            Ok(Some(root)) => self.put_root(number, stub.id, &root, false),
            Ok(None) | Err(Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Makes a device's tree pending. A node's has been reported.
    pub(crate) fn drop_history(&mut self, number: u64, stub: &Stub) -> Result<()> {
        if !S::IS_NODE {
            locked(&self.suspects).histories.remove(&(number, stub.id));
            self.index.put_stub(number, stub.id, Some(stub), Some(Stub { held: Tip::default(), ..stub.clone() }))?;
            self.note_loss(number | CONTENT);
        }
        Ok(())
    }

    /// Checks and mends a type's next entries, and returns whether they were its last.
    pub(crate) fn check_type(&mut self, number: u64, budget: &mut usize, witness: &mut dyn Witness) -> Result<bool> {
        let Some(state) = self.index.catalog.get(number) else { return Ok(true) };
        let mut recount = state.recount.as_deref().cloned().unwrap_or_default();
        let Inspected { flaws, long, unindexed, ended } = self.inspect(number, &mut recount, budget, witness)?;
        self.backlog.trees.extend(unindexed.into_iter().map(|tree| (number, tree)));
        self.scrub.long.extend(long);
        recount.tally.hash.add_loose();
        // These trees lie beyond the stored recount, so mending them does not touch it.
        for flaw in &flaws {
            witness.flaw(flaw);
            match flaw {
                Flaw::History(stub, _) => self.drop_history(number, stub)?,
                Flaw::NoRoot(stub) if S::IS_NODE => self.restore_root(number, stub)?,
                _ if S::IS_NODE => self.suspect_everything(true),
                Flaw::NoStub(id) | Flaw::NoRoot(Stub { id, .. }) => {
                    self.remove_entry(number, *id)?;
                    recount.dropped = true;
                }
                Flaw::Summary => {}
            }
        }
        if recount.dropped {
            self.note_loss(number);
        }
        // Such damage seldom comes alone, so the rest is looked for at full speed.
        if flaws.iter().any(|flaw| !matches!(flaw, Flaw::History(..)))
            && !std::mem::replace(&mut self.scrub.alerted, true)
        {
            let others =
                self.index.catalog.from(0).map(|(number, _)| number).filter(|&other| Some(other) != self.scrub.urgent);
            locked(&self.suspects).types.extend(others);
        }
        if ended {
            if let Some(state) = self.index.catalog.edit(number) {
                state.recount = None;
            }
            self.adopt(number, recount, witness)?;
        } else if let Some(state) = self.index.catalog.edit(number) {
            state.recount = Some(Box::new(recount));
        }
        Ok(ended)
    }

    /// Reads both halves of the entries from `recount.next` on, and tallies them as they will be once mended.
    pub(crate) fn inspect(
        &self,
        number: u64,
        recount: &mut Recount,
        budget: &mut usize,
        witness: &mut dyn Witness,
    ) -> Result<Inspected> {
        let Some(state) = self.index.catalog.get(number) else {
            return Ok(Inspected { ended: true, ..Inspected::default() });
        };
        let mut stubs = self.index.table(TableId::Stubs).scan(&number.to_be_bytes(), &tree_key(number, recount.next));
        let advance = |stubs: &mut Cursor<'_>| Ok::<_, Error>(stubs.advance()?.then(|| tree_of(stubs.key())));
        let (mut next, mut roots) = (advance(&mut stubs)?, self.index.roots(number, state, recount.next.prefix())?);
        let Inspected { mut flaws, mut long, mut unindexed, .. } = Inspected::default();
        let (mut records, is_node) = (Vec::new(), S::IS_NODE);
        *budget = budget.saturating_sub(usize::from(next.is_none() && roots.next_prefix().is_none()));
        while let Some(prefix) = next.map(|id| id.prefix()).into_iter().chain(roots.next_prefix()).min() {
            if *budget == 0 {
                recount.next = TreeId::default();
                recount.next.0[..8].copy_from_slice(&prefix.0.to_be_bytes());
                return Ok(Inspected { flaws, long, unindexed, ended: false });
            }
            roots.take(prefix, &mut records)?;
            let mut changes = 0;
            while let Some(id) = next.filter(|id| id.prefix() == prefix) {
                let rooted = records.iter().any(|record| record.id == id && record.root.is_some());
                // An unsound record is taken for this tree's, and goes when that is mended.
                records.retain(|record| record.id != id && (rooted || record.root.is_some()));
                match stubs.value().and_then(|bytes| self.index.crowded.decode(number, id, bytes, state.content.start))
                {
                    None => flaws.push(Flaw::NoStub(id)),
                    Some(stub) if !rooted && !is_node => flaws.push(Flaw::NoRoot(stub)),
                    Some(mut stub) => {
                        flaws.extend((!rooted).then(|| Flaw::NoRoot(stub.clone())));
                        if witness.reads_content() && witness.is_hurried() && stub.held.edition.is_some() {
                            long.push(LongCheck::new(number, &stub, false));
                        } else if witness.reads_content() && stub.held.last.is_some() {
                            let mut each = |change| (changes += 1, witness.change(change)).0;
                            if let Some(why) = self.history_flaw(number, &stub, &mut each)? {
                                flaws.push(Flaw::History(stub.clone(), why));
                                stub.held = if is_node { stub.held } else { Tip::default() };
                            } else if self.lacks_index(&stub) {
                                unindexed.push(id);
                            }
                        }
                        recount.tally.count(None, Some(&stub));
                    }
                }
                next = advance(&mut stubs)?;
            }
            flaws.extend(records.iter().map(|record| Flaw::NoStub(record.id)));
            *budget = budget.saturating_sub(changes.max(1));
        }
        Ok(Inspected { flaws, long, unindexed, ended: true })
    }

    /// Compares a type's summary with a finished recount, which a device then takes as the truth.
    fn adopt(&mut self, number: u64, recount: Recount, witness: &mut dyn Witness) -> Result<()> {
        let Recount { tally: Tally { summary, hash }, dropped, .. } = recount;
        let hash = hash.value();
        let stored_hash = self.index.hash(number)?;
        let Some(state) = self.index.catalog.get(number) else { return Ok(()) };
        let counts_agree = (summary.trees, summary.present) == (state.summary.trees, state.summary.present);
        let agrees = counts_agree && hash == stored_hash && hash.digest() == state.digest();
        let damage = Damage::Entries { space: state.space, ty: state.ty.clone() };
        if !agrees {
            witness.flaw(&Flaw::Summary);
        }
        if S::IS_NODE {
            if !agrees {
                self.suspect_everything(true);
            }
        } else if !agrees || dropped {
            if let Some(state) = self.index.edit(number) {
                state.summary = summary;
                state.hash = Some(hash.into());
                state.digest = Default::default();
            }
            self.index.settle_next();
            self.note_loss(number);
            locked(&self.suspects).damage.insert(damage);
        }
        Ok(())
    }
}
