//! Asking the owners for what spaces have saved. A node makes one pass over its log for all the spaces that it is asked for on one
//! link, side by side with the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Range,
    time::Duration,
};

use instep_model::{NodeIndex, SpaceId};
use instep_node::{
    AdminReply, AdminRequest,
    backup_protocol::{BackupReply, BackupRequest, Coverage, Horizon, Parcel},
};
use instep_wire::{Cut, Now, PayloadKey, Position, ToDevice};

use super::{
    BackedUp, BackupOptions,
    deletions_only::DeletionsOnly,
    payloads::{Payloads, Wanted},
    rounds::Rounds,
    tasks::Task,
};
use crate::{
    Network, Result,
    archive::additions::Additions,
    network::{Lane, Link, SILENCE, TICK},
};

/// How many pieces each node is asked for at a time.
const PIECES_AHEAD: usize = 4;
/// A backup that follows asks for each space this often.
pub(super) const ROUND: Duration = Duration::from_millis(500);
/// It turns to another owner for what is new if one says nothing for this long. That leaves time to stay within two seconds.
const PROMPTLY: Duration = Duration::from_millis(600);
/// How often it looks whether a bucket has taken payloads, which makes room for more.
const GLANCE: Duration = Duration::from_millis(2);
/// A longer payload goes in the backlog's lane.
const PROMPT_PAYLOAD_BYTES: u64 = 16 << 20;

pub(super) enum Mode {
    /// Each space is read to its end once.
    Once,
    DeletionsOnly(DeletionsOnly),
    Following(Following),
}

pub(super) struct Following {
    /// A space with more than this of a log after its cut is far behind.
    backlog_bytes: u64,
    /// All spaces that have tasks.
    spaces: BTreeSet<SpaceId>,
    /// For each node: when it was last asked on its main link, and when it was asked for the last list of spaces that it has given.
    asked_at: BTreeMap<NodeIndex, Now>,
    listed_at: BTreeMap<NodeIndex, Now>,
}

impl Following {
    pub fn new(backlog_bytes: u64) -> Self {
        Self { backlog_bytes, spaces: BTreeSet::new(), asked_at: BTreeMap::new(), listed_at: BTreeMap::new() }
    }
}

#[derive(Default)]
struct Pass {
    /// Each space, with its range once the node has begun.
    spaces: BTreeMap<SpaceId, (Task, Range<u64>)>,
    asked_at: Now,
    has_begun: bool,
    /// Its spaces have gone to other owners. Closing the link instead could keep a far node from ever answering in time.
    is_abandoned: bool,
    /// All that has come was saved before this time.
    saved_by: Now,
    /// The date of what comes next.
    time_ms: u64,
    asked_pieces: usize,
    parcel: Vec<u8>,
    heard: Now,
}

pub(super) struct Passes<'a> {
    pub network: &'a mut dyn Network,
    pub additions: Additions,
    pub payloads: Payloads,
    pub outcome: BackedUp,
    mode: Mode,
    /// When the time of day was that of the run.
    run_time_at: Now,
    latest_deletion_ms: u64,
    patience: Duration,
    waiting: BTreeMap<SpaceId, Task>,
    passes: BTreeMap<Link, Pass>,
    rounds: BTreeMap<Link, Rounds>,
    last_tick: Option<Now>,
    /// Answers may wait unread while this end is busy with its disk, so no silence counts from before this.
    listening_since: Now,
}

fn next_round(after: Now) -> Now {
    ROUND * (after.as_millis() / ROUND.as_millis() + 1) as u32
}

impl<'a> Passes<'a> {
    pub fn new(
        network: &'a mut dyn Network,
        additions: Additions,
        mode: Mode,
        began: Now,
        options: &BackupOptions,
    ) -> Self {
        Self {
            network,
            additions,
            payloads: Payloads::new(options.payloads_at_once),
            outcome: BackedUp::default(),
            mode,
            run_time_at: began,
            latest_deletion_ms: 0,
            patience: options.patience,
            waiting: BTreeMap::new(),
            passes: BTreeMap::new(),
            rounds: BTreeMap::new(),
            last_tick: None,
            listening_since: began,
        }
    }

    pub fn add_space(&mut self, space: SpaceId, complete_to: Option<Now>) {
        if let Mode::Following(following) = &mut self.mode {
            following.spaces.insert(space);
        }
        let cut = self.additions.cut(&space, &self.network.map().owners(&space));
        let first = cut.0.first().map(|position| position.node);
        self.waiting.insert(space, Task { first, complete_to, ..Task::default() });
    }

    /// Asks for payloads that earlier passes have not got.
    pub fn want_again<'k>(
        &mut self,
        keys: impl Iterator<Item = &'k PayloadKey>,
        lost: &BTreeSet<PayloadKey>,
    ) -> Result<()> {
        let lane = if self.is_following() { Lane::Backlog } else { Lane::Main };
        let map = self.network.map();
        let wanted = |key: &PayloadKey| {
            let link = Link { node: map.owners(&key.space)[0], lane };
            Wanted::new(link, key.clone(), None, lost.contains(key))
        };
        self.payloads.want_again(&mut self.additions, keys.map(wanted).collect())
    }

    /// Dates the passes that begin from now on.
    pub fn set_time(&mut self, time_ms: u64) {
        self.additions.run.time_ms = time_ms;
        self.run_time_at = self.network.now();
        self.latest_deletion_ms = 0;
    }

    fn is_following(&self) -> bool {
        matches!(self.mode, Mode::Following(_))
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.passes.is_empty() && self.payloads.is_idle()
    }

    /// Whether the answers of this round have come.
    pub fn is_between_rounds(&self) -> bool {
        !self.passes.iter().any(|(link, pass)| link.lane == Lane::Main && !pass.spaces.is_empty())
    }

    pub fn tasks(&self) -> impl Iterator<Item = (&SpaceId, &Task)> {
        let asked = self.passes.values().flat_map(|pass| &pass.spaces).map(|(space, (task, _))| (space, task));
        self.waiting.iter().chain(asked)
    }

    /// Every space that was saved before this time has a task, since one of any two co-owners has listed its spaces since.
    pub fn listed_to(&self) -> Option<Now> {
        let Mode::Following(following) = &self.mode else { return None };
        let map = self.network.map();
        let mut nodes = Vec::from_iter(map.nodes.iter().map(|it| (following.listed_at.get(&it.index), it.index)));
        nodes.sort_unstable();
        for (place, (listed_at, node)) in nodes.iter().enumerate() {
            if nodes[..place].iter().any(|(_, earlier)| map.may_share_a_space(*earlier, *node)) {
                return listed_at.copied();
            }
        }
        None
    }

    /// Does what goes by the time, and returns whether that was due.
    pub fn tick_if_due(&mut self) -> bool {
        let now = self.network.now();
        match self.last_tick {
            Some(last) if now < last + TICK => return false,
            Some(last) if now >= last + 3 * TICK => self.listening_since = now,
            _ => {}
        }
        self.last_tick = Some(now);
        self.leave_silent_links();
        self.begin_passes();
        self.payloads.ask_again(self.network, (!self.is_following()).then_some(self.patience));
        true
    }

    /// Asks for more, and takes the next message that comes before the next tick.
    pub fn step(&mut self) -> Result<()> {
        self.ask_for_more();
        let until_tick = self.last_tick.map_or(TICK, |last| (last + TICK).saturating_sub(self.network.now()));
        let patience = if self.payloads.is_sending() { until_tick.min(GLANCE) } else { until_tick };
        match self.network.receive_on_any(patience)? {
            Some((link, Err(why))) => self.leave(link, &why),
            Some((Link { lane: Lane::Reports, .. }, Ok(_))) | None => {}
            Some((link, Ok(ToDevice::Admin(reply)))) => match AdminReply::read(&reply) {
                Ok(AdminReply::Backup(reply)) => self.hear(link, reply)?,
                Ok(AdminReply::Refused(_)) if self.rounds.get_mut(&link).is_some_and(Rounds::fall_back) => {
                    let pass = self.passes.remove(&link).unwrap_or_default();
                    self.ask_again_at_once(pass);
                }
                Ok(AdminReply::Refused(why)) => self.leave(link, &why),
                _ => self.leave(link, "it has answered another question"),
            },
            Some(_) => {}
        }
        if self.payloads.has_enough_to_store() {
            self.store_payloads()?;
        }
        Ok(())
    }

    pub fn store_payloads(&mut self) -> Result<()> {
        let stored = self.payloads.store(self.network, &mut self.additions, &mut self.outcome);
        stored.or_else(|error| self.payloads.stop_if_full(error))
    }

    fn begin_passes(&mut self) {
        let now = self.network.now();
        let is_following = self.is_following();
        let mut begun = BTreeMap::<Link, Vec<_>>::new();
        for (space, task) in self.waiting.iter_mut().filter(|(_, task)| task.due <= now) {
            let owners = self.network.map().owners(space);
            let starts_afresh =
                if is_following { task.has_waited_for_the_cut(owners, now) } else { task.has_tried_all_for_the_cut() };
            let cut = if starts_afresh { Cut::default() } else { self.additions.cut(space, &owners) };
            let links = if is_following {
                task.links_to_follow_on(owners, &cut)
            } else {
                vec![Link::main(task.turn_of(owners)[0])]
            };
            if let Some(link) = links.iter().find(|link| !self.passes.contains_key(link)) {
                task.asked_from = cut.position(link.node).map_or(0, |position| position.offset);
                begun.entry(*link).or_default().push((*space, cut));
            } else if self.passes.get(&Link::main(links[0].node)).is_some_and(|pass| pass.is_abandoned) {
                task.note_failure(format!("node {}: it does not answer", links[0].node), now);
            }
        }
        // A node that is asked for nothing still lists its spaces.
        if let Mode::Following(following) = &mut self.mode {
            for link in self.network.map().nodes.iter().map(|node| Link::main(node.index)) {
                let is_due = following.asked_at.get(&link.node).is_none_or(|last| now >= next_round(*last));
                if is_due && !self.passes.contains_key(&link) {
                    begun.entry(link).or_default();
                    following.asked_at.insert(link.node, now);
                }
            }
        }
        let time_ms = self.additions.run.time_ms.max(self.latest_deletion_ms);
        for (link, cuts) in begun {
            let tasks = cuts.iter().filter_map(|(space, _)| self.waiting.remove_entry(space));
            let spaces = tasks.map(|(space, task)| (space, (task, 0..0))).collect();
            self.passes.insert(link, Pass { spaces, asked_at: now, time_ms, heard: now, ..Pass::default() });
            let request = if is_following && link.lane == Lane::Main {
                self.rounds.entry(link).or_default().begin(link.node, cuts)
            } else {
                BackupRequest::Begin(cuts)
            };
            link.ask(self.network, &AdminRequest::Backup(request));
        }
    }

    fn ask_for_more(&mut self) {
        self.payloads.ask_for_more(self.network);
        let is_following = self.is_following();
        for (link, pass) in self.passes.iter_mut().filter(|(_, pass)| pass.has_begun && !pass.is_abandoned) {
            let is_prompt = is_following && link.lane == Lane::Main;
            while pass.asked_pieces < PIECES_AHEAD && !self.payloads.is_far_behind(is_prompt) {
                pass.asked_pieces += 1;
                pass.heard = self.network.now();
                link.ask(self.network, &AdminRequest::Backup(BackupRequest::Piece));
            }
        }
    }

    fn hear(&mut self, link: Link, reply: BackupReply) -> Result<()> {
        match (reply, self.passes.get_mut(&link)) {
            (BackupReply::Chunk(chunk), _) => {
                let heard = self.payloads.hear(self.network, &self.additions, link, chunk);
                heard.or_else(|error| self.payloads.stop_if_full(error))?;
            }
            (BackupReply::ChunkInDoubt, _) => {
                self.payloads.note_doubt(link);
                self.payloads.hear(self.network, &self.additions, link, None)?;
            }
            (BackupReply::RoundBegun(begun), _) => {
                match self.rounds.get_mut(&link).and_then(|rounds| rounds.read_beginning(begun)) {
                    Some((coverage, horizon)) => self.hear(link, BackupReply::Begun { coverage, horizon })?,
                    None => self.leave(link, "it has answered out of turn"),
                }
            }
            (BackupReply::Begun { coverage, horizon }, Some(pass))
                if !pass.has_begun && (pass.is_abandoned || coverage.len() == pass.spaces.len()) =>
            {
                pass.has_begun = true;
                pass.saved_by = self.network.now();
                let asked_at = pass.asked_at;
                self.take_horizon(link.node, horizon, asked_at);
                self.take_coverage(link, coverage)?;
            }
            (BackupReply::Piece { bytes, is_last }, Some(pass)) if pass.asked_pieces > 0 => {
                pass.asked_pieces -= 1;
                pass.heard = self.network.now();
                pass.parcel.extend_from_slice(&bytes);
                if is_last {
                    let mut parcel = instep_wire::read(&std::mem::take(&mut pass.parcel)).ok().flatten();
                    if let Some(rounds) = self.rounds.get_mut(&link) {
                        parcel = parcel.and_then(|parcel| rounds.read_parcel(parcel));
                    }
                    match parcel {
                        Some(parcel) => self.take_parcel(link, parcel)?,
                        None => self.leave(link, "its answer does not parse"),
                    }
                }
                if self.passes.get(&link).is_some_and(|pass| pass.is_abandoned && pass.asked_pieces == 0) {
                    self.passes.remove(&link);
                }
            }
            (BackupReply::Failed(why), _) => self.leave(link, &why),
            (BackupReply::Begun { .. } | BackupReply::Piece { .. }, _) => {
                self.leave(link, "it has answered out of turn")
            }
        }
        Ok(())
    }

    fn take_horizon(&mut self, node: NodeIndex, horizon: Horizon, asked_at: Now) {
        if let Mode::Following(following) = &self.mode {
            let new_spaces = Vec::from_iter(horizon.spaces.difference(&following.spaces).copied());
            for space in new_spaces {
                self.additions.discover(space, &self.network.map().owners(&space));
                self.add_space(space, self.listed_to());
            }
        }
        if let Mode::Following(following) = &mut self.mode {
            let listed_at = following.listed_at.entry(node).or_default();
            *listed_at = asked_at.max(*listed_at);
        }
        self.additions.set_horizon(node, horizon);
    }

    fn take_coverage(&mut self, link: Link, coverage: Vec<(SpaceId, Coverage)>) -> Result<()> {
        let Some(mut pass) = self.passes.remove(&link) else { return Ok(()) };
        let node = link.node;
        // The node would read for these too, so the pass has to begin again without them.
        let mut has_unwanted_ranges = false;
        for (space, coverage) in coverage {
            let Some((mut task, _)) = pass.spaces.remove(&space) else { continue };
            match coverage {
                // Only a full run shows whether the other owners have lost those changes too.
                Coverage::Range(range) if range.start < task.asked_from => {
                    self.additions.forget_cut(space);
                    self.waiting.insert(space, task);
                    has_unwanted_ranges = true;
                }
                Coverage::Range(range) if self.is_too_long(link, &range) => {
                    self.waiting.insert(space, Task { is_far_behind: true, ..task });
                    has_unwanted_ranges = true;
                }
                Coverage::Range(range) => _ = pass.spaces.insert(space, (task, range)),
                Coverage::UnknownCut => {
                    task.strangers.insert(node);
                    self.put_off(space, task, format!("node {node}: it does not know the last backup"));
                }
                Coverage::Closed => {
                    let why = "it is closed until `cluster open`".into();
                    if self.is_following() {
                        self.put_off(space, task, why);
                    } else {
                        self.outcome.failed.insert(space, why);
                    }
                }
                Coverage::Unavailable => {
                    self.put_off(space, task, format!("node {node}: it does not serve the space now"));
                }
            }
        }
        if has_unwanted_ranges || pass.spaces.is_empty() {
            self.ask_again_at_once(pass);
            return Ok(());
        }
        let is_taken_again = |space: &SpaceId| pass.spaces[space].1.start == 0 && self.additions.has_space(space);
        let taken_again = Vec::from_iter(pass.spaces.keys().copied().filter(is_taken_again));
        // A full run is told from what it replaces by the number of its run.
        if self.is_following() && !taken_again.is_empty() {
            self.additions.seal_segment()?;
            self.additions.run.number += 1;
        }
        for space in taken_again {
            self.additions.begin_full_run(space);
        }
        self.passes.insert(link, pass);
        Ok(())
    }

    fn ask_again_at_once(&mut self, pass: Pass) {
        self.waiting.extend(pass.spaces.into_iter().map(|(space, (task, _))| (space, task)));
    }

    fn is_too_long(&self, link: Link, range: &Range<u64>) -> bool {
        let Mode::Following(following) = &self.mode else { return false };
        link.lane == Lane::Main && range.end.saturating_sub(range.start) > following.backlog_bytes
    }

    fn take_parcel(&mut self, link: Link, parcel: Parcel) -> Result<()> {
        let is_following = self.is_following();
        let Some(pass) = self.passes.get_mut(&link) else { return Ok(()) };
        if pass.is_abandoned {
            if parcel.cuts.is_some() {
                self.passes.remove(&link);
            }
            return Ok(());
        }
        let has_read_on = |read_to: Position| pass.spaces.values().all(|(_, range)| read_to.offset > range.end);
        if parcel.read_to.is_some_and(has_read_on) {
            pass.saved_by = self.network.now();
        }
        // A restore to a time before a deletion has to leave it out, with all that comes after it.
        if !parcel.deletions.is_empty() {
            let delay_ms = pass.saved_by.saturating_sub(self.run_time_at).as_millis() as u64;
            pass.time_ms = pass.time_ms.max(self.additions.run.time_ms + delay_ms);
            self.latest_deletion_ms = self.latest_deletion_ms.max(pass.time_ms);
        }
        if let Mode::DeletionsOnly(deletions_only) = &self.mode {
            self.additions.add(&deletions_only.part_of(&parcel)?, pass.time_ms)?;
            if parcel.cuts.is_some() {
                self.passes.remove(&link);
            }
            return Ok(());
        }
        let bytes: usize = parcel.blocks.iter().map(|block| block.records.len()).sum();
        if bytes > 0 && bytes as u64 > self.additions.spare_bytes() {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk has no room for more changes").into());
        }
        self.additions.add(&parcel, pass.time_ms)?;
        self.outcome.changes += parcel.blocks.iter().map(|block| u64::from(block.changes)).sum::<u64>();
        let wanted = |key: PayloadKey| {
            let lane = match link.lane {
                Lane::Main if is_following && key.len <= PROMPT_PAYLOAD_BYTES => Lane::Payloads,
                Lane::Main if is_following => Lane::Backlog,
                lane => lane,
            };
            let saved_after = pass.spaces.get(&key.space).and_then(|(task, _)| task.complete_to);
            Wanted::new(Link { lane, ..link }, key, saved_after, false)
        };
        self.payloads.want(&mut self.additions, parcel.payloads.into_iter().map(wanted).collect())?;
        for (space, (task, range)) in &mut pass.spaces {
            if let Some(read_to) = parcel.read_to.filter(|read_to| read_to.offset > range.start) {
                let position = Position { offset: read_to.offset.min(range.end), ..read_to };
                self.additions.advance(*space, &Cut(vec![position]));
                task.note_progress();
            }
        }
        let Some(cuts) = parcel.cuts else { return Ok(()) };
        for (space, cut) in cuts {
            let Some((task, _)) = pass.spaces.remove(&space) else { continue };
            let has_reached = self.additions.reach(space, &cut);
            if is_following {
                let complete_to = if has_reached { Some(pass.asked_at) } else { task.complete_to };
                let next =
                    Task { first: Some(link.node), due: next_round(pass.asked_at), complete_to, ..Task::default() };
                self.waiting.insert(space, next);
            }
        }
        self.end_pass(link, "it has left the space out");
        Ok(())
    }

    fn leave_silent_links(&mut self) {
        let now = self.network.now();
        let is_owed = |pass: &Pass| !pass.has_begun || pass.asked_pieces > 0;
        let passes = self.passes.iter().filter(|(_, pass)| is_owed(pass)).map(|(link, pass)| (*link, pass.heard));
        for (link, heard) in Vec::from_iter(passes.chain(self.payloads.owing_links())) {
            let silence = now.saturating_sub(heard.max(self.network.link_moved_at(link)).max(self.listening_since));
            let is_late = self.is_following() && silence >= PROMPTLY;
            if silence >= SILENCE || is_late && link.lane == Lane::Payloads && self.payloads.is_first_try(link) {
                self.leave(link, "it does not answer");
            } else if is_late && link.lane == Lane::Main {
                self.abandon(link);
            }
        }
    }

    fn abandon(&mut self, link: Link) {
        let Some(pass) = self.passes.get_mut(&link) else { return };
        pass.is_abandoned = true;
        for (space, (task, _)) in std::mem::take(&mut pass.spaces) {
            self.put_off(space, task, format!("node {}: it does not answer", link.node));
        }
    }

    /// Turns to other owners for all that was asked for on a link.
    fn leave(&mut self, link: Link, why: &str) {
        self.network.close_link(link);
        self.rounds.remove(&link);
        self.payloads.leave(self.network, link);
        self.end_pass(link, why);
    }

    fn end_pass(&mut self, link: Link, why: &str) {
        for (space, (task, _)) in self.passes.remove(&link).into_iter().flat_map(|pass| pass.spaces) {
            self.put_off(space, task, format!("node {}: {why}", link.node));
        }
    }

    fn put_off(&mut self, space: SpaceId, mut task: Task, why: String) {
        let now = self.network.now();
        task.note_failure(why.clone(), now);
        if !self.is_following() && task.has_failed_for(self.patience, now) {
            self.outcome.failed.insert(space, why);
        } else {
            self.waiting.insert(space, task);
        }
    }
}
