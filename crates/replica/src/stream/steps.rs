//! The way from a batch's bytes to steps that can be applied. It needs no access to the replica, so jobs do most of it.

use std::vec;

use bytes::Bytes;
use instep_compare::{Awaited, Error as CompareError, Repairs, Sequel, StoredRange};
use instep_disk::Ticket;
use instep_model::{Change, Heads, Prefix, Root, SpaceId, TreeId, TypeName, verify_changes};
use instep_store::{Foreseen, LookAhead};
use instep_wire::{BatchReader, Item, Malformed, TreeRef};

use super::cover::Cover;

/// The size of a bare stub, which is the usual item and about the smallest.
const STUB_BYTES: usize = 40;
/// Room is made in advance for no more steps than this.
const USUAL_STEPS: usize = 4096;

/// One item of a batch, ready to be applied.
#[derive(Debug)]
pub(super) enum Step {
    Ready {
        tree: TreeRef,
        root: Option<Box<Root>>,
        /// Its signature is checked before the step is applied.
        change: Option<Box<Change>>,
        heads: Option<Heads>,
    },
    /// A change that names its tree by a prefix which has not been found in the index yet.
    Unresolved(Box<Item>),
    /// A tree that the node does not have.
    Remove(TreeId),
    /// The last step of an answer in a comparison, or the only one if the index could not be read.
    GoOn(Box<Result<Sequel, instep_store::Error>>),
}

impl Step {
    /// The step for `item`, whose change, if it has one, is to the tree `id`.
    pub fn open(mut item: Item, id: Option<TreeId>) -> Result<Self, Malformed> {
        let (tree, root) = (id.map_or(item.tree, TreeRef::Id), item.root.take().map(Box::new));
        let (change, heads) = item.open(id.unwrap_or_default())?;
        Ok(Self::Ready { tree, root, change: change.map(Box::new), heads })
    }

    fn prefix(&self) -> Option<Prefix> {
        match self {
            Self::Ready { tree, .. } => Some(tree.prefix()),
            Self::Unresolved(item) => Some(item.tree.prefix()),
            Self::Remove(tree) => Some(tree.prefix()),
            Self::GoOn(_) => None,
        }
    }

    /// Hashes a change that named its tree by prefix.
    pub fn resolve(&mut self, id: TreeId) {
        if let Self::Unresolved(item) = self
            && let Ok(opened) = Self::open((**item).clone(), Some(id))
        {
            *self = opened;
        }
    }

    pub fn change(&self) -> Option<&Change> {
        if let Self::Ready { change, .. } = self { change.as_deref() } else { None }
    }
}

#[derive(Debug)]
pub(super) enum Steps {
    Unread(TypeName, Bytes),
    /// An unread answer in a comparison.
    Answer(TypeName, Bytes, Box<Awaited>),
    InJob(Ticket<Steps>),
    Read(Read),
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
    /// What the disk has for each step. It is larger than a step, so it stays where the look-up left it.
    foreseen: Vec<Option<Foreseen>>,
}

#[derive(Debug, Default)]
pub(super) struct Ready {
    pub steps: vec::IntoIter<Step>,
    pub foreseen: vec::IntoIter<Option<Foreseen>>,
    /// Set when the first step is applied.
    pub cover: Option<Cover>,
}

impl Read {
    fn new(ty: TypeName, steps: Vec<Step>) -> Self {
        Self { ty, steps, next: 0, foreseen: Vec::new() }
    }

    pub fn checked(self) -> Steps {
        match verify_changes(self.steps.iter().filter_map(Step::change)) {
            true => {
                Steps::Ready(Ready { steps: self.steps.into_iter(), foreseen: self.foreseen.into_iter(), cover: None })
            }
            false => Steps::Bad("a change has a wrong signature"),
        }
    }
}

impl Default for Steps {
    fn default() -> Self {
        Self::Ready(Ready::default())
    }
}

impl Steps {
    pub fn read(space: SpaceId, ty: TypeName, batch: &Bytes) -> Self {
        let open = |item: Result<Item, Malformed>| {
            let item = item?;
            match (item.tree, item.body()) {
                (TreeRef::Id(id), _) => Step::open(item, Some(id)),
                (TreeRef::Prefix(_), None) => Step::open(item, None),
                (TreeRef::Prefix(_), Some(_)) => Ok(Step::Unresolved(Box::new(item))),
            }
        };
        let mut steps = Vec::with_capacity(USUAL_STEPS.min(batch.len() / STUB_BYTES));
        let items = BatchReader::new(batch, space, &ty);
        match items.and_then(|mut items| items.try_for_each(|item| open(item).map(|step| steps.push(step)))) {
            Ok(()) => Self::Read(Read::new(ty, steps)),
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
            match Step::open(item, id) {
                Ok(step) if step.change().is_none() => steps.push(step),
                _ => return Self::Bad("a comparison carried a change"),
            }
        }
        steps.push(Step::GoOn(Box::new(sequel)));
        Self::Read(Read::new(ty, steps))
    }

    /// Fetches the steps' stubs from the disk, and checks their signatures unless a prefix is left to look up.
    pub fn prepared(self, index: Option<LookAhead>) -> Self {
        let Self::Read(mut read) = self else { return self };
        if let Some(index) = index {
            read.foreseen = index.find(read.steps.iter().map_while(Step::prefix));
            for (step, found) in read.steps.iter_mut().zip(&read.foreseen) {
                found.iter().filter_map(Foreseen::id).for_each(|id| step.resolve(id));
            }
        }
        if read.steps.iter().any(|step| matches!(step, Step::Unresolved(_))) {
            Self::Read(read)
        } else {
            read.checked()
        }
    }
}
