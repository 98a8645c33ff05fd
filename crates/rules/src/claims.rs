//! Which of two first puts under one name may be logged.
//!
//! A logged change is never taken back, so rivals must meet before either is logged. An owner *claims* the name, and then makes
//! its quorum check. The question and the answer each bring the claims that their sender knows of. Any two quorums share
//! an owner, so of two claimers at least one hears of the other.
//!
//! A claim stands in for a put that may be in some other log. So a node keeps it until its own log durably has whatever has come
//! of it. A node that starts gets the claims back from the co-owners that it reads, as it does changes.

/// What an owner does with a put once the quorum check after its claim has passed. The worst of a batch's names counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contest {
    /// It logs the put, unless its log has the name by now.
    Won,
    /// It keeps the claim and waits. The rivals will yield, unless they have won already.
    Waits,
    /// It closes the claim, and makes no other while it knows of a rival.
    Yields,
}

impl Contest {
    /// Judges the `own` claim against all `known` ones to that name. Each is a rank, of which the least prevails, and a change.
    pub fn of<R: Ord, C: Eq>(own: (R, C), known: impl IntoIterator<Item = (R, C)>) -> Self {
        // A device may offer one change to several owners.
        let rivals = known.into_iter().filter(|(_, change)| *change != own.1);
        rivals.map(|(rank, _)| if rank < own.0 { Self::Yields } else { Self::Waits }).max().unwrap_or(Self::Won)
    }
}

/// What a claim's maker has answered to a quorum check that began after the asker had heard of the claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Claimer {
    /// Nothing, or that the claim is open.
    MayLog,
    /// It has closed the claim. So the put has come ahead of the answer, or was not logged.
    HasClosed,
    /// It has started again since. It may have shipped the put to one co-owner, and then lost it.
    HasRestarted {
        /// Whether it has read both co-owners since, and any log of its own that is in quarantine.
        has_read_all: bool,
    },
    /// It is no owner any more, and nobody reads its log.
    HasLeft,
}

impl Claimer {
    /// One that votes with the asker in a later boot. It has read the third owner too, unless the two are pledged.
    pub fn restarted(is_pledged: bool, is_salvaging: bool) -> Self {
        Self::HasRestarted { has_read_all: !is_pledged && !is_salvaging }
    }

    /// Whether the asker's log has all that will ever come of the claim. `have_all_answered` says that both its co-owners have
    /// answered such a check, at a time when no former owner could ship to them.
    pub fn settles_claim(self, have_all_answered: bool) -> bool {
        match self {
            Self::MayLog => false,
            Self::HasClosed => true,
            Self::HasRestarted { has_read_all } => has_read_all && have_all_answered,
            Self::HasLeft => have_all_answered,
        }
    }
}
