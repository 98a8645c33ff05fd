//! Checking a type's digest against the node's, and comparing ranges while they differ.

use instep_compare::{AskId, Awaited, Comparison, Error as CompareError, Sequel, StoredType};
use instep_model::{Digest, SpaceId, TypeName};
use instep_wire::{Fetch, TypeState};
use rand::Rng;

use super::{Line, following::Fault, requests::Requests};
use crate::{Result, core::Core};

/// The most asks in flight, over all types.
const ASKS: usize = 48;
/// By this pass every entry has been listed, so if the digest still differs the node's word is not to be trusted.
const LAST_PASS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Comparing {
    /// The node's last state.
    state: Option<TypeState>,
    /// Whether the index had the node's digest at that state.
    has_matched: bool,
    comparison: Option<Comparison>,
    /// The passes finished since the digest last matched.
    passes: u32,
    /// Whether the digest has ever matched in this session, or a pass has ended.
    settled: bool,
}

impl Comparing {
    /// Whether nothing vouches for the heads yet.
    pub fn is_first_pass(&self) -> bool {
        !self.settled
    }

    pub fn awaited(&self, ask: AskId) -> Option<Awaited> {
        self.comparison.as_ref()?.awaited(ask)
    }

    pub fn retry(&mut self, ask: AskId) {
        if let Some(comparison) = &mut self.comparison {
            comparison.retry(ask);
        }
    }

    pub fn has_state(&self) -> bool {
        self.state.is_some()
    }

    pub fn has_matched(&self) -> bool {
        self.has_matched
    }

    pub fn differs(&self) -> bool {
        self.has_state() && !self.has_matched
    }

    /// The node's last state, unless the index had its digest.
    pub fn unmatched_state(&self) -> Option<TypeState> {
        self.state.filter(|_| !self.has_matched)
    }

    /// Whether the node has no tree of the type.
    pub fn is_lacked(&self) -> bool {
        self.state.is_some_and(|state| state.trees == 0)
    }

    pub fn is_under_way(&self) -> bool {
        self.comparison.is_some()
    }

    /// Takes in the node's `state`, and says whether the index's `digest` matches it. That ends a comparison.
    pub fn check(&mut self, state: TypeState, digest: Digest) -> bool {
        self.state = Some(state);
        self.has_matched = digest == state.digest;
        if self.has_matched {
            self.comparison = None;
            self.passes = 0;
            self.settled = true;
        }
        self.has_matched
    }

    /// Starts over, since the type's entries have been damaged.
    pub fn distrust(&mut self) {
        *self = Self { state: self.state, settled: self.settled, ..Self::default() };
    }

    /// Sends asks while there is room for them.
    pub fn ask(
        &mut self,
        core: &mut Core,
        (space, ty): (SpaceId, &TypeName),
        line: &mut Line,
        requests: &mut Requests,
    ) -> Result<()> {
        let trees = self.state.expect("only a type with a state is compared").trees;
        for _ in requests.comparisons()..ASKS {
            let comparison =
                self.comparison.get_or_insert_with(|| Comparison::new(trees, self.passes, core.rng.random()));
            comparison.most_answer_bytes = core.links.most_compared_bytes();
            match comparison.next_ask(&StoredType { store: &core.store, space, ty }) {
                Ok(Some((ask, bytes))) => requests.compare(core, line, ty, ask, Fetch::Compare(bytes)),
                Err(CompareError::Store(error)) => return Err(error.into()),
                Ok(None) | Err(CompareError::Malformed(_)) => break,
            }
        }
        Ok(())
    }

    /// Passes on what follows from an answer whose repairs have been applied.
    pub fn go_on(&mut self, sequel: Sequel) {
        if let Some(comparison) = &mut self.comparison {
            comparison.go_on(sequel);
        }
    }

    /// Ends a pass that is done, and gives the state to check the index against.
    pub fn end_pass(&mut self) -> Option<TypeState> {
        self.comparison.take_if(|comparison| comparison.is_done())?;
        self.passes += 1;
        self.settled = true;
        self.state
    }

    /// Acts on a digest that still differs after a pass.
    pub fn judge_pass(&self, core: &mut Core, (space, ty): (SpaceId, &TypeName)) -> Option<Fault> {
        if self.has_matched || self.passes < LAST_PASS {
            None
        } else if self.passes == LAST_PASS {
            // The entries agree by now. A stub that had gone wrong before it was replaced has left the digest wrong.
            core.store.doubt_digest(space, ty);
            None
        } else {
            tracing::warn!(?space, %ty, "the digest differs although every entry has been listed");
            Some("its digest does not fit its entries")
        }
    }
}
