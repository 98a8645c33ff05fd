//! What a space shows: its index and held content, with the outbox laid over both.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Bound,
    sync::PoisonError,
};

use instep_model::{
    Change, ChangeId, Digest, Heads, Operations, Payload, Prefix, Replayable, TreeId, TypeName, replay_order,
    space_digest,
};
use instep_store::Stub;
use instep_wire::PayloadKey;

use super::{Local, Queued};
use crate::{Counts, Entry, Error, PayloadReader, Result, core::Core, stage::Source, view::is_erased};

/// The most missing payloads that reads note before healing takes them.
const LOST_PAYLOADS: usize = 1024;
pub(super) const ENTRY_MAY_BE_LOST: Error =
    Error::NotHeld("damage may have taken what this device had of the object, so it has to sync first");

impl Local {
    /// Fails unless memory holds the outbox as it is stored.
    pub fn check_loaded(&self) -> Result<()> {
        match self.must_reload {
            true => Err(Error::NotHeld("the device's store cannot be read at the moment")),
            false => Ok(()),
        }
    }

    /// Fails unless the index can be believed, too.
    pub fn check_index(&self, core: &Core) -> Result<()> {
        self.check_loaded()?;
        self.trees.check_index(core)
    }

    /// Whether a tree that is neither in the index nor in the outbox does not exist.
    pub fn is_index_complete(&self, core: &Core) -> bool {
        !self.must_reload && self.trees.is_index_complete(core)
    }

    /// A tree's type, and its stub unless it is only in the outbox.
    pub fn locate(&self, core: &Core, tree: TreeId) -> Result<(TypeName, Option<Stub>)> {
        self.check_loaded()?;
        let Some(edited) = self.outbox.trees.get(&tree) else {
            return self.trees.find(core, tree).map(|(ty, stub)| (ty, Some(stub)));
        };
        let stub = core.store.stub(self.id, &edited.ty, tree)?;
        if stub.is_some() {
            self.trees.check_index(core)?;
        } else if self.may_have_lost_entry(core, tree) {
            return Err(ENTRY_MAY_BE_LOST);
        }
        Ok((edited.ty.clone(), stub))
    }

    /// Whether a tree that is only in the outbox may have had an entry before some damage. Its queued changes alone would then
    /// show older heads than the device has shown. Only an object that starts in the outbox, and has no name, is surely new.
    pub fn may_have_lost_entry(&self, core: &Core, tree: TreeId) -> bool {
        let Some(edited) = self.outbox.trees.get(&tree) else { return false };
        let is_new = |(_, first): (_, &Queued)| {
            first.parents.has(&tree.as_change()) && !first.has_name && self.outbox.is_unsaved(&first.id)
        };
        self.trees.may_have_lost_entries(core, &edited.ty) && !self.outbox.of_tree(tree).next().is_some_and(is_new)
    }

    /// [`Local::locate`] among the periods of one type, which checks nothing.
    pub fn locate_in(&self, core: &Core, ty: &TypeName, tree: TreeId) -> Result<Option<(TypeName, Option<Stub>)>> {
        for period in core.store.periods(self.id, ty) {
            if let Some(stub) = core.store.stub(self.id, period, tree)? {
                return Ok(Some((period.clone(), Some(stub))));
            }
        }
        let queued = self.outbox.trees.get(&tree).filter(|edited| edited.ty.plain_str() == ty.plain_str());
        Ok(queued.map(|edited| (edited.ty.clone(), None)))
    }

    /// [`Local::locate`], for a read of content.
    pub fn locate_content(&self, core: &Core, tree: TreeId) -> Result<(TypeName, Option<Stub>)> {
        let (ty, stub) = self.locate(core, tree)?;
        if self.is_erased(tree, stub.as_ref()) { Err(Error::Erased(tree)) } else { Ok((ty, stub)) }
    }

    pub(super) fn check_not_erased(&self, core: &Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        if self.is_erased(tree, core.store.stub(self.id, ty, tree)?.as_ref()) {
            Err(Error::Erased(tree))
        } else {
            Ok(())
        }
    }

    fn is_erased(&self, tree: TreeId, stub: Option<&Stub>) -> bool {
        match self.outbox.trees.get(&tree) {
            Some(edited) => is_erased(tree, &edited.overlay.heads, &edited.overlay.held),
            None => stub.is_some_and(|stub| is_erased(tree, &stub.known, &stub.held.heads)),
        }
    }

    pub fn entry(&self, ty: TypeName, id: TreeId, stub: Option<Stub>) -> Entry {
        let (heads, held_heads) = match self.outbox.trees.get(&id) {
            Some(edited) => (edited.overlay.heads.clone(), edited.overlay.held.clone()),
            None => stub.map(|stub| (stub.known, stub.held.heads)).unwrap_or_default(),
        };
        let state = self.trees.state_of(&ty, id, &heads, &held_heads);
        let (pinned, expires_ms) =
            (self.trees.pins().is_of_app(id), self.trees.members().retention(&ty).expires_ms(&ty));
        Entry { id, ty: ty.plain(), state, heads, held_heads, pinned, expires_ms, period: ty }
    }

    /// [`Local::scan`] of all periods of a type. Each tree comes with its own.
    pub fn scan_periods<'a>(
        &'a self,
        core: &'a Core,
        ty: &'a TypeName,
        after: Option<TreeId>,
    ) -> impl Iterator<Item = (&'a TypeName, Result<(TreeId, Option<Stub>)>)> + 'a {
        let queued = self.outbox.types.range(ty.periods()).map(|(period, _)| period);
        let periods = BTreeSet::from_iter(core.store.periods(self.id, ty).chain(queued));
        let mut scans = Vec::from_iter(periods.into_iter().map(|it| (it, self.scan(core, it, after).peekable())));
        std::iter::from_fn(move || {
            // An error comes first.
            let firsts = scans.iter_mut().filter_map(|it| Some((it.1.peek()?.as_ref().ok().map(|(id, _)| *id), it)));
            let (_, (period, scan)) = firsts.min_by_key(|(id, _)| *id)?;
            Some((*period, scan.next()?))
        })
    }

    /// The trees of one type after `after`, in order, each with its stub unless it is only in the outbox.
    pub fn scan<'a>(
        &'a self,
        core: &'a Core,
        ty: &'a TypeName,
        after: Option<TreeId>,
    ) -> impl Iterator<Item = Result<(TreeId, Option<Stub>)>> + 'a {
        let stubs = core.store.scan(self.id, ty, after.map_or(Prefix::MIN, |after| after.prefix()));
        let mut stubs = stubs.skip_while(move |stub| stub.as_ref().is_ok_and(|stub| Some(stub.id) <= after)).peekable();
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let queued = self.outbox.types.get(ty).into_iter().flat_map(move |overlay| overlay.trees.range(range));
        let mut queued = queued.copied().peekable();
        let trees = std::iter::from_fn(move || {
            let next_queued = queued.peek().copied();
            let is_next = |stub: &Result<Stub, _>| !matches!((stub, next_queued), (Ok(stub), Some(id)) if id < stub.id);
            Some(match stubs.next_if(is_next) {
                Some(Ok(stub)) => {
                    queued.next_if_eq(&stub.id);
                    Ok((stub.id, Some(stub)))
                }
                Some(Err(error)) => Err(error.into()),
                None => Ok((queued.next()?, None)),
            })
        });
        trees.filter(move |tree| !matches!(tree, Ok((id, None)) if self.may_have_lost_entry(core, *id)))
    }

    /// Each type's counts, by its plain name.
    pub fn counts_by_type(&self, core: &Core) -> BTreeMap<TypeName, Counts> {
        let mut sums = BTreeMap::<_, Counts>::new();
        for (period, counts) in self.counts(core) {
            sums.entry(period.plain()).or_default().add(counts);
        }
        sums
    }

    /// Each period's counts, with the outbox laid over them.
    pub fn counts(&self, core: &Core) -> BTreeMap<TypeName, Counts> {
        let mut counts = BTreeMap::new();
        for ty in core.store.types(self.id).map(|(ty, _)| ty).chain(self.outbox.types.keys()) {
            let (summary, overlay) = (core.store.summary(self.id, ty), self.outbox.types.get(ty));
            let trees = summary.trees.saturating_add_signed(overlay.map_or(0, |overlay| overlay.created));
            let present = summary.present.saturating_add_signed(overlay.map_or(0, |overlay| overlay.present));
            let count = match self.trees.selects(ty) {
                true => Counts { present, pending: trees.saturating_sub(present), skipped: 0 },
                false => self.count_skipped(ty, trees),
            };
            if trees > 0 && !ty.is_members() {
                counts.insert(ty.clone(), count);
            }
        }
        counts
    }

    pub fn digest(&self, core: &Core) -> Result<Digest> {
        if self.outbox.types.is_empty() {
            return Ok(core.store.space_digest(self.id));
        }
        let mut digests: BTreeMap<_, _> =
            core.store.types(self.id).map(|(ty, _)| (ty.clone(), core.store.digest(self.id, ty))).collect();
        for (ty, overlay) in &self.outbox.types {
            let mut hash = core.store.set_hash(self.id, ty)?;
            hash.add(&overlay.hash);
            digests.insert(ty.clone(), hash.digest());
        }
        Ok(space_digest(digests))
    }

    /// The counts of a skipped type that has so many `trees`, with the outbox laid over its pinned ones.
    fn count_skipped(&self, ty: &TypeName, trees: u64) -> Counts {
        let (mut present, mut pending) = (self.trees.pins().present(ty), self.trees.pins().pending(ty).len() as u64);
        if let Some(overlay) =
            self.outbox.types.get(ty).filter(|_| self.trees.is_on_demand(ty) && !self.outbox.has_fetched())
        {
            // Every queued tree is kept, so the totals do, however long the backlog.
            let kept = (present + pending).saturating_add_signed(overlay.created);
            let present = present.saturating_add_signed(overlay.present);
            return Counts { present, pending: kept.saturating_sub(present), skipped: trees.saturating_sub(kept) };
        }
        let edited =
            self.outbox.types.get(ty).into_iter().flat_map(|it| it.trees.intersection(self.trees.pins().of_type(ty)));
        for (pin, edited) in edited.filter_map(|tree| self.trees.pins().get(*tree).zip(self.outbox.trees.get(tree))) {
            let is_present = edited.overlay.heads == edited.overlay.held;
            present = present + u64::from(is_present) - u64::from(pin.present == Some(true));
            pending = pending + u64::from(!is_present) - u64::from(pin.present == Some(false));
        }
        Counts { present, pending, skipped: trees.saturating_sub(present + pending) }
    }

    /// The first change of a tree's readable history, in replay order.
    pub(super) fn first_change(
        &self,
        core: &Core,
        ty: &TypeName,
        tree: TreeId,
        stub: Option<&Stub>,
    ) -> Result<Option<ChangeId>> {
        let (root, mut firsts) = (Heads::one(tree.as_change()), BTreeMap::new());
        for stored in stub.into_iter().flat_map(|stub| core.store.history(self.id, ty, tree, &stub.held)) {
            let change = stored?.change;
            if change.is_first() {
                firsts.insert(change.id(), change.operation());
            }
        }
        let queued = self.outbox.of_tree(tree).filter(|(_, queued)| queued.overlaid && queued.parents == root);
        firsts.extend(queued.map(|(_, queued)| (queued.id, queued.operation)));
        let firsts = Vec::from_iter(firsts.into_iter().map(|(id, operation)| Replayable {
            id,
            parents: &root,
            operation,
            has_name: false,
        }));
        Ok(replay_order(firsts.iter().copied(), &Operations::default()).first().map(|at| firsts[*at].id))
    }

    pub fn open_payload(&self, core: &Core, ty: &TypeName, change: &Change) -> Result<PayloadReader> {
        let source = match &change.payload {
            Payload::Inline(bytes) => Source::Inline(io::Cursor::new(bytes.clone())),
            &Payload::Large { len, hash } => {
                let key = PayloadKey { space: self.id, ty: ty.clone(), tree: change.tree(), hash, len };
                Source::Large(core.files.reader(&key).map_err(|error| payload_error(core, key, error))?)
            }
        };
        Ok(PayloadReader { kind: change.kind, size: change.payload.len(), source })
    }
}

fn payload_error(core: &Core, key: PayloadKey, error: io::Error) -> Error {
    if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) {
        return error.into();
    }
    let mut lost = core.lost_payloads.lock().unwrap_or_else(PoisonError::into_inner);
    if lost.len() < LOST_PAYLOADS {
        lost.insert(key);
    }
    Error::Damaged
}
