//! The content that is on its way: changes that wait in the `stash`, their large payloads, and what the application wants first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::{Change, Payload, Selection, SpaceId, TreeId, TypeName};
use instep_wire::{Channel, ConnId, PayloadKey};

use super::stash::{DOWNLOADS, Stash};
use crate::{Pace, core::Core};

/// The most trees that go ahead of the others.
const WANTED: usize = 1024;

/// What has changed in the content that is to be fetched.
#[derive(Debug)]
pub(crate) enum Demand {
    /// A tree has turned out pending. It `is_busy` if so many of its changes wait that its pull should not.
    Pending { ty: TypeName, tree: TreeId, is_busy: bool, is_wanted: bool },
    /// The application waits for a tree.
    Wanted { ty: TypeName, tree: TreeId },
    /// A tree waits for a large payload, and needs no pull meanwhile.
    Downloading { ty: TypeName, tree: TreeId },
    /// An answer has a change that cannot be stored now, so what follows it is of no use yet.
    Unstored { ty: TypeName, tree: TreeId, lacks_parent: bool },
    /// Nothing that was to be fetched for a tree is needed.
    Settled { ty: TypeName, tree: TreeId },
    /// Any tree of the type may have become pending, or stopped being so.
    Unknown { ty: TypeName },
}

impl Demand {
    pub fn ty(&self) -> &TypeName {
        let (Self::Pending { ty, .. }
        | Self::Wanted { ty, .. }
        | Self::Downloading { ty, .. }
        | Self::Unstored { ty, .. }
        | Self::Settled { ty, .. }
        | Self::Unknown { ty }) = self;
        ty
    }
}

type Aside = (Selection, Option<(ConnId, Channel)>);

#[derive(Debug)]
pub(crate) struct Downloads {
    space: SpaceId,
    stash: Stash,
    /// Pending trees that the application is waiting for.
    wanted: BTreeMap<TreeId, TypeName>,
    /// Whether large payloads wait, because of the pace,
    is_held: bool,
    /// and the wanted trees whose payloads come all the same, because a `fetch` has named them.
    named: BTreeSet<TreeId>,
    /// The last subscription that has begun. Payloads are asked of its node for as long as it lasts.
    source: Option<(ConnId, Channel)>,
    /// If that is at a site's box: the types that the box has payloads of, and the channel to an owner for those of other types.
    aside: Option<Aside>,
    demands: VecDeque<Demand>,
}

impl Downloads {
    pub(super) fn new(core: &Core, space: SpaceId) -> Self {
        Self {
            space,
            stash: Stash::new(core.config.stash_bytes),
            wanted: BTreeMap::new(),
            is_held: core.pace != Pace::Live,
            named: BTreeSet::new(),
            source: None,
            aside: None,
            demands: VecDeque::new(),
        }
    }

    pub fn stash(&self) -> &Stash {
        &self.stash
    }

    pub fn wanted(&self) -> &BTreeMap<TreeId, TypeName> {
        &self.wanted
    }

    pub fn next_demand(&mut self) -> Option<Demand> {
        self.demands.pop_front()
    }

    /// Asks the node of a subscription for all that is waited for, unless it has been. A box leaves some of that `aside`.
    pub fn fetch_from(&mut self, core: &mut Core, source: (ConnId, Channel), aside: Option<Aside>) {
        if (Some(source), &aside) == (self.source, &self.aside) {
            return;
        }
        let has_left_a_box = self.aside.is_some() && self.source.is_some_and(|(conn, _)| conn != source.0);
        self.source = Some(source);
        self.aside = aside;
        for key in Vec::from_iter(self.stash.payloads().cloned()) {
            // A box that has been left may never answer, and no part is asked of two sources at once.
            if has_left_a_box && self.may_download(key.tree) {
                core.fetcher.cancel(&key);
            }
            self.download(core, &key);
        }
        self.hurry_wanted(core);
    }

    /// Whether any large payload is being fetched, or is about to be.
    pub fn awaits_payloads(&self) -> bool {
        (!self.is_held || !self.named.is_empty()) && self.stash.payloads().next().is_some()
    }

    /// Whether any waits because of the pace.
    pub fn holds_payloads(&self) -> bool {
        self.is_held && self.stash.payloads().any(|key| !self.named.contains(&key.tree))
    }

    /// Whether more of a type's content may be asked for. Held payloads make no room, so what finds none would come for ever.
    pub fn has_room_for(&self, ty: &TypeName) -> bool {
        self.stash.has_room_for_downloads(ty) && (!self.is_held || self.stash.has_room_for_payload(ty))
    }

    /// Stops fetching large payloads while it `is_held`. What has arrived of them stays for a while.
    pub fn hold(&mut self, core: &mut Core, is_held: bool) {
        if std::mem::replace(&mut self.is_held, is_held) == is_held {
            return;
        }
        for key in Vec::from_iter(self.stash.payloads().cloned()) {
            if self.may_download(key.tree) { self.download(core, &key) } else { core.fetcher.cancel(&key) }
        }
    }

    pub fn may_download(&self, tree: TreeId) -> bool {
        !self.is_held || self.named.contains(&tree)
    }

    /// [`Downloads::want`] for a `fetch`, which gets the tree's large payloads at any pace.
    pub fn fetch(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        self.named.insert(tree);
        self.want(core, ty, tree);
    }

    /// Moves a pending tree to the front of the queue.
    pub(super) fn want(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        if self.wanted.len() >= WANTED
            && !self.wanted.contains_key(&tree)
            && let Some((last, _)) = self.wanted.pop_last()
        {
            self.named.remove(&last);
        }
        self.wanted.insert(tree, ty.clone());
        self.hurry(core, ty.clone(), tree);
    }

    /// Takes in that a node has lacked a payload. A restored cluster may have lost its change, so in the end its tree is
    /// pulled again. Where very many wait, it is left to the next sweep, so that all have their turn.
    pub fn note_miss(&mut self, core: &mut Core, key: &PayloadKey) {
        if self.stash.note_miss(key) {
            self.forget(core, &key.ty, key.tree);
            if !self.stash.is_crowded(&key.ty) || self.wanted.contains_key(&key.tree) {
                self.note_pending(&key.ty, key.tree);
            }
            core.clock.again();
        }
    }

    /// Forgets all changes that wait.
    pub fn drop_all(&mut self, core: &mut Core) {
        self.drop_stashed(core, |_, _| true);
    }

    pub fn note_pending(&mut self, ty: &TypeName, tree: TreeId) {
        if !self.stash.is_downloading(tree) {
            let (is_busy, is_wanted) = (self.stash.is_busy(tree), self.wanted.contains_key(&tree));
            self.demands.push_back(Demand::Pending { ty: ty.clone(), tree, is_busy, is_wanted });
        }
    }

    /// Forgets what was to be fetched for a tree that is present. A payload on its way still comes.
    pub(super) fn note_present(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        self.wanted.remove(&tree);
        self.named.remove(&tree);
        if self.stash.is_downloading(tree) {
            self.demands.push_back(Demand::Settled { ty: ty.clone(), tree });
        } else {
            self.forget(core, ty, tree);
        }
    }

    /// Forgets all that was to be fetched for a tree that is gone, or is no longer kept.
    pub(super) fn note_gone(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        self.wanted.remove(&tree);
        self.named.remove(&tree);
        self.forget(core, ty, tree);
    }

    pub(super) fn note_unstored(&mut self, ty: &TypeName, tree: TreeId, needs_parents: bool) {
        // A parent that waits for its payload is not missing.
        let lacks_parent = needs_parents && !self.stash.is_downloading(tree);
        self.demands.push_back(Demand::Unstored { ty: ty.clone(), tree, lacks_parent });
    }

    pub(super) fn note_stored(&mut self, change: &Change) {
        self.stash.note_stored(change);
    }

    /// Has a type's pending trees looked for afresh.
    pub(super) fn note_unknown(&mut self, ty: &TypeName) {
        self.demands.push_back(Demand::Unknown { ty: ty.clone() });
    }

    /// Follows a change in which trees of a type are kept.
    pub(super) fn reconsider(&mut self, core: &mut Core, ty: &TypeName, is_kept: impl Fn(TreeId) -> bool) {
        self.drop_stashed(core, |other, tree| other == ty && !is_kept(tree));
        self.wanted.retain(|tree, other| other != ty || is_kept(*tree));
        self.named.retain(|tree| self.wanted.contains_key(tree));
        self.note_unknown(ty);
        self.hurry_wanted(core);
    }

    /// Keeps a change that lacks only its large payload, and fetches that.
    pub(super) fn await_payload(&mut self, core: &mut Core, change: Change, key: &PayloadKey) {
        if self.wanted.contains_key(&key.tree) {
            self.make_room_for(core, key);
        }
        if self.stash.keep(&key.ty, change, Some(key)) {
            self.demands.push_back(Demand::Downloading { ty: key.ty.clone(), tree: key.tree });
            self.download(core, key);
        }
    }

    /// Gives up other trees, since the feed takes whatever room comes free, and held payloads make none. They are pulled again later.
    fn make_room_for(&mut self, core: &mut Core, key: &PayloadKey) {
        while !self.stash.has_room_for_payload(&key.ty) {
            let Some(tree) = self.stash.trees_of(&key.ty).find(|tree| !self.wanted.contains_key(tree)) else { return };
            self.forget(core, &key.ty, tree);
            self.note_pending(&key.ty, tree);
        }
    }

    /// Keeps a change that lacks a parent. If its tree waits for a payload, its own is fetched too, so that a history does
    /// not take a round trip for each.
    pub(super) fn await_parents(&mut self, core: &mut Core, ty: &TypeName, change: Change) {
        let key = match change.payload {
            Payload::Large { len, hash } => {
                Some(PayloadKey { space: self.space, ty: ty.clone(), tree: change.tree(), hash, len })
            }
            Payload::Inline(_) => None,
        };
        let is_kept = self.stash.keep(ty, change, None);
        let Some(key) = key.filter(|key| is_kept && self.stash.is_within_reach(key)) else { return };
        // The payloads that trees are waiting for now must find room.
        if core.fetcher.is_wanted(&key) || core.fetcher.len() < DOWNLOADS && !core.files.has(&key) {
            self.stash.add_payload(key.clone());
            self.download(core, &key);
        }
    }

    /// Takes out a tree's changes, parents first, and the payloads that they wait for, which go on coming.
    pub(super) fn take_waiting(&mut self, tree: TreeId) -> (Vec<Change>, Vec<PayloadKey>) {
        let (changes, payloads) = self.stash.take(tree);
        // Changes came parents first from the feed and from a pull, but the two may be mixed.
        let order = instep_model::parents_first(changes.iter().map(|change| (change.id(), &change.parents)));
        let mut changes = Vec::from_iter(changes.into_iter().map(Some));
        (order.into_iter().filter_map(|at| changes[at].take()).collect(), payloads)
    }

    pub(super) fn cancel_unless_awaited(&self, core: &mut Core, payloads: &[PayloadKey]) {
        for key in payloads.iter().filter(|key| !self.stash.payloads_of(key.tree).contains(key)) {
            core.fetcher.cancel(key);
        }
    }

    pub(super) fn drop_stashed(&mut self, core: &mut Core, which: impl Fn(&TypeName, TreeId) -> bool) {
        let dropped = self.stash.trees().filter(|(ty, tree)| which(ty, *tree));
        for (ty, tree) in Vec::from_iter(dropped.map(|(ty, tree)| (ty.clone(), tree))) {
            self.forget(core, &ty, tree);
        }
    }

    fn forget(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        self.demands.push_back(Demand::Settled { ty: ty.clone(), tree });
        for key in self.stash.take(tree).1 {
            core.fetcher.cancel(&key);
        }
    }

    fn hurry_wanted(&mut self, core: &mut Core) {
        for (tree, ty) in self.wanted.clone() {
            self.hurry(core, ty, tree);
        }
    }

    fn hurry(&mut self, core: &mut Core, ty: TypeName, tree: TreeId) {
        let payloads = self.stash.payloads_of(tree).to_vec();
        for key in &payloads {
            self.download(core, key);
        }
        self.demands.push_back(Demand::Wanted { ty, tree });
        core.clock.again();
    }

    fn download(&mut self, core: &mut Core, key: &PayloadKey) {
        // An inbox may outlast its connection. The next subscription then asks.
        let is_open = |(conn, channel): &_| core.space_of(*channel).is_some() && core.links.open.contains_key(conn);
        let aside = self.aside.as_ref().filter(|(selection, _)| !selection.contains(&key.ty));
        if let Some((conn, _)) = aside.map_or(self.source, |(_, source)| *source).filter(is_open)
            && self.may_download(key.tree)
            && !core.fetcher.want(key, conn, self.wanted.contains_key(&key.tree))
        {
            self.stash.take(key.tree);
        }
    }
}
