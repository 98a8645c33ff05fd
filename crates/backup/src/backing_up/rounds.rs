//! Asking for a round of a backup that follows, and reading its answers, without repeating what the last round on that link has said.
//!
//! In full, a round over 2,000 spaces takes half a megabyte even if nothing has changed.

use std::collections::BTreeSet;

use instep_model::{NodeIndex, SpaceId};
use instep_node::backup_protocol::{BackupRequest, Coverage, Horizon, Parcel, RoundBegun};
use instep_wire::Cut;

/// What both ends of one connection remember.
#[derive(Default)]
pub(super) struct Rounds {
    /// Whether the node is of 0.10.0, which has only plain passes.
    is_too_old: bool,
    /// The spaces of the round that is under way: all that were asked for, and once it has begun those that it covers.
    spaces: Option<Vec<SpaceId>>,
    /// The cuts with which the last round has ended.
    ended_with: Vec<(SpaceId, Cut)>,
    listed: BTreeSet<SpaceId>,
}

impl Rounds {
    /// The request for these `cuts`, which are in the order of their spaces.
    pub fn begin(&mut self, node: NodeIndex, cuts: Vec<(SpaceId, Cut)>) -> BackupRequest {
        if self.is_too_old {
            return BackupRequest::Begin(cuts);
        }
        let ended_with = std::mem::take(&mut self.ended_with);
        let place = |(space, cut): &(SpaceId, Cut)| (*space, cut.position(node));
        let goes_on = !cuts.is_empty() && cuts.iter().map(place).eq(ended_with.iter().map(place));
        self.spaces = Some(cuts.iter().map(|(space, _)| *space).collect());
        BackupRequest::BeginRound((!goes_on).then_some(cuts))
    }

    /// Takes the node's refusal. Returns whether it is worth asking again, with a plain pass.
    pub fn fall_back(&mut self) -> bool {
        self.spaces = None;
        !std::mem::replace(&mut self.is_too_old, true)
    }

    /// The answer in full, or `None` if it does not fit the question.
    pub fn read_beginning(&mut self, begun: RoundBegun) -> Option<(Vec<(SpaceId, Coverage)>, Horizon)> {
        let coverage = begun.coverage.pair_with(self.spaces.take()?)?;
        let covered = coverage.iter().filter(|(_, coverage)| matches!(coverage, Coverage::Range(_)));
        self.spaces = Some(covered.map(|(space, _)| *space).collect());
        if let Some(listed) = begun.spaces {
            self.listed = listed;
        }
        Some((coverage, Horizon { position: begun.horizon, spaces: self.listed.clone() }))
    }

    /// The parcel in full, or `None` if it does not fit the question.
    pub fn read_parcel(&mut self, mut parcel: Parcel) -> Option<Parcel> {
        if let Some(cuts) = parcel.cuts_of_a_round.take() {
            self.ended_with = cuts.pair_with(self.spaces.take()?)?;
            parcel.cuts = Some(self.ended_with.clone());
        }
        Some(parcel)
    }
}
