//! Which types have a [`Codebook`], and when one is learned anew.
//!
//! A codebook costs each device some tens of kilobytes, and so pays only for a type that is busy or that a device is far behind in.
//! The periods of a type share one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use instep_model::{SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{Codebook, Now};

use super::key::{Form, Key};
use crate::{history::History, space::Space};

/// A type's rate is taken over this time, and a catch-up is taken to last as long.
const WINDOW: Duration = Duration::from_secs(10);
/// A type is busy if it has as many changes in this time as a codebook needs.
const BUSY_SECONDS: u64 = 256;
/// A codebook is learned from up to this many times the least number of changes.
pub(super) const FULL_SAMPLE: u64 = 4;
/// It is replaced at this age, since data drifts, and dropped once it has not been wanted for as long.
const LIFE: Duration = Duration::from_secs(300);
/// The most that a node keeps. Each takes about half a megabyte.
const MOST_CODEBOOKS: usize = 64;
/// A link is too thin for a codebook that is this many times its pieces.
const MOST_PIECES: usize = 4;

/// Whether a link with pieces of this size has time for a codebook.
pub(super) fn fits(codebook: &Codebook, piece_bytes: usize) -> bool {
    codebook.len_bytes() <= MOST_PIECES * piece_bytes
}

/// What is known of a type with enough changes for a codebook.
#[derive(Debug, Default)]
struct Demand {
    /// When the window began, and where the type was then.
    window: (Now, Offset),
    busy_until: Now,
    catching_up_until: Now,
    /// When the last training began, and on how many changes.
    training: Option<(Now, u64)>,
    codebook: Option<Arc<Codebook>>,
}

#[derive(Debug, Default)]
pub(crate) struct Codebooks {
    /// By the types' plain names.
    types: BTreeMap<(SpaceId, TypeName), Demand>,
    /// For how many of them one has been learned, or is being.
    trained: usize,
}

fn name_of(history: &History) -> (SpaceId, TypeName) {
    (history.space, history.ty.plain())
}

impl Codebooks {
    /// Notes that the run for `key` is to be made, and gives the key of a training if one is due. That takes `least_changes`.
    pub fn note(&mut self, key: &Key, space: &Space, least_changes: u64, now: Now) -> Option<Key> {
        let history = &space.types[key.place];
        if !matches!(key.form, Form::Content(_)) || history.ty.is_members() {
            return None;
        }
        let can_teach = history.count(history.start_of_last(least_changes), history.changed) >= least_changes;
        if !can_teach && !self.types.contains_key(&name_of(history)) {
            return None;
        }
        let count_from = |from| space.periods(&history.ty).map(|(_, it)| it.count(from, it.changed)).sum::<u64>();
        let fresh = || Demand { window: (now, history.changed), ..Demand::default() };
        let demand = self.types.entry(name_of(history)).or_insert_with(fresh);
        if now >= demand.window.0 + WINDOW {
            let (began, from) = std::mem::replace(&mut demand.window, (now, history.changed));
            if count_from(from) * BUSY_SECONDS >= least_changes * (now - began).as_secs() {
                demand.busy_until = now + 2 * WINDOW;
            }
        }
        if count_from(key.from) >= least_changes {
            demand.catching_up_until = now + WINDOW;
        }
        let from = history.start_of_last(FULL_SAMPLE * least_changes);
        let changes = history.count(from, history.changed);
        let is_due = match demand.training {
            _ if !can_teach || !demand.is_wanted(now) => false,
            None => self.trained < MOST_CODEBOOKS,
            Some((began, _)) if demand.codebook.is_none() => now >= began + WINDOW,
            // A crowd's runs would be by two codebooks, and each device would be sent both in turn.
            Some((began, _)) if now < demand.catching_up_until => now >= began + 4 * LIFE,
            Some((began, learned)) => now >= began + LIFE || changes >= 2 * learned,
        };
        is_due.then(|| {
            self.trained += usize::from(demand.training.replace((now, changes)).is_none());
            Key { form: Form::Codebook, from, to: history.changed, ..*key }
        })
    }

    /// Takes what a training on this `history` has given.
    pub fn adopt(&mut self, history: &History, codebook: Option<Arc<Codebook>>) {
        if let Some(demand) = self.types.get_mut(&name_of(history)).filter(|it| it.training.is_some()) {
            demand.codebook = codebook;
        }
    }

    /// The codebook by which to make the run for `key`.
    pub fn for_run(&self, key: &Key, history: &History, now: Now) -> Option<Arc<Codebook>> {
        let demand = self.types.get(&name_of(history)).filter(|_| matches!(key.form, Form::Content(_)))?;
        demand.codebook.clone().filter(|codebook| demand.is_wanted(now) && fits(codebook, key.piece_bytes))
    }

    /// Drops those that are no longer wanted.
    pub fn tidy(&mut self, now: Now) {
        self.retain(|_, it| {
            now < it.busy_until.max(it.catching_up_until) + LIFE
                || now < it.window.0 + 3 * WINDOW && it.training.is_none()
        });
    }

    /// Stops using a type's codebook, which may have words of an erased tree. The next is learned as after a failed training.
    pub fn retire(&mut self, space: SpaceId, ty: TypeName) {
        if let Some(demand) = self.types.get_mut(&(space, ty)) {
            demand.codebook = None;
        }
    }

    /// Drops those of the types that are chosen by their spaces and plain names.
    pub fn forget(&mut self, is_chosen: impl Fn(SpaceId, &TypeName) -> bool) {
        self.retain(|(space, ty), _| !is_chosen(*space, ty));
    }

    fn retain(&mut self, is_kept: impl Fn(&(SpaceId, TypeName), &Demand) -> bool) {
        self.types.retain(|name, demand| is_kept(name, demand));
        self.trained = self.types.values().filter(|demand| demand.training.is_some()).count();
    }
}

impl Demand {
    fn is_wanted(&self, now: Now) -> bool {
        now < self.busy_until.max(self.catching_up_until)
    }
}
