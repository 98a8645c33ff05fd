//! Which closed spaces and lost entries of the journal the operator has been shown, so that `cluster open` acts on no other.

use std::collections::BTreeSet;

use instep_model::SpaceId;
use instep_net::ClusterFolder;
use instep_node::LossId;
use serde::{Deserialize, Serialize};

use super::notes;
use super::open::why_unsettled;
use crate::operate::journal::audit::Loss;
use crate::operate::survey::{SpaceSummary, Survey};

/// In the cluster's folder.
const FILE: &str = "closed-spaces.json";

#[derive(Default, Serialize, Deserialize)]
pub struct Listing {
    losses: BTreeSet<LossId>,
    /// Only those whose members could be checked. Up to 0.8.0, a field `spaces` had the others too.
    checkable_spaces: BTreeSet<SpaceId>,
    /// Whether these were all the spaces that those losses had closed.
    is_complete: bool,
}

impl Listing {
    pub fn of(survey: &Survey) -> Self {
        let closure = survey.closure();
        let spaces = BTreeSet::from_iter(survey.closed_spaces().filter(SpaceSummary::can_be_checked).map(|it| it.id));
        let is_settled = why_unsettled(survey).is_none();
        let is_complete = is_settled && closure.returned().all(|space| spaces.contains(&space));
        Self { losses: closure.losses_of_data().collect(), checkable_spaces: spaces, is_complete }
    }

    /// Notes that it has been shown. Whoever cannot write the folder cannot open the cluster from it either.
    pub fn keep(&self, folder: &ClusterFolder) {
        if !self.losses.is_empty() {
            _ = notes::write(&folder.0.join(FILE), self);
        }
    }

    /// [`Listing::keep`], if only these `spaces` have been shown since the last.
    pub fn keep_only(mut self, spaces: &BTreeSet<SpaceId>, folder: &ClusterFolder) {
        let earlier = Some(Self::shown(folder)).filter(|earlier| earlier.losses == self.losses).unwrap_or_default();
        let shown = spaces | &earlier.checkable_spaces;
        self.is_complete &= self.checkable_spaces.is_subset(&shown);
        self.checkable_spaces = &self.checkable_spaces & &shown;
        self.keep(folder);
    }

    /// The one that was shown last, which is empty if none ever was.
    pub fn shown(folder: &ClusterFolder) -> Self {
        notes::read(&folder.0.join(FILE)).unwrap_or_default()
    }

    /// What has happened since, so that the operator has members to check.
    pub fn news(&self, survey: &Survey) -> Option<String> {
        let (closure, is_new) = (survey.closure(), |loss| !self.losses.contains(&loss));
        let (has_new_loss, is_same_closure) =
            (closure.losses_of_data().any(is_new), !closure.losses_of_data().all(is_new));
        let is_listed = |space: &SpaceSummary| is_same_closure && self.checkable_spaces.contains(&space.id);
        let (listed, unlisted): (Vec<_>, Vec<_>) = survey.closed_spaces().partition(is_listed);
        // With no further loss, only the operator can have added to a complete list.
        let unlisted = unlisted.iter().filter(|_| has_new_loss || !self.is_complete);
        let unlisted = Vec::from_iter(unlisted.map(SpaceSummary::label)).join(", ");
        // That may have undone what the operator has repeated.
        let is_later = has_new_loss && self.is_complete || closure.may_have_recurred(&self.losses);
        let cause = (is_later && !listed.is_empty()).then(|| "more has been lost since the spaces were listed".into());
        let unlisted = (!unlisted.is_empty()).then(|| format!("{unlisted} had not been listed as closed"));
        cause.into_iter().chain(unlisted).reduce(|first, second| format!("{first}, and {second}"))
    }
}

/// The entries that open spaces have lost, each by its space and the number of its file.
#[derive(Default, Serialize, Deserialize)]
pub struct ShownLosses(BTreeSet<(SpaceId, u64)>);

impl ShownLosses {
    const FILE: &str = "lost-entries.json";

    pub fn read(folder: &ClusterFolder) -> Self {
        notes::read(&folder.0.join(Self::FILE)).unwrap_or_default()
    }

    /// Notes that these have been shown, as [`Listing::keep`] does.
    pub fn keep(folder: &ClusterFolder, losses: &[Loss]) {
        if !losses.is_empty() {
            let shown = Self(losses.iter().map(|loss| (loss.space, loss.gap.file)).collect());
            _ = notes::write(&folder.0.join(Self::FILE), &shown);
        }
    }

    pub fn has(&self, loss: &Loss) -> bool {
        self.0.contains(&(loss.space, loss.gap.file))
    }
}
