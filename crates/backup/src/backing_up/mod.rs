//! Getting what is new from the nodes: in one run that ends, or by `following` them. Both use the same `passes`.

mod deletions_only;
mod following;
mod passes;
mod payloads;
mod rounds;
mod tasks;
mod with_pruning;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use deletions_only::DeletionsOnly;
pub use following::{Clock, FollowOptions, News, Surroundings, follow};
use instep_model::SpaceId;
use passes::{Mode, Passes};
pub use with_pruning::back_up_and_prune;

use crate::{Archive, Network, Result, archive::additions::Target};

/// How to make a run.
#[derive(Debug, Clone)]
pub struct BackupOptions {
    /// The time of day.
    pub time_ms: u64,
    /// Whether to take every change again, and check every payload.
    pub is_full: bool,
    /// A run commits after so many bytes of records, so that one which is killed need not begin again.
    pub commit_bytes: u64,
    /// How many large payloads are fsynced side by side.
    pub payloads_at_once: usize,
    /// For how long a space or a payload is tried that no owner gives.
    pub patience: Duration,
}

impl BackupOptions {
    /// An incremental run at this time.
    pub fn at(time_ms: u64) -> Self {
        Self {
            time_ms,
            is_full: false,
            commit_bytes: 64 << 20,
            payloads_at_once: 64,
            patience: Duration::from_secs(20),
        }
    }
}

/// What a run has done.
#[derive(Debug, Default)]
pub struct BackedUp {
    /// How many changes it has added.
    pub changes: u64,
    /// How many large payloads.
    pub payloads: u64,
    /// Their size.
    pub payload_bytes: u64,
    /// The spaces that lack something which was saved before the run, here or in the cluster, and why.
    pub failed: BTreeMap<SpaceId, String>,
    /// How many payloads are lacking that no owner has either.
    pub lost_payloads: u64,
    /// The files that the backup had lost, for which the run was a full one.
    pub lost_packs: Vec<String>,
    /// The damage that it has found in earlier runs, in words. A full run asks for those parts again itself, and any other leaves that to the next.
    pub damage: Vec<String>,
}

/// Adds to `archive` all that `spaces` have saved before the call. `watch` sees the totals as they grow.
pub fn back_up(
    network: &mut dyn Network,
    archive: &mut Archive,
    spaces: &[SpaceId],
    options: &BackupOptions,
    watch: &mut dyn FnMut(&BackedUp),
) -> Result<BackedUp> {
    let (last_run_ms, is_first) = (archive.catalog.run.time_ms, archive.catalog.packs.is_empty());
    let mut passes = begin(network, archive, spaces, options, Mode::Once)?;
    if spaces.iter().any(|space| !passes.additions.has_space(space)) {
        spaces.iter().for_each(|space| passes.additions.begin_first_run(*space));
        archive.take_pack(&mut passes.additions)?;
        archive.commit()?;
    }
    // A file of one that is lacking is either damaged, or from a run that was killed.
    passes.want_again(archive.catalog.lacking.iter(), &archive.catalog.lost_payloads)?;
    // The scrub has checked all payloads but those that only a damaged block names.
    passes.payloads.checks_stored = options.is_full && !passes.outcome.damage.is_empty();
    let mut outcome = run(passes, archive, options, watch)?;
    archive.merge_segments()?;
    archive.keep_reserve();
    // This can take long, so it must not stand in the way of what is new. A first run has only just written everything.
    if !options.is_full && !is_first {
        outcome.damage = archive.scrub_share(last_run_ms)?;
    }
    Ok(outcome)
}

/// Adds only what those spaces have saved of members and purges, and moves no cut.
fn take_deletions(
    network: &mut dyn Network,
    archive: &mut Archive,
    spaces: &[SpaceId],
    options: &BackupOptions,
) -> Result<()> {
    let options = BackupOptions { is_full: false, ..options.clone() };
    let mode = Mode::DeletionsOnly(DeletionsOnly::new(archive)?);
    let passes = begin(network, archive, spaces, &options, mode)?;
    run(passes, archive, &options, &mut |_| ())?;
    Ok(())
}

/// The live spaces of the backup that are not among the cluster's `spaces`.
fn vanished(archive: &Archive, spaces: &[SpaceId]) -> BTreeMap<SpaceId, String> {
    let why = "this backup has it, and no node has shown it. If the cluster has lost it, restore it, or keep this backup \
               and back up to a new folder";
    let accounted_for = BTreeSet::from_iter(spaces.iter().chain(&archive.catalog.deleted));
    let vanished = archive.catalog.spaces.keys().filter(|space| !accounted_for.contains(space));
    vanished.map(|space| (*space, why.into())).collect()
}

fn begin<'a>(
    network: &'a mut dyn Network,
    archive: &mut Archive,
    spaces: &[SpaceId],
    options: &BackupOptions,
    mode: Mode,
) -> Result<Passes<'a>> {
    let began = network.now();
    archive.require_fork_of(network.map())?;
    let outcome = BackedUp {
        failed: vanished(archive, spaces),
        lost_packs: archive.find_lost_packs()?,
        damage: if options.is_full { archive.scrub_all()? } else { Vec::new() },
        ..BackedUp::default()
    };
    archive.begin_run(options.time_ms, network.map().era());
    if options.is_full {
        archive.catalog.forget_cuts();
    }
    let additions = archive.begin_adding(Target::Packs);
    let mut passes = Passes::new(network, additions, mode, began, options);
    passes.outcome = outcome;
    spaces.iter().for_each(|space| passes.add_space(*space, None));
    Ok(passes)
}

fn run(
    mut passes: Passes<'_>,
    archive: &mut Archive,
    options: &BackupOptions,
    watch: &mut dyn FnMut(&BackedUp),
) -> Result<BackedUp> {
    while !passes.is_done() {
        if passes.tick_if_due() {
            watch(&passes.outcome);
        }
        passes.step()?;
        if passes.additions.open_bytes() >= options.commit_bytes {
            archive.take_pack(&mut passes.additions)?;
            archive.commit()?;
        }
    }
    let Passes { mut additions, mut payloads, mut outcome, .. } = passes;
    archive.take_pack(&mut additions)?;
    payloads.account_for_the_rest(&archive.undoable(), &mut additions, &mut outcome);
    archive.take_pack(&mut additions)?;
    archive.commit()?;
    for (space, shortfall) in archive.complete_fresh_starts(&Vec::from_iter(additions.reached().iter().copied()))? {
        outcome.failed.insert(space, shortfall.to_string());
    }
    archive.forget_packs_taken_again();
    archive.commit()?;
    archive.remove_unlisted_packs()?;
    payloads.no_room.map_or(Ok(outcome), Err)
}
