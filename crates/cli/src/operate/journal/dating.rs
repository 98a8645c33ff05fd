//! Asking a space's owners where in their logs a deletion is made.

use instep_model::SpaceId;
use instep_net::Client;
use instep_node::{AdminReply, AdminRequest};
use instep_wire::Position;

use crate::operate::survey::ask_each;

/// The [`logs`](instep_backup::Entry::logs) for a deletion that is made now. An owner that does not answer only leaves less known.
pub async fn logs_of_owners(client: &Client, space: SpaceId) -> Vec<Position> {
    let map = client.map();
    let owners = map.owners(&space).into_iter().filter(|it| !client.avoided.contains(it)).filter_map(|it| map.node(it));
    let mut logs = Vec::new();
    for (_, reply) in ask_each(client, owners, &AdminRequest::LogHistory).await {
        if let Ok(AdminReply::LogHistory(history)) = reply {
            logs.extend(history.extents);
        }
    }
    logs
}
