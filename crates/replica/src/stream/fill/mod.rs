//! Fetching the content of pending trees: by the page where most of a range is wanted, and otherwise tree by tree.
//!
//! Which trees are pending follows from the index. Memory only holds hints; whenever the hints do not account for the
//! count in the summary, a sweep of the index finds the rest.

mod guesses;
mod parts;
mod share;
mod trail;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

use instep_model::{ChangeId, Prefix, Since, TreeId, TypeName};
use instep_wire::{Backoff, Fetch, Now, TreeRef, limits::PULL_TREES};

pub(super) use self::guesses::Guesses;
use self::{guesses::NAMED_HEADS, parts::Parts, share::Share, trail::Trail};
use super::{
    Line,
    following::Followed,
    requests::{Asked, Requests},
    site::AtSite,
};
use crate::{
    Result,
    core::{Core, Level},
    trees::{Demand, Trees},
};

/// The most hints for one type.
const HINTS: usize = 32_768;
/// A range is fetched as a page if nothing is held of at least this many of its trees, and of four fifths of them.
const PAGE_TREES: usize = 16;
/// A pull is sized for an answer of about this length, which a node does not cut short.
const PULL_BYTES: usize = 96 << 10;
/// Stubs scanned in one turn.
const SCAN_PER_TURN: usize = 1024;
/// Nothing more is asked for while this much waits to be applied.
const INBOX_BYTES: usize = 1 << 20;
/// A type with no more pending trees than these is catching up on live changes, and may use the disk's headroom.
const FEW_TREES: u64 = 64;
/// Trees are often pending for a moment, so a sweep waits this long. The wait doubles while sweeps do not help.
const SWEEP_PAUSES: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));

#[derive(Debug)]
pub(super) struct Filler {
    /// Trees that are probably pending.
    hints: BTreeSet<TreeId>,
    /// Whether a hint is for a busy tree, whose changes would arrive twice if its pull waited.
    pressing: bool,
    /// Trees in pulls that are not yet applied.
    asked: BTreeSet<TreeId>,
    /// Those of them that come in parts.
    parts: BTreeMap<TreeId, Parts>,
    /// The last tree of which an answer had a change that could not be stored.
    unstored: Option<TreeId>,
    /// Ranges to be asked for as pages.
    ranges: VecDeque<(Prefix, Prefix)>,
    /// Pages that are not yet applied.
    pages: usize,
    /// Where the sweep goes on.
    sweep: Option<Prefix>,
    /// Whether the sweep's last range was a page, so that the trees of later hints will probably come in pages.
    paging: bool,
    /// Whether the next sweep may start without a pause.
    eager: bool,
    unexplained_since: Option<Now>,
    /// Sweeps since the hints last accounted for everything.
    sweeps: u32,
    trail: Trail,
    /// Running means of what an answer takes.
    tree_bytes: usize,
    page_bytes: usize,
}

impl Default for Filler {
    fn default() -> Self {
        Self {
            hints: BTreeSet::new(),
            pressing: false,
            asked: BTreeSet::new(),
            parts: BTreeMap::new(),
            unstored: None,
            ranges: VecDeque::new(),
            pages: 0,
            sweep: None,
            paging: false,
            eager: true,
            unexplained_since: None,
            sweeps: 0,
            trail: Trail::default(),
            tree_bytes: 512,
            page_bytes: 64 << 10,
        }
    }
}

impl Filler {
    /// Says that trees may have become pending without a hint.
    pub fn search(&mut self) {
        self.eager = true;
        self.sweeps = 0;
        self.trail.is_swept = false;
    }

    /// Takes in a frame of the feed, after which so many changes are `trailing`.
    pub fn note_feed(&mut self, trailing: u64, now: Now) {
        self.trail.note(trailing, now);
    }

    /// Whether it fetches although the feed has more to bring.
    pub fn overtakes_feed(&self) -> bool {
        self.trail.is_overtaken()
    }

    /// The trees that are known to be on their way, or about to be asked for.
    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.hints.iter().chain(&self.asked).copied()
    }

    fn hint(&mut self, tree: TreeId) {
        if self.hints.len() < HINTS {
            self.hints.insert(tree);
        } else {
            self.eager = true;
        }
    }

    /// Takes back a fetch that will not be answered.
    pub fn put_back(&mut self, asked: Asked, requests: &mut Requests) {
        if let Asked::Pull(trees) = &asked {
            for tree in trees {
                self.end_parts(*tree, requests);
            }
        }
        self.ask_again(asked);
    }

    fn ask_again(&mut self, asked: Asked) {
        match asked {
            Asked::Page { first, last } => {
                self.pages -= 1;
                self.ranges.push_front((first, last));
            }
            Asked::Pull(trees) => {
                for tree in trees {
                    self.asked.remove(&tree);
                    self.hint(tree);
                }
            }
            Asked::Compare(_) => {}
        }
    }

    fn pull_size(&self, core: &Core) -> usize {
        (core.links.most_answer_bytes().unwrap_or(PULL_BYTES) / self.tree_bytes).clamp(1, PULL_TREES)
    }

    /// Starts a sweep if `pending` trees are more than are accounted for, and have been for long enough.
    fn consider_sweep(&mut self, core: &mut Core, pending: usize, downloading: usize) {
        if self.sweep.is_some() || self.pages > 0 || !self.ranges.is_empty() {
            return;
        }
        let is_overtaking = self.overtakes_feed();
        self.trail.is_swept |= pending == 0 || !self.eager && self.hints.is_empty() && self.asked.is_empty();
        // The feed explains the rest.
        if is_overtaking && !self.eager {
            return;
        }
        if pending <= self.hints.len() + self.asked.len() + downloading {
            self.unexplained_since = None;
            if pending == 0 {
                self.sweeps = 0;
                self.eager = false;
                self.hints.clear();
            }
            return;
        }
        let since = *self.unexplained_since.get_or_insert(core.clock.now);
        if self.eager || core.clock.due(since + SWEEP_PAUSES.after(self.sweeps)) {
            self.sweeps += u32::from(!self.eager);
            self.sweep = Some(Prefix::MIN);
            self.eager = false;
            self.unexplained_since = None;
        }
    }
}

/// What a scan of one range found.
#[derive(Default)]
struct Survey {
    trees: usize,
    /// The pending trees that wait for no payload.
    pending: Vec<TreeId>,
    /// How many of those have nothing held.
    empty: usize,
}

fn survey(core: &Core, trees: &Trees, ty: &TypeName, range: RangeInclusive<Prefix>) -> Result<Survey> {
    let mut survey = Survey::default();
    for stub in core.store.scan(trees.space(), ty, *range.start()) {
        let stub = stub?;
        if stub.id.prefix() > *range.end() {
            break;
        }
        survey.trees += 1;
        if !stub.is_present() && !trees.downloads().stash().is_downloading(stub.id) {
            survey.empty += usize::from(stub.held.heads.is_empty());
            survey.pending.push(stub.id);
        }
    }
    Ok(survey)
}

/// What the types of one session share when they ask for content.
pub(super) struct Asking<'a> {
    pub trees: &'a Trees,
    pub line: &'a mut Line,
    /// Set if that leads to a box. The types that are skipped are then asked of an owner.
    pub site: Option<&'a mut AtSite>,
    pub requests: &'a mut Requests,
    pub guesses: &'a mut Guesses,
    /// How much has arrived and waits to be applied.
    pub inbox_bytes: usize,
}

impl Asking<'_> {
    fn may_ask(&self, core: &mut Core, ty: &TypeName, pending: u64, is_urgent: bool) -> bool {
        let coming_bytes = self.requests.expected_bytes() + self.inbox_bytes as u64;
        self.requests.may_fill(&mut core.clock)
            && (self.requests.have_room(core) || is_urgent)
            && self.inbox_bytes < INBOX_BYTES
            && (pending <= FEW_TREES || coming_bytes < core.room.bulk_bytes())
            && self.trees.downloads().has_room_for(ty)
    }

    fn fetch(&mut self, core: &mut Core, ty: &TypeName, asked: Asked, what: Fetch, expected_bytes: usize) {
        let aside = self.site.as_mut().filter(|_| !self.trees.selects(ty));
        let line = aside.map_or(&mut *self.line, |site| &mut site.attendance.line);
        self.requests.fetch(core, line, ty, (asked, what), expected_bytes);
    }
}

/// The answer to a pull, once it has been applied.
#[derive(Debug)]
pub(super) struct Pulled {
    pub asked: Vec<TreeId>,
    /// How many of those it has in full.
    pub answered: usize,
    pub bytes: usize,
    /// The trees of which the device holds content that the node lacks.
    pub diverged: Vec<TreeId>,
    /// What it has left out of the next tree.
    pub rest: Option<Since>,
}

/// Asks for content while the window has room. Types with less to come go first.
pub(super) fn fill(core: &mut Core, types: &mut BTreeMap<TypeName, Followed>, asking: &mut Asking<'_>) -> Result<()> {
    let trees = asking.trees;
    // Authors are checked against the membership, so nothing else is of use before that.
    let takes_objects = trees.has_members(core) && core.room.level() == Level::Content;
    if takes_objects {
        pull_wanted(core, types, asking)?;
    }
    let share = Share::beside_heads(core, types);
    let fillable = types.iter_mut().filter(|(ty, followed)| followed.may_fill() && (takes_objects || ty.is_members()));
    let mut fillers =
        Vec::from_iter(fillable.map(|(ty, followed)| (trees.pending(core, ty), ty, &mut followed.filler)));
    fillers.sort_by_key(|(pending, ..)| *pending);
    // The type that lacks least does not wait behind another's backlog.
    let has_backlog = fillers.last().is_some_and(|(pending, ..)| *pending > FEW_TREES);
    let least = fillers.iter().position(|(pending, ..)| (1..=FEW_TREES).contains(pending) && has_backlog);
    let mut scanned = 0;
    for (at, (pending, ty, filler)) in fillers.into_iter().enumerate() {
        filler.consider_sweep(core, pending as usize, trees.downloads().stash().downloading(ty));
        if pending == 0 {
            filler.sweep = None;
            continue;
        }
        loop {
            let is_urgent = least == Some(at) && filler.asked.is_empty() && filler.pages == 0;
            if !(ty.is_members() || share.allows_more(asking.requests))
                || !asking.may_ask(core, ty, pending, is_urgent)
                || !filler.ask_next(core, asking, ty, is_urgent, &mut scanned)?
            {
                break;
            }
        }
    }
    Ok(())
}

fn pull_wanted(core: &mut Core, types: &mut BTreeMap<TypeName, Followed>, asking: &mut Asking<'_>) -> Result<()> {
    let mut by_type = BTreeMap::<_, Vec<_>>::new();
    for (tree, ty) in asking.trees.downloads().wanted() {
        let filler = types.get(ty).map(|followed| &followed.filler);
        if filler.is_some_and(|filler| filler.hints.contains(tree) && !filler.asked.contains(tree)) {
            by_type.entry(ty).or_default().push(*tree);
        }
    }
    for (ty, trees) in by_type {
        let followed = types.get_mut(ty).expect("it has hints");
        followed.filler.pull(core, asking, ty, trees, true)?;
    }
    Ok(())
}

impl Filler {
    /// Takes in what has changed in its type's content.
    pub fn heed(&mut self, demand: Demand, requests: &mut Requests) {
        match demand {
            Demand::Pending { tree, is_busy, is_wanted, .. } => {
                let comes_in_a_page = self.paging && self.sweep.is_some_and(|next| next <= tree.prefix());
                if is_wanted || !self.overtakes_feed() && (is_busy || !comes_in_a_page) {
                    self.pressing |= is_busy;
                    self.hint(tree);
                }
            }
            Demand::Wanted { tree, .. } => _ = self.hints.insert(tree),
            Demand::Downloading { tree, .. } => _ = self.hints.remove(&tree),
            Demand::Unstored { tree, .. } => {
                self.end_parts(tree, requests);
                self.unstored = Some(tree);
            }
            Demand::Settled { tree, .. } => {
                self.end_parts(tree, requests);
                self.hints.remove(&tree);
            }
            Demand::Unknown { .. } => {
                for tree in Vec::from_iter(self.parts.keys().copied()) {
                    self.end_parts(tree, requests);
                }
                self.sweep = None;
                self.paging = false;
                self.ranges.clear();
                self.hints.clear();
                self.search();
            }
        }
    }

    /// Takes the next step, and says whether there may be another.
    fn ask_next(
        &mut self,
        core: &mut Core,
        asking: &mut Asking<'_>,
        ty: &TypeName,
        is_urgent: bool,
        scanned: &mut usize,
    ) -> Result<bool> {
        let size = self.pull_size(core);
        let is_last_chance = self.sweep.is_none() && self.pages == 0 && self.asked.len() <= self.parts.len();
        let has_enough = self.hints.len() >= size || self.sweep.is_none() && self.hints.len() >= size / 4;
        if self.pressing || has_enough || is_last_chance {
            self.pressing = false;
            let trees = Vec::from_iter(self.hints.difference(&self.asked).take(size).copied());
            if !trees.is_empty() {
                // All other content waits for the membership, which must not wait behind every listing of a join.
                self.pull(core, asking, ty, trees, is_urgent || ty.is_members())?;
                return Ok(true);
            }
        }
        if let Some((first, last)) = self.ranges.pop_front() {
            self.pages += 1;
            asking.fetch(core, ty, Asked::Page { first, last }, Fetch::Page { first, last }, self.page_bytes);
            return Ok(true);
        }
        // A long history takes the room that the others leave.
        let Some(next) = self.sweep else { return Ok(self.ask_for_part(core, asking, ty)) };
        if *scanned >= SCAN_PER_TURN {
            core.clock.again();
            return Ok(false);
        }
        *scanned += self.sweep_range(core, asking.trees, ty, next)?;
        Ok(true)
    }

    /// Looks at the page of the index that begins at `first`, and gives its number of trees.
    fn sweep_range(&mut self, core: &Core, trees: &Trees, ty: &TypeName, first: Prefix) -> Result<usize> {
        let (survey, last) = if trees.selects(ty) {
            let (_, last) = Fetch::page(first, core.store.summary(trees.space(), ty).trees);
            (survey(core, trees, ty, first..=last)?, last)
        } else {
            (Survey { pending: trees.pins().pending(ty).iter().copied().collect(), ..Survey::default() }, Prefix::MAX)
        };
        self.sweep = last.0.checked_add(1).map(Prefix);
        let unasked =
            survey.empty.saturating_sub(survey.pending.iter().filter(|tree| self.asked.contains(tree)).count());
        // Later sweeps find what pages have failed to bring.
        let may_page = self.sweeps == 0 && core.links.most_answer_bytes().is_none();
        self.paging = may_page && unasked >= PAGE_TREES && 5 * unasked >= 4 * survey.trees;
        for tree in survey.pending {
            if self.paging {
                self.hints.remove(&tree);
            } else {
                self.hint(tree);
            }
        }
        if self.paging {
            self.ranges.push_back((first, last));
        }
        Ok(survey.trees + 1)
    }

    /// Asks for those of the `hinted` trees that are still pending, as far as one request has room. The others stay hinted.
    fn pull(
        &mut self,
        core: &mut Core,
        asking: &mut Asking<'_>,
        ty: &TypeName,
        hinted: Vec<TreeId>,
        urgent: bool,
    ) -> Result<()> {
        let (mut named, most_bytes) = (Vec::new(), core.links.most_answer_bytes().unwrap_or(PULL_BYTES));
        // The number of trees bounds their first heads, so only further ones are counted.
        let mut heads_bytes = 0;
        for tree in hinted {
            if heads_bytes >= most_bytes || named.len() == PULL_TREES {
                self.pressing = true;
                core.clock.again();
                break;
            }
            self.hints.remove(&tree);
            let stub = asking.trees.look_up(core, ty, TreeRef::Id(tree))?;
            if let Some(stub) = stub.filter(|stub| !stub.is_present())
                && asking.trees.wants(ty, tree)
                && !asking.trees.downloads().stash().is_downloading(tree)
            {
                let reached = asking.site.as_ref().and_then(|site| site.histories.reached(&stub));
                let since = reached.map_or_else(|| asking.guesses.since(stub, &mut core.rng), Since::Heads);
                heads_bytes += since.named().saturating_sub(1) * size_of::<ChangeId>();
                named.push((tree, since));
            }
        }
        if named.is_empty() {
            return Ok(());
        }
        let trees = Vec::from_iter(named.iter().map(|(tree, _)| *tree));
        self.asked.extend(&trees);
        // The window also has to keep long requests from piling up.
        let expected = heads_bytes.max(self.tree_bytes * trees.len());
        asking.fetch(core, ty, Asked::Pull(trees), Fetch::Pull { trees: named, urgent }, expected);
        Ok(())
    }

    /// Asks for the next part of one of its long histories, if there is one to ask for.
    fn ask_for_part(&mut self, core: &mut Core, asking: &mut Asking<'_>, ty: &TypeName) -> bool {
        let waiting = self.parts.iter_mut().filter(|(_, parts)| parts.may_ask());
        let next =
            waiting.min_by_key(|(_, parts)| parts.on_their_way()).and_then(|(tree, it)| Some((*tree, it.next()?)));
        let Some((tree, since)) = next else { return false };
        // The history was wider where the node's search has got to than it is now.
        if since.named() > NAMED_HEADS {
            asking.guesses.force(tree);
            self.end_parts(tree, asking.requests);
            return true;
        }
        let what = Fetch::Pull { trees: vec![(tree, since)], urgent: ty.is_members() };
        asking.fetch(core, ty, Asked::Pull(vec![tree]), what, core.links.most_answer_bytes().unwrap_or(PULL_BYTES));
        true
    }

    /// Stops pulling a tree in parts. If it is still pending, it is pulled by its heads again.
    fn end_parts(&mut self, tree: TreeId, requests: &mut Requests) {
        if self.parts.remove(&tree).is_some() {
            self.asked.remove(&tree);
            self.hint(tree);
            requests.forget_parts(tree);
        }
    }

    /// After a page of so many `bytes`: asks for the `rest` of its `range`, and notes the trees that it left out or that
    /// have moved since.
    pub fn page_applied(
        &mut self,
        core: &Core,
        trees: &Trees,
        ty: &TypeName,
        range: RangeInclusive<Prefix>,
        (bytes, rest): (usize, Option<Prefix>),
    ) -> Result<()> {
        let ((first, last), is_selected) = (range.into_inner(), trees.selects(ty));
        let rest = rest.filter(|rest| is_selected && first < *rest && *rest <= last);
        let covered = rest.map_or(last, |rest| Prefix(rest.0 - 1));
        let left = if is_selected { survey(core, trees, ty, first..=covered)?.pending } else { Vec::new() };
        self.pages -= 1;
        self.page_bytes = (3 * self.page_bytes + bytes) / 4;
        self.ranges.extend(rest.map(|rest| (rest, last)));
        for tree in left {
            self.hint(tree);
        }
        Ok(())
    }

    /// After a pull from a node whose heads the type `has`, or not yet. Gives the trees whose held content the node lacks.
    pub fn pull_applied(
        &mut self,
        core: &Core,
        asking: &mut Asking<'_>,
        ty: &TypeName,
        pulled: Pulled,
        has_heads: bool,
    ) -> Vec<TreeId> {
        let Pulled { asked: mut trees, answered, bytes, mut diverged, rest } = pulled;
        if let [tree] = trees[..] {
            if diverged.is_empty() && (answered > 0 || rest.is_some()) && self.part_applied(asking, tree, bytes, &rest)
            {
                return Vec::new();
            }
            self.end_parts(tree, asking.requests);
        }
        let mut unanswered = trees.split_off(answered.min(trees.len()));
        let is_pending = |tree: &TreeId| {
            let stub = asking.trees.look_up(core, ty, TreeRef::Id(*tree));
            stub.is_ok_and(|stub| stub.is_some_and(|stub| !stub.is_present()))
        };
        let long = rest.and_then(|rest| Some((unanswered.first().copied().filter(is_pending)?, rest)));
        self.tree_bytes = ((self.tree_bytes + bytes / trees.len().max(1)) / 2).max(64);
        // The answer is newer than any hint so far.
        for tree in &trees {
            self.asked.remove(tree);
            self.hints.remove(tree);
        }
        // A part of a history can be set only against this node's heads.
        // The note may be left from a part that was given up. An answer without changes has left none unstored.
        let unstored = self.unstored.take().filter(|_| bytes > 0);
        let long = long.filter(|(tree, _)| has_heads && unstored != Some(*tree));
        let is_long = long.is_some();
        if let Some((tree, rest)) = long {
            if let Since::Changes(rest) = &rest {
                asking.guesses.note_stored(tree, rest.start);
            }
            self.parts.insert(tree, Parts::new(rest, core.links.most_answer_bytes()));
            unanswered.retain(|other| *other != tree);
        }
        if is_long || (bytes > 0 && has_heads) || !trees.is_empty() {
            self.ask_again(Asked::Pull(unanswered));
        } else {
            // No progress: leave them to a later sweep.
            self.asked.retain(|tree| !unanswered.contains(tree));
        }
        diverged.retain(|tree| trees.contains(tree));
        diverged
    }

    /// After the answer to a pull of `tree` alone. Says false if that was not for a part.
    fn part_applied(&mut self, asking: &mut Asking<'_>, tree: TreeId, bytes: usize, rest: &Option<Since>) -> bool {
        let Some(parts) = self.parts.get_mut(&tree) else { return false };
        let next = parts.applied(bytes, rest.clone());
        if parts.is_done() {
            self.end_parts(tree, asking.requests);
        } else if rest.is_some() {
            asking.requests.forget_parts(tree);
        }
        if let Some(next) = next {
            asking.guesses.note_stored(tree, next);
        }
        true
    }
}
