//! Which statements a pouch takes, and when they go. One rule decides both.

use std::{collections::HashSet, time::Duration};

use instep_model::{ChangeId, DeviceId, Heads, NeededRights, Right, TreeId, TypeName};
use instep_wire::{Now, Record, bundle::Statement};

use super::{KEPT_FOR, Pouch, time_of_day};
use crate::{Error, Result, core::Core, meta::undamaged, outbox::Local};

/// The least pause between two looks at a pouch, and what each of its changes adds to that.
const PAUSE: Duration = Duration::from_millis(250);
const PAUSE_PER_CHANGE: Duration = Duration::from_micros(500);

/// A shared change, without its content.
#[derive(Debug)]
pub(crate) struct Outline {
    pub ty: TypeName,
    pub tree: TreeId,
    pub id: ChangeId,
    pub parents: Heads,
    has_name: bool,
    /// Whether the right to create will do, as long as the object does not exist.
    creates: bool,
}

impl Outline {
    pub fn all_of(statement: &Statement) -> Vec<Self> {
        let mut needs = NeededRights::default();
        let outline = |Record { ty, change, .. }: &Record| Self {
            ty: ty.clone(),
            tree: change.tree(),
            id: change.id(),
            parents: change.parents.clone(),
            has_name: change.has_name(),
            creates: needs.next(change, false) == Right::Create,
        };
        statement.records.iter().map(outline).collect()
    }

    pub fn is_first(&self) -> bool {
        self.parents.has(&self.tree.as_change())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Open,
    /// One of its objects has been erased or has expired, or the space is deleted. Or it starts an object that exists by now, and
    /// whose history is not here to tell more, or whose create-only name a rival has taken.
    Dead,
    /// A batch is saved whole, so one saved change stands for all.
    Saved,
}

/// Whether the cluster has shown this change. Of a skipped object, that is known only while it is a head.
pub(crate) fn is_saved(core: &Core, local: &Local, ty: &TypeName, tree: TreeId, change: ChangeId) -> Result<bool> {
    if local.outbox().find(&change).is_some() {
        return Ok(!local.outbox().is_unsaved(&change));
    }
    let Some(stub) = core.store.stub(local.id(), ty, tree)? else { return Ok(false) };
    let is_held = || core.store.missing(local.id(), ty, tree, &stub.held, &[change]).map(|it| it.is_empty());
    Ok(change != tree.as_change() && (stub.known.has(&change) || undamaged(is_held())? == Some(true)))
}

fn verdict(core: &Core, local: &Local, author: DeviceId, changes: &[Outline]) -> Result<Verdict> {
    let (members, mut verdict) = (local.trees().members(), Verdict::Open);
    for change @ Outline { ty, tree, id, .. } in changes {
        let stub = core.store.stub(local.id(), ty, *tree)?;
        let is_erased = stub.as_ref().is_some_and(|stub| stub.known.has_purge_of(*tree));
        let is_taken = change.creates && stub.is_some() && members.right(&author, ty) == Right::Create;
        let has_begun = change.is_first() && !change.has_name && stub.is_some_and(|stub| stub.held.heads.is_empty());
        if !is_erased && is_saved(core, local, ty, *tree, *id)? {
            return Ok(Verdict::Saved);
        } else if is_erased || is_taken || has_begun || members.is_deleted() || members.has_expired(ty) {
            verdict = Verdict::Dead;
        }
    }
    Ok(verdict)
}

/// Fails if the `author` may not make these changes, as far as is known here.
fn check_rights(local: &Local, author: DeviceId, changes: &[Outline]) -> Result<()> {
    let members = local.trees().members();
    for Outline { ty, creates, .. } in changes {
        let what = match members.right(&author, ty) {
            Right::Write => continue,
            Right::Create if *creates => continue,
            Right::Create => format!("may only create objects of the type {:?}", ty.plain()),
            Right::None if members.role(&author).is_none() => "is no member of the space".into(),
            Right::None => format!("may not write objects of the type {:?}", ty.plain()),
        };
        return Err(Error::AuthorNotPermitted(author, what));
    }
    Ok(())
}

/// What has become of a statement that arrives. It fails if that is open, and beyond its author's rights.
pub(crate) fn judge(core: &Core, local: &Local, statement: &Statement) -> Result<Verdict> {
    let changes = Outline::all_of(statement);
    match verdict(core, local, statement.author, &changes)? {
        Verdict::Open => check_rights(local, statement.author, &changes).map(|()| Verdict::Open),
        ended => Ok(ended),
    }
}

#[derive(Debug, Default)]
pub(super) struct Sweep {
    /// The store's last commit at the last look.
    commit: Option<u64>,
    not_before: Now,
}

impl Pouch {
    /// [Sweeps](Self::sweep) if the store has changed or a statement is too old, though not all the time.
    pub fn sweep_if_due(&mut self, core: &mut Core, local: &Local) {
        let Some(oldest_ms) = self.kept.values().next().map(|it| it.received_ms) else { return };
        let age = Duration::from_millis(time_of_day(core, core.clock.now).abs_diff(oldest_ms));
        let is_too_old = core.clock.due(core.clock.now + KEPT_FOR.saturating_sub(age));
        if (is_too_old || self.is_unswept(core)) && (core.is_closing || core.clock.due(self.sweep.not_before)) {
            self.sweep(core, local).ok();
        }
    }

    /// Whether it may have something that the store's last commits have ended, by an erasure for one.
    pub fn is_unswept(&self, core: &Core) -> bool {
        !self.kept.is_empty() && self.sweep.commit != Some(core.store.committed())
    }

    /// Has it looked at again, although the store has not changed.
    pub(super) fn sweep_again(&mut self) {
        self.sweep.commit = None;
    }

    /// Drops the statements that are saved, dead or too old, and those whose authors have lost the right to them.
    pub fn sweep(&mut self, core: &Core, local: &Local) -> Result<()> {
        let changes: usize = self.kept.values().map(|it| it.changes.len()).sum();
        let not_before = core.clock.now + PAUSE + PAUSE_PER_CHANGE * changes as u32;
        self.sweep = Sweep { commit: None, not_before };
        local.check_loaded()?;
        let (me, now_ms) = (core.config.key.id(), time_of_day(core, core.clock.now));
        let (mut ended, mut saved_parents) = (Vec::new(), HashSet::new());
        for (number, kept) in self.kept.iter().rev() {
            let has_saved_child = kept.changes.iter().any(|it| saved_parents.contains(&it.id));
            let verdict =
                if has_saved_child { Verdict::Saved } else { verdict(core, local, kept.author, &kept.changes)? };
            if verdict == Verdict::Saved {
                saved_parents.extend(kept.changes.iter().flat_map(|it| it.parents.iter().copied()));
            }
            let may_be_saved = || match kept.author == me {
                true => kept.changes.iter().all(|it| local.outbox().is_unsaved(&it.id)),
                false => check_rights(local, kept.author, &kept.changes).is_ok(),
            };
            let is_too_old = Duration::from_millis(now_ms.abs_diff(kept.received_ms)) >= KEPT_FOR;
            if verdict != Verdict::Open || is_too_old || !may_be_saved() {
                ended.push(*number);
            }
        }
        for number in ended {
            self.remove(core, number);
        }
        self.choose_question(core, local)?;
        self.sweep.commit = Some(core.store.committed());
        Ok(())
    }
}
