//! Asking each owner of a space, where the word of one will not do.
//!
//! An owner can log a change and go away before a second has it. That change is saved when the owner returns, whatever has
//! been saved meanwhile. An owner shows its log in order, so one that has passed a barrier has no such change from before.

use std::time::Duration;

use futures_util::future::join_all;
use instep_model::{ClusterMap, Members, NodeInfo, SpaceId};

use super::{Client, ClientError, RETRY_PAUSE, describe_failures, retention::read_states};
use crate::Stopwatch;

/// For how long owners that fail are asked again.
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) fn owners_of(map: &ClusterMap, space: SpaceId) -> Vec<NodeInfo> {
    map.owners(&space).into_iter().filter_map(|index| map.node(index).cloned()).collect()
}

impl Client {
    /// Returns once all three owners have every edit that was saved before the call. From then on, nothing that those edits
    /// forbid can come to be saved. It fails with [`ClientError::OwnerAway`] if one does not answer.
    pub async fn hear_all_owners(&self, space: SpaceId) -> Result<(), ClientError> {
        let waiting = Stopwatch::start();
        loop {
            let absent = self.absent_owners(&self.map(), space).await;
            if absent.is_empty() {
                return Ok(());
            }
            if let Some(earlier) = self.earlier_map()
                && self.absent_owners(&earlier, space).await.is_empty()
            {
                return Ok(());
            }
            if waiting.elapsed() >= PATIENCE {
                return Err(ClientError::OwnerAway(describe_failures(&absent)));
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn absent_owners(&self, map: &ClusterMap, space: SpaceId) -> Vec<(NodeInfo, ClientError)> {
        let ask = async |node: NodeInfo| {
            match read_states(self.session(&node), space, &Members::new(space, map.admin)).await {
                // These too are said only after a barrier. An admin may have revoked its own key.
                Ok(_) | Err(ClientError::NoSuchSpace | ClientError::Deleted(_)) => None,
                Err(error) => Some((node, error)),
            }
        };
        join_all(owners_of(map, space).into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
