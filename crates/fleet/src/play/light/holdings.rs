//! What a light device would hold if it had a store, and so what it would go on to ask for.
//!
//! For each type it keeps two times: up to when the feed has given it heads, and content. The [`Chronicle`] turns those
//! into an index. Whatever the feed delivers moves the times on, by any mechanism. Whatever the feed passes over is
//! compared and fetched, with the requests that a real device would make.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use instep_compare::Index;
use instep_model::{ChangeId, Extension, Heads, Members, Prefix, Since, Site, SpaceId, TreeId, TypeName};
use instep_wire::limits::LOCATED_CHANGES;
use instep_wire::{BatchReader, Channel, Codebook, Cursor, Item, Sample, ToDevice, ToNode, Told, TreeRef, TypeState};

use super::pending::{Lack, Pending};
use crate::plan::workload::TypeSet;
use crate::plan::{DevicePlan, Plan};
use crate::play::chronicle::Chronicle;
use crate::play::downloads::{Downloads, Got, large_payload};
use crate::record::{Phase, Time};

/// A real device asks about 1,024 trees at a time, with two changes of each.
const LOCATES_AT_ONCE: usize = 2 * 1024 / LOCATED_CHANGES;
/// The feed has not given a new device a type's index unless it has spent this on each tree, which is half a head.
const LEAST_STUB_BYTES: u64 = 16;

/// Some trees, each with its old and new heads.
type Doubts = Vec<(TreeId, Vec<ChangeId>)>;

/// One frame of a type's feed.
pub struct Frame<'a> {
    pub kind: usize,
    pub batch: &'a Bytes,
    pub cursor: &'a Cursor,
    pub behind: u64,
    pub state: Option<TypeState>,
    /// When the cut that it leads to was taken.
    pub goal_at: Time,
    /// Whether it comes from a box, with which nothing is compared.
    pub is_from_box: bool,
}

/// How far the device has followed one type.
#[derive(Default)]
struct Followed {
    /// It has the heads of all that was saved before this. `None` until it has been told of the type.
    heads_at: Option<Time>,
    /// The trees before this prefix have later heads.
    partial: Prefix,
    /// If the type is selected, it has or will fetch the content of all that was saved before this.
    content_at: Time,
    /// Whether content follows behind the heads.
    is_trailing: bool,
    /// Whether the feed has more to send.
    is_flowing: bool,
    /// Whether the feed has brought anything since the last state.
    awaits_state: bool,
    /// The bytes that the feed has brought before its first state.
    first_bytes: u64,
    /// If it has compared while it held content: up to when it held that.
    compared_from: Option<Time>,
    state: Option<TypeState>,
    codebook: Option<Arc<Codebook>>,
    pending: Pending,
}

impl Followed {
    /// Whether a real device's digest would differ from `state`, which comes with `batch`.
    fn cannot_have(&self, state: &TypeState, batch: &Bytes) -> bool {
        match self.state {
            // A digest that moves with nothing to show for it cannot be the device's.
            Some(last) => last.digest != state.digest && batch.is_empty() && !self.awaits_state,
            None => self.first_bytes < LEAST_STUB_BYTES * state.trees,
        }
    }
}

pub struct Holdings {
    plan: Arc<Plan>,
    space: SpaceId,
    chronicle: Arc<Chronicle>,
    types: Vec<Followed>,
    /// The types whose content it has asked the feed for.
    selected: TypeSet,
    /// Whether it counts as having all that the node has, as it does until its first beat if it starts in step.
    pub is_given_all: bool,
    /// Types that the feed has just passed over.
    stale: Vec<Stale>,
    pub downloads: Downloads<Stale>,
    /// Held trees that a comparison has moved, about which a real device asks whether the new heads cover the old.
    to_locate: VecDeque<(TypeName, Doubts)>,
    /// How many such questions are on their way. It asks nothing else meanwhile, since a real one applies nothing.
    locating: usize,
    /// Whether it has compared or fetched since this was last taken.
    pub has_fetched: bool,
    /// The boxes that the members have named since this was last taken.
    pub new_sites: Vec<Site>,
    /// How far its pull of the members has got.
    members_heads: Heads,
}

impl Holdings {
    pub fn new(
        plan: &Arc<Plan>,
        chronicle: Arc<Chronicle>,
        device: &DevicePlan,
        is_empty: bool,
        last_request: u64,
    ) -> Self {
        let (space, mut downloads) = (plan.spaces[device.space].id, Downloads::new(last_request));
        // A real device that starts in step has the members, which list the boxes.
        if !is_empty && (0..plan.sites.len()).any(|site| plan.has_box(site)) {
            let tree = Members::new(space, plan.admin.id()).tree();
            downloads.pull(&TypeName::members(), vec![(tree, Since::Heads(Heads::default()))]);
        }
        Self {
            plan: plan.clone(),
            space,
            chronicle,
            types: plan.types.iter().map(|_| Followed::default()).collect(),
            selected: device.types,
            is_given_all: !is_empty,
            stale: Vec::new(),
            downloads,
            to_locate: VecDeque::new(),
            locating: 0,
            has_fetched: false,
            new_sites: Vec::new(),
            members_heads: Heads::default(),
        }
    }

    pub fn selected(&self) -> TypeSet {
        self.selected
    }

    /// Wants all the content of the types that are new in `types`, and no more of those that are gone.
    pub fn select(&mut self, types: TypeSet, now: Time) {
        let before = std::mem::replace(&mut self.selected, types);
        self.downloads.narrow(|ty| self.plan.kind_of(ty).is_none_or(|kind| types.has(kind)));
        for (kind, followed) in
            self.types.iter_mut().enumerate().filter(|(kind, _)| before.has(*kind) != types.has(*kind))
        {
            followed.pending = Pending::default();
            if types.has(kind) {
                followed.content_at = followed.heads_at.unwrap_or(now);
                followed.pending.add(Lack::All);
            }
        }
    }

    fn is_comparing(&self, kind: usize) -> bool {
        self.stale.iter().any(|stale| stale.kind == kind) || self.downloads.is_comparing(&self.plan.types[kind])
    }

    /// Whether the feed has more of a selected type to send.
    pub fn is_content_flowing(&self) -> bool {
        self.selected.iter(self.types.len()).any(|kind| self.types[kind].is_flowing)
    }

    /// Whether it has a type's heads as of `time`.
    fn has_heads(&self, kind: usize, time: Time) -> bool {
        self.types[kind].heads_at >= Some(time) && !self.is_comparing(kind)
    }

    /// Whether it has a selected type's content as of `time`. Requests on their way may be for any type.
    fn has_content(&self, kind: usize, time: Time) -> bool {
        let followed = &self.types[kind];
        followed.content_at >= time && followed.pending.is_empty() && self.stale.is_empty() && self.downloads.is_done()
    }

    /// Whether it has finished a phase of a wait that `began` then. Its group names the type `first`.
    pub fn has_finished(&self, phase: Phase, first: usize, began: Time) -> bool {
        match phase {
            Phase::FirstType => self.selected.has(first) && self.has_content(first, began),
            Phase::Content => self.selected.iter(self.types.len()).all(|kind| self.has_content(kind, began)),
            _ => (0..self.types.len()).all(|kind| self.has_heads(kind, began)),
        }
    }

    /// Whether nothing is left to compare or fetch.
    pub fn is_whole(&self) -> bool {
        self.stale.is_empty()
            && self.to_locate.is_empty()
            && self.locating == 0
            && self.downloads.is_done()
            && self.types.iter().all(|it| it.pending.is_empty())
    }

    /// The connection is gone, and with it all answers.
    pub fn lost(&mut self) {
        self.downloads.lost();
        self.locating = 0;
    }

    /// A node does not send a codebook again that another type has.
    fn take_codebook(&mut self, kind: usize, batch: &[u8]) {
        if let Some(codebook) = Codebook::brought_by(batch) {
            self.types[kind].codebook = Some(codebook.into());
        } else if let Some(name) = Codebook::named_by(batch) {
            let mut known = self.types.iter().filter_map(|followed| followed.codebook.as_ref());
            self.types[kind].codebook = known.find(|codebook| codebook.name() == name).cloned();
        }
    }

    /// Takes in a frame, and notes what it has passed over.
    pub fn feed(&mut self, frame: Frame<'_>) -> Result<()> {
        let Frame { kind, batch, cursor, behind, state, goal_at, is_from_box } = frame;
        self.take_codebook(kind, batch);
        let is_selected = self.selected.has(kind);
        let has_content = is_selected && self.look_into(kind, batch)?;
        let followed = &mut self.types[kind];
        let was_trailing = std::mem::replace(&mut followed.is_trailing, cursor.content.is_some());
        if followed.state.is_none() {
            followed.first_bytes += batch.len() as u64;
        }
        let passed_over =
            state.filter(|state| !self.is_given_all && !is_from_box && followed.cannot_have(state, batch));
        if let Some(state) = passed_over {
            let stale = Stale {
                chronicle: self.chronicle.clone(),
                space: self.space,
                ty: self.plan.types[kind].clone(),
                kind,
                missed: followed.heads_at.map(|at| at..goal_at),
                first: followed.partial,
                is_selected,
                node_trees: state.trees,
            };
            self.stale.push(stale);
            followed.compared_from = followed.heads_at.map(|_| followed.content_at).filter(|_| is_selected);
        }
        if has_content {
            let goal_at = if was_trailing { followed.heads_at.unwrap_or(goal_at) } else { goal_at };
            followed.content_at = followed.content_at.max(self.chronicle.rewind(kind, goal_at, behind));
            followed.heads_at = followed.heads_at.max(Some(followed.content_at));
        } else if is_selected && !followed.is_trailing && (was_trailing || passed_over.is_some() || !batch.is_empty()) {
            followed.pending.add(Lack::Changes(followed.content_at..goal_at));
            followed.content_at = followed.content_at.max(goal_at);
        }
        if state.is_some() {
            followed.state = state;
            if is_from_box {
                followed.content_at = followed.content_at.max(goal_at);
            }
            followed.heads_at = followed.heads_at.max(Some(goal_at));
        }
        followed.partial = cursor.partial.as_ref().map_or(Prefix::MIN, |(prefix, _)| *prefix);
        followed.is_flowing = behind > 0;
        followed.awaits_state = state.is_none() && (followed.awaits_state || !batch.is_empty());
        Ok(())
    }

    /// Takes in that every type has reached a cut from `cut_at`.
    pub fn beat(&mut self, cut_at: Time) {
        self.is_given_all = false;
        for followed in &mut self.types {
            followed.heads_at = followed.heads_at.max(Some(cut_at));
            if !followed.is_trailing {
                followed.content_at = followed.content_at.max(cut_at);
            }
        }
    }

    /// Takes in a message, if it answers a request.
    pub fn answered(&mut self, message: ToDevice, now: Time) -> Result<()> {
        if let ToDevice::Located { .. } = message {
            self.locating = self.locating.saturating_sub(1);
        }
        match self.downloads.answered(message)? {
            Some(Got::Listed(ty, items)) => self.locate(ty, &items),
            Some(Got::Page { ty, range, batch }) => {
                let Some(kind) = self.plan.kind_of(&ty) else { return Ok(()) };
                self.look_into(kind, &batch)?;
                let made_at = self.chronicle.page_made_at(&batch, || self.date_page(kind, &range, &batch, now))?;
                self.types[kind].pending.paged(&self.chronicle, kind, range, made_at);
            }
            Some(Got::Pulled { ty, batch, trees, cut }) => {
                let Some(kind) = self.plan.kind_of(&ty) else { return self.take_pulled_members(&batch, cut.is_some()) };
                self.look_into(kind, &batch)?;
                self.types[kind].pending.pulled(trees, batch.len());
            }
            Some(Got::Chunk(..)) | None => {}
        }
        Ok(())
    }

    /// Thousands of members take several answers, and the boxes may come last.
    fn take_pulled_members(&mut self, batch: &Bytes, is_cut_short: bool) -> Result<()> {
        let (ty, tree) = (TypeName::members(), Members::new(self.space, self.plan.admin.id()).tree());
        for item in BatchReader::new(batch, self.space, &ty)? {
            if let (Some(change), _) = item?.open(tree)? {
                self.members_heads.advance(&change);
            }
        }
        if is_cut_short {
            self.downloads.pull(&ty, vec![(tree, Since::Heads(self.members_heads.clone()))]);
        }
        self.read_members(batch)
    }

    /// Takes in a batch of edits of the members.
    pub fn read_members(&mut self, batch: &Bytes) -> Result<()> {
        for item in BatchReader::new(batch, self.space, &TypeName::members())? {
            if let Some(Ok(Extension::Site(site))) = item?.body().and_then(Extension::of) {
                self.new_sites.push(site);
            }
        }
        Ok(())
    }

    /// A page that has come `now` ends at an earlier edge, which lies between its newest change and the next that it lacks.
    fn date_page(&self, kind: usize, range: &RangeInclusive<Prefix>, batch: &Bytes, now: Time) -> Result<Time> {
        let mut changes = foldhash::HashMap::default();
        let mut newest_ms = 0;
        for item in BatchReader::new(batch, self.space, &self.plan.types[kind])? {
            let item = item?;
            *changes.entry(item.tree.prefix()).or_default() += 1;
            newest_ms = newest_ms.max(item.body().map_or(0, |body| body.time_ms));
        }
        let newest_age = SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(Duration::from_millis(newest_ms));
        Ok(now.min(self.chronicle.first_lacked(kind, range, &changes, now.saturating_sub(newest_age))))
    }

    fn locate(&mut self, ty: TypeName, items: &[Item]) {
        let Some(kind) = self.plan.kind_of(&ty).filter(|&kind| self.selected.has(kind)) else { return };
        let Some(since) = self.types[kind].compared_from else { return };
        let (mut trees, mut changes) = (Vec::new(), 0);
        for item in items {
            let held = self.chronicle.find(kind, item.tree.prefix(), since);
            let (Told::Heads(heads), Some((tree, held))) = (&item.told, held) else { continue };
            let gone: Vec<_> = held.difference(heads).collect();
            if gone.is_empty() {
                continue;
            }
            let ids: Vec<_> = gone.into_iter().chain(heads.iter().copied()).take(LOCATED_CHANGES).collect();
            changes += ids.len();
            if changes > LOCATED_CHANGES {
                self.to_locate.push_back((ty.clone(), std::mem::take(&mut trees)));
                changes = ids.len();
            }
            trees.push((tree, ids));
        }
        if !trees.is_empty() {
            self.to_locate.push_back((ty, trees));
        }
    }

    /// Says whether a batch has changes, and wants their large payloads. It inflates no more than that takes.
    fn look_into(&mut self, kind: usize, batch: &Bytes) -> Result<bool> {
        let (ty, may_be_large) = (&self.plan.types[kind], self.plan.may_be_large(kind));
        let items = BatchReader::with_codebook(batch, self.space, ty, self.types[kind].codebook.as_deref())?;
        let mut has_content = items.has_payloads();
        if has_content && !may_be_large {
            return Ok(true);
        }
        for item in items {
            let mut item = item?;
            has_content |= item.body().is_some() || item.own_change().is_some();
            if let (TreeRef::Prefix(prefix), true) = (item.tree, may_be_large && item.body().is_some())
                && let Some((id, _)) = self.chronicle.find(kind, prefix, Time::MAX)
            {
                item.tree = TreeRef::Id(id);
            }
            if let Some(key) = large_payload(&item, self.space, ty) {
                self.downloads.payload(&key);
            }
        }
        Ok(has_content)
    }

    /// The next request to send, if there is one and the window has room.
    pub fn next_request(&mut self, channel: Channel) -> Result<Option<ToNode>> {
        if self.locating < LOCATES_AT_ONCE
            && let Some((ty, trees)) = self.to_locate.pop_front()
        {
            self.locating += 1;
            return Ok(Some(ToNode::Locate { channel, ty, trees }));
        }
        if self.locating > 0 {
            return Ok(None);
        }
        for kind in self.selected.iter(self.types.len()) {
            let followed = &self.types[kind];
            if followed.pending.is_empty() || followed.is_flowing || self.is_comparing(kind) {
                continue;
            }
            let trees = followed.state.map_or(0, |state| state.trees);
            let ty = &self.plan.types[kind];
            self.types[kind].pending.ask(&self.chronicle, (kind, ty), trees, &mut self.downloads);
            self.has_fetched = true;
        }
        self.downloads.next_request(channel)
    }

    /// Begins to compare the types that the feed has passed over. Those that the app `wants` go first.
    pub fn compare(&mut self, wants: TypeSet) {
        for stale in self.stale.drain(..) {
            let (trees, is_urgent) = (stale.node_trees, wants.has(stale.kind));
            self.downloads.compare(stale, trees, is_urgent);
            self.has_fetched = true;
        }
    }

    /// What a real device would send of a type whose cursor is lost, or of no use to the node.
    pub fn sample(&self, kind: usize) -> Option<Sample> {
        let (state, heads_at) = self.types[kind].state.zip(self.types[kind].heads_at)?;
        let (from, mut marks) = (Sample::first_prefix(state.trees), Vec::new());
        self.chronicle.scan(kind, from, |tree| {
            marks.extend(tree.heads_before(heads_at).into_iter().flat_map(|heads| Sample::mark(heads.iter())));
            ControlFlow::Continue(())
        });
        Some(Sample { ty: self.plan.types[kind].clone(), digest: state.digest, from, marks: marks.into() })
    }
}

/// The index of a type in which the feed has passed over some time, and has brought all since.
pub struct Stale {
    chronicle: Arc<Chronicle>,
    space: SpaceId,
    ty: TypeName,
    kind: usize,
    /// That time. `None` if the device had nothing before.
    missed: Option<Range<Time>>,
    /// The trees before this prefix have missed nothing.
    first: Prefix,
    is_selected: bool,
    node_trees: u64,
}

impl Index for Stale {
    fn space(&self) -> SpaceId {
        self.space
    }

    fn ty(&self) -> &TypeName {
        &self.ty
    }

    fn trees(&self) -> u64 {
        let Some(missed) = self.missed.clone() else { return 0 };
        self.node_trees.saturating_sub(self.chronicle.created_in(self.kind, missed))
    }

    fn scan(
        &self,
        from: Prefix,
        mut visit: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>,
    ) -> instep_store::Result<()> {
        let Some(missed) = &self.missed else { return Ok(()) };
        self.chronicle.scan(self.kind, from, |tree| {
            if tree.id.prefix() < self.first || !tree.changed_in(missed.clone()) {
                return visit(&tree.id, &tree.heads());
            }
            match tree.heads_before(missed.start) {
                None => ControlFlow::Continue(()),
                // Later heads overwrite the old ones, but a later change does not follow from them.
                Some(_) if !self.is_selected && tree.changed_in(missed.end..Time::MAX) => {
                    visit(&tree.id, &tree.heads())
                }
                Some(heads) => visit(&tree.id, &heads),
            }
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{Change, Kind, Payload};
    use instep_wire::{BatchWriter, Fetch};

    use super::*;
    use crate::plan::workload::Workload;

    #[test]
    fn a_pull_of_the_members_goes_on_where_an_answer_was_cut_short() {
        let text = r#"duration_s = 1
            nodes = 3
            type = [{ name = "note", bytes = [1, 1] }]
            space = [{ name = "north" }]
            site = [{ name = "depot", down_mbit_s = 1, up_mbit_s = 1, rtt_ms = 0, box = true }]
            devices = [{ name = "crew", space = "north", site = "depot", light = 1, types = "all" }]"#;
        let plan = Arc::new(Plan::new(Workload::parse(text, |_| unreachable!()).unwrap()).unwrap());
        let mut holdings = Holdings::new(&plan, Arc::new(Chronicle::new(&plan, 0)), &plan.devices[0], false, 0);
        let tree = Members::new(holdings.space, plan.admin.id()).tree();
        let mut held = Heads::default();
        for answered in [0, 0, 1] {
            let Some(ToNode::Fetch { request, what: Fetch::Pull { trees, .. }, .. }) =
                holdings.next_request(0).unwrap()
            else {
                panic!("it asks for nothing beyond {held:?}")
            };
            assert_eq!(trees, [(tree, Since::Heads(held.clone()))]);
            let parents = if held.is_empty() { Heads::one(ChangeId([1; 32])) } else { held };
            let payload = Payload::Inline(Bytes::new());
            let change = Change::sign(&plan.admin, tree, parents, 0, Kind::Opaque, payload).unwrap();
            held = Heads::one(change.id());
            let mut batch = BatchWriter::default();
            batch.change(&change, false);
            let answer =
                ToDevice::Pulled { request, batch: batch.finish(), answered, diverged: Vec::new(), rest: None };
            holdings.answered(answer, Time::ZERO).unwrap();
        }
        assert!(holdings.next_request(0).unwrap().is_none());
    }
}
