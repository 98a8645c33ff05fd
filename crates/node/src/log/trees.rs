//! A tree's logged history, which is its saved changes in the index and then its unsaved ones, and where a change fits in it.

use instep_model::{Change, ChangeId, Heads, SpaceId, TreeId, TypeName};
use instep_store::{self as store, Fit, Foreseen, Logged, Offset, Prior, Result, Tip};
use instep_wire::Record;

use super::{BATCH_BYTES, Log, unsaved::Unsaved};
use crate::protocol::{Batch, TreeName};

/// How a change relates to the log.
pub(crate) enum Placed {
    /// It is there already, or it is dead.
    Held,
    New(Basis),
    /// A parent is missing.
    Orphan,
}

impl Placed {
    pub fn is_orphan(&self) -> bool {
        matches!(self, Self::Orphan)
    }
}

/// What a new change can follow.
pub(crate) enum Basis {
    Saved(Prior),
    Unsaved(Tip),
}

impl Basis {
    pub fn tip(&self) -> &Tip {
        match self {
            Self::Saved(prior) => prior.tip(),
            Self::Unsaved(tip) => tip,
        }
    }
}

impl Log {
    /// The end of a tree's logged history.
    pub fn tip(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<Tip> {
        match self.unsaved_of(space, ty, tree) {
            Some((_, newest)) => Ok(newest.tip.clone()),
            None => self.saved_tip(space, ty, tree),
        }
    }

    /// The end of its saved history, which the store can search in a time that does not grow with it.
    pub fn saved_tip(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Result<Tip> {
        Ok(self.store.stub(space, ty, tree)?.map(|stub| stub.held).unwrap_or_default())
    }

    /// The space's unsaved changes and the tree's last, if it has any among them.
    fn unsaved_of(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> Option<(&Unsaved, &Logged)> {
        let unsaved = self.unsaved.get(&space)?;
        unsaved.newest(&tree).filter(|newest| newest.ty == *ty).map(|newest| (unsaved, newest))
    }

    /// The unsaved records that end by `end`, in order of space, each with its change if it edits the members.
    pub fn unsaved_to(&self, end: Offset) -> impl Iterator<Item = (&Logged, Option<&Change>)> {
        std::collections::BTreeMap::from_iter(&self.unsaved).into_values().flat_map(move |unsaved| {
            let mut edits = unsaved.of_members();
            let records = unsaved.changes().iter().take_while(move |logged| logged.end <= end);
            records.map(move |logged| (logged, if logged.ty.is_members() { edits.next() } else { None }))
        })
    }

    /// Whether a tree's logged history has all of `ids`.
    pub fn has_all(&self, space: SpaceId, ty: &TypeName, tree: TreeId, ids: &Heads) -> Result<bool> {
        let unsaved = self.unsaved_of(space, ty, tree);
        let is_new =
            |id: &ChangeId| unsaved.is_some_and(|(all, newest)| newest.tip.heads.has(id) || all.has(&tree, id));
        let older: Vec<_> = ids.iter().copied().filter(|id| !is_new(id)).collect();
        Ok(older.is_empty()
            || self.store.missing(space, ty, tree, &self.saved_tip(space, ty, tree)?, &older)?.is_empty())
    }

    /// Finds how a change relates to the log. Its tree may have been `foreseen`.
    pub fn place(&self, space: SpaceId, record: &Record, foreseen: Option<&Foreseen>) -> Result<Placed> {
        let Record { ty, change, .. } = record;
        if self.store.is_dead(space, ty, change) {
            return Ok(Placed::Held);
        }
        let (tree, parents) = (change.tree(), &change.parents);
        let placed = |fit, basis| match fit {
            Fit::Held => Placed::Held,
            Fit::New => Placed::New(basis),
            Fit::MissingParents(_) => Placed::Orphan,
        };
        let Some((unsaved, newest @ Logged { tip, .. })) = self.unsaved_of(space, ty, tree) else {
            let prior = self.store.prior(space, ty, tree, foreseen)?;
            return Ok(placed(self.store.fit(space, ty, prior.tip(), change)?, Basis::Saved(prior)));
        };
        // What is logged is finished, so the purge will come to cover it. Until then, two owners that had each logged a purge
        // of the other's last change would wait for parents that neither can give.
        if newest.is_purge() {
            return Ok(Placed::Held);
        }
        let basis = Basis::Unsaved(tip.clone());
        // A held change has no parent that is a head, and a saved one has none that is unsaved.
        let follows_a_head = parents.iter().any(|id| tip.heads.has(id));
        Ok(if !follows_a_head && unsaved.has(&tree, &change.id()) {
            Placed::Held
        } else if !self.store.is_long(tip) {
            placed(self.store.fit(space, ty, tip, change)?, basis)
        } else if follows_a_head || parents.iter().any(|id| unsaved.has(&tree, id)) {
            if self.has_all(space, ty, tree, parents)? { Placed::New(basis) } else { Placed::Orphan }
        } else {
            placed(self.store.fit(space, ty, &self.saved_tip(space, ty, tree)?, change)?, basis)
        })
    }

    /// Whether a change is dead, or will be once a purge in the log is saved.
    pub fn is_doomed(&self, space: SpaceId, Record { ty, change, .. }: &Record) -> bool {
        let follows_purge = || self.unsaved_of(space, ty, change.tree()).is_some_and(|(_, newest)| newest.is_purge());
        self.store.is_dead(space, ty, change) || follows_purge() && !change.is_purge()
    }

    /// The oldest logged changes of a tree that `held` does not cover, and whether there are more.
    pub fn history(&self, tree: &TreeName, held: &Heads) -> Result<(Batch, bool)> {
        let TreeName { space, ty, id } = tree;
        let after = |tip| self.store.changes_after(*space, ty, *id, &tip, held, BATCH_BYTES);
        let mut lacking = after(self.saved_tip(*space, ty, *id)?)?;
        // The unsaved changes are not indexed, so they wait until a walk back from the last is short.
        if let Some((unsaved, newest)) = self.unsaved_of(*space, ty, *id)
            && (!lacking.is_cut || held.iter().any(|head| unsaved.has(id, head)))
        {
            lacking = after(newest.tip.clone())?;
        }
        let mut records = Vec::new();
        for stored in lacking.changes {
            let nonce = stored.change.is_first().then(|| self.nonce(tree)).transpose()?;
            Record { ty: ty.clone(), nonce, change: stored.change }.encode(&mut records);
        }
        Ok((Batch::loose(*space, records.into()), lacking.is_cut))
    }

    fn nonce(&self, tree: &TreeName) -> Result<instep_model::Nonce> {
        let unsaved = self.unsaved.get(&tree.space).into_iter().flat_map(Unsaved::changes);
        let mut roots = unsaved.filter(|logged| logged.tree == tree.id).map(|logged| logged.root.clone());
        let root = self.store.root(tree.space, &tree.ty, tree.id)?.or_else(|| roots.find_map(|root| root));
        root.map(|root| root.nonce).ok_or(store::Error::Damaged("a tree has lost its root"))
    }
}

#[test]
fn a_dead_change_is_held_although_the_log_lacks_it_and_its_parent() {
    use instep_model::{Change, Kind, Payload, Root, SecretKey};
    let (key, space) = (SecretKey::from_seed([1; 32]), SpaceId([2; 32]));
    let store = store::Store::open(instep_disk::SimDisk::new(0).shared(), store::Config::node(0)).unwrap();
    let mut log = Log::new(store, key.id(), Default::default());
    let root = Root { space, ty: "photo".parse().unwrap(), author: key.id(), nonce: [3; 16] };
    let record = |change: Result<Change, _>| Record { ty: root.ty.clone(), nonce: None, change: change.unwrap() };
    let (parents, payload) = (Heads::one(ChangeId([4; 32])), Payload::Inline("late".into()));
    let late = record(Change::sign(&key, root.id(), parents, 0, Kind::Opaque, payload));
    let purge = record(Change::purge(&key, &root));

    assert!(matches!(log.place(space, &late, None), Ok(Placed::Orphan)) && !log.is_doomed(space, &late));
    let Placed::New(basis) = log.place(space, &purge, None).unwrap() else { panic!("a purge fits any log") };
    log.append(space, &purge, &basis, None).unwrap();
    log.store.log_sync_job().unwrap().run();
    assert!(matches!(log.place(space, &late, None), Ok(Placed::Held)), "nothing is logged after a purge");
    assert!(log.is_doomed(space, &late) && !log.is_doomed(space, &purge));
    assert!(!log.store.is_dead(space, &late.ty, &late.change), "an unsaved purge lets nothing be removed");
    let end = log.end();
    log.reveal(|_| end, (end, 0), |_, _| {}, &mut Default::default()).unwrap();
    assert!([late, purge].iter().all(|record| matches!(log.place(space, record, None), Ok(Placed::Held))));
}
