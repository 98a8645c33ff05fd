//! The last reading of every replica: all its trees, and all the content that it should hold.
//!
//! A reading is recorded as its differences from the preload, and replicas that show the same share one listing.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::io::Read;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use instep_device::{ChangeInfo, Query, Space, State};
use instep_model::{
    Change, ChangeId, DeviceId, Heads, NodeInfo, Payload, Prefix, Since, SpaceId, TreeId, TypeName, chunk_count,
};
use instep_wire::{BatchReader, PayloadKey, TreeRef};
use xxhash_rust::xxh3::Xxh3;

use super::Stage;
use super::downloads::{Downloads, Got, Nothing, large_payload};
use super::owner::Owner;
use crate::plan::DevicePlan;
use crate::plan::workload::TypeSet;
use crate::record::{Broken, Difference, Entry, Fingerprint, Mark, Marks, Replica, View, Wrote};

const LIST_PAGE: usize = 8_192;

/// One tree as a replica shows it.
struct Shown {
    id: TreeId,
    heads: Marks,
    content: Option<Fingerprint>,
}

/// Reads replicas, and records what they show.
pub struct Audit<'a> {
    stage: &'a Stage,
    listings: Mutex<HashSet<Mark>>,
    /// This part's writers, by key and space.
    authors: HashMap<(DeviceId, SpaceId), usize>,
    /// In a part that died and was started again, the changes that are on record.
    recorded: Option<Mutex<HashSet<ChangeId>>>,
    /// The devices that are still behind, and so may have pending trees.
    behind: BTreeSet<usize>,
}

impl<'a> Audit<'a> {
    /// `recorded` gives the changes on record, if the part may have died before recording others.
    pub fn new(stage: &'a Stage, recorded: Option<HashSet<ChangeId>>, behind: BTreeSet<usize>) -> Self {
        let plan = &stage.plan;
        let own = plan.devices.iter().filter(|device| plan.is_author(device.index) && stage.part.plays(device));
        let name = |device: &DevicePlan| (plan.device_key(device.index).id(), plan.spaces[device.space].id);
        let authors = own.map(|device| (name(device), device.index)).collect();
        Self { stage, listings: Mutex::default(), authors, recorded: recorded.map(Mutex::new), behind }
    }

    /// Reads a real device that selects `types`.
    pub fn device(&self, device: usize, space: &Space, types: TypeSet) -> Result<()> {
        let plan = &self.stage.plan;
        (0..plan.types.len()).try_for_each(|kind| {
            let due = if types.has(kind) { State::Present } else { State::Skipped };
            let mut query = Query { ty: Some(plan.types[kind].clone()), limit: LIST_PAGE, ..Query::default() };
            let (mut shown, mut misplaced) = (Vec::new(), Vec::new());
            loop {
                let page = space.list(&query)?;
                for entry in page.items {
                    let whole = entry.held_heads == entry.heads;
                    if entry.state != due || (types.has(kind) && !whole) {
                        misplaced.push((entry.id, entry.state));
                    }
                    let content = match (types.has(kind), whole) {
                        (true, true) => Some(self.content(space, kind, entry.id)?),
                        (true, false) => None,
                        (false, _) => Some(Fingerprint::of_stub(entry.id)),
                    };
                    shown.push(Shown { id: entry.id, heads: Mark::all(&entry.heads), content });
                }
                let Some(next) = page.next else { break };
                query.after = Some(next);
            }
            if let Some((tree, state)) = misplaced.first().filter(|_| !self.behind.contains(&device)) {
                let (name, count) = (plan.device_name(device), misplaced.len());
                let evidence = format!(
                    "{name} has {count} trees of {} that are not {due:?}, such as {tree}: {state:?}",
                    plan.types[kind]
                );
                self.stage.recorder.violation(Broken::WrongState, evidence);
            }
            self.record(Replica::Device(device), plan.devices[device].space, kind, types.has(kind), shown);
            Ok(())
        })
    }

    fn content(&self, space: &Space, kind: usize, tree: TreeId) -> Result<Fingerprint> {
        let mut content = Fingerprint::of_stub(tree);
        let history = space.history(tree, None, usize::MAX).with_context(|| format!("no history of {tree}"))?;
        for change in history.items.iter().filter(|change| change.id != tree.as_change()) {
            let read_large = || {
                let mut bytes = Vec::new();
                space.payload(tree, change.id)?.read_to_end(&mut bytes)?;
                anyhow::Ok(Bytes::from(bytes))
            };
            let bytes = change.inline.clone().map_or_else(read_large, Ok);
            let bytes = bytes.with_context(|| format!("no payload of change {} of {tree}", change.id))?;
            content.add(change.id.into(), &Mark::all(&change.parents), Mark::of(&bytes));
            self.adopt(space.id(), kind, tree, change, &bytes);
        }
        Ok(content)
    }

    /// Records a change signed by one of this part's devices that the part did not live to record.
    fn adopt(&self, space: SpaceId, kind: usize, tree: TreeId, change: &ChangeInfo, payload: &[u8]) {
        if let Some(recorded) = &self.recorded
            && let Some(&device) = self.authors.get(&(change.author, space))
            && recorded.lock().expect("no panic while inserting").insert(change.id)
        {
            self.stage.recorder.note(&Entry::Wrote(Wrote {
                device,
                kind,
                tree,
                change: change.id,
                parents: Mark::all(&change.parents),
                payload: Mark::of(payload),
                bytes: payload.len() as u64,
                planned: None,
                made: self.stage.recorder.now(),
                online: false,
                is_backlog: false,
            }));
        }
    }

    /// Reads some types of a space from one node, over the protocol that devices use.
    pub async fn node(&self, node: &NodeInfo, space: usize, kinds: Range<usize>) -> Result<()> {
        let (plan, id) = (&self.stage.plan, self.stage.plan.spaces[space].id);
        let mut owner = Owner::subscribe(&self.stage.cluster.admin, node, id).await?;
        let types = owner.types.clone();
        if let Some((ty, _)) =
            types.iter().find(|(ty, trees)| *trees > 0 && !ty.is_members() && plan.kind_of(ty).is_none())
        {
            self.stage.recorder.violation(Broken::NeverWritten, format!("node {} has the type {ty}", node.index));
        }
        for (kind, ty) in kinds.clone().zip(&plan.types[kinds]) {
            let mut reading = NodeReading {
                ty,
                space: id,
                downloads: Downloads::new(0),
                trees: HashMap::default(),
                large: HashMap::default(),
            };
            if let Some(&(_, trees)) = types.iter().find(|(listed, _)| listed == ty) {
                reading.read(&mut owner, trees).await.with_context(|| format!("in {ty}"))?;
            }
            let mut shown: Vec<_> = reading.trees.into_values().map(|(shown, _)| shown).collect();
            tokio::task::block_in_place(|| {
                shown.sort_unstable_by_key(|tree| tree.id);
                self.record(Replica::Node(node.index.into()), space, kind, true, shown);
            });
        }
        Ok(())
    }

    /// Records how `shown`, which is in order of id, differs from the preload.
    fn record(&self, replica: Replica, space: usize, kind: usize, with_content: bool, shown: Vec<Shown>) {
        let mut differences = Vec::new();
        let mut preloaded = self.stage.plan.preloaded(space, kind).iter().peekable();
        let missing =
            |id: TreeId| Difference { tree: id.prefix(), heads: Marks::new(), content: Some(Fingerprint::of_stub(id)) };
        for Shown { id, heads, content } in shown {
            differences
                .extend(std::iter::from_fn(|| preloaded.next_if(|tree| tree.id < id)).map(|tree| missing(tree.id)));
            let before = preloaded.next_if(|tree| tree.id == id);
            if !before
                .is_some_and(|before| *heads == [before.head] && (!with_content || content == Some(before.content)))
            {
                differences.push(Difference { tree: id.prefix(), heads, content });
            }
        }
        differences.extend(preloaded.map(|tree| missing(tree.id)));
        let mut hasher = Xxh3::new();
        differences.hash(&mut hasher);
        let key = Mark(hasher.finish());
        if self.listings.lock().expect("no panic while inserting").insert(key) {
            self.stage.recorder.note(&Entry::Listing { key, differences });
        }
        self.stage.recorder.note(&Entry::View(View { replica, space, kind, with_content, listing: key }));
    }
}

/// One type being read from a node.
struct NodeReading<'a> {
    ty: &'a TypeName,
    space: SpaceId,
    downloads: Downloads,
    /// Each listed tree, and the heads of the content read so far.
    trees: HashMap<Prefix, (Shown, Heads)>,
    /// Changes that await their large payloads, and the chunks so far.
    large: HashMap<PayloadKey, (Vec<Change>, BTreeMap<u32, Bytes>)>,
}

impl NodeReading<'_> {
    async fn read(&mut self, owner: &mut Owner<'_>, trees: u64) -> Result<()> {
        self.downloads.compare(Nothing { space: self.space, ty: self.ty.clone() }, trees, false);
        self.drain(owner).await?;
        self.downloads.pages(self.ty, trees);
        self.drain(owner).await?;
        // Pages leave out long histories, and may be from a while ago.
        for (shown, held) in self.trees.values().filter(|(shown, held)| Mark::all(held) != shown.heads) {
            self.downloads.pull(self.ty, vec![(shown.id, Since::Heads(held.clone()))]);
        }
        self.drain(owner).await
    }

    async fn drain(&mut self, owner: &mut Owner<'_>) -> Result<()> {
        while let Some(got) = owner.fetch(&mut self.downloads).await? {
            self.take(got)?;
        }
        Ok(())
    }

    fn take(&mut self, got: Got) -> Result<()> {
        match got {
            Got::Listed(_, items) => {
                for item in items {
                    let TreeRef::Id(id) = item.tree else { bail!("it lists a tree without its root") };
                    let heads = Mark::all(&item.open(id)?.1.unwrap_or_default());
                    self.trees.insert(
                        id.prefix(),
                        (Shown { id, heads, content: Some(Fingerprint::of_stub(id)) }, Heads::default()),
                    );
                }
            }
            Got::Page { batch, .. } => self.take_changes(&batch)?,
            Got::Pulled { batch, cut, .. } => {
                self.take_changes(&batch)?;
                if let Some((shown, held)) = cut.and_then(|tree| self.trees.get(&tree.prefix())) {
                    self.downloads.pull(self.ty, vec![(shown.id, Since::Heads(held.clone()))]);
                }
            }
            Got::Chunk(key, number, bytes) => {
                let Some((_, chunks)) = self.large.get_mut(&key) else { return Ok(()) };
                chunks.insert(number, bytes);
                if chunks.len() as u64 == chunk_count(key.len) {
                    let (changes, chunks) = self.large.remove(&key).unwrap_or_default();
                    let mut hasher = Xxh3::new();
                    for chunk in chunks.values() {
                        hasher.update(chunk);
                    }
                    for change in &changes {
                        self.add(change, Mark(hasher.digest()));
                    }
                }
            }
        }
        Ok(())
    }

    fn take_changes(&mut self, batch: &Bytes) -> Result<()> {
        for item in BatchReader::new(batch, self.space, self.ty)? {
            let item = item?;
            let key = large_payload(&item, self.space, self.ty);
            let (shown, held) =
                self.trees.get_mut(&item.tree.prefix()).context("it has content of a tree that it does not list")?;
            let Some(change) = item.open(shown.id)?.0 else { continue };
            held.advance(&change);
            if let Payload::Inline(bytes) = &change.payload {
                self.add(&change, Mark::of(bytes));
            } else {
                let key = key.context("it names a large payload's tree by its prefix")?;
                self.downloads.payload(&key);
                self.large.entry(key).or_default().0.push(change);
            }
        }
        Ok(())
    }

    fn add(&mut self, change: &Change, payload: Mark) {
        if let Some((Shown { content: Some(content), .. }, _)) = self.trees.get_mut(&change.tree().prefix()) {
            content.add(change.id().into(), &Mark::all(&change.parents), payload);
        }
    }
}
