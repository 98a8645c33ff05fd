//! The device's saved writes to on-demand types, from when they leave the outbox until a backup has them.
//!
//! Often no other device holds such an object, so a restore would lose it. Nothing reads these copies: their objects are
//! skipped, and they give way as soon as the disk is needed. They go back to the outbox if the cluster loses them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use instep_model::{ChangeId, Heads, NodeIndex, TreeId, TypeName, codec::Reader};
use instep_wire::{BackupNews, PayloadKey, Record};
use serde::{Deserialize, Serialize};

use super::{Local, Seq, encode_record, read_record, reclaim::store_dropped_payload};
use crate::{
    Error, Result,
    core::{Core, Purpose},
    meta::{self, Table, undamaged},
};

/// The oldest of a space go once all have more bytes of records than this, or more in all.
const RECORD_BYTES: u64 = 16 << 20;
const MOST_BYTES: u64 = 8 << 30;
/// How many one commit lets go.
const SLICE: usize = 256;

/// Says that any later run of the backup than this has a write.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Date {
    run_ms: u64,
    /// The node that has said so, unless a second has too. One may have missed a run that the others know of.
    only_by: Option<NodeIndex>,
}

impl Date {
    fn by((node, BackupNews { runs, .. }): (NodeIndex, BackupNews)) -> Self {
        Self { run_ms: runs.begun_ms, only_by: Some(node) }
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    era: u64,
    date: Option<Date>,
    record: Bytes,
}

/// What the last verdict with news of the backups has shown, for later openings.
#[derive(Serialize, Deserialize)]
struct StoredNews {
    told: (NodeIndex, BackupNews),
    /// A run of that era has the writes of that era up to this one.
    last_backed_up: Option<ChangeId>,
}

#[derive(Debug)]
struct Kept {
    id: ChangeId,
    parents: Heads,
    tree: TreeId,
    ty: TypeName,
    large: Option<PayloadKey>,
    bytes: u64,
    /// The era in which the cluster had it. A run of another era may lack it.
    era: u64,
    /// `None` until a node has named a run.
    date: Option<Date>,
    /// Whether an earlier opening has heard that a run of its era has it.
    was_backed_up: bool,
    /// An era in which a node has been asked about it, and whether that has it.
    found: Option<(u64, bool)>,
}

impl Kept {
    fn is_in_doubt(&self, era: u64) -> bool {
        self.era != era && self.found != Some((era, true))
    }
}

#[derive(Debug, Default)]
pub(super) struct Backstop {
    is_backed_up: bool,
    /// What came with the last verdict.
    runs: Option<(NodeIndex, BackupNews)>,
    /// The era and the last complete run in the [`StoredNews`].
    stored_run: Option<(u64, u64)>,
    /// By number, so parents first.
    kept: BTreeMap<u64, Kept>,
    by_tree: BTreeSet<(TreeId, u64)>,
    by_type: BTreeMap<TypeName, BTreeSet<u64>>,
    by_era: BTreeSet<(u64, u64)>,
    /// The era and the last complete run when those of other eras were last looked for in the cluster.
    looked_for: Option<(u64, u64)>,
    record_bytes: u64,
    payload_bytes: u64,
}

/// The writes that a stopped device keeps of a space. Damaged ones are left out.
pub(super) fn records(store: &instep_store::device::Store, space: instep_model::SpaceId) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in Table::Backstop.scan(store, space) {
        let stored = meta::decode::<Stored>(&entry?.1).ok();
        records.extend(stored.and_then(|stored| super::decode_record(&stored.record, space).ok()));
    }
    Ok(records)
}

impl Backstop {
    pub fn payloads(&self) -> impl Iterator<Item = &PayloadKey> {
        self.kept.values().filter_map(|kept| kept.large.as_ref())
    }

    pub fn has_payload(&self, key: &PayloadKey) -> bool {
        self.of_tree(key.tree).any(|number| self.kept[&number].large.as_ref() == Some(key))
    }

    fn of_tree(&self, tree: TreeId) -> impl Iterator<Item = u64> {
        self.by_tree.range((tree, 0)..=(tree, u64::MAX)).map(|(_, number)| *number)
    }

    /// What came with the last verdict, unless its node was in another `era`.
    fn runs_of(&self, era: u64) -> Option<(NodeIndex, BackupNews)> {
        self.runs.filter(|(_, news)| news.era == era)
    }

    /// The first of those that a run of this `era` has.
    fn backed_up(&self, era: u64) -> impl Iterator<Item = u64> {
        let completed_ms = self.runs_of(era).map_or(0, |(_, news)| news.runs.completed_ms);
        let numbers = self.by_era.range((era, 0)..=(era, u64::MAX)).map(|(_, number)| *number);
        numbers.take_while(move |number| {
            let kept = &self.kept[number];
            kept.was_backed_up || kept.date.is_some_and(|date| date.run_ms < completed_ms)
        })
    }

    /// Old news dates no write, since it may be from before that was saved.
    fn recall(&mut self, StoredNews { told: told @ (_, news), last_backed_up }: StoredNews) {
        self.stored_run = Some((news.era, news.runs.completed_ms));
        self.confirm_dates(Date::by(told));
        let of_that_era = self.kept.values_mut().rev().filter(|kept| kept.era == news.era);
        for kept in of_that_era.skip_while(|kept| Some(kept.id) != last_backed_up) {
            kept.was_backed_up = true;
        }
    }

    /// Adds a second node's word to the dates that only one has given.
    fn confirm_dates(&mut self, today: Date) {
        let dates = self.kept.values_mut().filter_map(|kept| kept.date.as_mut());
        for date in dates.filter(|date| date.only_by.is_some() && date.only_by != today.only_by) {
            *date = Date { run_ms: date.run_ms.max(today.run_ms), only_by: None };
        }
    }

    fn insert(&mut self, number: u64, stored: &Stored, record: &Record, large: Option<PayloadKey>) {
        let (id, tree, bytes) = (record.change.id(), record.change.tree(), stored.record.len() as u64);
        self.by_tree.insert((tree, number));
        self.by_type.entry(record.ty.clone()).or_default().insert(number);
        self.record_bytes += bytes;
        self.payload_bytes += large.as_ref().map_or(0, |key| key.len);
        let Stored { era, date, .. } = *stored;
        self.by_era.insert((era, number));
        self.kept.insert(
            number,
            Kept {
                id,
                parents: record.change.parents.clone(),
                tree,
                ty: record.ty.clone(),
                large,
                bytes,
                era,
                date,
                was_backed_up: false,
                found: None,
            },
        );
    }

    fn remove(&mut self, number: u64) -> Option<Kept> {
        let kept = self.kept.remove(&number)?;
        self.by_tree.remove(&(kept.tree, number));
        self.by_era.remove(&(kept.era, number));
        if self.by_type.get_mut(&kept.ty).is_some_and(|numbers| numbers.remove(&number) && numbers.is_empty()) {
            self.by_type.remove(&kept.ty);
        }
        self.record_bytes -= kept.bytes;
        self.payload_bytes -= kept.large.as_ref().map_or(0, |key| key.len);
        Some(kept)
    }
}

fn has_room(core: &Core) -> bool {
    !core.room.is_tight() && core.room.bulk_bytes() > 0
}

impl Local {
    pub(super) fn load_backstop(&mut self, core: &Core) -> Result<()> {
        let stored = undamaged(Table::BackedUp.get(&core.store, self.id, &[]))?;
        self.backstop = Backstop { is_backed_up: stored.is_some(), ..Backstop::default() };
        for entry in Table::Backstop.scan(&core.store, self.id) {
            let (name, value) = entry?;
            if let (Ok(name), Ok((stored, record))) = (name.try_into(), self.decode_kept(&value)) {
                self.backstop.insert(u64::from_be_bytes(name), &stored, &record, record.large_payload(self.id));
            }
        }
        // Earlier releases stored no value.
        if let Some(news) = stored.and_then(|value| meta::decode(&value).ok()) {
            self.backstop.recall(news);
        }
        Ok(())
    }

    fn decode_kept(&self, value: &[u8]) -> Result<(Stored, Record)> {
        let stored: Stored = meta::decode(value)?;
        let record = Record::decode(&mut Reader::sharing(&stored.record), self.id).map_err(|_| Error::Damaged)?;
        Ok((stored, record))
    }

    /// The kept writes that can be read, with their numbers, from the number `from` on.
    pub(super) fn kept_records(&self, core: &Core, from: u64) -> impl Iterator<Item = Result<(u64, Record)>> {
        let decode = |(name, value): (Vec<u8>, Vec<u8>)| {
            Some((u64::from_be_bytes(name.try_into().ok()?), self.decode_kept(&value).ok()?.1))
        };
        let entries = Table::Backstop.scan_from(&core.store, self.id, &from.to_be_bytes());
        entries.filter_map(move |entry| entry.map(decode).transpose())
    }

    /// Takes in what a node has said of the backups, with its verdict that changes are saved.
    pub fn hear_of_backups(&mut self, core: &mut Core, runs: Option<(NodeIndex, BackupNews)>) -> Result<()> {
        let backstop = &mut self.backstop;
        let last_node = std::mem::replace(&mut backstop.runs, runs).map(|(node, _)| node);
        let Some(told @ (_, news)) = runs else { return Ok(()) };
        let today = Date::by(told);
        for kept in backstop.kept.values_mut().rev().take_while(|kept| kept.date.is_none()) {
            kept.date = Some(today);
        }
        if last_node != today.only_by {
            backstop.confirm_dates(today);
        }
        let last_run = Some((news.era, news.runs.completed_ms));
        let is_news = backstop.stored_run != last_run;
        let is_worth_storing = !backstop.is_backed_up || is_news && !backstop.kept.is_empty();
        if !is_worth_storing || !has_room(core) {
            return Ok(());
        }
        backstop.is_backed_up = true;
        backstop.stored_run = last_run;
        let last_backed_up = backstop.backed_up(news.era).last().map(|number| backstop.kept[&number].id);
        Table::BackedUp.put(&mut core.store, self.id, &[], &StoredNews { told, last_backed_up })
    }

    /// Whether a large payload is kept although a run has it, or is about to be removed.
    pub fn has_backed_up_payloads(&self, core: &Core) -> bool {
        let mut backed_up = self.backstop.backed_up(core.config.map.era());
        backed_up.any(|number| self.backstop.kept[&number].large.is_some())
            || self.backstop.is_backed_up && self.reclaim.has_payloads()
    }

    /// Leaves those of earlier eras to the next run, if the restored cluster has them. Call it after [`Local::hear_of_backups`],
    /// and only if all digests have matched in this era.
    pub fn find_kept_in_new_era(&mut self, core: &Core) -> Result<()> {
        let (backstop, era) = (&mut self.backstop, core.config.map.era());
        let Some(told @ (_, BackupNews { runs, .. })) = backstop.runs_of(era) else { return Ok(()) };
        if backstop.looked_for.replace((era, runs.completed_ms)) == Some((era, runs.completed_ms)) {
            return Ok(());
        }
        let earlier = Vec::from_iter(backstop.by_era.range(..(era, 0)).copied());
        // A head shows that the cluster has it and its ancestors. Other heads may be from before a write as well as from after it.
        let mut ancestors = BTreeSet::new();
        for (its_era, number) in earlier.into_iter().rev() {
            let kept = backstop.kept.get_mut(&number).expect("it is listed by its era");
            let stub = || undamaged(core.store.stub(self.id, &kept.ty, kept.tree)).map(Option::flatten);
            if !kept.is_in_doubt(era)
                || ancestors.contains(&kept.id)
                || stub()?.is_some_and(|stub| stub.known.has(&kept.id))
            {
                ancestors.extend(kept.parents.iter().copied());
                kept.era = era;
                kept.was_backed_up = false;
                kept.date = Some(Date::by(told));
                backstop.by_era.remove(&(its_era, number));
                backstop.by_era.insert((era, number));
            }
        }
        Ok(())
    }

    /// Whether a type has kept writes, and any write is from before a restore.
    pub fn keeps_any_of_earlier_eras(&self, core: &Core, ty: &TypeName) -> bool {
        let Backstop { by_era, by_type, .. } = &self.backstop;
        by_era.first().is_some_and(|(era, _)| *era < core.config.map.era()) && by_type.contains_key(ty)
    }

    /// The first tree from this one on that has kept writes.
    pub fn next_kept_tree(&self, first: TreeId) -> Option<TreeId> {
        self.backstop.by_tree.range((first, 0)..).next().map(|(tree, _)| *tree)
    }

    /// Those of a tree that are from before a restore, and that the cluster is not known to have. Each comes with its parents.
    pub fn kept_in_doubt(&self, core: &Core, tree: TreeId) -> impl Iterator<Item = (ChangeId, &Heads)> {
        let (all, era) =
            (self.backstop.of_tree(tree).map(|number| &self.backstop.kept[&number]), core.config.map.era());
        all.filter(move |kept| kept.is_in_doubt(era)).map(|kept| (kept.id, &kept.parents))
    }

    /// Takes in whether a tree's next heads cover some of those. They cover the parents of each.
    pub fn note_kept(&mut self, core: &Core, tree: TreeId, findings: &BTreeMap<ChangeId, bool>) {
        for number in Vec::from_iter(self.backstop.of_tree(tree)) {
            let kept = self.backstop.kept.get_mut(&number).expect("it is listed by its tree");
            if kept.is_in_doubt(core.config.map.era()) {
                kept.found = findings.get(&kept.id).map(|is_covered| (core.config.map.era(), *is_covered));
            }
        }
    }

    /// Keeps a queued change that is about to leave as saved, if it is such a write.
    pub(super) fn keep_until_backed_up(&mut self, core: &mut Core, ty: &TypeName, seq: Seq) -> Result<()> {
        let (backstop, queued) = (&mut self.backstop, &self.outbox.changes[&seq]);
        let is_purge = || queued.id == queued.tree.erased_head();
        if !backstop.is_backed_up || !self.trees.is_on_demand(ty) || queued.is_fetched || is_purge() || !has_room(core)
        {
            return Ok(());
        }
        let record = read_record(&core.store, self.id, seq)?;
        // Those without a run stay the last, where the next verdict finds them.
        let follows_dated = backstop.kept.last_key_value().is_none_or(|(_, last)| last.date.is_some());
        let era = core.config.map.era();
        let date = backstop.runs_of(era).filter(|_| follows_dated && !self.outbox.unsaved.contains(&seq)).map(Date::by);
        let stored = Stored { era, date, record: encode_record(&record).into() };
        let number = backstop.kept.last_key_value().map_or(0, |(last, _)| last + 1);
        backstop.insert(number, &stored, &record, record.large_payload(self.id));
        Table::Backstop.put(&mut core.store, self.id, &number.to_be_bytes(), &stored)
    }

    /// Follows a tree's `known` heads, which are empty if the cluster lacks it.
    pub(super) fn review_kept(&mut self, core: &mut Core, tree: TreeId, known: &Heads) -> Result<()> {
        let numbers = Vec::from_iter(self.backstop.of_tree(tree));
        let Some(last) = numbers.last().map(|number| &self.backstop.kept[number]) else { return Ok(()) };
        let ty = last.ty.clone();
        if known.has_purge_of(tree) {
            core.store.wipe_outbox();
            self.trees.erase_payloads(core, &ty, tree)?;
        } else {
            // Other heads may cover a write, which would then show as a head beside its own descendant.
            let era = core.config.map.era();
            let is_lost = |kept: &Kept| {
                let is_uncovered = || kept.found == Some((era, false)) || kept.parents.iter().any(|it| known.has(it));
                known.is_empty() || kept.era != era && is_uncovered()
            };
            let first_lost = numbers.iter().position(|number| is_lost(&self.backstop.kept[number]));
            let Some(first_lost) = first_lost else { return Ok(()) };
            let stub = || undamaged(core.store.stub(self.id, &ty, tree)).map(Option::flatten);
            // Held content is rescued, and that leads here again.
            if self.is_dead(&ty) || stub()?.is_some_and(|stub| stub.held.last.is_some()) {
                return Ok(());
            }
            self.offer_kept_again(core, &ty, &numbers[first_lost..])?;
        }
        self.remove_kept(core, &numbers)?;
        self.forget_kept(&numbers);
        Ok(())
    }

    fn offer_kept_again(&mut self, core: &mut Core, ty: &TypeName, numbers: &[u64]) -> Result<()> {
        let (mut records, mut ids) = (Vec::new(), BTreeSet::new());
        for number in numbers {
            let id = self.backstop.kept[number].id;
            if ids.insert(id) && self.outbox.find(&id).is_none() && !self.refused.changes.contains_key(&id) {
                let value = Table::Backstop.get(&core.store, self.id, &number.to_be_bytes());
                records.extend(undamaged(value.and_then(|it| self.decode_kept(&it)))?.map(|(_, record)| record));
            }
        }
        self.queue_lost(core, ty, &records)
    }

    fn is_dead(&self, ty: &TypeName) -> bool {
        self.trees.members().is_deleted() || self.trees.has_expired(ty)
    }

    /// Lets a slice go of those that are dead, backed up, narrowed away or in the way. Nothing may be uncommitted.
    ///
    /// A cluster can lose all and stay in its era. So a run counts only while the index `has_matched` that of a node.
    pub(super) fn release_kept(&mut self, core: &mut Core, has_matched: bool) {
        if self.backstop.kept.is_empty() || self.must_reload || core.is_backlogged() {
            return;
        }
        let is_unwanted = |ty| self.is_dead(ty) || !self.trees.is_on_demand(ty) && !self.trees.selects(ty);
        let unwanted = self.backstop.by_type.iter().filter(|(ty, _)| is_unwanted(ty)).flat_map(|(_, numbers)| numbers);
        let mut numbers = Vec::from_iter(unwanted.copied().take(SLICE));
        let has_dead = numbers.iter().any(|number| self.is_dead(&self.backstop.kept[number].ty));
        if has_matched {
            numbers.extend(self.backstop.backed_up(core.config.map.era()).take(SLICE));
        }
        let Backstop { ref kept, mut record_bytes, mut payload_bytes, .. } = self.backstop;
        let most_bytes = self.room_for_kept(core, record_bytes + payload_bytes).min(MOST_BYTES);
        for (number, kept) in kept.iter().take(if numbers.is_empty() { SLICE } else { 0 }) {
            if record_bytes <= RECORD_BYTES && record_bytes + payload_bytes <= most_bytes {
                break;
            }
            record_bytes -= kept.bytes;
            payload_bytes -= kept.large.as_ref().map_or(0, |key| key.len);
            numbers.push(*number);
        }
        let remove = |core: &mut Core| {
            core.txn.set_purpose(Purpose::Clearing);
            if has_dead {
                core.store.wipe_outbox();
            }
            self.remove_kept(core, &numbers)
        };
        // If the disk fails, a later turn tries again.
        if !numbers.is_empty() && core.transact(remove).is_ok() {
            self.forget_kept(&numbers);
            core.clock.again();
        }
    }

    fn room_for_kept(&self, core: &mut Core, taken_bytes: u64) -> u64 {
        if core.fetcher.lacks_room() {
            return 0;
        }
        // What has just been let go must show as free first.
        if core.room.allowance_for_extras(taken_bytes) >= taken_bytes || self.reclaim.has_payloads() {
            return u64::MAX;
        }
        core.room.look(core.clock.now);
        core.room.allowance_for_extras(taken_bytes)
    }

    fn remove_kept(&self, core: &mut Core, numbers: &[u64]) -> Result<()> {
        for number in numbers {
            let Kept { ty, large, .. } = &self.backstop.kept[number];
            core.store.note_strays(self.id, ty);
            store_dropped_payload(&mut core.store, large.as_ref())?;
            Table::Backstop.remove(&mut core.store, self.id, &number.to_be_bytes())?;
        }
        Ok(())
    }

    fn forget_kept(&mut self, numbers: &[u64]) {
        for number in numbers {
            self.reclaim.note_payload(self.backstop.remove(*number).and_then(|kept| kept.large).as_ref());
        }
    }
}
