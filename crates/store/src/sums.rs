//! A device's hourly check of each type's sum, which alone shows heads that are wrong under a right checksum.
//!
//! It reads no content, so it need not wait for the scrub's slow pass. It mends nothing: a type that differs is counted again.

use crate::{Result, Side, StoreOf, scrub::Quiet};

/// A check begins after every so many steps of one slow pass, and takes no more. That is just under an hour.
const STEPS: u64 = 2048;
/// The least entries in a step.
const LEAST_TREES: u64 = 256;
/// With so many trees, one also begins with the pass.
const MANY_TREES: u64 = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Sums {
    /// How many steps the slow pass has taken.
    pub steps: u64,
    /// The check is at the first type whose number is at least this.
    next_type: Option<u64>,
}

impl<S: Side> StoreOf<S> {
    /// Takes a step of the check, if one is due or under way.
    pub(crate) fn check_sums(&mut self) -> Result<()> {
        let trees: u64 = self.index.catalog.from(0).map(|(_, state)| state.summary.trees).sum();
        let sums = &mut self.scrub.sums;
        if sums.steps.is_multiple_of(STEPS) && (sums.steps > 0 || trees >= MANY_TREES) {
            sums.next_type.get_or_insert(0);
        }
        sums.steps += 1;
        let budget = &mut (trees.div_ceil(STEPS).max(LEAST_TREES) as usize);
        while let Some(first) = self.scrub.sums.next_type.filter(|_| *budget > 0) {
            self.scrub.sums.next_type = match self.next_to_check(first) {
                Some((number, _)) => Some(number + u64::from(self.check_sum(number, budget)?)),
                None => None,
            };
        }
        Ok(())
    }

    /// Adds up a type's next entries, and returns whether that is done.
    fn check_sum(&mut self, number: u64, budget: &mut usize) -> Result<bool> {
        let Some(state) = self.index.catalog.edit(number) else { return Ok(true) };
        let (mut sum, trees) = (state.sum_check.take().unwrap_or_default(), state.summary.trees);
        let found = self.inspect(number, &mut sum, budget, &mut Quiet { content: false })?;
        sum.tally.hash.add_loose();
        let is_done = found.ended || !found.flaws.is_empty();
        if !is_done {
            self.index.catalog.edit(number).expect("it is there").sum_check = Some(sum);
        } else if !found.flaws.is_empty()
            || sum.tally.summary.trees != trees
            || sum.tally.hash.value() != self.index.hash(number)?
        {
            self.suspect_type(number);
        }
        Ok(is_done)
    }
}
