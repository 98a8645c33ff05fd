//! What `cluster restore --until` undoes of the journal.
//!
//! An erasure bears no time, and `cluster repair` may have copied it long after it was made. So only those are undone that
//! the operator names.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use instep_backup::{Entry, Intent, Journal};
use instep_model::{SpaceId, TreeId};
use instep_net::{Client, clock_ms};

use super::restore::label;
use crate::exit::bad_input;
use crate::operate::journal::{self, Membership};
use crate::operate::retain::date;
use crate::output::{count, note};

/// So many objects are named in a message.
const OBJECTS_NAMED: usize = 3;

/// What `--undo-erasure` names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Erasure {
    OfObject(TreeId),
    /// All in the journal's file with this number.
    InFile(u64),
}

impl FromStr for Erasure {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let erasure = text.parse().map(Self::OfObject).or_else(|_| text.parse().map(Self::InFile));
        erasure.ok().context("give an object's whole id, or the number of a file in the journal")
    }
}

/// What a restore to a time undoes.
#[derive(Default)]
pub struct Undoing {
    /// These have to be recorded, or the journal would delete again what the restore brings back.
    pub entries: Vec<Entry>,
    /// The objects whose erasures the operator has named.
    objects: BTreeMap<SpaceId, BTreeSet<TreeId>>,
}

impl Undoing {
    /// The sources may have had an erasure by that time, or no longer have its object.
    pub async fn ensure_objects_are_back(&self, client: &Client) -> Result<()> {
        let mut lacking = Vec::new();
        for (space, objects) in &self.objects {
            lacking.extend(objects - &unerased_among(client, *space, objects).await?);
        }
        ensure!(
            lacking.is_empty(),
            "all was restored but {} of --undo-erasure, such as {}. As of that time the sources have the erasure, or lack the \
             object. Try an earlier time or an older backup, in a new cluster from `instep cluster rebuild --separate`",
            count(lacking.len() as u64, "object"),
            examples(&lacking)
        );
        Ok(())
    }
}

fn examples(objects: &[TreeId]) -> String {
    Vec::from_iter(objects.iter().take(OBJECTS_NAMED).map(ToString::to_string)).join(", ")
}

/// Those of the `objects` that the cluster has, and has not erased.
async fn unerased_among(client: &Client, space: SpaceId, objects: &BTreeSet<TreeId>) -> Result<BTreeSet<TreeId>> {
    if objects.is_empty() {
        return Ok(BTreeSet::new());
    }
    let mut found = client.find_objects(space, objects).await?;
    found.retain(|_, object| !object.is_erased);
    Ok(found.into_keys().collect())
}

/// Has the `journal` in memory go on as after a restore to `until_ms`, and tells what that undoes.
pub async fn suppose(
    client: &Client,
    journal: &mut Journal,
    present: &BTreeMap<SpaceId, Membership>,
    until_ms: u64,
    named: &BTreeSet<Erasure>,
) -> Result<Undoing> {
    let (mut undoing, mut unmatched) = (Undoing::default(), named.clone());
    for (&space, membership) in present {
        let Some(name) = journal.names_of(space).next().map(String::from) else { continue };
        let entry = |intent| Entry::new(space, &name, clock_ms(), intent, Vec::new());
        let later = Vec::from_iter(journal.made_after(space, until_ms).cloned());
        let restored = entry(Intent::RestoredTo { until_ms, keeps_erasures: true });
        let erased_before = journal.erased(space);
        journal.suppose(vec![restored.clone()]);
        undoing.entries.push(restored);

        // A restore takes nothing away, so what an earlier one has brought back into this cluster stays.
        let mut undone = BTreeSet::new();
        if membership.members.name().is_some() {
            undone = unerased_among(client, space, &(&journal.erased(space) - &erased_before)).await?;
        }
        let mut staying = BTreeMap::<_, Vec<_>>::new();
        for (object, file, time_ms) in journal.erasures_of(space) {
            let names = [Erasure::OfObject(object), Erasure::InFile(file)];
            if names.iter().any(|name| named.contains(name)) {
                undone.insert(object);
            } else if time_ms > until_ms && !undone.contains(&object) {
                staying.entry((file, time_ms)).or_default().push(object);
            }
            for name in &names {
                unmatched.remove(name);
            }
        }
        ensure_nothing_is_later(client, space, membership, &later, &undone).await?;
        for Entry { intent, time_ms, .. } in &later {
            let (what, when) = (journal::describe(intent), date(*time_ms));
            note(format_args!("In {name:?} this undoes {what}, which reached the journal at {when}."));
        }
        for ((file, time_ms), objects) in staying {
            let ids = examples(&objects);
            note(format_args!(
                "In {name:?} the erasure of {} stays, such as {ids}. It reached the journal at {}, and may be older. To undo \
                 it, give --undo-erasure {file}, or the objects' ids.",
                count(objects.len() as u64, "object"),
                date(time_ms)
            ));
        }
        if !undone.is_empty() {
            note(format_args!("In {name:?} this undoes the erasure of {}.", count(undone.len() as u64, "object")));
            let kept = entry(Intent::KeepObjects(undone.iter().copied().collect()));
            journal.suppose(vec![kept.clone()]);
            undoing.entries.push(kept);
            undoing.objects.insert(space, undone);
        }
    }
    let lacking = match unmatched.first() {
        None => return Ok(undoing),
        Some(Erasure::OfObject(object)) => format!("of {object}"),
        Some(Erasure::InFile(file)) => format!("in file {file}"),
    };
    Err(bad_input(format!("nothing was restored: for these spaces, the journal has no erasure {lacking}")))
}

/// A restore takes nothing away, so the journal must not forget what the cluster still has.
async fn ensure_nothing_is_later(
    client: &Client,
    space: SpaceId,
    Membership { members, edits }: &Membership,
    later: &[Entry],
    unerased: &BTreeSet<TreeId>,
) -> Result<()> {
    if members.name().is_none() {
        return Ok(());
    }
    let is_in_force = |Entry { intent, changes, .. }: &&Entry| match intent {
        Intent::CutOff { ty, end_ms } => members.has_expired(&ty.in_period(*end_ms)),
        _ => changes.iter().any(|change| edits.contains(change)),
    };
    let mut later = later.iter().find(is_in_force).map(|entry| journal::describe(&entry.intent));
    if later.is_none() && !unerased.is_empty() {
        let erased = client.find_objects(space, unerased).await?.into_iter().find(|(_, object)| object.is_erased);
        later = erased.map(|(object, _)| format!("the erasure of {object}"));
    }
    ensure!(
        later.is_none(),
        bad_input(format!(
            "nothing was restored: {} already has {} from after that time, and a restore takes nothing away; restore into \
             a new cluster from `instep cluster rebuild --separate`",
            label(space, members),
            later.unwrap_or_default()
        ))
    );
    Ok(())
}
