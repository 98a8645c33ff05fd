//! Finding damage in a backup: all of it on request, and a share of it in each run.

use std::collections::BTreeSet;

use instep_node::{Shelf, backup_protocol::Block, journal_protocol::Issuer};
use instep_wire::{Offered, PayloadKey};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Archive,
    catalog::Pack,
    decode,
    pack::{self, PackReader},
    reading::Flaw,
};
use crate::{Error, Result, storage::side_by_side};

/// The runs of so long a time read all of the backup between them.
const SCRUB_PERIOD_MS: u64 = 7 * 24 * 60 * 60 * 1000;

const BEYOND_REPAIR: &str = "and no run can replace it: it is from before a restore, and the cluster may lack its changes. Back up \
                             to a new folder, and keep this one for what is left of that time";

/// Each pack has its own moment in the period, so nothing needs to record when it was last read.
fn is_turn_of(pack: &Pack, last_run_ms: u64, now_ms: u64) -> bool {
    let lead_ms = xxh3_64(&pack.number.to_le_bytes()) % SCRUB_PERIOD_MS;
    (last_run_ms + lead_ms) / SCRUB_PERIOD_MS < (now_ms + lead_ms) / SCRUB_PERIOD_MS
}

/// How closely payloads are checked.
#[derive(Clone, Copy)]
enum Depth {
    AllBytes,
    /// A bucket checks its own bytes, and charges for each that is read.
    Lengths,
}

fn describe(key: &PayloadKey) -> String {
    format!("a payload of object {} is missing or damaged", key.tree)
}

impl Archive {
    /// Reads every change and payload, and shows `see` the batches of each block. Returns what is wrong, in words.
    pub fn verify(&self, see: impl FnMut(&Offered)) -> Result<Vec<String>> {
        let (flaws, payloads) = self.check(&self.catalog.packs, Depth::AllBytes, see)?;
        let mut problems = Vec::from_iter(payloads.iter().map(describe));
        for flaw in flaws {
            if flaw.is_damage() && flaw.pack.run.era != self.catalog.run.era {
                problems.push(format!("{flaw}, {BEYOND_REPAIR}"));
            } else {
                problems.push(flaw.to_string());
            }
        }
        for pack in &self.catalog.packs {
            match self.spare_blocks(pack) {
                Err(error @ Error::Bucket(_)) => return Err(error),
                outcome => problems.extend(outcome.err().map(|error| error.to_string())),
            }
        }
        // A first run may have been killed between the two copies.
        if self.catalog.run.number > 0 {
            problems.extend(self.unsound_catalogs()?.iter().map(|path| format!("{path} is missing or damaged")));
        }
        let journals = Shelf::among(self.place.0.clone(), Issuer { admin: self.catalog.admin, fork: None });
        for path in journals.lost_pieces()? {
            problems.push(format!(
                "{path} is missing or damaged. If no run replaces that copy of the journal, remove its files"
            ));
        }
        problems.dedup();
        Ok(problems)
    }

    /// Returns the flaws of these packs, and those of their payloads that should be sound and are not.
    fn check<'a>(
        &self,
        packs: impl IntoIterator<Item = &'a Pack>,
        depth: Depth,
        mut see: impl FnMut(&Offered),
    ) -> Result<(Vec<Flaw>, BTreeSet<PayloadKey>)> {
        // Pruning removes payloads before their changes, and may have been killed in between.
        let given_up = self.dead_under(|it| it.time_ms <= self.catalog.undoable_from_ms);
        let mut unsound = BTreeSet::new();
        let check = |block: Block| {
            let offered = decode(&block)?;
            see(&offered);
            let keys = offered.records.iter().filter_map(|record| record.large_payload(block.space));
            let keys =
                Vec::from_iter(keys.filter(|key| !self.catalog.lacking.contains(key) && !given_up.has_payload(key)));
            let payloads = &*self.payloads;
            let verdicts = side_by_side(payloads.at_once(), &keys, |key| match depth {
                Depth::AllBytes => payloads.is_sound(key),
                Depth::Lengths => payloads.has(key),
            })?;
            unsound.extend(keys.into_iter().zip(verdicts).filter(|(_, is_sound)| !is_sound).map(|(key, _)| key));
            Ok(())
        };
        let flaws = self.read(packs, |_, _| true, check)?;
        Ok((flaws, unsound))
    }

    /// [`Self::scrub`] for the packs whose turn has come between the run before and this one.
    pub(crate) fn scrub_share(&mut self, last_run_ms: u64) -> Result<Vec<String>> {
        let now_ms = self.catalog.run.time_ms;
        let depth = if self.payloads.needs_scrubbing() { Depth::AllBytes } else { Depth::Lengths };
        self.scrub(depth, |pack| is_turn_of(pack, last_run_ms, now_ms))
    }

    /// [`Self::scrub`] for all of the backup.
    pub(crate) fn scrub_all(&mut self) -> Result<Vec<String>> {
        self.scrub(Depth::AllBytes, |_| true)
    }

    /// Reads the chosen packs with their payloads, and notes durably that whatever is not sound has to be taken again.
    /// Returns that, in words.
    fn scrub(&mut self, depth: Depth, is_chosen: impl Fn(&Pack) -> bool) -> Result<Vec<String>> {
        let due = self.catalog.packs.iter().filter(|pack| is_chosen(pack));
        let (flaws, payloads) = self.check(due, depth, |_| ())?;
        let mut found = Vec::from_iter(flaws.iter().map(Flaw::to_string).chain(payloads.iter().map(describe)));
        found.dedup();
        self.catalog.lost_payloads.extend(payloads.iter().cloned());
        self.catalog.lacking.extend(payloads);
        for Flaw { pack, space, .. } in flaws {
            match space {
                Some(space) => self.catalog.take_again(space, &pack),
                None => _ = self.catalog.note_lost_pack(pack.number),
            }
        }
        if !found.is_empty() {
            self.commit()?;
        }
        Ok(found)
    }

    /// Returns the paths of the packs that are newly gone or cut short. If there are any, every space begins afresh.
    pub(crate) fn find_lost_packs(&mut self) -> Result<Vec<String>> {
        let packs = &self.catalog.packs;
        let lengths = self.place.lengths(&Vec::from_iter(packs.iter().map(|pack| pack::path(pack.number))))?;
        let short = packs.iter().zip(lengths).filter(|(pack, len)| len.is_none_or(|len| len < pack.index.end()));
        let mut lost = Vec::from_iter(short.map(|(pack, _)| pack.number));
        lost.retain(|number| self.catalog.note_lost_pack(*number));
        Ok(lost.into_iter().map(pack::path).collect())
    }

    pub(super) fn has_lost_its_list(&self, pack: &Pack) -> bool {
        matches!(PackReader::open(&*self.place, pack), Err(Error::Damaged(_)))
    }

    /// Until it is made up for, a lost pack stays listed, so that `verify` and a restore report it.
    pub(crate) fn forget_packs_taken_again(&mut self) {
        let is_taken_again = |pack: &Pack| self.catalog.lost_packs.get(&pack.number).is_some_and(BTreeSet::is_empty);
        let mut packs = self.catalog.packs.clone();
        packs.retain(|pack| !(is_taken_again(pack) && self.has_lost_its_list(pack)));
        if packs.len() < self.catalog.packs.len() {
            self.catalog.packs = packs;
            self.catalog.give_up_times_before(self.latest_ms());
        }
        self.catalog.lost_packs.retain(|_, spaces| !spaces.is_empty());
    }
}
