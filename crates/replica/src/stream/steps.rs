//! The way from a batch's bytes to steps that can be applied. It needs no access to the replica, so jobs do most of it.

use std::{sync::Arc, vec};

use bytes::Bytes;
use instep_compare::{Awaited, Error as CompareError, Repairs, Sequel, StoredRange};
use instep_disk::Ticket;
use instep_model::{Change, Prefix, Root, SpaceId, TreeId, TypeName, verify_changes};
use instep_store::{Blocks, Compressor, Foreseen, HeadsRun, LookAhead};
use instep_wire::{BatchReader, BriefStubs, Codebook, Item, Malformed, Told, TreeRef};

use super::{
    brief::{Search, Summed},
    cover::Cover,
    new_trees::lists_trees,
    resolve::RecentIds,
    signatures::{FEW_CHANGES, Share},
    site::ProvenBatch,
};

/// One item of a batch, ready to be applied.
#[derive(Debug)]
pub(super) enum Step {
    Ready {
        tree: TreeRef,
        root: Option<Box<Root>>,
        /// Its signature is checked before the step is applied.
        change: Option<Box<Change>>,
        told: Told,
        /// Whether the change's parents were picked by hints, so that a wrong signature may be no fault of the node's.
        is_guess: bool,
    },
    /// A change whose tree or parents have not been found yet, or one of the device's own.
    Unresolved(Box<Item>),
    /// A tree that the node does not have.
    Remove(TreeId),
    /// The last step of an answer in a comparison, or the only one if the index could not be read.
    GoOn(Box<Result<Sequel, instep_store::Error>>),
}

impl Step {
    /// The step for `item`, whose change, if it has one, is to the tree `id`.
    pub fn open(mut item: Item, id: Option<TreeId>, is_guess: bool) -> Result<Self, Malformed> {
        let (tree, root) = (id.map_or(item.tree, TreeRef::Id), item.root.take().map(Box::new));
        let (told, (change, _)) = (std::mem::take(&mut item.told), item.open(id.unwrap_or_default())?);
        Ok(Self::Ready { tree, root, change: change.map(Box::new), told, is_guess })
    }

    pub fn prefix(&self) -> Option<Prefix> {
        match self {
            Self::Ready { tree, .. } => Some(tree.prefix()),
            Self::Unresolved(item) => Some(item.tree.prefix()),
            Self::Remove(tree) => Some(tree.prefix()),
            Self::GoOn(_) => None,
        }
    }

    pub fn is_unresolved(&self) -> bool {
        matches!(self, Self::Unresolved(_))
    }

    pub fn change(&self) -> Option<&Change> {
        if let Self::Ready { change, .. } = self { change.as_deref() } else { None }
    }
}

#[derive(Debug)]
pub(super) enum Steps {
    Unread(TypeName, Bytes, Option<Arc<Codebook>>),
    /// An unread batch that has come by way of a site's box.
    Proven(TypeName, ProvenBatch),
    /// An unread answer in a comparison.
    Answer(TypeName, Bytes, Box<Awaited>),
    Reading(Ticket<Steps>),
    Read(Read),
    /// A job is checking its signatures, or finding its trees.
    Checking(Ticket<Steps>),
    Ready(Ready),
    /// The node sent what no honest node would.
    Bad(&'static str),
}

/// Steps whose signatures are not checked yet, with prefixes to look up from the step `next` on.
#[derive(Debug)]
pub(super) struct Read {
    pub ty: TypeName,
    pub steps: Vec<Step>,
    pub next: usize,
    /// Stubs whose trees are still to be found.
    pub brief: Option<BriefStubs>,
    /// Whether it has no brief names, and [`lists_trees`].
    pub lists_trees: bool,
    /// Set if its signatures are checked together with other frames'.
    pub share: Option<Share>,
    /// Whether they have been checked before.
    pub is_signed: bool,
    /// What the disk has for each step. It is larger than a step, so it stays where the look-up left it.
    pub foreseen: Vec<Option<Foreseen>>,
    compressor: Option<Compressor>,
}

#[derive(Debug, Default)]
pub(super) struct Ready {
    pub steps: vec::IntoIter<Step>,
    pub foreseen: vec::IntoIter<Option<Foreseen>>,
    /// The changes' payloads, as the store will want them.
    pub blocks: Option<Blocks>,
    /// Heads that are on the disk already, and are installed after the steps.
    pub run: Option<Box<HeadsRun>>,
    /// Heads that are only to be proven.
    pub summed: Option<Box<Summed>>,
    /// Set when the first step is applied.
    pub cover: Option<Cover>,
}

impl Read {
    fn new(ty: TypeName, steps: Vec<Step>, brief: Option<BriefStubs>) -> Self {
        let lists_trees = brief.is_none() && lists_trees(&steps);
        Self {
            ty,
            steps,
            next: 0,
            brief,
            lists_trees,
            share: None,
            is_signed: false,
            foreseen: Vec::new(),
            compressor: None,
        }
    }

    /// Checks the signatures, and finds the trees of any stubs with brief names.
    pub fn checked(mut self, search: Option<Search>) -> Steps {
        if !self.is_signed
            && !self.share.as_ref().is_some_and(Share::is_signed)
            && !verify_changes(self.steps.iter().filter_map(Step::change))
        {
            let is_signed = |step: &Step| step.change().is_none_or(Change::is_signed);
            self.foreseen.clear();
            self.steps.retain(|step| !matches!(step, Step::Ready { is_guess: true, .. }) || is_signed(step));
            if !self.steps.iter().all(is_signed) {
                return Steps::Bad("a change has a wrong signature");
            }
        }
        let changes = || self.steps.iter().filter_map(Step::change);
        let blocks = self.compressor.filter(|_| changes().nth(FEW_CHANGES).is_some()).map(|it| it.compress(changes()));
        Steps::Ready(match self.brief.zip(search) {
            Some((brief, search)) => search.run(&brief, self.steps),
            None => {
                Ready { steps: self.steps.into_iter(), foreseen: self.foreseen.into_iter(), blocks, ..Ready::default() }
            }
        })
    }
}

impl Default for Steps {
    fn default() -> Self {
        Self::Ready(Ready::default())
    }
}

impl Steps {
    pub fn read(space: SpaceId, ty: TypeName, batch: &Bytes, codebook: Option<Arc<Codebook>>) -> Self {
        let open = |item: Item| match (item.tree, item.body()) {
            _ if item.own_change().is_some() || !item.hints().is_empty() => Ok(Step::Unresolved(Box::new(item))),
            (TreeRef::Id(id), _) => Step::open(item, Some(id), false),
            (TreeRef::Prefix(_), None) => Step::open(item, None, false),
            (TreeRef::Prefix(_), Some(_)) => Ok(Step::Unresolved(Box::new(item))),
        };
        let read = BatchReader::with_codebook(batch, space, &ty, codebook.as_deref()).and_then(|mut items| {
            let mut steps = Vec::with_capacity(items.size_hint().0);
            items.try_for_each(|item| open(item?).map(|step| steps.push(step)))?;
            Ok((steps, items.brief))
        });
        match read {
            Ok((steps, brief)) => Self::Read(Read::new(ty, steps, brief)),
            Err(Malformed(why)) => Self::Bad(why),
        }
    }

    /// The steps for an answer in a comparison. `own` is the range of the index that it is about.
    pub fn answered(ty: TypeName, awaited: Awaited, own: &StoredRange, answer: &Bytes) -> Self {
        let (Repairs { items, remove }, sequel) = match awaited.read(own, answer) {
            Ok((repairs, sequel)) => (repairs, Ok(sequel)),
            Err(CompareError::Malformed(Malformed(why))) => return Self::Bad(why),
            Err(CompareError::Store(error)) => (Repairs::default(), Err(error)),
        };
        let mut steps: Vec<_> = remove.into_iter().map(Step::Remove).collect();
        steps.reserve_exact(items.len() + 1);
        for item in items {
            let id = if let TreeRef::Id(id) = item.tree { Some(id) } else { None };
            match Step::open(item, id, false) {
                Ok(step) if step.change().is_none() => steps.push(step),
                _ => return Self::Bad("a comparison carried a change"),
            }
        }
        steps.push(Step::GoOn(Box::new(sequel)));
        Self::Read(Read::new(ty, steps, None))
    }

    /// Fetches the steps' stubs from the disk, and hashes the changes that those suffice for. It goes on to check their
    /// signatures, unless something is left to look up or to write, or they are in the `feed`, whose later frames need their ids.
    pub fn prepared(self, index: Option<LookAhead>, is_feed: bool) -> Self {
        let Self::Read(mut read) = self else { return self };
        // The search for brief names finds the other stubs too.
        if let Some(index) = index.filter(|_| read.brief.is_none()) {
            read.foreseen = index.find(read.steps.iter().map_while(Step::prefix));
            read.compressor = index.compressor;
            let mut recent = RecentIds::default();
            for (step, found) in read.steps.iter_mut().zip(&read.foreseen) {
                recent.resolve(step, found.as_ref().and_then(Foreseen::stub));
                if let Some(change) = step.change().filter(|_| is_feed) {
                    recent.note(change);
                }
            }
        }
        let is_open = |step: &Step| matches!(step, Step::Unresolved(_)) || is_feed && step.change().is_some();
        let is_open = |step| !read.is_signed && is_open(step);
        if read.brief.is_some() || read.steps.iter().any(is_open) || read.lists_trees {
            Self::Read(read)
        } else {
            read.checked(None)
        }
    }
}
