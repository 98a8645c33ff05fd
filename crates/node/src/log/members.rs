//! The members and names of spaces, read from the log when they are first needed.

use std::{cell::RefCell, collections::BTreeMap};

use foldhash::HashMap;
use instep_model::{Change, DeviceId, Heads, Members, SpaceId, TypeName};
use instep_store::{self as store, Result, Store};

use super::{Log, unsaved::Unsaved};

/// More members than this stay in memory, since reading them again would hold up saves.
const MANY_MEMBERS: usize = 1000;

/// A space's members, twice.
pub(crate) struct Membership {
    /// By the saved changes. It decides who reads.
    pub saved: Members,
    /// By all that is logged. It decides who writes.
    pub logged: Members,
    /// The saved change that has deleted the space, if any.
    pub deletion: Option<Change>,
}

impl Membership {
    fn new(space: SpaceId, admin: DeviceId) -> Self {
        Self { saved: Members::new(space, admin), logged: Members::new(space, admin), deletion: None }
    }

    fn apply_saved(&mut self, change: &Change) {
        self.saved.apply(change);
        if self.saved.is_deleted() {
            self.deletion.get_or_insert_with(|| change.clone());
        }
    }
}

pub(super) struct MemberCache {
    admin: DeviceId,
    /// Only for spaces in use.
    loaded: BTreeMap<SpaceId, Membership>,
    /// For the last space that was asked about, of those that the log has nothing of. Any key can name any number of them.
    unknown: Option<Membership>,
    /// The names of other spaces that have been read. A space's id is a hash of its name, so that never changes.
    names: RefCell<HashMap<SpaceId, String>>,
}

impl MemberCache {
    pub fn new(admin: DeviceId) -> Self {
        Self { admin, loaded: BTreeMap::new(), unknown: None, names: RefCell::default() }
    }

    pub fn edit_logged(&mut self, space: SpaceId, edit: &Change) {
        self.loaded.entry(space).and_modify(|members| members.logged.apply(edit));
    }

    pub fn edit_saved(&mut self, space: SpaceId, edit: &Change) {
        self.loaded.entry(space).and_modify(|members| members.apply_saved(edit));
    }

    pub fn remove(&mut self, space: &SpaceId) {
        self.loaded.remove(space);
    }

    pub fn clear(&mut self) {
        self.loaded.clear();
    }

    /// Frees the members of the spaces that are not `in_use`, if they are few and seal nothing.
    pub fn sweep(&mut self, store: &Store, in_use: impl Fn(&SpaceId) -> bool) {
        let has_seal = |members: &Members| members.retentions().values().any(|it| it.sealed_ms().is_some());
        self.loaded
            .retain(|space, members| in_use(space) || has_seal(&members.saved) || members.saved.named() > MANY_MEMBERS);
        self.names.get_mut().retain(|space, _| store.types(*space).next().is_some());
    }
}

impl Log {
    /// The space's members.
    pub fn members(&mut self, space: SpaceId) -> Result<&Membership> {
        if !self.members.loaded.contains_key(&space) {
            let mut members = Membership::new(space, self.members.admin);
            if self.has_nothing_of(space) {
                return Ok(self.members.unknown.insert(members));
            }
            self.read_saved_edits(space, |change| members.apply_saved(change))?;
            members.logged = members.saved.clone();
            for change in self.unsaved_edits(space) {
                members.logged.apply(change);
            }
            self.members.loaded.insert(space, members);
        }
        let members = &self.members.loaded[&space];
        if members.logged.needs_upgrade() {
            return Err(store::Error::Invalid("a later version has edited the space's members: upgrade this node"));
        }
        Ok(members)
    }

    /// The space's members as they are logged, for a caller that reads the log beside them.
    pub fn with_logged_members(&mut self, space: SpaceId) -> Result<(&Self, &Members)> {
        self.members(space)?;
        let members = self.members.loaded.get(&space).or(self.members.unknown.as_ref());
        Ok((self, &members.expect("they have just been read").logged))
    }

    /// The types that have been sealed since before `time_ms`, if the space has been in use since the start.
    pub fn sealed_since(&self, space: SpaceId, time_ms: u64) -> Vec<TypeName> {
        let retentions = self.members.loaded.get(&space).into_iter().flat_map(|members| members.saved.retentions());
        let sealed = retentions.filter(|(_, it)| it.sealed_ms().is_some() && it.next_time_ms(0) <= time_ms);
        sealed.map(|(ty, _)| ty.clone()).collect()
    }

    /// Whether any logged edit of the space's members is as `wanted`. It reads them all.
    pub fn has_edit(&self, space: SpaceId, mut wanted: impl FnMut(&Change) -> bool) -> Result<bool> {
        let mut has_one = false;
        self.read_edits(space, |change| has_one |= wanted(change))?;
        Ok(has_one)
    }

    /// Reads all logged edits of the space's members.
    pub fn read_edits(&self, space: SpaceId, mut take: impl FnMut(&Change)) -> Result<()> {
        self.unsaved_edits(space).for_each(&mut take);
        self.read_saved_edits(space, take)
    }

    fn unsaved_edits(&self, space: SpaceId) -> impl Iterator<Item = &Change> {
        self.unsaved.get(&space).into_iter().flat_map(Unsaved::of_members)
    }

    fn read_saved_edits(&self, space: SpaceId, mut take: impl FnMut(&Change)) -> Result<()> {
        let (ty, tree) = (TypeName::members(), Members::new(space, self.members.admin).tree());
        let tip = self.saved_tip(space, &ty, tree)?;
        self.store.history(space, &ty, tree, &tip).try_for_each(|stored| stored.map(|it| take(&it.change)))
    }

    /// The space's saved members, unless they would have to be read.
    pub fn members_in_memory(&self, space: SpaceId) -> Option<&Members> {
        self.members.loaded.get(&space).map(|known| &known.saved)
    }

    /// The space's name, read once from its first change if its members are not in memory. That may inflate a whole block.
    pub fn name(&self, space: SpaceId) -> Option<String> {
        if let Some(known) = self.members.loaded.get(&space) {
            return known.saved.name().map(str::to_owned);
        }
        let mut names = self.members.names.borrow_mut();
        if let Some(name) = names.get(&space) {
            return Some(name.clone());
        }
        let (mut members, ty) = (Members::new(space, self.members.admin), TypeName::members());
        let stub = self.store.stub(space, &ty, members.tree()).ok()??;
        let start = self.store.changes_after(space, &ty, stub.id, &stub.held, &Heads::default(), 0).ok()?;
        members.apply(&start.changes.first()?.change);
        Some(names.entry(space).or_insert(members.name()?.to_owned()).clone())
    }
}

#[test]
fn nothing_is_kept_of_spaces_that_the_log_lacks() {
    let store = Store::open(instep_disk::SimDisk::new(0).shared(), store::Config::node(0)).unwrap();
    let mut log = Log::new(store, DeviceId::default(), Default::default());
    for space in (0..10).map(|number| SpaceId([number; 32])) {
        assert_eq!(log.members(space).unwrap().logged, Members::new(space, DeviceId::default()));
    }
    assert_eq!(log.members.loaded.len(), 0);
}
