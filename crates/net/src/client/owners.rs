//! Asking each owner of a space, where the word of one will not do.
//!
//! An owner can log a change and go away before a second has it. That change is saved when the owner returns, whatever has
//! been saved meanwhile. An owner shows its log in order, so one that has passed a barrier has no such change from before.

use std::time::Duration;

use futures_util::future::join_all;
use instep_model::{ClusterMap, Members, NodeInfo, SpaceId};

use super::{Client, ClientError, RETRY_PAUSE, Session, describe_failures, retention::read_states};
use crate::Stopwatch;

/// For how long owners that fail are asked again.
const PATIENCE: Duration = Duration::from_secs(3);

fn owners_of(map: &ClusterMap, space: SpaceId) -> Vec<NodeInfo> {
    map.owners(&space).into_iter().filter_map(|index| map.node(index).cloned()).collect()
}

impl Client {
    /// The owners of a space, under each map that may be in force.
    pub fn owners(&self, space: SpaceId) -> Vec<NodeInfo> {
        [Some(self.map()), self.earlier_map()].iter().flatten().flat_map(|map| owners_of(map, space)).collect()
    }

    /// Returns once all three owners have every edit that was saved before the call. From then on, nothing that those edits
    /// forbid can come to be saved. It fails with [`ClientError::OwnerAway`] if one does not answer.
    pub async fn hear_all_owners(&self, space: SpaceId) -> Result<(), ClientError> {
        let unknown = &Members::new(space, self.map().admin);
        let pass_barrier = |session| async move {
            match read_states(session, space, unknown).await {
                // These too are said only after a barrier. An admin may have revoked its own key.
                Ok(_) | Err(ClientError::NoSuchSpace | ClientError::Deleted(_)) => Ok(()),
                Err(error) => Err(error),
            }
        };
        self.ask_all_owners(space, pass_barrier).await.map(drop)
    }

    pub(super) async fn ask_all_owners<T, F>(
        &self,
        space: SpaceId,
        ask: impl Fn(Session) -> F,
    ) -> Result<Vec<T>, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let waiting = Stopwatch::start();
        loop {
            let mut first_failure = None;
            for map in [Some(self.map()), self.earlier_map()].into_iter().flatten() {
                let (owners, mut answers, mut absent) = (owners_of(&map, space), Vec::new(), Vec::new());
                let outcomes = join_all(owners.iter().map(|node| ask(self.session(node)))).await;
                for (node, outcome) in owners.into_iter().zip(outcomes) {
                    match outcome {
                        Ok(answer) => answers.push(answer),
                        Err(error) => absent.push((node, error)),
                    }
                }
                if absent.is_empty() {
                    return Ok(answers);
                }
                first_failure.get_or_insert(absent);
            }
            if waiting.elapsed() >= PATIENCE {
                return Err(ClientError::OwnerAway(describe_failures(&first_failure.unwrap_or_default())));
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
