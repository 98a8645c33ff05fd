//! The load phase: creating the spaces, granting the devices, and saving the preloaded objects.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_model::Role;
use instep_wire::Record;

use super::{Cache, Stage};
use crate::cluster::Faults;
use crate::plan::{Plan, SpacePlan};

/// Objects are made and offered in lots of about this many bytes.
const LOT_BYTES: f64 = 8e6;
/// What a change takes besides its payload.
const CHANGE_BYTES: f64 = 200.0;
const MOST_LOTS_AT_ONCE: usize = 24;
const SPACES_AT_ONCE: usize = 32;

/// Some objects of one type.
struct Lot {
    space: usize,
    kind: usize,
    objects: std::ops::Range<u64>,
}

/// Starts the nodes, and gives them the spaces with their members and objects: by way of `cache`, if there is one.
pub fn prepare(stage: &Stage, faults: &mut Faults, cache: Option<&Cache>, deadline: Instant) -> Result<()> {
    let mut start_nodes = || {
        faults.bring_all_in_line()?;
        stage.step("starting the nodes", deadline, async {
            stage.cluster.await_ready().await;
            Ok(())
        })
    };
    if !cache.is_some_and(Cache::is_complete) {
        start_nodes()?;
        stage.step("filling the spaces", deadline, async {
            create_all(stage).await?;
            fill(stage).await?;
            let hosts = stage.cluster.processes().next().is_some();
            await_filled(stage, &if hosts { (0..stage.plan.spaces.len()).collect() } else { stage.spaces() }).await
        })?;
        cache.map_or(Ok(()), |cache| stage.step("making the cache", deadline, async { cache.make(stage) }))?;
    }
    let Some(cache) = cache else { return Ok(()) };
    stage.step("copying from the cache", deadline, async { cache.hand_out(stage) })?;
    start_nodes()?;
    // The cache may have been made for other devices.
    stage.step("granting the devices", deadline, async {
        stage.cluster.open(stage.poll_pause(Duration::from_millis(200), 10)).await;
        create_all(stage).await?;
        await_agreement(stage).await;
        Ok(())
    })
}

fn own_spaces(stage: &Stage) -> impl Iterator<Item = usize> {
    (0..stage.plan.spaces.len()).filter(|&space| stage.part.has(space))
}

async fn create_all(stage: &Stage) -> Result<()> {
    stream::iter(own_spaces(stage)).map(Ok).try_for_each_concurrent(SPACES_AT_ONCE, |space| create(stage, space)).await
}

/// Saves the objects of the spaces that fall to this part.
async fn fill(stage: &Stage) -> Result<()> {
    let plan = &stage.plan;
    let at_once = std::thread::available_parallelism().map_or(1, usize::from).clamp(3, MOST_LOTS_AT_ONCE);
    let offers = own_spaces(stage).flat_map(|space| lots(plan, space)).map(|lot| {
        let (plan, admin) = (plan.clone(), stage.cluster.admin.clone());
        tokio::spawn(async move {
            let (records, large) = tokio::task::block_in_place(|| lot.sign(&plan));
            let offer =
                admin.offer_with_payloads(plan.spaces[lot.space].id, &records, |key| large.get(&key.hash).cloned());
            offer.await.with_context(|| format!("cannot load {}", plan.spaces[lot.space].name))
        })
    });
    stream::iter(offers).buffer_unordered(at_once).map(|offered| offered?).try_collect().await
}

async fn create(stage: &Stage, space: usize) -> Result<()> {
    let (plan, admin) = (&stage.plan, &stage.cluster.admin);
    let space = &plan.spaces[space];
    admin.create_space(&space.name).await.with_context(|| format!("cannot create {}", space.name))?;
    for (role, writes) in [(Role::Writer, true), (Role::Reader, false)] {
        let devices = space.devices.iter().filter(|&&device| plan.is_author(device) == writes);
        let ids: Vec<_> = devices.map(|&device| plan.device_key(device).id()).collect();
        if !ids.is_empty() {
            admin.set_role(space.id, &ids, Some(role)).await.with_context(|| format!("cannot grant {}", space.name))?;
        }
    }
    Ok(())
}

fn lots(plan: &Plan, space: usize) -> impl Iterator<Item = Lot> {
    plan.workload.types.iter().enumerate().flat_map(move |(kind, spec)| {
        let middle = |[low, high]: [u64; 2]| (low + high) as f64 / 2.0;
        let size = ((LOT_BYTES / (middle(spec.history) * (middle(spec.bytes) + CHANGE_BYTES))) as u64).max(1);
        let count = plan.spaces[space].objects[kind];
        (0..count).step_by(size as usize).map(move |first| Lot { space, kind, objects: first..count.min(first + size) })
    })
}

impl Lot {
    /// The lot's changes, and the bytes of its large payloads.
    fn sign(&self, plan: &Plan) -> (Vec<Record>, HashMap<instep_model::PayloadHash, bytes::Bytes>) {
        let (mut records, mut large) = (Vec::new(), HashMap::default());
        for index in self.objects.clone() {
            let object = plan.object(self.space, self.kind, index, true);
            for (change, bytes) in object.changes {
                let nonce = change.is_first().then_some(object.root.nonce);
                let record = Record { ty: object.root.ty.clone(), nonce, change };
                large.extend(record.large_payload(object.root.space).map(|key| (key.hash, bytes)));
                records.push(record);
            }
        }
        (records, large)
    }
}

/// Waits until the owners of each space have the same digest.
async fn await_agreement(stage: &Stage) {
    let map = stage.cluster.map_in_force();
    loop {
        let held = stage.cluster.spaces().await;
        let agree = |space: &SpacePlan| {
            let digests = map.owners(&space.id).map(|node| held.get(&(node, space.id)).map(|held| held.digest));
            digests.iter().all(|digest| digest.is_some() && *digest == digests[0])
        };
        if stage.plan.spaces.iter().all(agree) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Waits until all owners of each of `spaces` have its members and its objects, whichever part loads them.
async fn await_filled(stage: &Stage, spaces: &[usize]) -> Result<()> {
    let (plan, cluster) = (&stage.plan, &stage.cluster);
    let map = cluster.map_in_force();
    let mut waiting: Vec<_> = spaces.iter().map(|&space| &plan.spaces[space]).collect();
    loop {
        let (held, statuses) = tokio::join!(cluster.spaces(), cluster.statuses());
        let has_payloads = |node| statuses.get(&node).is_some_and(|status| status.missing_payloads == 0);
        waiting.retain(|space| {
            let objects: u64 = space.objects.iter().sum();
            let has_all =
                |node| held.get(&(node, space.id)).is_some_and(|held| held.objects >= objects) && has_payloads(node);
            !map.owners(&space.id).into_iter().all(has_all)
        });
        if waiting.is_empty() {
            break;
        }
        tokio::time::sleep(stage.poll_pause(Duration::from_millis(200), 10)).await;
    }
    // Objects follow the grants, so only a space without objects can be there before its members are.
    for space in
        spaces.iter().map(|&space| &plan.spaces[space]).filter(|space| space.objects.iter().all(|&count| count == 0))
    {
        while cluster.admin.members(space.id).await?.iter().count() < space.devices.len() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    Ok(())
}
