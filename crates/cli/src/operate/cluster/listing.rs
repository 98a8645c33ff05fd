//! Which closed spaces the operator has been shown, so that `cluster open` opens none that has turned up since.

use std::collections::BTreeSet;
use std::fs;

use instep_model::SpaceId;
use instep_net::ClusterFolder;
use instep_node::LossId;
use serde::{Deserialize, Serialize};

use super::open::why_unsettled;
use crate::operate::survey::{SpaceSummary, Survey};

/// In the cluster's folder.
const FILE: &str = "closed-spaces.json";

#[derive(Serialize, Deserialize)]
pub struct Listing {
    losses: BTreeSet<LossId>,
    spaces: BTreeSet<SpaceId>,
    /// Whether these were all the spaces that those losses had closed.
    is_complete: bool,
}

impl Listing {
    pub fn of(survey: &Survey) -> Self {
        let (closure, spaces) = (survey.closure(), BTreeSet::from_iter(survey.closed_spaces().map(|space| space.id)));
        let is_settled = why_unsettled(survey).is_none() && survey.former_nodes().next().is_none();
        let is_complete = is_settled && closure.returned().all(|space| spaces.contains(&space));
        Self { losses: closure.losses().collect(), spaces, is_complete }
    }

    /// Notes that it has been shown. Whoever cannot write the folder cannot open the cluster from it either.
    pub fn keep(&self, folder: &ClusterFolder) {
        if !self.losses.is_empty() {
            _ = instep_disk::durable::draft_of(&folder.0.join(FILE)).and_then(|mut draft| {
                serde_json::to_writer(&mut draft, self)?;
                instep_disk::durable::keep(draft, &folder.0.join(FILE))
            });
        }
    }

    /// Notes that a former node may add spaces, perhaps after this command has ended.
    pub fn expect_more(&mut self, folder: &ClusterFolder) {
        if std::mem::take(&mut self.is_complete) {
            self.keep(folder);
        }
    }

    /// The one that was shown last if that was of the same closure, and else this one.
    pub fn or_shown(self, folder: &ClusterFolder) -> Self {
        let shown = fs::read(folder.0.join(FILE)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        shown.filter(|shown: &Self| !shown.losses.is_disjoint(&self.losses)).unwrap_or(self)
    }

    /// The closed spaces that have turned up since. With no further loss, only the operator can have added to a complete list.
    pub fn lacks(&self, survey: &Survey) -> Vec<SpaceSummary> {
        let may_lack = !self.is_complete || survey.closure().losses().any(|loss| !self.losses.contains(&loss));
        survey.closed_spaces().filter(|space| may_lack && !self.spaces.contains(&space.id)).collect()
    }
}
