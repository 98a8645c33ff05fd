//! Every tree that was written to, rebuilt from the record: its changes, their ancestry, and when each was saved.

use std::borrow::Cow;

use foldhash::HashMap;
use instep_model::{Prefix, TreeId};
use smallvec::SmallVec;

use super::waits::Life;
use super::{Merged, seconds};
use crate::plan::Plan;
use crate::record::{Fingerprint, Mark, Marks, Time, Wrote};

/// A change made during play.
#[derive(Clone)]
pub(super) struct Change<'a> {
    pub wrote: &'a Wrote,
    pub mark: Mark,
    /// When its author heard that it was saved.
    pub acknowledged: Option<Time>,
    /// No earlier than the moment at which the cluster had saved it.
    pub saved: Option<Time>,
    /// When another device first showed it as a head, if that is known.
    shown: Time,
    /// Whether it has to exist at the end. Only a write that a crash caught before its fsync need not.
    pub exists: bool,
    /// Its parents among the tree's other changes of this run.
    parents: SmallVec<[u32; 2]>,
}

impl Change<'_> {
    /// When its lags begin. The checks of claims go by `saved` alone, which does not rest on what devices show.
    pub fn lags_from(&self) -> Option<Time> {
        self.saved.map(|saved| saved.min(self.shown))
    }
}

/// A tree, with its changes since the preload.
#[derive(Clone)]
pub(super) struct Tree<'a> {
    pub id: TreeId,
    pub kind: usize,
    /// The head and the content that it was preloaded with.
    pub preloaded: Option<(Mark, Fingerprint)>,
    pub changes: Vec<Change<'a>>,
}

/// The changes that some heads cover.
pub(super) struct Cover {
    pub changes: Vec<bool>,
    /// Whether the preloaded head is among them, if there is one.
    pub preload: bool,
}

/// The trees of all spaces.
pub(super) struct Ledger<'a> {
    plan: &'a Plan,
    pub spaces: Vec<HashMap<Prefix, Tree<'a>>>,
    /// Each change's tree, and its place there.
    places: HashMap<Mark, (Prefix, u32)>,
}

impl<'a> Ledger<'a> {
    pub fn new(run: &'a Merged, lives: &[Life]) -> Self {
        let plan = &*run.plan;
        let spaces = vec![HashMap::default(); plan.spaces.len()];
        let mut ledger = Self { plan, spaces, places: HashMap::default() };
        ledger.places.reserve(run.writes.len());
        for wrote in &run.writes {
            ledger.add(run, wrote, &lives[wrote.device]);
        }
        for tree in ledger.spaces.iter_mut().flat_map(HashMap::values_mut) {
            for change in &mut tree.changes {
                let places = change.wrote.parents.iter().filter_map(|parent| ledger.places.get(parent));
                change.parents = places.filter(|place| place.0 == tree.id.prefix()).map(|place| place.1).collect();
            }
        }
        ledger.settle_doubts(run);
        ledger.date_by_sightings(run);
        ledger
    }

    fn add(&mut self, run: &Merged, wrote: &'a Wrote, author: &Life) {
        let (mark, prefix) = (Mark::from(wrote.change), wrote.tree.prefix());
        if self.places.contains_key(&mark) {
            return;
        }
        let space = self.plan.devices[wrote.device].space;
        let tree = self.spaces[space].entry(prefix).or_insert_with(|| {
            let preloaded = self.plan.find_preloaded(space, wrote.kind, prefix).map(|tree| (tree.head, tree.content));
            Tree { id: wrote.tree, kind: wrote.kind, preloaded, changes: Vec::new() }
        });
        let durable = run.durable.contains(&mark);
        let heard = run.saved.get(&mark).copied();
        // A crash can swallow the news of a save. The next claim to be current then stands for it.
        let acknowledged = heard.or_else(|| author.saved_after_crash(wrote).filter(|_| durable));
        let way_back = self.plan.least_one_way(wrote.device);
        let saved = acknowledged.map(|at| at.saturating_sub(way_back));
        self.places.insert(mark, (prefix, tree.changes.len() as u32));
        let exists = durable || heard.is_some();
        tree.changes.push(Change {
            wrote,
            mark,
            acknowledged,
            saved,
            shown: Time::MAX,
            exists,
            parents: SmallVec::new(),
        });
    }

    /// At a site, the news of a save can stand in the uplink's queue for seconds, which would hide as much of each lag.
    /// A change was saved no later than another device showed it.
    fn date_by_sightings(&mut self, run: &Merged) {
        let plan = self.plan;
        if plan.sites.is_empty() {
            return;
        }
        for (device, sightings) in plan.devices.iter().zip(&run.sightings) {
            for (at, head) in sightings.iter().flat_map(|(at, seen)| seen.known.iter().map(move |head| (*at, head))) {
                let Some((prefix, place)) = self.places.get(head) else { continue };
                let Some(tree) = self.spaces[device.space].get_mut(prefix) else { continue };
                let change = &mut tree.changes[*place as usize];
                if change.wrote.device != device.index && !plan.keeps_own_link(change.wrote.device) {
                    change.shown = change.shown.min(at);
                }
            }
        }
    }

    /// A write in doubt counts as made if any replica ended up with it, and so do the ancestors of all that count.
    fn settle_doubts(&mut self, run: &Merged) {
        let listed = run.listings.values().flatten().flat_map(|difference| &difference.heads);
        let listed: foldhash::HashSet<Mark> = listed.copied().collect();
        for tree in self.spaces.iter_mut().flat_map(HashMap::values_mut) {
            let certain = |at: &usize| tree.changes[*at].exists || listed.contains(&tree.changes[*at].mark);
            let mut stack: Vec<usize> = (0..tree.changes.len()).filter(certain).collect();
            while let Some(at) = stack.pop() {
                tree.changes[at].exists = true;
                let parents = tree.changes[at].parents.iter().map(|&parent| parent as usize);
                stack.extend(parents.filter(|&parent| !tree.changes[parent].exists));
            }
        }
    }

    /// The tree with this prefix, if it was preloaded or written with this type.
    pub fn tree(&self, space: usize, kind: usize, prefix: Prefix) -> Option<Cow<'_, Tree<'a>>> {
        if let Some(tree) = self.spaces[space].get(&prefix) {
            return (tree.kind == kind).then_some(Cow::Borrowed(tree));
        }
        let found = self.plan.find_preloaded(space, kind, prefix)?;
        Some(Cow::Owned(Tree { id: found.id, kind, preloaded: Some((found.head, found.content)), changes: Vec::new() }))
    }

    fn place(&self, tree: &Tree, mark: Mark) -> Option<usize> {
        self.places.get(&mark).filter(|place| place.0 == tree.id.prefix()).map(|place| place.1 as usize)
    }

    /// The first of `heads` that is no change of `tree`.
    pub fn stranger(&self, tree: &Tree, heads: &[Mark]) -> Option<Mark> {
        heads.iter().copied().find(|&head| !tree.was_preloaded_at(head) && self.place(tree, head).is_none())
    }

    /// Extends `cover` to `heads` and their ancestors, and shows `newly` each change that it gains.
    pub fn extend(&self, tree: &Tree<'a>, cover: &mut Cover, heads: &[Mark], mut newly: impl FnMut(&Change<'a>)) {
        cover.preload |= heads.iter().any(|&head| tree.was_preloaded_at(head));
        let mut stack: SmallVec<[usize; 8]> = heads.iter().filter_map(|&head| self.place(tree, head)).collect();
        while let Some(at) = stack.pop() {
            if !std::mem::replace(&mut cover.changes[at], true) {
                let change = &tree.changes[at];
                cover.preload |= change.wrote.parents.iter().any(|&parent| tree.was_preloaded_at(parent));
                stack.extend(change.parents.iter().map(|&parent| parent as usize));
                newly(change);
            }
        }
    }

    /// Names something that `heads` do not cover: the preload, or a change that is `due`.
    pub fn gap(&self, tree: &Tree<'a>, heads: &[Mark], due: impl Fn(&Change) -> bool) -> Option<String> {
        let mut cover = tree.empty_cover();
        self.extend(tree, &mut cover, heads, |_| {});
        let missed = tree.changes.iter().zip(&cover.changes).find(|(change, covered)| !**covered && due(change));
        match missed {
            Some((change, _)) => Some(self.describe(change)),
            None => (!cover.preload).then(|| "its preloaded head".to_owned()),
        }
    }

    pub fn describe(&self, change: &Change) -> String {
        let saved = change.saved.map_or("not reported saved".into(), |at| format!("saved at {}", seconds(at)));
        let planned = change.wrote.planned.map_or("an unknown time".into(), seconds);
        let author = self.plan.device_name(change.wrote.device);
        format!("change {} (written by {author} at {planned}, {saved})", change.wrote.change)
    }

    /// Heads as evidence gives them: the start of each id, or the mark where the record has no id.
    pub fn show(&self, tree: &Tree, heads: &[Mark]) -> String {
        let show = |&head: &Mark| match self.place(tree, head) {
            Some(at) => format!("{:?}", tree.changes[at].wrote.change),
            None if tree.was_preloaded_at(head) => "preloaded head".to_owned(),
            None => format!("{head:?}"),
        };
        format!("[{}]", heads.iter().map(show).collect::<Vec<_>>().join(", "))
    }

    pub fn name(&self, tree: &Tree) -> String {
        format!("{} {}", self.plan.types[tree.kind], tree.id)
    }
}

impl Tree<'_> {
    fn was_preloaded_at(&self, mark: Mark) -> bool {
        self.preloaded.is_some_and(|(head, _)| head == mark)
    }

    pub fn empty_cover(&self) -> Cover {
        Cover { changes: vec![false; self.changes.len()], preload: self.preloaded.is_none() }
    }

    /// The heads that every replica must end with. None if the tree's only write was lost in a crash.
    pub fn heads(&self) -> Marks {
        let existing = || self.changes.iter().filter(|change| change.exists);
        let mut parents: Vec<Mark> = existing().flat_map(|change| change.wrote.parents.iter().copied()).collect();
        parents.sort_unstable();
        let all = existing().map(|change| change.mark).chain(self.preloaded.map(|(head, _)| head));
        let mut heads: Marks = all.filter(|mark| parents.binary_search(mark).is_err()).collect();
        heads.sort_unstable();
        heads
    }

    /// The content that every replica that holds it must end with.
    pub fn content(&self) -> Fingerprint {
        let mut content = self.preloaded.map_or(Fingerprint::of_stub(self.id), |(_, content)| content);
        for change in self.changes.iter().filter(|change| change.exists) {
            content.add(change.mark, &change.wrote.parents, change.wrote.payload);
        }
        content
    }
}
