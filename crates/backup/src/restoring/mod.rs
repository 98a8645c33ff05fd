//! Adding the changes of backups, and of nodes' and devices' folders, to a running cluster.

mod devices;
mod lane;
mod relapses;
mod source;
mod timelines;
mod unfinished;
mod upload;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

pub use devices::{DevicePlan, DeviceSource};
use instep_model::{ChangeId, Deletion, DeviceId, Members, SpaceId, TreeId};
use instep_node::backup_protocol::{Block, Tier};
use instep_wire::{PayloadKey, Record};
use relapses::Relapse;
pub use source::Source;
pub use timelines::{Clash, InCluster, Outlived, Timelines};
use unfinished::Unfinished;
use upload::{Manner, Upload};
pub use versions::Version;

use crate::{Error, Network, Result, archive::decode, dead::Dead};

/// What some sources would restore, for the operator to look at first.
pub struct Plan {
    sources: Vec<Source>,
    /// Each space, with the edits of its members. Take out any that is not to be restored.
    pub spaces: BTreeMap<SpaceId, Vec<Record>>,
    /// The large payloads that a backup had yet to fetch, and that no other source has. Their batches are left out, with those that
    /// follow from them. Empty it to have those saved without their payloads.
    pub unfetched: BTreeSet<PayloadKey>,
    /// Each space as each source has it.
    pub versions: BTreeMap<SpaceId, Vec<Version>>,
    /// The spaces whose first run has not ended in a backup, and that no other source has. Some may not be among the `spaces`.
    pub partial: BTreeSet<SpaceId>,
    /// Whether to save a put that one node had only logged, although its create-only name is taken.
    pub takes_rival_puts: bool,
    purges: Vec<Block>,
    damage: BTreeSet<String>,
}

/// What a restore has done.
#[derive(Debug, Default)]
pub struct Restored {
    /// How many changes the cluster has called saved, counting those that it had, and repeats.
    pub changes: u64,
    /// The objects that have changes left over: no source has their parents, or the grants of their authors.
    pub incomplete: BTreeSet<(SpaceId, TreeId)>,
    /// The large payloads that no source has. Their changes are restored all the same.
    pub lacking_payloads: BTreeSet<PayloadKey>,
    /// How many changes have been left out for [`Plan::unfetched`].
    pub left_out: u64,
    /// The create-only objects for which a rival put was left out, since no source shows it to be saved.
    pub outrun: BTreeSet<(SpaceId, TreeId)>,
    /// For each space and author, how many changes in devices' folders were not taken, since present rights forbid them.
    pub withheld: BTreeMap<(SpaceId, DeviceId), u64>,
    /// The damage in the sources, in words.
    pub damage: BTreeSet<String>,
}

impl Restored {
    /// Whether a space may lack changes that are older than some that it has.
    pub fn may_have_holes(&self) -> bool {
        self.left_out > 0 || !self.incomplete.is_empty() || !self.damage.is_empty()
    }
}

/// Takes one batch.
type Take<'a> = &'a mut dyn FnMut(SpaceId, &[Record]) -> Result<()>;

fn take_block(block: &Block, take: Take<'_>) -> Result<()> {
    decode(block)?.batches().try_for_each(|batch| take(block.space, batch))
}

impl Plan {
    /// Reads the members and purges of all spaces in the sources, which must be of the cluster with this `admin` key.
    /// Of objects it reads only those in the `chosen` spaces, or all if there is none.
    pub fn read(sources: Vec<Source>, admin: DeviceId, chosen: &BTreeSet<SpaceId>) -> Result<Self> {
        let (mut spaces, mut blocks) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut damage = BTreeSet::new();
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        let (mut partial, mut whole) = (BTreeSet::new(), BTreeSet::new());
        let mut lost_edits = BTreeSet::new();
        for (at, source) in sources.iter().enumerate() {
            let (mut own, mut relapses) = (BTreeMap::new(), BTreeMap::new());
            let is_wanted = |space, tier| {
                spaces.entry(space).or_default();
                tier != Tier::Objects || chosen.is_empty() || chosen.contains(&space)
            };
            let keep = |block: Block| {
                let version = own.entry(block.space).or_insert_with(|| Version::new(&source.name, block.space, admin));
                let records = decode(&block)?.records;
                version.add(&records);
                if !source.is_folder_of_a_node() {
                    let relapse = relapses.entry(block.space).or_insert_with(|| Relapse::new(block.space, admin));
                    records.iter().for_each(|record| relapse.add(record));
                }
                if block.tier != Tier::Objects {
                    blocks.push((at, block));
                }
                Ok(())
            };
            damage.extend(source.read(is_wanted, keep)?);
            let its_partial = source.partial_spaces()?;
            whole.extend(own.keys().copied().filter(|space| !its_partial.contains(space)));
            partial.extend(its_partial);
            let times = source.alive_ms(own.keys().copied())?;
            for (space, mut version) in own {
                let alive_ms = times.get(&space).copied().unwrap_or(0);
                // A run has nothing from after its time, whatever a device's clock says.
                for written_ms in version.written_ms.values_mut().filter(|_| !source.is_folder_of_a_node()) {
                    *written_ms = alive_ms.min(*written_ms);
                }
                if let Some((edits, members)) = relapses.remove(&space).and_then(Relapse::lost_edits) {
                    damage.insert(format!(
                        "{}: the cluster had lost an expiry in space {space}, and gone on. This source's edits of the members \
                         from that on are left out, {} in all, so check `instep space members`",
                        source.name,
                        edits.len()
                    ));
                    version.members = members;
                    lost_edits.extend(edits.into_iter().map(|edit| (at, edit)));
                }
                let (is_backup, log_end) = (!source.is_folder_of_a_node(), source.log_end());
                let reached = source.reached_in(space);
                versions.entry(space).or_default().push(Version { is_backup, alive_ms, log_end, reached, ..version });
            }
        }
        let (edits, purges): (Vec<_>, Vec<_>) = blocks.into_iter().partition(|(_, block)| block.tier == Tier::Members);
        let purges = purges.into_iter().map(|(_, block)| block).collect();
        let mut seen = BTreeSet::new();
        for (at, block) in edits {
            let mut is_new = |id| !lost_edits.contains(&(at, id)) && seen.insert(id);
            for record in decode(&block)?.records.into_iter().filter(|record| is_new(record.change.id())) {
                if record.change.tree() != Members::new(block.space, admin).tree() {
                    return Err(Error::OtherCluster);
                }
                spaces.entry(block.space).or_default().push(record);
            }
        }
        let stores = Vec::from_iter(sources.iter().map(Source::payloads));
        let unfetched = upload::lacking_in_all(&stores, sources.iter().flat_map(Source::unfetched_payloads))?;
        Ok(Self {
            sources,
            spaces,
            unfetched,
            versions,
            partial: &partial - &whole,
            takes_rival_puts: false,
            purges,
            damage,
        })
    }

    /// How many purges a space has in the sources, repeats included.
    pub fn purges_in(&self, space: SpaceId) -> u64 {
        self.purges.iter().filter(|block| block.space == space).map(|block| u64::from(block.changes)).sum()
    }

    /// What the sources' deletions cover, but for those in `untaken` trees. It is not sent, so its payloads are never missed.
    fn dead(&self, untaken: &BTreeSet<(SpaceId, TreeId)>) -> Result<Dead> {
        let mut deletions = Vec::new();
        let mut note = |space, records: &[Record]| {
            for Record { ty, change, .. } in records.iter().filter(|it| !untaken.contains(&(space, it.change.tree()))) {
                deletions.extend(Deletion::of(space, ty, change.tree(), change).map(|deletion| (space, deletion)));
            }
        };
        for (space, edits) in &self.spaces {
            note(*space, edits);
        }
        for block in &self.purges {
            note(block.space, &decode(block)?.records);
        }
        Ok(deletions.into_iter().collect())
    }

    /// Those of each source, but for the ones that a second node has, which makes them saved.
    fn unconfirmed_puts(&self) -> Result<Vec<BTreeSet<ChangeId>>> {
        let all: Vec<_> =
            self.sources.iter().map(|it| Ok((it.node(), it.unconfirmed_puts()?))).collect::<Result<_>>()?;
        let is_alone = |node, put| !all.iter().any(|(other, puts)| other != node && puts.contains(&put));
        Ok(all.iter().map(|(node, puts)| puts.iter().copied().filter(|put| is_alone(node, *put)).collect()).collect())
    }

    /// Closes the spaces, and has all their changes saved. `watch` sees how many have been.
    pub fn restore(&self, network: &mut dyn Network, watch: &mut dyn FnMut(u64)) -> Result<Restored> {
        let files = self.sources.iter().map(Source::payloads).collect();
        let mut upload = Upload::new(network, Manner::Restore, files, self.spaces.keys().copied(), watch);
        let mut restored = Restored { damage: self.damage.clone(), ..Restored::default() };
        restored.incomplete = send_all(&mut upload, |take| {
            for (space, edits) in &self.spaces {
                edits.chunks(1).try_for_each(|edit| take(*space, edit))?;
            }
            Ok(())
        })?;
        let purges = || self.purges.iter().filter(|block| self.spaces.contains_key(&block.space));
        restored.incomplete.extend(send_all(&mut upload, |take| purges().try_for_each(|it| take_block(it, take)))?);
        let dead = self.dead(&restored.incomplete)?;
        let mut unfinished = Unfinished::new(&self.unfetched);
        // Unconfirmed puts go last, with all that follows from them, so that any saved rival has its name first.
        let unconfirmed = self.unconfirmed_puts()?;
        let mut put_off = Vec::new();
        restored.incomplete.extend(send_all(&mut upload, |take| {
            put_off.clear();
            for (source, mut late) in self.sources.iter().zip(unconfirmed.iter().cloned()) {
                let take = &mut |space, batch: &[Record]| {
                    let is_late = |Record { change, .. }: &Record| {
                        late.contains(&change.id()) || change.parents.iter().any(|parent| late.contains(parent))
                    };
                    if unfinished.leaves_out(space, batch) {
                        return Ok(());
                    } else if !batch.iter().any(is_late) {
                        return take(space, batch);
                    }
                    late.extend(batch.iter().map(|record| record.change.id()));
                    put_off.push((space, batch.to_vec()));
                    Ok(())
                };
                let is_wanted = |space, tier| tier == Tier::Objects && self.spaces.contains_key(&space);
                restored.damage.extend(source.read(is_wanted, |block| take_block(&dead.take_out_of(block)?, take))?);
            }
            Ok(())
        })?);
        if !self.takes_rival_puts {
            upload.unconfirmed = unconfirmed.into_iter().flatten().collect();
        }
        let left = send_all(&mut upload, |take| put_off.iter().try_for_each(|(space, batch)| take(*space, batch)))?;
        restored.incomplete.extend(&left - &upload.outrun);
        restored.outrun = std::mem::take(&mut upload.outrun);
        restored.left_out = unfinished.left_out.len() as u64;
        restored.changes = upload.saved_changes;
        restored.lacking_payloads = std::mem::take(&mut upload.lacking);
        upload.close();
        Ok(restored)
    }
}

/// Has all that `read` gives saved, and returns the trees that have changes left over.
///
/// A later source may have the parents that an earlier one lacks, so what is left goes again for as long as that helps. Then it goes
/// change by change: no source has all that such a batch needs, and the pieces are better than nothing.
fn send_all(
    upload: &mut Upload<'_>,
    mut read: impl FnMut(Take<'_>) -> Result<()>,
) -> Result<BTreeSet<(SpaceId, TreeId)>> {
    read(&mut |space, batch| upload.push(space, batch))?;
    let mut left = upload.finish()?;
    for most_changes in [usize::MAX, 1] {
        while !left.is_empty() {
            let trees = BTreeSet::from_iter(left.values().map(|it| (it.space, it.tree)));
            read(&mut |space, batch| {
                let is_left =
                    |part: &&[Record]| part.iter().any(|record| trees.contains(&(space, record.change.tree())));
                batch.chunks(most_changes).filter(is_left).try_for_each(|part| upload.push(space, part))
            })?;
            let before = std::mem::replace(&mut left, upload.finish()?);
            if left.len() >= before.len() {
                break;
            }
        }
    }
    Ok(left.into_values().map(|it| (it.space, it.tree)).collect())
}
