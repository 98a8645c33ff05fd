//! Taking the copies of the journal in a restore's sources into the cluster's folder.

use anyhow::{Context, Result};
use instep_backup::{Journal, JournalCopy, Scope, Signer};
use instep_model::ClusterMap;
use instep_net::{ClusterFolder, clock_ms, fresh_random, read_key};

use super::{handing, read};
use crate::location::Location;
use crate::operate::retain::date;
use crate::output::{count, note};

/// Returns the damage to the copies, in words.
pub fn merge_copies(folder: &ClusterFolder, map: &ClusterMap, sources: &[Location]) -> Result<Vec<String>> {
    let is_missing = Journal::is_missing(&folder.0, &read(folder)?)? || Journal::is_from_copies(&folder.0)?;
    let (mut copies, mut damage) = (Vec::new(), Vec::new());
    for name in sources {
        let found = JournalCopy::all_on(name.open_to_read()?, map);
        let (sound, damaged) = found.with_context(|| format!("cannot read the copies of the journal in {name}"))?;
        for file in damaged {
            damage.push(format!(
                "{name}: {file} is missing or damaged, so the journal may lack what was revoked or deleted from another \
                 folder. Repeat that by hand before you open the cluster"
            ));
        }
        for JournalCopy { label, .. } in sound.iter().filter(|_| is_missing) {
            note(format_args!("{name} has a copy of a journal as of {}.", date(label.terms.time_ms)));
        }
        copies.extend(sound);
    }
    let key = &read_key(&folder.admin_key())?;
    let signer =
        Signer { folder: &folder.0, key, scope: Scope::AllFiles, time_ms: clock_ms(), spare_id: fresh_random() };
    let added = Journal::merge_copies(signer, map, copies).context("nothing was restored: cannot write the journal")?;
    if added > 0 {
        note(format_args!("The journal has gained {} from the sources' copies.", count(added as u64, "line")));
    }
    handing::make_due(&folder.0, Scope::AllFiles);
    Ok(damage)
}
