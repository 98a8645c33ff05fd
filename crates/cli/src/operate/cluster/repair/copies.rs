//! Whether each space has three working copies, which is all that lets `cluster repair` say that nothing needs it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use instep_model::NodeIndex;
use instep_net::{Client, ClusterFolder};
use instep_node::Lack;

use crate::operate::cluster::{lost_payloads::Accepted, open::survey_until, status::describe};
use crate::operate::survey::{Depth, Survey, condition};
use crate::output::count;

/// The copies that do not work.
#[derive(Default)]
struct Shortfall {
    /// By node that answers: in how many spaces, and the gravest reason, unless it does not have them at all.
    ailing: BTreeMap<NodeIndex, (u64, Option<Lack>)>,
    /// The nodes of the map that do not answer.
    silent: BTreeSet<NodeIndex>,
    /// How many spaces lack a copy on those.
    waiting_spaces: u64,
}

impl Shortfall {
    fn of(survey: &Survey, accepted: &Accepted) -> Self {
        let silent = survey.in_force().map(|map| survey.silent_in(map)).unwrap_or_default();
        let mut shortfall = Self { silent, ..Self::default() };
        // A change of the map is itself making copies, and is judged apart.
        let is_changing = survey.is_changing();
        let is_copying =
            |lack| is_changing && matches!(lack, None | Some(Lack::Content | Lack::Confirmation | Lack::Payloads));
        for mut space in survey.spaces().into_iter().filter(|space| !space.deleted) {
            accepted.excuse(&mut space);
            let (silent, answering): (Vec<_>, Vec<_>) =
                space.missing_on.iter().partition(|it| shortfall.silent.contains(it));
            shortfall.waiting_spaces += u64::from(!silent.is_empty());
            for node in answering {
                let lack = space.lacks.get(&node).copied();
                if !is_copying(lack) {
                    let (spaces, gravest) = shortfall.ailing.entry(node).or_insert((0, lack));
                    *spaces += 1;
                    *gravest = lack.min(*gravest);
                }
            }
        }
        shortfall
    }
}

/// Fails if a node answers, and for some seconds has no working copy of a space that it owns. Otherwise it says what the
/// nodes that do not answer leave lacking, if there are any.
pub async fn ensure_none_ails(folder: &ClusterFolder, client: &Client) -> Result<Option<String>> {
    let accepted = Accepted::read(folder)?;
    let survey = survey_until(client, Depth::Spaces, |survey| Shortfall::of(survey, &accepted).ailing.is_empty()).await;
    survey.require_newest()?;
    let Shortfall { ailing, silent, waiting_spaces } = Shortfall::of(&survey, &accepted);
    let line = |(node, (spaces, lack)): (NodeIndex, (u64, Option<Lack>))| {
        let state = survey.answer(node).map(|answer| condition(&answer.status)).unwrap_or_default();
        format!("\n  node {node} {} in {} ({state})", lack.map_or("has no copy", describe), count(spaces, "space"))
    };
    let lines = String::from_iter(ailing.into_iter().map(line));
    ensure!(
        lines.is_empty(),
        "some spaces have fewer than three working copies, on nodes that answer. Unless those are catching up, mend them. \
         A repair replaces one that stays of no use, and so does `instep cluster replace-node`{lines}"
    );
    let silent = Vec::from_iter(silent);
    Ok((!silent.is_empty())
        .then(|| format!("nodes {silent:?} do not answer; spaces that lack a copy: {waiting_spaces}")))
}
