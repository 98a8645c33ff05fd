//! A device's spot checks, which find widespread damage long before the scrub's slow pass comes to it.

use instep_model::TreeId;

use crate::{
    Error, Result, Side, StoreOf,
    index::Recount,
    scrub::{Flaw, Inspected, Quiet},
};

/// The entries in one spot check, and the newest changes that it reads of a long history.
const SPOT_TREES: usize = 4;
/// The way from one spot check to the next, as a share of 2^64: the golden ratio, which leaves the smallest gaps.
const SPOT_STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Debug, Default)]
pub(crate) struct Spots {
    /// Where the last spot check was, as a share of all entries.
    share: u64,
    /// The number from which the next type is taken whose turn it is.
    next_type: u64,
    /// The type whose content is being read at full speed, and the tree at which that goes on.
    pub sweep: Option<(u64, TreeId)>,
}

impl<S: Side> StoreOf<S> {
    /// Looks at a few trees far from the last. A pass over a large store takes an hour or more, while these find damage to
    /// a hundredth of it in about a hundred steps, wherever that lies. A small type has its own content file, which
    /// can be ruined alone, so each type also gets a look in turn.
    pub(crate) fn check_spots(&mut self) -> Result<()> {
        let (catalog, spots) = (&self.index.catalog, &mut self.scrub.spots);
        let sizes = || catalog.from(0).map(|(number, state)| (number, u128::from(state.summary.trees)));
        spots.share = spots.share.wrapping_add(SPOT_STRIDE);
        // In units of 2^-64 trees.
        let mut place = u128::from(spots.share).saturating_mul(sizes().map(|(_, trees)| trees).sum());
        let by_size = sizes().find_map(|(number, trees)| match place.checked_sub(trees << 64) {
            Some(beyond) => (place = beyond, None).1,
            None => Some((number, (place / trees) as u64)),
        });
        let held = catalog.from(spots.next_type).find(|(_, state)| state.summary.present > 0).map(|(number, _)| number);
        spots.next_type = held.map_or(0, |number| number + 1);
        for (number, prefix) in by_size.into_iter().chain(held.map(|number| (number, spots.share))) {
            let mut from = TreeId::default();
            from.0[..8].copy_from_slice(&prefix.to_be_bytes());
            // A spot seldom hits a lone bad byte, so there is likely to be more.
            if self.look_from(number, from, &mut { SPOT_TREES })?.0 {
                self.scrub.spots.sweep.get_or_insert((number, TreeId::default()));
            }
        }
        Ok(())
    }

    /// Goes on reading the type in whose content a spot check has met damage.
    pub(crate) fn sweep_content(&mut self, budget: &mut usize) -> Result<()> {
        if let Some((number, from)) = self.scrub.spots.sweep {
            self.scrub.spots.sweep = self.look_from(number, from, budget)?.1.map(|next| (number, next));
        }
        Ok(())
    }

    /// Reads some trees, and leaves what is damaged to the next step. Says whether any history was, and where to go on.
    fn look_from(&self, number: u64, from: TreeId, budget: &mut usize) -> Result<(bool, Option<TreeId>)> {
        let Some(state) = self.index.catalog.get(number) else { return Ok((false, None)) };
        let mut place = Recount { next: from, ..Recount::default() };
        // A long history that lacks its index would be read whole.
        let mut witness = Quiet { content: !self.is_indexing() };
        let Inspected { flaws, long, ended, .. } = self.inspect(number, &mut place, budget, &mut witness)?;
        let mut is_damaged = false;
        for flaw in flaws {
            if let Flaw::History(..) = flaw { is_damaged = true } else { self.suspect_type(number) }
        }
        for mut long in long {
            match long.check.go_on(self.tree(state.space, &state.ty, long.tree), SPOT_TREES, &mut |_| {}) {
                Err(Error::Damaged(_)) => is_damaged = true,
                outcome => drop(outcome?),
            }
        }
        Ok((is_damaged, (!ended).then_some(place.next)))
    }
}
