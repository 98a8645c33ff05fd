//! One type of a stream that has begun.

use instep_model::TreeId;
use instep_wire::Cut;

use crate::stream::{compare::Comparing, fill::Filler};

/// Where the stream is in one type.
#[derive(Debug, Default)]
pub(crate) struct Followed {
    /// Whether the node named the type when the stream began.
    pub(super) is_listed: bool,
    /// The place of the node's last state in the feed.
    pub(super) stated_at: Cut,
    /// The highest token that a state has been given for, ahead of the round's beat.
    pub(super) token: u64,
    /// The place of the last state whose digest the index had.
    pub(super) matched_at: Cut,
    /// Whether the feed has more changes to come, which must not be fetched as well.
    pub(super) content_flowing: bool,
    pub(in crate::stream) comparing: Comparing,
    pub(in crate::stream) filler: Filler,
}

impl Followed {
    /// Whether the index had the node's digest at its last state.
    pub fn has_matched(&self) -> bool {
        self.comparing.has_matched()
    }

    pub fn token(&self) -> u64 {
        self.token
    }

    /// Whether the feed has more to bring, so that as a rule nothing is fetched.
    pub fn is_flowing(&self) -> bool {
        self.content_flowing
    }

    /// The trees that are known to be on their way, or about to be asked for.
    pub fn coming(&self) -> impl Iterator<Item = TreeId> {
        self.filler.trees()
    }

    /// Whether the heads are recent enough to fetch content by.
    pub(in crate::stream) fn has_heads(&self) -> bool {
        self.comparing.has_state() && !self.comparing.is_first_pass()
    }

    /// Whether content may be fetched now.
    pub(in crate::stream) fn may_fill(&self) -> bool {
        self.has_heads() && (!self.content_flowing || self.filler.overtakes_feed())
    }

    /// Whether the heads of every tree cover all changes up to this place in the feed.
    pub(in crate::stream) fn has_matched_up_to(&self, cut: &Cut) -> bool {
        self.matched_at.reaches(cut)
    }
}
