//! Handing the journal to the nodes, from which backups fetch it.
//!
//! Whatever writes the journal says so here, and it is handed over once, when the command ends. So no command can forget it.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use instep_backup::{Handed, JournalFetcher, Place, Scope, Signer};
use instep_net::{Client, ClusterFolder, clock_ms, fresh_random, read_key};

use crate::operate::cluster::admin_client;
use crate::operate::connections::with_connections;
use crate::output::note;

static DUE: Mutex<Option<(PathBuf, Scope)>> = Mutex::new(None);

/// Has the journal in a cluster's `folder` handed over when this command ends, even if it fails.
pub fn make_due(folder: &Path, scope: Scope) {
    let mut due = DUE.lock().unwrap_or_else(PoisonError::into_inner);
    let scope = due.take().map_or(scope, |(_, earlier)| earlier.max(scope));
    *due = Some((folder.into(), scope));
}

/// What the command has done is in force and in the journal, so a failure here is only a warning.
pub async fn hand_over_if_due() {
    let Some((folder, scope)) = DUE.lock().unwrap_or_else(PoisonError::into_inner).take() else { return };
    let why = match hand_over(&ClusterFolder(folder), scope).await {
        Ok(Handed::To(_) | Handed::Needless) => return,
        Ok(Handed::Failed(why)) => why,
        Err(error) => format!("{error:#}"),
    };
    note(format_args!(
        "warning: the nodes have not got the journal, so backups may lack its last entries until the next `instep cluster \
         repair`: {why}"
    ));
}

/// Fetches the nodes' copies into the backup at `place`. The cluster's folder has the journal too, so a failure is only a warning.
pub async fn back_up_journal(folder: &ClusterFolder, client: &Client, place: Place) {
    // The nodes may be new. On a backup's machine the folder is often read-only, and others hand the journal over.
    _ = hand_over(folder, Scope::NewFiles).await;
    let fetching = with_connections(client, move |network| Ok(JournalFetcher::new(place).fetch(network)?));
    if let Some(why) = fetching.await.unwrap_or_else(|error| Some(format!("{error:#}"))) {
        note(format_args!("warning: the backup's copy of the journal may be out of date: {why}"));
    }
}

async fn hand_over(folder: &ClusterFolder, scope: Scope) -> Result<Handed> {
    let (client, key, path) = (admin_client(folder)?, read_key(&folder.admin_key())?, folder.0.clone());
    with_connections(&client, move |network| {
        let signer = Signer { folder: &path, key: &key, scope, time_ms: clock_ms(), spare_id: fresh_random() };
        Ok(instep_backup::hand_over(network, signer)?)
    })
    .await
}
