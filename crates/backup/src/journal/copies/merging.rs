//! Adding to a folder's journal what other folders' copies have, or a later copy of its own.
//!
//! A later entry outranks an earlier one, so an entry is added only if it may outrank what the journal has. No clock decides
//! on a revocation: only a copy that has it can end it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use instep_disk::durable;
use instep_model::{ChangeId, ClusterMap, DeviceId, SpaceId, TypeName};
use instep_node::journal_protocol::{Issuer, Label};

use super::{
    content::{Content, JournalCopy, fingerprint},
    signing::{OwnCopy, Signer, is_overtaken},
};
use crate::journal::{
    ALL_SPACES, Entry, Filed, Intent, Journal,
    files::{FOLDER, remove_file},
    limits::Limits,
};

/// An empty file in the journal, from when it is made of copies alone until the cluster is opened.
const FROM_COPIES: &str = ".from-copies";

/// What a limit says of one device. Merging may take other devices out of its entry.
type LimitName<'a> = (SpaceId, DeviceId, u64, &'a [ChangeId], bool);

fn limit_name(entry: &Entry, device: DeviceId) -> LimitName<'_> {
    (entry.space, device, entry.time_ms, &entry.changes, entry.intent.grant().is_none())
}

/// A journal, with a way to tell which entries of another it has.
struct Side<'a> {
    journal: &'a Journal,
    entries: BTreeSet<u64>,
    limits: BTreeSet<LimitName<'a>>,
}

impl<'a> Side<'a> {
    fn new(journal: &'a Journal) -> Self {
        let mut side = Self { journal, entries: BTreeSet::new(), limits: BTreeSet::new() };
        for Filed { entry, .. } in journal.in_order() {
            side.entries.insert(fingerprint(entry));
            if let Intent::Limit { devices, .. } = &entry.intent {
                side.limits.extend(devices.iter().map(|device| limit_name(entry, *device)));
            }
        }
        side
    }

    fn has(&self, entry: &Entry) -> bool {
        self.entries.contains(&fingerprint(entry))
    }

    fn has_limit(&self, filed: &Filed, device: DeviceId) -> bool {
        self.limits.contains(&limit_name(&filed.entry, device))
    }

    fn last_rules(&self) -> BTreeMap<(SpaceId, &'a TypeName), &'a Entry> {
        let mut rules = BTreeMap::new();
        for Filed { entry, .. } in self.journal.spaces().flat_map(|space| self.journal.retention(space)) {
            if let Intent::Retain { ty, .. } = &entry.intent {
                rules.insert((entry.space, ty), entry);
            }
        }
        rules
    }
}

/// One copy beside the journal that it is merged into.
struct Merge<'a> {
    own: Side<'a>,
    copy: Side<'a>,
    withdrawn: &'a BTreeSet<u64>,
}

impl Merge<'_> {
    /// The copy's entries that are new and that may count, in their order.
    fn additions(&self) -> Vec<Entry> {
        let Self { own, copy, withdrawn } = self;
        let (own_rules, its_rules) = (own.last_rules(), copy.last_rules());
        let (own_cutoffs, its_cutoffs) = (own.journal.last_cutoffs(), copy.journal.last_cutoffs());
        let counts = |entry: &Entry| match &entry.intent {
            Intent::Retain { ty, .. } => match (own_rules.get(&(entry.space, ty)), its_rules.get(&(entry.space, ty))) {
                (Some(last), Some(its)) => !own.has(its) && (copy.has(last) || last.time_ms < its.time_ms),
                (Some(_), None) => false,
                (None, _) => true,
            },
            Intent::CutOff { ty, end_ms } => {
                let of = (entry.space, ty);
                its_cutoffs.get(&of) == Some(end_ms) && own_cutoffs.get(&of) < Some(end_ms)
            }
            Intent::DeleteSpace => !own.journal.deletes(entry.space),
            _ => true,
        };
        let [(settled, reasserted), (settled_by_sign_in, also_reasserted)] =
            [false, true].map(|it| self.own_limits(it));
        let mut additions = Vec::new();
        for filed @ Filed { entry, .. } in copy.journal.in_order() {
            if own.has(entry) || withdrawn.contains(&fingerprint(entry)) || !counts(entry) {
                continue;
            } else if entry.intent.is_limit() && entry.space != ALL_SPACES {
                let settled = if entry.intent.is_by_sign_in() { &settled_by_sign_in } else { &settled };
                let is_new = |device| !own.has_limit(filed, device) && !settled.contains(&(entry.space, device));
                additions.extend(narrowed(entry, is_new));
            } else {
                additions.push(entry.clone());
            }
        }
        additions.extend([reasserted, also_reasserted].concat());
        additions
    }

    /// Finds the journal's limits that the copy lacks, and that outrank its own. Gives the devices for which the copy is
    /// passed over, and the grants that have to follow what it adds.
    fn own_limits(&self, by_sign_in: bool) -> (BTreeSet<(SpaceId, DeviceId)>, Vec<Entry>) {
        let Self { own, copy, .. } = self;
        let (mut settled, mut reasserted) = (BTreeSet::new(), Vec::new());
        for space in copy.journal.spaces() {
            let own_limits = own.journal.limits_set(space, by_sign_in);
            for (device, its) in copy.journal.limits_set(space, by_sign_in) {
                let Some(Limits { revocation, grant, .. }) = own_limits.get(&device) else { continue };
                let is_unknown = |filed: &&Filed| !copy.has_limit(filed, device);
                if revocation.iter().any(is_unknown) {
                    settled.insert((space, device));
                } else if let Some(grant) = grant.filter(is_unknown)
                    && let (None, Some(its_grant)) = (its.revocation, its.grant)
                    && !own.has_limit(its_grant, device)
                    && its_grant.entry.time_ms <= grant.entry.time_ms
                {
                    reasserted.extend(narrowed(&grant.entry, |other| other == device));
                }
            }
        }
        (settled, reasserted)
    }
}

/// A limit for only those of its devices that are `wanted`, if any is.
fn narrowed(limit: &Entry, wanted: impl Fn(DeviceId) -> bool) -> Option<Entry> {
    let mut entry = limit.clone();
    let Intent::Limit { devices, .. } = &mut entry.intent else { return None };
    devices.retain(|device| wanted(*device));
    (!devices.is_empty()).then_some(entry)
}

impl Journal {
    /// Goes on with what a `copy` adds, and returns that.
    pub(in crate::journal) fn merge(&mut self, copy: &Self, withdrawn: &BTreeSet<u64>) -> Vec<Entry> {
        let added = Merge { own: Side::new(self), copy: Side::new(copy), withdrawn }.additions();
        for entry in &added {
            self.suppose(vec![entry.clone()]);
        }
        added
    }

    /// Adds to the journal in the `signer`'s folder what the `copies` have, durably. Returns how many entries that is.
    pub fn merge_copies(signer: Signer<'_>, map: &ClusterMap, mut copies: Vec<JournalCopy>) -> io::Result<usize> {
        if copies.is_empty() {
            return Ok(0);
        }
        let (folder, issuer) = (signer.folder, Issuer::of(map));
        let seen = Vec::from_iter(copies.iter().map(|copy| copy.label.clone()));
        copies.retain(|JournalCopy { label: Label { terms, .. }, .. }| {
            !seen.iter().any(|other| other.terms.folder == terms.folder && other.terms.number > terms.number)
        });
        copies.sort_by_key(|copy| Reverse(copy.label.terms.time_ms));
        let (label, signed) = OwnCopy::peek(folder, issuer)?.unzip();
        let content = Content::read(folder, &signed.unwrap_or_default())?;
        let mut journal = content.journal()?;
        if Self::is_missing(folder, &journal)? {
            durable::make_subfolder(&folder.join(FOLDER))?;
            let mark = folder.join(FOLDER).join(FROM_COPIES);
            durable::keep(durable::draft_of(&mark)?, &mark)?;
        }
        let mut withdrawn = content.withdrawn;
        withdrawn.extend(copies.iter().flat_map(|copy| &copy.content.withdrawn));
        let mut added = Vec::new();
        for copy in &copies {
            added.extend(journal.merge(&copy.content.journal()?, &withdrawn));
        }
        // Entries for all spaces rank by their files, and a cutoff is pruned with its whole file.
        let stands_alone = |it: &Entry| it.space == ALL_SPACES || matches!(it.intent, Intent::CutOff { .. });
        Self::record_files(folder, added.chunk_by(|one, next| !stands_alone(one) && !stands_alone(next)))?;
        // The new nodes of a rebuilt cluster could not tell this folder that it is an old copy.
        if label.is_some_and(|label| is_overtaken(&label, &seen)) {
            OwnCopy::open(folder, issuer)?.begin_again(signer)?;
        }
        Ok(added.len())
    }

    /// Whether the journal in a cluster's `folder` was missing, and has been made of copies. A newer copy may have been deleted.
    pub fn is_from_copies(folder: &Path) -> io::Result<bool> {
        folder.join(FOLDER).join(FROM_COPIES).try_exists()
    }

    /// Call it once the operator has accepted that.
    pub fn accept_copies(folder: &Path) -> io::Result<()> {
        remove_file(&folder.join(FOLDER).join(FROM_COPIES))
    }
}
