//! The heads that each tree of a space has had, and when: one copy in memory, from which all light devices of a part
//! tell what their own index and content would be.
//!
//! It follows the saves of this part's devices. Of other parts' writes it knows only which preloaded trees they touch.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Heads, Prefix, TreeId};

use crate::plan::Plan;
use crate::plan::objects::Preloaded;
use crate::record::{Mark, Time};

/// About how many preloaded trees share a lock. A scan holds one at a time, so it never holds up a writer for long.
const TREES_PER_BUCKET: u64 = 256;

pub struct Chronicle {
    plan: Arc<Plan>,
    space: usize,
    types: Vec<OfType>,
    /// The time of each page, by the hash of its bytes.
    pages: Mutex<HashMap<Mark, Time>>,
}

struct OfType {
    /// A power of two of them, by the first bits of the trees' ids.
    buckets: Vec<RwLock<Bucket>>,
    saves: Mutex<Saves>,
}

#[derive(Default)]
struct Bucket {
    changed: BTreeMap<Prefix, (TreeId, Vec<Version>)>,
    /// Parents that were no heads. The news of a save can come after that of its child, whose author has a shorter link.
    outrun: HashSet<Mark>,
}

#[derive(Default)]
struct Saves {
    /// When each change was saved, in order.
    times: Vec<Time>,
    /// The same for those that started a tree.
    creations: Vec<Time>,
    latest: Option<(TreeId, ChangeId)>,
}

struct Version {
    at: Time,
    heads: Heads,
}

/// One tree through time.
pub struct Tree<'a> {
    pub id: TreeId,
    preloaded: Option<&'a Preloaded>,
    versions: &'a [Version],
}

impl Tree<'_> {
    /// Its heads just before `time`, if it existed.
    pub fn heads_before(&self, time: Time) -> Option<Heads> {
        match self.versions[..self.saved_before(time)].last() {
            Some(version) => Some(version.heads.clone()),
            None => self.preloaded.map(|tree| Heads::one(tree.head_id)),
        }
    }

    pub fn heads(&self) -> Heads {
        self.heads_before(Time::MAX).unwrap_or_default()
    }

    pub fn changed_in(&self, time: Range<Time>) -> bool {
        self.versions.get(self.saved_before(time.start)).is_some_and(|version| version.at < time.end)
    }

    /// The length of its history.
    pub fn changes(&self) -> u64 {
        self.preloaded.map_or(0, |tree| tree.changes) + self.versions.len() as u64
    }

    fn saved_before(&self, time: Time) -> usize {
        self.versions.partition_point(|version| version.at < time)
    }
}

impl OfType {
    fn bucket_of(&self, tree: Prefix) -> usize {
        ((u128::from(tree.0) * self.buckets.len() as u128) >> 64) as usize
    }

    fn saves(&self) -> MutexGuard<'_, Saves> {
        self.saves.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Chronicle {
    pub fn new(plan: &Arc<Plan>, space: usize) -> Self {
        let of_type = |objects: &u64| OfType {
            buckets: (0..(objects / TREES_PER_BUCKET).next_power_of_two()).map(|_| RwLock::default()).collect(),
            saves: Mutex::default(),
        };
        let types = plan.spaces[space].objects.iter().map(of_type).collect();
        Self { plan: plan.clone(), space, types, pages: Mutex::default() }
    }

    /// Notes that a change was saved.
    pub fn saved(&self, at: Time, kind: usize, tree: TreeId, change: ChangeId, parents: &Heads) {
        self.add_version(at, kind, tree, |heads, outrun| {
            let gone = parents.iter().filter(|parent| !heads.has(parent) && **parent != tree.as_change());
            outrun.extend(gone.map(|parent| Mark::from(*parent)));
            heads.replace(parents, change);
            if outrun.remove(&change.into()) {
                heads.remove(&change);
            }
        });
        let mut saves = self.types[kind].saves();
        saves.latest = Some((tree, change));
        if parents.has(&tree.as_change()) {
            push_in_order(&mut saves.creations, at);
        }
    }

    /// Notes that another part changes a tree, to heads that this one cannot know.
    pub fn touch(&self, at: Time, kind: usize, tree: TreeId) {
        self.add_version(at, kind, tree, |_, _| {});
    }

    fn add_version(&self, at: Time, kind: usize, tree: TreeId, change: impl FnOnce(&mut Heads, &mut HashSet<Mark>)) {
        let (of_type, preloaded) = (&self.types[kind], self.plan.find_preloaded(self.space, kind, tree.prefix()));
        push_in_order(&mut of_type.saves().times, at);
        let lock = &of_type.buckets[of_type.bucket_of(tree.prefix())];
        let bucket = &mut *lock.write().unwrap_or_else(PoisonError::into_inner);
        let (_, versions) = bucket.changed.entry(tree.prefix()).or_insert_with(|| (tree, Vec::with_capacity(1)));
        let mut heads = Tree { id: tree, preloaded, versions }.heads();
        change(&mut heads, &mut bucket.outrun);
        let at = versions.last().map_or(at, |last| last.at.max(at));
        versions.push(Version { at, heads });
    }

    /// Visits the trees of a type in order of id, from the prefix `from` on.
    pub fn scan(&self, kind: usize, from: Prefix, mut visit: impl FnMut(&Tree<'_>) -> ControlFlow<()>) {
        let (of_type, all) = (&self.types[kind], self.plan.preloaded(self.space, kind));
        let mut preloaded = all[all.partition_point(|tree| tree.id.prefix() < from)..].iter().peekable();
        let mut visit_bucket = |number: usize| {
            let bucket = of_type.buckets[number].read().unwrap_or_else(PoisonError::into_inner);
            for (prefix, (id, versions)) in bucket.changed.range(from..) {
                while let Some(tree) = preloaded.next_if(|tree| tree.id.prefix() < *prefix) {
                    visit(&Tree { id: tree.id, preloaded: Some(tree), versions: &[] })?;
                }
                visit(&Tree { id: *id, preloaded: preloaded.next_if(|tree| tree.id == *id), versions })?;
            }
            while let Some(tree) = preloaded.next_if(|tree| of_type.bucket_of(tree.id.prefix()) == number) {
                visit(&Tree { id: tree.id, preloaded: Some(tree), versions: &[] })?;
            }
            ControlFlow::Continue(())
        };
        let _ = (of_type.bucket_of(from)..of_type.buckets.len()).try_for_each(&mut visit_bucket);
    }

    /// The id of the tree with this prefix, and its heads just before `time`, if it existed.
    pub fn find(&self, kind: usize, prefix: Prefix, time: Time) -> Option<(TreeId, Heads)> {
        let mut found = None;
        self.scan(kind, prefix, |tree| {
            found = tree.heads_before(time).filter(|_| tree.id.prefix() == prefix).map(|heads| (tree.id, heads));
            ControlFlow::Break(())
        });
        found
    }

    /// How many trees of a type were started in `time`.
    pub fn created_in(&self, kind: usize, time: Range<Time>) -> u64 {
        let saves = self.types[kind].saves();
        let before = |time: Time| saves.creations.partition_point(|at| *at < time);
        before(time.end).saturating_sub(before(time.start)) as u64
    }

    /// When a type had so many `changes` fewer than at `time`.
    pub fn rewind(&self, kind: usize, time: Time, changes: u64) -> Time {
        let saves = self.types[kind].saves();
        match saves.times.partition_point(|at| *at < time).checked_sub(changes as usize) {
            Some(_) if changes == 0 => time,
            Some(first_lacked) => saves.times[first_lacked],
            None => Time::ZERO,
        }
    }

    /// The change of a type that was saved last, and its tree.
    pub fn latest(&self, kind: usize) -> Option<(TreeId, ChangeId)> {
        self.types[kind].saves().latest
    }

    /// The time as of which a page has its trees. The first device to get these bytes finds that out with `date`.
    pub fn page_made_at<E>(&self, batch: &[u8], date: impl FnOnce() -> Result<Time, E>) -> Result<Time, E> {
        let (page, pages) = (Mark::of(batch), || self.pages.lock().unwrap_or_else(PoisonError::into_inner));
        if let Some(made_at) = pages().get(&page) {
            return Ok(*made_at);
        }
        let made_at = date()?;
        pages().insert(page, made_at);
        Ok(made_at)
    }

    /// When the first change in a `range` was saved that is lacked by one who has so many `changes` of each of these trees.
    ///
    /// Only those `since` its newest count. Another part may never have made an earlier one, for want of the object.
    pub fn first_lacked(
        &self,
        kind: usize,
        range: &RangeInclusive<Prefix>,
        changes: &HashMap<Prefix, u64>,
        since: Time,
    ) -> Time {
        let mut first = Time::MAX;
        self.scan(kind, *range.start(), |tree| {
            if !range.contains(&tree.id.prefix()) {
                return ControlFlow::Break(());
            }
            let preloaded = tree.preloaded.map_or(0, |tree| tree.changes);
            let held = changes.get(&tree.id.prefix()).and_then(|held| held.checked_sub(preloaded));
            if let Some(lacked) = held.and_then(|held| tree.versions.get(tree.saved_before(since).max(held as usize))) {
                first = first.min(lacked.at);
            }
            ControlFlow::Continue(())
        });
        first
    }
}

fn push_in_order(times: &mut Vec<Time>, at: Time) {
    times.push(times.last().map_or(at, |last| at.max(*last)));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::workload::Workload;

    fn chronicle() -> Chronicle {
        let text = "duration_s = 9\nnodes = 3\ntype = [{ name = 'note', objects = 1, bytes = [1, 1] }]\n\
                    space = [{ name = 'yard', objects = 2000 }]";
        Chronicle::new(&Arc::new(Plan::new(Workload::parse(text, |_| unreachable!()).unwrap()).unwrap()), 0)
    }

    fn listing(chronicle: &Chronicle, from: Prefix, before_s: u64) -> Vec<(TreeId, Heads)> {
        let mut trees = Vec::new();
        chronicle.scan(0, from, |tree| {
            trees.extend(tree.heads_before(Time::from_secs(before_s)).map(|heads| (tree.id, heads)));
            ControlFlow::Continue(())
        });
        trees
    }

    #[test]
    fn it_lists_preloaded_changed_and_new_trees_in_order_as_at_any_time() {
        let chronicle = chronicle();
        let preloaded = chronicle.plan.preloaded(0, 0);
        let mut due: BTreeMap<_, _> = preloaded.iter().map(|tree| (tree.id, Heads::one(tree.head_id))).collect();
        let at_first = Vec::from_iter(due.clone());
        let new = [0, 77, 255].map(|byte| TreeId([byte; 32]));
        for (number, tree) in (1..).zip(preloaded.iter().step_by(97).map(|tree| tree.id).chain(new)) {
            let change = ChangeId([number; 32]);
            let parents = due.insert(tree, Heads::one(change)).unwrap_or(Heads::one(tree.as_change()));
            chronicle.saved(Time::from_secs(5), 0, tree, change, &parents);
        }
        assert_eq!(listing(&chronicle, Prefix::MIN, 5), at_first);
        assert_eq!(listing(&chronicle, Prefix::MIN, 6), Vec::from_iter(due.clone()));
        assert_eq!(listing(&chronicle, new[1].prefix(), 6), Vec::from_iter(due.split_off(&new[1])));
        assert_eq!(chronicle.created_in(0, Time::ZERO..Time::from_secs(6)), 3);
    }

    #[test]
    fn a_write_that_another_part_never_made_does_not_date_a_later_page() {
        let chronicle = chronicle();
        let trees = &chronicle.plan.preloaded(0, 0)[..3];
        for (tree, at_s) in trees.iter().zip([1, 100, 110]) {
            chronicle.touch(Time::from_secs(at_s), 0, tree.id);
        }
        let page = trees.iter().zip([0, 1, 0]).map(|(tree, more)| (tree.id.prefix(), tree.changes + more)).collect();
        let first_lacked = chronicle.first_lacked(0, &(Prefix::MIN..=Prefix::MAX), &page, Time::from_secs(100));
        assert_eq!(first_lacked, Time::from_secs(110));
    }

    #[test]
    fn a_parent_whose_save_is_heard_of_after_its_childs_is_no_head() {
        let chronicle = chronicle();
        let tree = chronicle.plan.preloaded(0, 0)[0];
        let [parent, child] = [1, 2].map(|byte| ChangeId([byte; 32]));
        chronicle.saved(Time::from_secs(1), 0, tree.id, child, &Heads::one(parent));
        chronicle.saved(Time::from_secs(2), 0, tree.id, parent, &Heads::one(tree.head_id));
        assert_eq!(chronicle.find(0, tree.id.prefix(), Time::MAX), Some((tree.id, Heads::one(child))));
    }
}
