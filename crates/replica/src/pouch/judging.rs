//! Which statements a pouch takes, and when they go. One rule decides both.

use std::{collections::HashSet, time::Duration};

use instep_model::{ChangeId, Heads, NeededRights, Right, TreeId, TypeName};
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
}

impl Outline {
    pub fn of(Record { ty, change, .. }: &Record) -> Self {
        Self { ty: ty.clone(), tree: change.tree(), id: change.id(), parents: change.parents.clone() }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Open,
    /// One of its objects has been erased or has expired, or the space is deleted.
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

fn verdict(core: &Core, local: &Local, changes: &[Outline]) -> Result<Verdict> {
    let (members, mut verdict) = (local.trees().members(), Verdict::Open);
    for Outline { ty, tree, id, .. } in changes {
        let is_erased = core.store.stub(local.id(), ty, *tree)?.is_some_and(|stub| stub.known.has_purge_of(*tree));
        if is_erased || members.is_deleted() || members.has_expired(ty) {
            verdict = Verdict::Dead;
        } else if is_saved(core, local, ty, *tree, *id)? {
            return Ok(Verdict::Saved);
        }
    }
    Ok(verdict)
}

/// What has become of a statement that arrives. It fails if its author may not make those changes, as far as is known here.
pub(crate) fn judge(core: &Core, local: &Local, statement: &Statement) -> Result<Verdict> {
    let verdict = verdict(core, local, &Vec::from_iter(statement.records.iter().map(Outline::of)))?;
    let (members, author, mut needs) = (local.trees().members(), statement.author, NeededRights::default());
    for Record { ty, change, .. } in statement.records.iter().filter(|_| verdict == Verdict::Open) {
        let is_known = core.store.stub(local.id(), ty, change.tree())?.is_some();
        let what = match members.right(&author, ty) {
            right if right >= needs.next(change, is_known) => continue,
            _ if members.role(&author).is_none() => "is no member of the space".into(),
            Right::Create => format!("may only create objects of the type {:?}", ty.plain()),
            _ => format!("may not write objects of the type {:?}", ty.plain()),
        };
        return Err(Error::AuthorNotPermitted(author, what));
    }
    Ok(verdict)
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
        if (is_too_old || self.sweep.commit != Some(core.store.committed())) && core.clock.due(self.sweep.not_before) {
            self.sweep(core, local).ok();
        }
    }

    /// Drops the statements that are saved, dead or too old, and those whose authors have lost the right to them.
    pub fn sweep(&mut self, core: &Core, local: &Local) -> Result<()> {
        let changes: usize = self.kept.values().map(|it| it.changes.len()).sum();
        let not_before = core.clock.now + PAUSE + PAUSE_PER_CHANGE * changes as u32;
        self.sweep = Sweep { commit: None, not_before };
        local.check_loaded()?;
        let (me, now_ms, members) = (core.config.key.id(), time_of_day(core, core.clock.now), local.trees().members());
        let (mut ended, mut saved_parents) = (Vec::new(), HashSet::new());
        for (number, kept) in self.kept.iter().rev() {
            let has_saved_child = kept.changes.iter().any(|it| saved_parents.contains(&it.id));
            let verdict = if has_saved_child { Verdict::Saved } else { verdict(core, local, &kept.changes)? };
            if verdict == Verdict::Saved {
                saved_parents.extend(kept.changes.iter().flat_map(|it| it.parents.iter().copied()));
            }
            let may_be_saved = |it: &Outline| match kept.author == me {
                true => local.outbox().is_unsaved(&it.id),
                false => members.right(&kept.author, &it.ty) > Right::None,
            };
            let is_too_old = Duration::from_millis(now_ms.abs_diff(kept.received_ms)) >= KEPT_FOR;
            if verdict != Verdict::Open || is_too_old || !kept.changes.iter().all(may_be_saved) {
                ended.push(*number);
            }
        }
        for number in ended {
            self.remove(core, number);
        }
        self.sweep.commit = Some(core.store.committed());
        Ok(())
    }
}
