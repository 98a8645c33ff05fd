//! What an owner does with a batch that has had its quorum check.
//!
//! [`decide`] changes nothing. It is given the [`Offer`], asks [`Evidence`] about the owner's log, and returns an [`Outcome`]
//! with the [`Effect`]s that go with it. Each [`OfferKind`] is one list of checks, in `checks`. The first that fails gives the verdict.

mod checks;
mod retention;
mod rights;

use instep_model::{ChangeId, DeviceId, Members, NodeIndex, SpaceId, TypeName};
use instep_wire::{Record, Refusal, Verdict};

use self::checks::Checks;
pub use self::{checks::is_essential, rights::is_proven};
use crate::{Cutoff, PeriodState};

/// Why a batch is offered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OfferKind {
    /// Its sender does not say that it has ever been saved.
    Fresh,
    /// Its sender says that it was saved by a cluster that has been restored since. Any sender can say so.
    BroughtBack,
    /// `cluster restore` offers it, in a closed space.
    Restore,
}

/// A change that the log lacks.
#[derive(Debug, Clone, Copy)]
pub struct NewChange<'a> {
    /// The change, with its type.
    pub record: &'a Record,
    /// Whether the log had its tree before the batch.
    pub is_tree_known: bool,
}

/// How a batch relates to the log.
#[derive(Debug, Clone, Copy)]
pub enum Fit<'a> {
    /// All its parents are there. These are the changes that the log lacks, and a repeat has none.
    New(&'a [NewChange<'a>]),
    /// This change lacks a parent.
    Orphan(&'a Record),
}

/// How much of a batch is covered by logged deletions. The log counts such changes as held.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Deleted {
    /// None of its changes.
    Nothing,
    /// Some of them.
    Part,
    /// Each of them.
    All,
}

/// Whether the owner can log anything now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Capacity {
    /// It can.
    Free,
    /// It logs only edits of the members and deletions, and gives this verdict on the rest.
    EssentialsOnly(Verdict),
    /// It logs nothing, and gives this verdict.
    Exhausted(Verdict),
}

/// A batch, and the circumstances in which it is offered.
#[derive(Debug, Clone, Copy)]
pub struct Offer<'a> {
    /// The space that it is offered in.
    pub space: SpaceId,
    /// Why it is offered.
    pub kind: OfferKind,
    /// The key that has offered it, unless its connection has ended since.
    pub sender: Option<DeviceId>,
    /// Whether the sender is a program of 0.10.0, to which a private type is like any other.
    pub is_sender_old: bool,
    /// How it relates to the log.
    pub fit: Fit<'a>,
    /// How much of it has been deleted.
    pub deleted: Deleted,
    /// The members as they are logged, which includes every saved edit.
    pub members: &'a Members,
    /// Whether the space is closed.
    pub is_closed: bool,
    /// Whether the cluster's restore epoch is above 0.
    pub was_ever_restored: bool,
    /// The verdict on anything new, if the sender's role has been edited since it made the offer.
    pub outdated: Option<Verdict>,
    /// The owner's time.
    pub clock_ms: u64,
    /// Whether the owner can log anything now.
    pub capacity: Capacity,
}

/// The owner's store could not be read, so the batch has to be offered again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Unreadable;

/// What the rules ask about the owner's log and the sender's connection. Most batches need few of the answers.
pub trait Evidence {
    /// The nodes whose signed word the sender has shown that this change was saved.
    fn provers(&self, change: ChangeId) -> impl Iterator<Item = NodeIndex>;
    /// Whether the owner has had to forget some of the sender's proofs.
    fn has_forgotten_proofs(&self) -> bool;
    /// Whether a present admin's edit descends from this edit of the members.
    fn is_vouched_for(&self, edit: &Record) -> bool;
    /// Whether `cluster restore` has said that this first put may never have been saved.
    fn is_unconfirmed(&self, put: ChangeId) -> bool;
    /// Whether the sender has been told to offer a lost cutoff again, and the log still lacks that.
    fn awaits_cutoff(&self) -> Result<bool, Unreadable>;
    /// Whether the type has ever had a named object.
    fn has_had_names(&self, ty: &TypeName) -> bool;
    /// Whether it has one that is not erased. `None` until the owner has looked at all its objects.
    fn has_live_names(&self, ty: &TypeName) -> Result<Option<bool>, Unreadable>;
    /// The end and the state of each period of the type that has objects, and that the `cutoff` would delete.
    fn periods_in_reach(&self, ty: &TypeName, cutoff: Cutoff) -> Result<Vec<(u64, PeriodState)>, Unreadable>;
    /// Whether all three owners keep writes out of the type's periods that end by `end_ms`.
    fn is_frozen(&self, ty: &TypeName, end_ms: u64) -> bool;
    /// Whether the space is in two-owner mode.
    fn is_an_owner_long_away(&self) -> bool;
    /// Whether another period of its type has the object that this first change starts.
    fn is_in_another_period(&self, first: &Record) -> Result<bool, Unreadable>;
    /// Whether these types add none to the space, or leave it with at most `most`, periods included.
    fn has_room_for<'a>(&self, types: impl Iterator<Item = &'a TypeName>, most: usize) -> bool;
    /// The space's types, periods included.
    fn types(&self) -> impl Iterator<Item = &TypeName>;
}

/// What becomes of a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// Its new changes may be logged, once two owners hold the payloads of all.
    Log,
    /// This is to be said once the log as it is now is saved.
    Then(Verdict),
    /// This is to be said at once.
    Now(Verdict),
    /// It is a lost edit of the members that may not come back, and so its sender has to give up all later edits too. It is
    /// refused once the space has all that those did to keep devices out and objects alive, and `Unavailable` until then.
    Strands,
}

impl Outcome {
    /// A refusal waits until the revocation that it may rest on is saved.
    pub const fn refused(why: Refusal) -> Self {
        Self::Then(Verdict::Refused(why))
    }
}

impl From<Unreadable> for Outcome {
    fn from(Unreadable: Unreadable) -> Self {
        Self::Now(Verdict::Unavailable)
    }
}

/// What the owner has to do before it acts on an [`Outcome`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Effect {
    /// Close the space, unless the operator has seen to its members: it comes back with members that nobody has checked.
    CloseReturningSpace,
    /// Remember a lost edit that cannot be logged.
    NoteStranded {
        /// The edit.
        edit: Box<Record>,
        /// Whether it may be the first that is remembered for this sender.
        is_by_an_admin: bool,
    },
    /// Close the space if it lacks what the remembered edits would do.
    CloseForStranded,
    /// Have all owners keep writes out of a type's old periods, or end that if they do so by now.
    Freeze {
        /// The type.
        ty: TypeName,
        /// The periods that end by this time have to be frozen.
        end_ms: u64,
        /// Those that end by this time had better be too, since further lost cutoffs may follow.
        due_ms: u64,
    },
    /// Remember which lost cutoff the sender's later edits wait for, if any.
    AwaitCutoff(Option<ChangeId>),
}

/// The result of [`decide`].
#[derive(Debug, PartialEq, Eq)]
pub struct Decision {
    /// What becomes of the batch.
    pub outcome: Outcome,
    /// What has to be done first, in this order.
    pub effects: Vec<Effect>,
    /// How many of its changes rest on nothing but the sender's word that their authors once had them saved.
    pub passed_on: u64,
}

/// Decides on one batch.
pub fn decide(offer: &Offer<'_>, evidence: &impl Evidence) -> Decision {
    let mut checks = Checks { offer, evidence, effects: Vec::new(), passed_on: 0 };
    let is_repeat = matches!(offer.fit, Fit::New([]));
    let passed = match offer.kind {
        OfferKind::Fresh | OfferKind::BroughtBack if offer.deleted != Deleted::Nothing => checks.deleted(),
        // A repeat is answered as the first offer was, even if its author has been revoked since.
        _ if is_repeat => Ok(()),
        OfferKind::Fresh => checks.fresh(),
        OfferKind::BroughtBack => checks.brought_back(),
        OfferKind::Restore => checks.restored(),
    };
    Decision { outcome: passed.err().unwrap_or(Outcome::Log), effects: checks.effects, passed_on: checks.passed_on }
}
