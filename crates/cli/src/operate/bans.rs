//! Finding the devices that `cluster revoke` has banned, so that a new space can ban them from its start.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::future::select_ok;
use instep_model::{Ban, DeviceId, SpaceId, TypeName};
use instep_net::{Client, ClientError};
use instep_node::{AdminReply, AdminRequest, SpaceStatus};

use super::journal::JournalFolder;
use super::survey::{Depth, Survey, ask};

/// Keeps the greater ban of each device.
pub fn merge(bans: &mut BTreeMap<DeviceId, Ban>, more: impl IntoIterator<Item = (DeviceId, Ban)>) {
    for (device, ban) in more {
        let known = bans.entry(device).or_insert(ban);
        *known = ban.max(*known);
    }
}

/// Gives a `new` space the bans of the journal, and those of another space, which has the ones from other folders too.
pub async fn inherit(client: &Client, journal: &JournalFolder, new: SpaceId) -> Result<()> {
    let mut bans = journal.read()?.bans();
    if let Some(other) = another_space(client, new).await {
        match client.members(other).await {
            Err(ClientError::Deleted(_)) => {}
            members => merge(&mut bans, members.with_context(|| format!("space {other}"))?.bans()),
        }
    }
    Ok(client.copy_bans(new, &bans).await?)
}

/// The owners of the `new` space nearly always have another, and asking only them waits for no dead node.
async fn another_space(client: &Client, new: SpaceId) -> Option<SpaceId> {
    let owners = client.owners(new);
    let answers = owners.iter().map(|owner| Box::pin(ask(client, owner, &AdminRequest::Spaces)));
    if let Ok((AdminReply::Spaces(spaces), _)) = select_ok(answers).await {
        let found = quickest_to_read(spaces.iter(), new);
        if found.is_some() || client.map().nodes.len() == owners.len() && spaces.iter().any(|it| it.serving) {
            return found;
        }
    }
    let survey = Survey::take(client, Depth::Spaces).await;
    quickest_to_read(survey.answers().flat_map(|answer| &answer.spaces), new)
}

/// A space that has yet to be measured is the last choice, since it may be so new that it lacks the bans itself.
fn quickest_to_read<'a>(spaces: impl Iterator<Item = &'a SpaceStatus>, new: SpaceId) -> Option<SpaceId> {
    let others = spaces.filter(|it| it.space != new && it.serving && it.can_save && !it.deleted);
    let bytes = |it: &&SpaceStatus| it.bytes_by_type.get(&TypeName::members()).copied().unwrap_or(u64::MAX);
    others.min_by_key(bytes).map(|it| it.space)
}
