//! `instep space move`: one map that pins a space to other owners.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::HumanBytes;
use instep_model::{ClusterMap, MapError, NodeIndex, OWNERS, SecretKey, SpaceId, TableError};
use instep_net::{Client, read_cluster, write_cluster};

use super::drafting::outrank;
use super::proposing::{get_chosen, steady_map, take_turn};
use super::reshape::interruptibly;
use super::safeguards::{ensure_fit, once_sized};
use super::watching::see_through;
use crate::exit::bad_input;
use crate::operate::survey::{Survey, read_admin_key};
use crate::output::{note, print};

type Owners = [NodeIndex; OWNERS];

pub fn parse_owners(text: &str) -> Result<Owners> {
    let numbers = text.split(',').map(|number| number.trim().parse().ok()).collect::<Option<Vec<NodeIndex>>>();
    let owners = numbers.and_then(|numbers| Owners::try_from(numbers).ok());
    owners
        .filter(|owners| BTreeSet::from(*owners).len() == OWNERS)
        .context("expected three different nodes, such as 4,8,15")
}

pub async fn run(
    client: &Client,
    admin_key: &Path,
    cluster_file: &Path,
    space: SpaceId,
    to: Option<Owners>,
) -> Result<()> {
    let admin = read_admin_key(admin_key, &client.map()).context("only the cluster's admin moves spaces")?;
    interruptibly(async {
        let turn = take_turn(admin_key).await?;
        let survey = once_sized(client).await.context("nothing was changed")?;
        let mut map = survey.require_newest()?.clone();
        // A repeat of an interrupted command must not move it once more.
        let is_moving = survey.in_force().is_some_and(|old| old.owners(&space) != map.owners(&space));
        if !to.map_or(is_moving, |owners| owners == map.owners(&space)) {
            let next = plan(&survey, &admin, space, to).context("nothing was changed")?;
            map = outrank(next, &read_cluster(cluster_file)?, &admin)?;
            get_chosen(client, &survey, &map).await?;
            // Any other file is a copy, which works although it is old.
            if cluster_file.parent() == admin_key.parent()
                && let Err(error) = write_cluster(cluster_file, &map)
            {
                note(format_args!("warning: {:#}", anyhow!(error)));
            }
        }
        drop(turn);
        see_through(client, &map).await?;
        print(format_args!("map version {} is in force, with the space on nodes {:?}", map.version, map.owners(&space)))
    })
    .await
}

fn plan(survey: &Survey, admin: &SecretKey, space: SpaceId, to: Option<Owners>) -> Result<ClusterMap> {
    let (map, usage) = (steady_map(survey)?, survey.usage());
    let owners = to.or_else(|| map.best_group_for(&space, &usage)).ok_or_else(|| match () {
        () if map.nodes.len() == OWNERS => {
            anyhow!("each of three nodes has every space; `instep cluster add-node` adds more")
        }
        () if !map.is_all_in_groups() => {
            anyhow!("the cluster has no groups yet; give --to, or run `instep cluster rebalance`")
        }
        () => anyhow!("no other group has all its nodes up, and disk space for it"),
    })?;
    let next = map.with_space_on(admin, space, owners).map_err(|error| match error {
        MapError::Table(TableError::UnknownNode(_, node)) => bad_input(format!("there is no node {node}")),
        MapError::Table(TableError::SharedZone(_)) => bad_input(format!("two of nodes {owners:?} share a zone")),
        other => other.into(),
    })?;
    let silent = Vec::from_iter(owners.into_iter().filter(|node| survey.answer(*node).is_none()));
    ensure!(silent.is_empty(), "nodes {silent:?} do not answer");
    ensure_fit(&usage, map, &next)?;
    let bytes = HumanBytes(usage.copied_bytes(map, &next).values().sum());
    note(format_args!("Moving it from nodes {:?} to {owners:?}, which copies {bytes}.", map.owners(&space)));
    Ok(next)
}
