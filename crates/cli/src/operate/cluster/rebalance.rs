//! `instep cluster rebalance`: one small map after another, first into groups and then towards even shares.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::HumanBytes;
use instep_model::{ClusterMap, SecretKey, Usage};
use instep_net::{Client, Stopwatch, read_cluster, read_key, write_cluster};

use super::drafting::outrank;
use super::proposing::{get_chosen, pause_after, steady_map, take_turn};
use super::safeguards::{ensure_fit, once_sized};
use super::watching::{see_through, watch};
use super::{Folder, admin_client};
use crate::operate::survey::{Depth, Survey};
use crate::output::{count, note, print};

/// How long the nodes get after a map to answer again, and to free what has moved away.
const SETTLING: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Rebalance {
    #[command(flatten)]
    folder: Folder,
    /// Only say what each map would copy
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(Rebalance { folder, dry_run }: Rebalance) -> Result<()> {
    let folder = folder.files();
    let client = admin_client(&folder)?;
    let admin = read_key(&folder.admin_key())?;
    let survey = Survey::take(&client, Depth::Nodes).await;
    let newest = survey.require_newest()?;
    if steady_map(&survey).is_err() && !dry_run {
        note("A change of the map is under way, and goes first.");
        watch(&client, survey.proposals().first().unwrap_or(&newest), &[], false).await?;
    }
    let survey = once_sized(&client).await.context("nothing was changed")?;
    let mut map = whole_map(&survey).context("nothing was changed")?.clone();
    // The spaces are weighed once. A move sends their devices elsewhere for a moment, and later maps would chase that.
    let mut usage = survey.usage();
    let (mut maps, mut copied) = (0, 0);
    while let Some(mut next) = next_step(&map, &admin, &usage)? {
        let bytes: u64 = usage.copied_bytes(&map, &next).values().sum();
        note(format_args!("{}, and copies {}", describe(&map, &next, &usage), HumanBytes(bytes)));
        if !dry_run {
            let turn = take_turn(&folder.admin_key()).await?;
            let patience = if maps == 0 { Duration::ZERO } else { SETTLING };
            let state = || format!("stopped at map version {}, and the same command goes on from there", map.version);
            let survey = once_it_fits(&client, &map, &next, patience).await.with_context(state)?;
            next = outrank(next, &read_cluster(&folder.cluster_file())?, &admin)?;
            get_chosen(&client, &survey, &next).await?;
            write_cluster(&folder.cluster_file(), &next)?;
            drop(turn);
            see_through(&client, &next).await?;
            usage.disks.extend(Survey::take(&client, Depth::Nodes).await.usage().disks);
        }
        map = next;
        maps += 1;
        copied += bytes;
    }
    let (maps, copied) = (count(maps, "map"), HumanBytes(copied));
    match dry_run {
        true => print(format_args!("{maps} would copy {copied}")),
        false => print(format_args!("the cluster is balanced at map version {}; {maps} copied {copied}", map.version)),
    }
}

fn next_step(map: &ClusterMap, admin: &SecretKey, usage: &Usage) -> Result<Option<ClusterMap>> {
    match map.step_towards_groups(admin)? {
        Some(next) => Ok(Some(next)),
        None => Ok(map.step_towards_balance(admin, usage)?),
    }
}

fn describe(map: &ClusterMap, next: &ClusterMap, usage: &Usage) -> String {
    let gains_owner = |space: &&_| next.owners(space).iter().any(|owner| !map.owners(space).contains(owner));
    let moved = count(usage.spaces.keys().filter(gains_owner).count() as u64, "space");
    let grouped = (!map.is_all_in_groups()).then(|| format!(" has {:.0}% in groups,", 100.0 * next.grouped_share()));
    format!("Map version {}{} moves {moved}", next.version, grouped.unwrap_or_default())
}

/// The steady map of a cluster whose nodes all answer.
fn whole_map(survey: &Survey) -> Result<&ClusterMap> {
    let map = steady_map(survey)?;
    let silent = Vec::from_iter(survey.silent_in(map));
    ensure!(silent.is_empty(), "nodes {silent:?} do not answer; start, replace or remove them first");
    Ok(map)
}

/// A survey by which the `next` map can follow `map`.
async fn once_it_fits(client: &Client, map: &ClusterMap, next: &ClusterMap, patience: Duration) -> Result<Survey> {
    let waiting = Stopwatch::start();
    loop {
        let survey = Survey::take(client, Depth::Spaces).await;
        ensure!(
            survey.newest().is_none_or(|newest| newest.version <= map.version),
            "another command has changed the map"
        );
        match whole_map(&survey).and_then(|_| ensure_fit(&survey.usage(), map, next)) {
            Ok(()) => return Ok(survey),
            Err(error) if waiting.elapsed() >= patience => return Err(error),
            Err(_) => pause_after(&survey).await,
        }
    }
}
