//! One run of a backup. Each node makes one pass over its log for all the spaces that it is asked for, side by side with the others.

mod deletions_only;
mod payloads;
mod with_pruning;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Range,
    time::Duration,
};

use deletions_only::DeletionsOnly;
use instep_model::{NodeIndex, OWNERS, SpaceId};
use instep_node::{
    AdminReply, AdminRequest,
    backup_protocol::{BackupReply, BackupRequest, Coverage, Parcel},
};
use instep_wire::{Cut, Now, Position, ToDevice};
use payloads::Payloads;
pub use with_pruning::back_up_and_prune;

use crate::{
    Archive, Network, Result,
    archive::catalog::FreshStart,
    network::{SILENCE, TICK, ask},
};

/// How many pieces each node is asked for at a time.
const PIECES_AHEAD: usize = 4;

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

/// A space that is not done.
#[derive(Default)]
struct Task {
    /// The owner that is asked first.
    first: Option<NodeIndex>,
    failures: usize,
    /// Whether an owner has not known the cut.
    is_cut_unknown: bool,
    /// Where the cut is in the log of the owner that is being asked.
    asked_from: u64,
    failing_since: Option<Now>,
    due: Now,
}

struct Pass {
    /// Each space, with its range once the node has begun.
    spaces: BTreeMap<SpaceId, (Task, Range<u64>)>,
    has_begun: bool,
    /// All that has come was saved before this time.
    saved_by: Now,
    asked_pieces: usize,
    parcel: Vec<u8>,
    heard: Now,
}

struct Backup<'a> {
    network: &'a mut dyn Network,
    archive: &'a mut Archive,
    options: &'a BackupOptions,
    began: Now,
    deletions_only: Option<DeletionsOnly>,
    waiting: BTreeMap<SpaceId, Task>,
    passes: BTreeMap<NodeIndex, Pass>,
    payloads: Payloads,
    /// The spaces that have been read to their ends.
    reached: Vec<SpaceId>,
    outcome: BackedUp,
}

/// Adds to `archive` all that `spaces` have saved before the call. `watch` sees the totals as they grow.
pub fn back_up(
    network: &mut dyn Network,
    archive: &mut Archive,
    spaces: &[SpaceId],
    options: &BackupOptions,
    watch: &mut dyn FnMut(&BackedUp),
) -> Result<BackedUp> {
    let last_run_ms = archive.catalog.run.time_ms;
    let backup = Backup::new(network, archive, spaces, options)?;
    backup.archive.begin_first_runs(spaces)?;
    let mut outcome = backup.run(watch)?;
    archive.keep_reserve();
    // This can take long, so it must not stand in the way of what is new.
    if !options.is_full {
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
    let mut backup = Backup::new(network, archive, spaces, &options)?;
    backup.deletions_only = Some(DeletionsOnly::new(backup.archive)?);
    backup.payloads = Payloads::default();
    backup.run(&mut |_| ())?;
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

impl<'a> Backup<'a> {
    fn new(
        network: &'a mut dyn Network,
        archive: &'a mut Archive,
        spaces: &[SpaceId],
        options: &'a BackupOptions,
    ) -> Result<Self> {
        let began = network.now();
        archive.require_fork_of(network.map())?;
        let outcome = BackedUp {
            failed: vanished(archive, spaces),
            lost_packs: archive.find_lost_packs()?,
            damage: if options.is_full { archive.scrub(|_| true)? } else { Vec::new() },
            ..BackedUp::default()
        };
        archive.begin_run(options.time_ms, network.map().era());
        let catalog = &mut archive.catalog;
        if options.is_full {
            catalog.forget_cuts();
        }
        let task = |space: &SpaceId| {
            // The owner that has made a cut repeats nothing after it.
            let first = catalog.cut(space, &network.map().owners(space)).0.first().map(|position| position.node);
            (*space, Task { first, ..Task::default() })
        };
        let waiting = spaces.iter().map(task).collect();
        // The scrub has checked all payloads but those that only a damaged block names.
        let payloads = Payloads::new(network, archive, options.is_full && !outcome.damage.is_empty());
        Ok(Self {
            network,
            archive,
            options,
            began,
            deletions_only: None,
            waiting,
            passes: BTreeMap::new(),
            payloads,
            reached: Vec::new(),
            outcome,
        })
    }

    fn run(mut self, watch: &mut dyn FnMut(&BackedUp)) -> Result<BackedUp> {
        let mut tick_at = Now::ZERO;
        while !(self.waiting.is_empty() && self.passes.is_empty() && self.payloads.is_idle()) {
            if self.network.now() >= tick_at {
                tick_at = self.network.now() + TICK;
                self.begin_passes();
                self.payloads.ask_again(self.network, self.options.patience);
                watch(&self.outcome);
            }
            self.ask_for_more();
            match self.network.receive(TICK)? {
                Some((node, Ok(ToDevice::Admin(reply)))) => match AdminReply::read(&reply) {
                    Ok(AdminReply::Backup(reply)) => self.hear(node, reply)?,
                    Ok(AdminReply::Refused(why)) => self.leave(node, &why),
                    _ => self.leave(node, "it has answered another question"),
                },
                Some((node, Err(why))) => self.leave(node, &why),
                Some(_) => {}
                None => self.leave_silent_nodes(),
            }
            let stored =
                self.payloads.store(self.network, self.archive, self.options.payloads_at_once, &mut self.outcome);
            stored.or_else(|error| self.payloads.stop_if_full(error))?;
            if self.archive.uncommitted_bytes() >= self.options.commit_bytes {
                self.archive.commit()?;
            }
        }
        let fetched = self.payloads.finish(self.archive, &mut self.outcome);
        self.archive.commit()?;
        for (space, shortfall) in self.archive.complete_fresh_starts(&self.reached)? {
            self.outcome.failed.insert(space, shortfall.to_string());
        }
        self.archive.forget_packs_taken_again();
        self.archive.commit()?;
        self.archive.remove_unlisted_packs()?;
        self.archive.end_first_runs(&self.reached)?;
        fetched.map(|()| self.outcome)
    }

    fn begin_passes(&mut self) {
        let now = self.network.now();
        let mut begun = BTreeMap::<NodeIndex, Vec<_>>::new();
        for (space, task) in self.waiting.iter_mut().filter(|(_, task)| task.due <= now) {
            let owners = self.network.map().owners(space);
            let first = owners.iter().position(|owner| Some(*owner) == task.first).unwrap_or(0);
            let node = owners[(first + task.failures) % OWNERS];
            let starts_afresh = task.is_cut_unknown && task.failures >= OWNERS;
            let cut = if starts_afresh { Cut::default() } else { self.archive.catalog.cut(space, &owners) };
            if !self.passes.contains_key(&node) {
                task.asked_from = cut.position(node).map_or(0, |position| position.offset);
                begun.entry(node).or_default().push((*space, cut));
            }
        }
        for (node, cuts) in begun {
            let tasks = cuts.iter().filter_map(|(space, _)| self.waiting.remove_entry(space));
            let spaces = tasks.map(|(space, task)| (space, (task, 0..0))).collect();
            self.passes.insert(
                node,
                Pass { spaces, has_begun: false, saved_by: now, asked_pieces: 0, parcel: Vec::new(), heard: now },
            );
            ask(self.network, node, &AdminRequest::Backup(BackupRequest::Begin(cuts)));
        }
    }

    fn ask_for_more(&mut self) {
        self.payloads.ask_for_more(self.network);
        for (node, pass) in self.passes.iter_mut().filter(|(_, pass)| pass.has_begun) {
            while pass.asked_pieces < PIECES_AHEAD && !self.payloads.is_far_behind() {
                pass.asked_pieces += 1;
                pass.heard = self.network.now();
                ask(self.network, *node, &AdminRequest::Backup(BackupRequest::Piece));
            }
        }
    }

    fn hear(&mut self, node: NodeIndex, reply: BackupReply) -> Result<()> {
        match (reply, self.passes.get_mut(&node)) {
            (BackupReply::Chunk(chunk), _) => {
                let heard = self.payloads.hear(self.network, self.archive, node, chunk);
                heard.or_else(|error| self.payloads.stop_if_full(error))?;
            }
            (BackupReply::ChunkInDoubt, _) => {
                self.payloads.note_doubt(node);
                self.payloads.hear(self.network, self.archive, node, None)?;
            }
            (BackupReply::Begun { coverage, mut horizon }, Some(pass)) if coverage.len() == pass.spaces.len() => {
                pass.has_begun = true;
                pass.saved_by = self.network.now();
                horizon.spaces.retain(|space| !self.archive.catalog.spaces.contains_key(space));
                self.archive.catalog.horizons.insert(node, horizon);
                for (space, coverage) in coverage {
                    self.note_coverage(node, space, coverage);
                }
            }
            (BackupReply::Piece { bytes, is_last }, Some(pass)) if pass.asked_pieces > 0 => {
                pass.asked_pieces -= 1;
                pass.heard = self.network.now();
                pass.parcel.extend_from_slice(&bytes);
                if is_last {
                    match instep_wire::read(&std::mem::take(&mut pass.parcel)) {
                        Ok(Some(parcel)) => self.take_parcel(node, parcel)?,
                        _ => self.leave(node, "its answer does not parse"),
                    }
                }
            }
            (BackupReply::Failed(why), _) => self.leave(node, &why),
            (BackupReply::Begun { .. } | BackupReply::Piece { .. }, _) => {
                self.leave(node, "it has answered out of turn")
            }
        }
        Ok(())
    }

    fn note_coverage(&mut self, node: NodeIndex, space: SpaceId, coverage: Coverage) {
        let Some(spaces) = self.passes.get_mut(&node).map(|pass| &mut pass.spaces) else { return };
        let Some((mut task, _)) = spaces.remove(&space) else { return };
        match coverage {
            // Only a full run shows whether the other owners have lost those changes too.
            Coverage::Range(range) if range.start < task.asked_from => {
                self.archive.catalog.forget_cut(space);
                self.waiting.insert(space, task);
            }
            Coverage::Range(range) => {
                let catalog = &mut self.archive.catalog;
                if range.start == 0
                    && let Some(progress) = catalog.spaces.get_mut(&space)
                {
                    // The earlier positions rest on packs that may give way to this pass.
                    progress.cut = Cut::default();
                    progress.fresh_starts.retain(|earlier| earlier.completed_ms.is_some());
                    progress.fresh_starts.push(FreshStart { run: catalog.run, completed_ms: None });
                }
                spaces.insert(space, (task, range));
            }
            Coverage::UnknownCut => {
                task.is_cut_unknown = true;
                self.put_off(space, task, format!("node {node}: it does not know the last backup"));
            }
            Coverage::Closed => _ = self.outcome.failed.insert(space, "it is closed until `cluster open`".into()),
            Coverage::Unavailable => self.put_off(space, task, format!("node {node}: it does not serve the space now")),
        }
    }

    fn take_parcel(&mut self, node: NodeIndex, parcel: Parcel) -> Result<()> {
        let Some(pass) = self.passes.get_mut(&node) else { return Ok(()) };
        let has_read_on = |read_to: Position| pass.spaces.values().all(|(_, range)| read_to.offset > range.end);
        if parcel.read_to.is_some_and(has_read_on) {
            pass.saved_by = self.network.now();
        }
        let delay = pass.saved_by - self.began;
        if let Some(deletions_only) = &self.deletions_only {
            if parcel.cuts.is_some() {
                self.passes.remove(&node);
            }
            return self.archive.add(&deletions_only.part_of(&parcel)?, delay);
        }
        let bytes: usize = parcel.blocks.iter().map(|block| block.records.len()).sum();
        if bytes as u64 > self.archive.spare_bytes() {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk has no room for more changes").into());
        }
        self.archive.add(&parcel, delay)?;
        self.outcome.changes += parcel.blocks.iter().map(|block| u64::from(block.changes)).sum::<u64>();
        for key in parcel.payloads {
            self.payloads.want(self.archive, node, key);
        }
        let progress = &mut self.archive.catalog.spaces;
        for (space, (task, range)) in &mut pass.spaces {
            if let Some(read_to) = parcel.read_to.filter(|read_to| read_to.offset > range.start) {
                let position = Position { offset: read_to.offset.min(range.end), ..read_to };
                progress.entry(*space).or_default().cut.advance(&Cut(vec![position]));
                task.failing_since = None;
                task.is_cut_unknown = false;
            }
        }
        let Some(cuts) = parcel.cuts else { return Ok(()) };
        for (space, cut) in cuts.into_iter().filter(|(space, _)| pass.spaces.remove(space).is_some()) {
            self.reached.push(space);
            self.archive.catalog.spaces.entry(space).or_default().cut.advance(&cut);
        }
        self.end_pass(node, "it has left the space out");
        Ok(())
    }

    fn leave_silent_nodes(&mut self) {
        let now = self.network.now();
        let is_silent = |pass: &Pass| (!pass.has_begun || pass.asked_pieces > 0) && now >= pass.heard + SILENCE;
        let silent = self.passes.iter().filter(|(_, pass)| is_silent(pass)).map(|(node, _)| *node);
        for node in Vec::from_iter(silent.chain(self.payloads.silent_nodes(now))) {
            if now >= self.network.moved_at(node) + SILENCE {
                self.leave(node, "it does not answer");
            }
        }
    }

    /// Turns to other owners for all that a node was asked for.
    fn leave(&mut self, node: NodeIndex, why: &str) {
        self.network.close(node);
        self.payloads.leave(self.network, node);
        self.end_pass(node, why);
    }

    fn end_pass(&mut self, node: NodeIndex, why: &str) {
        for (space, (task, _)) in self.passes.remove(&node).into_iter().flat_map(|pass| pass.spaces) {
            self.put_off(space, task, format!("node {node}: {why}"));
        }
    }

    fn put_off(&mut self, space: SpaceId, mut task: Task, why: String) {
        let now = self.network.now();
        task.failures += 1;
        task.due = now + TICK * (task.failures / OWNERS).min(10) as u32;
        // Each owner gets two tries, the second perhaps afresh.
        if now >= *task.failing_since.get_or_insert(now) + self.options.patience && task.failures >= 2 * OWNERS {
            self.outcome.failed.insert(space, why);
        } else {
            self.waiting.insert(space, task);
        }
    }
}
