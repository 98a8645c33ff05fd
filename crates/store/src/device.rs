//! A device's store, which keeps each type's changes in files of its own and can give those up.

use instep_disk::Job;
use instep_model::{Change, Kind, SpaceId, TreeId, TypeName};

pub use crate::wiping::{Leeway, Wiped};
use crate::{
    Error, Layout, Offset, Result, StoreOf, StoredChange, Stub, Tip,
    content::record,
    folder::{Folder, Upgrade},
    index::{Index, TypeState},
    log::View,
    side::Keeper,
    wiping::Wiping,
};

/// Room for the content of one commit, so that it seldom has to move as it grows.
const USUAL_COMMIT_BYTES: usize = 64 << 10;
const NO_TYPE: Error = Error::Invalid("there is no such type");

/// A device's store.
pub type Store = StoreOf<ContentFiles>;

/// A device's side of a store: a file for each type, written inside commits.
#[derive(Debug, Default)]
pub struct ContentFiles {
    pub(crate) wiping: Wiping,
}

impl Keeper for ContentFiles {
    const LAYOUT: Layout = Layout::Device;

    fn open(_: &Folder, open_index: impl FnOnce() -> Result<(Index, bool)>) -> Result<Store> {
        let (index, has_lost_commit) = open_index()?;
        let mut store = Store::resume(index, Self::default(), has_lost_commit);
        if has_lost_commit {
            store.suspect_lost_commit();
        }
        store.recall_losses()?;
        store.recall_wiping();
        store.shorten_segments().map(|()| store)
    }

    fn changes<'a>(&'a self, index: &'a Index, space: SpaceId, ty: &TypeName) -> Option<View<'a>> {
        let (_, TypeState { content, files, .. }) = index.catalog.find(space, ty)?;
        let salt = index.folder.salt;
        Some(View { segments: files.as_deref()?, salt, tail_start: content.end, tail: &content.uncommitted })
    }
}

impl Store {
    /// Has the commit that is being made count as durable only once it is fsynced in both copies of the commit log.
    /// That takes a second fsync, so it is for what no node can give back.
    pub fn make_durable_twice(&mut self) {
        self.index.commits.insist_on_spare();
    }

    /// [`Self::make_durable_twice`] for what is not worth copying a busy stream for. Until that pauses, the store does not
    /// open without the first copy.
    pub fn make_durable_twice_soon(&mut self) {
        match self.index.commits.spare().filter(|spare| spare.is_behind()) {
            Some(spare) => spare.ask_for(self.index.commits.end()),
            None => self.make_durable_twice(),
        }
    }

    /// Whether the second copy of the commit log lacks what a busy stream has brought.
    pub fn is_spare_behind(&self) -> bool {
        self.index.commits.spare().is_some_and(|spare| spare.is_behind())
    }

    /// A job that copies that, for when the stream has paused. [`Self::sync`] and the next opening do so too.
    pub fn spare_commits_job(&mut self) -> Option<Job> {
        self.index.spare_commits_job()
    }

    /// The length of the commits that a flush would free.
    pub fn unflushed_bytes(&self) -> u64 {
        self.index.unflushed_bytes()
    }

    /// About the length of the outbox's files that a flush would free, in one copy.
    pub fn dead_outbox_bytes(&self) -> u64 {
        self.index.outbox.dead_bytes()
    }

    /// Deletes the second copy of each of the outbox's files whose records are all sound, and by their keys are saved.
    /// It reads all records. Those that are still there at the next opening are then copied again.
    pub fn drop_outbox_spares(&mut self, is_saved: impl Fn(&[u8]) -> bool) -> Result<()> {
        self.index.drop_outbox_spares(|key| is_saved(&key[1..]))
    }

    /// Stores a change that is [`Fit::New`](crate::Fit::New), and advances `tip`. Then pass the stub to [`Store::update`].
    pub fn append(&mut self, space: SpaceId, ty: &TypeName, tip: &mut Tip, change: &Change) -> Result<()> {
        let number = self.index.add_type(space, ty);
        let TypeState { content, .. } = self.index.edit(number).ok_or(NO_TYPE)?;
        let offset = content.end + content.uncommitted.len() as u64;
        if tip.last.is_some_and(|last| !(content.start..offset).contains(&last)) {
            return Err(Error::Invalid("the tip is not in this type's content"));
        }
        let mut records = std::mem::take(&mut content.uncommitted);
        if records.is_empty() {
            records.reserve(USUAL_COMMIT_BYTES);
        }
        let (before, outcome) =
            (records.len(), record::put(&mut self.index, &mut records, number, offset, tip, change));
        if outcome.is_err() {
            records.truncate(before);
        }
        self.index.edit(number).ok_or(NO_TYPE)?.content.uncommitted = records;
        outcome?;
        tip.is_straight = tip.last.is_none() || tip.is_straight && change.parents == tip.heads;
        tip.last = Some(offset);
        tip.heads.advance(change);
        tip.has_tombstone |= change.kind == Kind::Tombstone;
        self.note_place(number, change.tree(), tip, change.id())
    }

    /// Whether a history has a tombstone, which need not be a head. Reads nothing once the store is upgraded.
    pub fn is_deleted(&self, space: SpaceId, ty: &TypeName, tree: TreeId, tip: &Tip) -> Result<bool> {
        if tip.has_tombstone || self.index.folder.upgrade == Upgrade::Done {
            return Ok(tip.has_tombstone);
        }
        let mut history = self.history(space, ty, tree, tip);
        let is_other =
            |stored: &Result<StoredChange>| stored.as_ref().is_ok_and(|it| it.change.kind != Kind::Tombstone);
        Ok(history.find(|stored| !is_other(stored)).transpose()?.is_some())
    }

    /// Empties the held heads of all of a type's trees but `keep`, and frees the disk. Takes time for `keep` alone.
    pub fn narrow(&mut self, space: SpaceId, ty: &TypeName, keep: &[TreeId]) -> Result<()> {
        let Some(number) = self.index.catalog.number(space, ty) else { return Ok(()) };
        let mut kept = Vec::new();
        for &id in keep {
            let Some(stub) = self.index.stub(number, id)? else { continue };
            kept.push((self.history_to_keep(space, ty, &stub)?, stub));
        }
        let Some(TypeState { summary, content, files: Some(files), recount, .. }) = self.index.edit(number) else {
            return Err(NO_TYPE);
        };
        // Every stub now points before the start, which reads as holding nothing.
        let start = files.boundary_from(content.end + std::mem::take(&mut content.uncommitted).len() as u64);
        content.start = start;
        content.end = start;
        summary.present = 0;
        for recount in recount.iter_mut() {
            recount.tally.summary.present = 0;
        }
        self.index.drop_dictionary(number);
        self.index.set_strays(number, true);
        self.free_content_before(number, start);
        kept.into_iter().try_for_each(|(history, stub)| self.store_again(space, ty, stub, &history))
    }
}

/// Freeing a type's older content without a long step: begin a file, copy each tree that is held, and drop the rest.
impl Store {
    /// How far a type's content reaches. That is its size, but for the gap before a file that was begun early.
    pub fn content_bytes(&self, space: SpaceId, ty: &TypeName) -> u64 {
        let content = self.index.catalog.find(space, ty).map(|(_, state)| &state.content);
        content.map_or(0, |content| content.end + content.uncommitted.len() as u64 - content.start)
    }

    /// Has further content go to a new file, and says where that begins. Call it before any other write of a commit.
    pub fn begin_content_file(&mut self, space: SpaceId, ty: &TypeName) -> Result<Offset> {
        let number = self.index.catalog.number(space, ty).ok_or(NO_TYPE)?;
        let Some(TypeState { content, files: Some(files), .. }) = self.index.edit(number) else { return Err(NO_TYPE) };
        if !content.uncommitted.is_empty() {
            return Err(Error::Invalid("a file is begun only between commits"));
        }
        content.end = files.boundary_from(content.end);
        let start = content.end;
        self.index.settle_next();
        Ok(start)
    }

    /// Stores a tree's held history again, at the end. One that is damaged is no longer held.
    pub fn copy_content(&mut self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<()> {
        let Some(stub) = self.stub(space, ty, tree)? else { return Ok(()) };
        let history = self.history_to_keep(space, ty, &stub)?;
        self.note_strays(space, ty);
        self.store_again(space, ty, stub, &history)
    }

    /// Frees the files before `start`, in which no tree has content any more.
    pub fn drop_content_before(&mut self, space: SpaceId, ty: &TypeName, start: Offset) -> Result<()> {
        let number = self.index.catalog.number(space, ty).ok_or(NO_TYPE)?;
        let TypeState { content, .. } = self.index.edit(number).ok_or(NO_TYPE)?;
        if (content.start..=content.end).contains(&start) {
            content.start = start;
            self.free_content_before(number, start);
        }
        Ok(())
    }

    fn free_content_before(&mut self, number: u64, start: Offset) {
        self.index.drop_content_before(number, start);
        // The commit log has a copy of the newest content, which goes with a flush.
        self.index.flush_next();
        self.index.forget_recent();
    }

    /// Newest first. Empty if it is damaged.
    pub(crate) fn history_to_keep(&self, space: SpaceId, ty: &TypeName, stub: &Stub) -> Result<Vec<StoredChange>> {
        match self.history(space, ty, stub.id, &stub.held).collect() {
            Err(Error::Damaged(_)) => Ok(Vec::new()),
            history => history,
        }
    }

    pub(crate) fn store_again(
        &mut self,
        space: SpaceId,
        ty: &TypeName,
        stub: Stub,
        history: &[StoredChange],
    ) -> Result<()> {
        let mut held = Tip::default();
        history.iter().rev().try_for_each(|stored| self.append(space, ty, &mut held, &stored.change))?;
        self.update(space, ty, &Stub { held, ..stub })
    }
}
