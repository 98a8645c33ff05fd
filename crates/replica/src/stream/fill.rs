//! Fetching the content of pending trees: by the page where most of a range is wanted, and otherwise tree by tree.
//!
//! Which trees are pending follows from the index. Memory only holds hints; whenever the hints do not account for the
//! count in the summary, a sweep of the index finds the rest.

mod guesses;
mod parts;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use instep_model::{ChangeId, Prefix, Since, TreeId, TypeName};
use instep_wire::{Backoff, Fetch, Now, TreeRef, limits::PULL_TREES};

pub(crate) use self::guesses::Guesses;
use self::parts::Parts;
use super::{Asked, Request};
use crate::{
    Result,
    core::{Core, Level},
    space::Space,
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
pub(crate) struct Filler {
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
            tree_bytes: 512,
            page_bytes: 64 << 10,
        }
    }
}

impl Filler {
    /// Says that trees may have become pending without a hint.
    pub fn search(&mut self) {
        (self.eager, self.sweeps) = (true, 0);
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
    fn put_back(&mut self, asked: Asked) {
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
        if pending <= self.hints.len() + self.asked.len() + downloading {
            self.unexplained_since = None;
            if pending == 0 {
                (self.sweeps, self.eager) = (0, false);
                self.hints.clear();
            }
            return;
        }
        let since = *self.unexplained_since.get_or_insert(core.clock.now);
        if self.eager || core.clock.due(since + SWEEP_PAUSES.after(self.sweeps)) {
            self.sweeps += u32::from(!self.eager);
            (self.sweep, self.eager, self.unexplained_since) = (Some(Prefix::MIN), false, None);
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

impl Space {
    fn filler(&mut self, ty: &TypeName) -> Option<&mut Filler> {
        self.session.as_mut()?.types.get_mut(ty).map(|followed| &mut followed.filler)
    }

    /// Notes a tree that has turned out pending.
    pub fn note_pending(&mut self, ty: &TypeName, tree: TreeId) {
        let (downloading, pressing) = (self.stash.is_downloading(tree), self.stash.is_busy(tree));
        let wanted = self.wanted.contains_key(&tree);
        let Some(session) = self.session.as_mut().filter(|session| session.started && !downloading) else { return };
        let filler = &mut session.types.entry(ty.clone()).or_default().filler;
        if pressing || wanted || !(filler.paging && filler.sweep.is_some_and(|next| next <= tree.prefix())) {
            filler.pressing |= pressing;
            filler.hint(tree);
        }
    }

    /// Takes back a fetch of content that will not be answered.
    pub(super) fn put_back(&mut self, ty: &TypeName, asked: Asked) {
        if let Asked::Pull(trees) = &asked {
            trees.iter().for_each(|tree| self.end_parts(ty, *tree));
        }
        if let Some(filler) = self.filler(ty) {
            filler.put_back(asked);
        }
    }

    /// Notes that an answer has a change which cannot be stored now, so that what follows it is not asked for yet.
    pub(super) fn note_unstored(&mut self, ty: &TypeName, tree: TreeId) {
        self.end_parts(ty, tree);
        self.filler(ty).into_iter().for_each(|filler| filler.unstored = Some(tree));
    }

    pub(super) fn unhint(&mut self, ty: &TypeName, tree: TreeId) {
        if let Some(filler) = self.filler(ty) {
            filler.hints.remove(&tree);
        }
    }

    /// Looks afresh for a type's pending trees, since what is wanted of it has changed.
    pub fn search_for_pending(&mut self, ty: &TypeName) {
        let in_parts: Vec<_> = self.filler(ty).into_iter().flat_map(|filler| filler.parts.keys().copied()).collect();
        in_parts.into_iter().for_each(|tree| self.end_parts(ty, tree));
        if let Some(filler) = self.filler(ty) {
            (filler.sweep, filler.paging) = (None, false);
            filler.ranges.clear();
            filler.hints.clear();
            filler.search();
        }
    }

    /// Has a wanted tree fetched ahead of all others.
    pub fn hurry_tree(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        self.hurry_downloads(core, tree);
        if let Some(filler) = self.filler(ty) {
            filler.hints.insert(tree);
        }
        core.clock.again();
    }

    /// Asks for content while the window has room. Types with less to come go first.
    pub(super) fn fill(&mut self, core: &mut Core) -> Result<()> {
        let Some(session) = &self.session else { return Ok(()) };
        // Authors are checked against the membership, so nothing else is of use before that.
        let has_members = self.has_members(core);
        let mut types: Vec<_> = (session.types.iter())
            .filter(|(ty, followed)| {
                followed.has_heads() && !followed.content_flowing && (has_members || ty.is_members())
            })
            .map(|(ty, _)| (self.pending(core, ty), ty.clone()))
            .collect();
        types.sort_unstable();
        types.retain(|(_, ty)| ty.is_members() || core.room.level() == Level::Content);
        if has_members && core.room.level() == Level::Content {
            self.pull_wanted(core)?;
        }
        // The type that lacks least does not wait behind another's backlog.
        let has_backlog = types.last().is_some_and(|(pending, _)| *pending > FEW_TREES);
        let least = types.iter().find(|(pending, _)| (1..=FEW_TREES).contains(pending) && has_backlog);
        let mut scanned = 0;
        for entry @ (pending, ty) in &types {
            let downloading = self.stash.downloading(ty);
            let Some(filler) = self.filler(ty) else { continue };
            filler.consider_sweep(core, *pending as usize, downloading);
            if *pending == 0 {
                filler.sweep = None;
                continue;
            }
            loop {
                let is_urgent =
                    least == Some(entry) && self.filler(ty).is_some_and(|it| it.asked.is_empty() && it.pages == 0);
                if !self.may_ask(core, ty, *pending, is_urgent) || !self.ask_next(core, ty, is_urgent, &mut scanned)? {
                    break;
                }
            }
        }
        Ok(())
    }

    fn may_ask(&self, core: &Core, ty: &TypeName, pending: u64, is_urgent: bool) -> bool {
        let Some(session) = &self.session else { return false };
        let coming_bytes = session.window.expected_bytes() + session.inbox.bytes as u64;
        let has_room = session.window.has_room()
            && core.links.most_asked_bytes().is_none_or(|most| session.window.expected_bytes() < most as u64);
        (core.clock.now >= session.fill_at || session.freed > 0)
            && (has_room || is_urgent)
            && session.inbox.bytes < INBOX_BYTES
            && (pending <= FEW_TREES || coming_bytes < core.room.bulk_bytes())
            && self.stash.has_room_for_downloads(ty)
    }

    /// Takes the next step for one type, and says whether there may be another.
    fn ask_next(&mut self, core: &mut Core, ty: &TypeName, is_urgent: bool, scanned: &mut usize) -> Result<bool> {
        let Some(filler) = self.filler(ty) else { return Ok(false) };
        let size = filler.pull_size(core);
        let is_last_chance = filler.sweep.is_none() && filler.pages == 0 && filler.asked.len() <= filler.parts.len();
        if filler.pressing
            || filler.hints.len() >= size
            || (is_last_chance || filler.sweep.is_none() && filler.hints.len() >= size / 4)
        {
            filler.pressing = false;
            let trees: Vec<_> = filler.hints.difference(&filler.asked).take(size).copied().collect();
            if !trees.is_empty() {
                // All other content waits for the membership, which must not wait behind every listing of a join.
                self.pull(core, ty, trees, is_urgent || ty.is_members())?;
                return Ok(true);
            }
        }
        if let Some((first, last)) = filler.ranges.pop_front() {
            filler.pages += 1;
            let expected = filler.page_bytes;
            self.ask_content(core, ty, Asked::Page { first, last }, Fetch::Page { first, last }, expected);
            return Ok(true);
        }
        // A long history takes the room that the others leave.
        let Some(next) = filler.sweep else { return Ok(self.ask_for_part(core, ty)) };
        if *scanned >= SCAN_PER_TURN {
            core.clock.again();
            return Ok(false);
        }
        *scanned += self.sweep_range(core, ty, next)?;
        Ok(true)
    }

    /// Looks at the page of the index that begins at `first`, and gives its number of trees.
    fn sweep_range(&mut self, core: &Core, ty: &TypeName, first: Prefix) -> Result<usize> {
        let (survey, last) = if self.joined.selection.contains(ty) {
            let (_, last) = Fetch::page(first, core.store.summary(self.id, ty).trees);
            (self.survey(core, ty, first, last)?, last)
        } else {
            (Survey { pending: self.pins.pending(ty).iter().copied().collect(), ..Survey::default() }, Prefix::MAX)
        };
        let Some(filler) = self.filler(ty) else { return Ok(0) };
        filler.sweep = last.0.checked_add(1).map(Prefix);
        let unasked = survey.empty.saturating_sub(survey.pending.iter().filter(|t| filler.asked.contains(t)).count());
        // Later sweeps find what pages have failed to bring.
        let may_page = filler.sweeps == 0 && core.links.most_answer_bytes().is_none();
        filler.paging = may_page && unasked >= PAGE_TREES && 5 * unasked >= 4 * survey.trees;
        if filler.paging {
            for tree in &survey.pending {
                filler.hints.remove(tree);
            }
            filler.ranges.push_back((first, last));
        } else {
            survey.pending.iter().for_each(|tree| filler.hint(*tree));
        }
        Ok(survey.trees + 1)
    }

    fn survey(&self, core: &Core, ty: &TypeName, first: Prefix, last: Prefix) -> Result<Survey> {
        let mut survey = Survey::default();
        for stub in core.store.scan(self.id, ty, first) {
            let stub = stub?;
            if stub.id.prefix() > last {
                break;
            }
            survey.trees += 1;
            if !stub.is_present() && !self.stash.is_downloading(stub.id) {
                survey.empty += usize::from(stub.held.heads.is_empty());
                survey.pending.push(stub.id);
            }
        }
        Ok(survey)
    }

    fn pull_wanted(&mut self, core: &mut Core) -> Result<()> {
        let Some(session) = &self.session else { return Ok(()) };
        let mut by_type = BTreeMap::<_, Vec<_>>::new();
        for (tree, ty) in &self.wanted {
            let filler = session.types.get(ty).map(|followed| &followed.filler);
            if filler.is_some_and(|filler| filler.hints.contains(tree) && !filler.asked.contains(tree)) {
                by_type.entry(ty.clone()).or_default().push(*tree);
            }
        }
        by_type.into_iter().try_for_each(|(ty, trees)| self.pull(core, &ty, trees, true))
    }

    /// Asks for those of the hinted `trees` that are still pending, as far as one request has room. The others stay hinted.
    fn pull(&mut self, core: &mut Core, ty: &TypeName, mut trees: Vec<TreeId>, urgent: bool) -> Result<()> {
        let (mut named, most_bytes) = (Vec::new(), core.links.most_answer_bytes().unwrap_or(PULL_BYTES));
        // The number of trees bounds their first heads, so only further ones are counted.
        let mut heads_bytes = 0;
        for tree in trees.drain(..) {
            if heads_bytes >= most_bytes || named.len() == PULL_TREES {
                self.filler(ty).into_iter().for_each(|filler| filler.pressing = true);
                core.clock.again();
                break;
            }
            self.unhint(ty, tree);
            let stub = self.look_up(core, ty, TreeRef::Id(tree))?;
            if let Some(stub) = stub.filter(|stub| !stub.is_present())
                && self.wants(ty, tree)
                && !self.stash.is_downloading(tree)
            {
                let since = self.guesses.since(stub, &mut core.rng);
                heads_bytes += since.named().saturating_sub(1) * size_of::<ChangeId>();
                named.push((tree, since));
            }
        }
        let Some(filler) = self.filler(ty).filter(|_| !named.is_empty()) else { return Ok(()) };
        trees.extend(named.iter().map(|(tree, _)| *tree));
        filler.asked.extend(&trees);
        // The window also has to keep long requests from piling up.
        let expected = heads_bytes.max(filler.tree_bytes * trees.len());
        self.ask_content(core, ty, Asked::Pull(trees), Fetch::Pull { trees: named, urgent }, expected);
        Ok(())
    }

    fn ask_content(&mut self, core: &mut Core, ty: &TypeName, asked: Asked, what: Fetch, expected_bytes: usize) {
        let Some(session) = &mut self.session else { return };
        session.freed = session.freed.saturating_sub(1);
        if let Some(rate) = core.links.bytes_per_s_down().filter(|_| matches!(asked, Asked::Page { .. })) {
            session.window.assume(rate, core.links.round_trip(), core.clock.now);
        }
        let flight = Some(session.window.sent(expected_bytes as u64, core.clock.now));
        self.meter.sent += session.ask(core, Request { ty: ty.clone(), asked, flight }, what);
    }

    /// After a page: asks for the `rest` of it, and notes the trees that it left out or that have moved since.
    pub(super) fn page_applied(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        asked: Asked,
        bytes: usize,
        rest: Option<Prefix>,
    ) -> Result<()> {
        let Asked::Page { first, last } = asked else {
            self.fail_session(core, "an answer of the wrong kind");
            return Ok(());
        };
        let selected = self.joined.selection.contains(ty);
        let rest = rest.filter(|rest| selected && first < *rest && *rest <= last);
        let covered = rest.map_or(last, |rest| Prefix(rest.0 - 1));
        let left = if selected { self.survey(core, ty, first, covered)?.pending } else { Vec::new() };
        let Some(filler) = self.filler(ty) else { return Ok(()) };
        filler.pages -= 1;
        filler.page_bytes = (3 * filler.page_bytes + bytes) / 4;
        filler.ranges.extend(rest.map(|rest| (rest, last)));
        left.into_iter().for_each(|tree| filler.hint(tree));
        Ok(())
    }

    /// After a pull, whose outcome is the trees answered, the bytes, the trees with content that the node lacks, and
    /// the rest of the next tree.
    pub(super) fn pull_applied(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        asked: Asked,
        (answered, bytes, diverged, rest): (usize, usize, Vec<TreeId>, Option<Since>),
    ) -> Result<()> {
        let Asked::Pull(mut trees) = asked else {
            self.fail_session(core, "an answer of the wrong kind");
            return Ok(());
        };
        if let [tree] = trees[..] {
            if diverged.is_empty() && (answered > 0 || rest.is_some()) && self.part_applied(ty, tree, bytes, &rest) {
                return Ok(());
            }
            self.end_parts(ty, tree);
        }
        let mut unanswered = trees.split_off(answered.min(trees.len()));
        let is_pending = |tree: &TreeId| {
            self.look_up(core, ty, TreeRef::Id(*tree)).is_ok_and(|it| it.is_some_and(|stub| !stub.is_present()))
        };
        let long = rest.and_then(|rest| Some((unanswered.first().copied().filter(is_pending)?, rest)));
        let followed = self.session.as_mut().and_then(|session| session.types.get_mut(ty));
        let Some(followed) = followed else { return Ok(()) };
        let (has_heads, filler) = (followed.has_heads(), &mut followed.filler);
        filler.tree_bytes = ((filler.tree_bytes + bytes / trees.len().max(1)) / 2).max(64);
        // The answer is newer than any hint so far.
        for tree in &trees {
            filler.asked.remove(tree);
            filler.hints.remove(tree);
        }
        // A part of a history can be set only against this node's heads.
        // The note may be left from a part that was given up. An answer without changes has left none unstored.
        let unstored = filler.unstored.take().filter(|_| bytes > 0);
        let long = long.filter(|(tree, _)| has_heads && unstored != Some(*tree));
        let is_long = long.is_some();
        if let Some((tree, rest)) = long {
            if let Since::Changes(rest) = &rest {
                self.guesses.note_stored(tree, rest.start);
            }
            filler.parts.insert(tree, Parts::new(rest, core));
            unanswered.retain(|other| *other != tree);
        }
        if is_long || (bytes > 0 && has_heads) || !trees.is_empty() {
            filler.put_back(Asked::Pull(unanswered));
        } else {
            // No progress: leave them to a later sweep.
            filler.asked.retain(|tree| !unanswered.contains(tree));
        }
        for tree in diverged.into_iter().filter(|tree| trees.contains(tree)) {
            if let Some(mut stub) =
                self.look_up(core, ty, TreeRef::Id(tree))?.filter(|stub| !stub.held.heads.is_empty())
            {
                self.rescue(core, ty, &mut stub)?;
                self.update(core, ty, &stub)?;
                self.note_pending(ty, tree);
            }
        }
        Ok(())
    }
}
