//! The workload's changes, signed with any number of keys and offered over one client.
//!
//! Types that the tablet never holds get short histories and empty payloads, since it sees only their heads.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use instep_device::{Query, Space};
use instep_fleet::plan::{Plan, Rng};
use instep_model::{Change, ChangeId, Heads, Kind, Nonce, Payload, Root, SecretKey, TreeId};
use instep_wire::Record;
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};
use rand_distr::{Zipf, weighted::WeightedIndex};
use rayon::prelude::*;

use crate::{
    site::Site,
    stages::{ADDED_TYPE, USUAL_TYPES},
};

const LOT_OBJECTS: u64 = 10_000;
/// How often a writer that keeps to the workload's rate offers what is due.
const OFFER_GAP: Duration = Duration::from_millis(10);
const TIME_MS: u64 = 1_800_000_000_000;

pub fn authors(count: usize) -> Vec<SecretKey> {
    (0..count).map(|number| SecretKey::from_seed(blake3::hash(&number.to_le_bytes()).into())).collect()
}

fn is_held(plan: &Plan, kind: usize) -> bool {
    USUAL_TYPES.iter().chain([&ADDED_TYPE]).any(|name| *name == plan.types[kind].as_str())
}

/// A change to a tree with this head, or else the first change of a new tree.
fn record(plan: &Plan, kind: usize, key: &SecretKey, onto: Option<(TreeId, ChangeId)>, rng: &mut Rng) -> Record {
    let (ty, nonce) = (plan.types[kind].clone(), rng.random::<Nonce>());
    let (tree, head) = onto.unwrap_or_else(|| {
        let tree = Root { space: plan.spaces[0].id, ty: ty.clone(), author: key.id(), nonce }.id();
        (tree, tree.as_change())
    });
    let (form, bytes) = if is_held(plan, kind) { plan.payload(kind, rng) } else { (Kind::Opaque, Bytes::new()) };
    let time_ms = TIME_MS + rng.random_range(0..100);
    let change = Change::sign(key, tree, Heads::one(head), time_ms, form, Payload::Inline(bytes));
    Record { ty, nonce: onto.is_none().then_some(nonce), change: change.expect("held types have small payloads") }
}

/// Saves the space's objects.
pub fn preload(site: &Site) -> Result<()> {
    let (plan, space) = (&site.plan, &site.plan.spaces[0]);
    let lots = space.objects.iter().enumerate().flat_map(|(kind, &count)| {
        (0..count).step_by(LOT_OBJECTS as usize).map(move |first| (kind, first..count.min(first + LOT_OBJECTS)))
    });
    Vec::from_iter(lots).into_par_iter().try_for_each(|(kind, objects)| {
        let (mut rng, mut records) = (Rng::seed_from_u64((kind as u64) << 32 | objects.start), Vec::new());
        for index in objects {
            if !is_held(plan, kind) {
                records.push(record(plan, kind, &plan.admin, None, &mut rng));
                continue;
            }
            let object = plan.object(0, kind, index, true);
            records.extend(object.changes.into_iter().map(|(change, _)| Record {
                ty: object.root.ty.clone(),
                nonce: change.is_first().then_some(object.root.nonce),
                change,
            }));
        }
        Ok(site.runtime.block_on(site.cluster.admin.offer(space.id, &records))?)
    })
}

pub struct Writer<'a> {
    site: &'a Site,
    authors: Vec<SecretKey>,
    /// Each type's trees and their heads, the busiest first.
    trees: Vec<Vec<(TreeId, ChangeId)>>,
    rng: Rng,
}

impl<'a> Writer<'a> {
    /// A writer that goes on from the heads of a device in step. The same heads give the same changes.
    pub fn new(site: &'a Site, space: &Space, author_count: usize) -> Result<Self> {
        let list = |ty: &instep_model::TypeName| {
            let (mut query, mut trees) =
                (Query { ty: Some(ty.clone()), limit: 10_000, ..Query::default() }, Vec::new());
            loop {
                let page = space.list(&query)?;
                trees.extend(page.items.iter().map(|entry| (entry.id, entry.heads[0])));
                query.after = page.next;
                if query.after.is_none() {
                    break;
                }
            }
            // The busy ones must not lie side by side in the index.
            trees.sort_unstable_by_key(|(tree, _)| tree.0.last_chunk::<8>().copied());
            Ok(trees)
        };
        let trees = site.plan.types.iter().map(list).collect::<Result<Vec<_>>>()?;
        let seed = trees.iter().map(Vec::len).sum::<usize>() as u64;
        Ok(Self { site, authors: authors(author_count), trees, rng: Rng::seed_from_u64(!seed) })
    }

    /// Saves the changes of this much time, as fast as it can.
    pub fn write(&mut self, time: Duration) -> Result<()> {
        let Site { plan, cluster, runtime, .. } = self.site;
        let (space, rng) = (&plan.workload.spaces[0], &mut self.rng);
        let kinds = WeightedIndex::new(plan.workload.types.iter().map(|spec| spec.writes))?;
        let mut records = Vec::new();
        for _ in 0..(time.as_secs_f64() * space.changes_per_s).round() as u64 {
            let (kind, key) = (rng.sample(&kinds), self.authors.choose(rng).context("there are no authors")?);
            let trees = &mut self.trees[kind];
            if rng.random_bool(plan.workload.types[kind].creates) {
                records.push(record(plan, kind, key, None, rng));
                continue;
            }
            let rank = rng.sample(Zipf::new(trees.len() as f64, space.zipf)?) as usize - 1;
            let record = record(plan, kind, key, Some(trees[rank]), rng);
            trees[rank].1 = record.change.id();
            records.push(record);
        }
        Ok(runtime.block_on(cluster.admin.offer(plan.spaces[0].id, &records))?)
    }

    /// Saves changes at the workload's rate.
    pub fn write_until(&mut self, is_over: impl Fn() -> bool) -> Result<()> {
        let mut written_to = Instant::now();
        while !is_over() {
            thread::sleep(OFFER_GAP.saturating_sub(written_to.elapsed()));
            let before = std::mem::replace(&mut written_to, Instant::now());
            self.write(written_to - before)?;
        }
        Ok(())
    }
}
