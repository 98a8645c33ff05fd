//! Keeping nodes of 0.10.0, which send every type to every member, from serving a space with private types.

use std::time::Duration;

use futures_util::future::join_all;
use instep_model::{Extension, Grant, Members, NodeIndex, NodeInfo, SpaceId, TypeName};
use instep_wire::{Capabilities, ToNode};

use super::{Client, ClientError, retention::read_states};

/// An owner that says nothing for so long is passed over. If it is an old one, it stops serving the space when it is back.
const PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// Has to come before a `grant` that may name private types. From then on no node of 0.10.0 serves the space.
    ///
    /// While an owner runs that release, a grant may name only types that the space has already, so that their readers keep them
    /// through the upgrade. It then gives that owner.
    pub async fn guard_private_types(&self, space: SpaceId, grant: &Grant) -> Result<Option<NodeIndex>, ClientError> {
        let named = grant.types().map(|rights| rights.private_types()).unwrap_or_default();
        if named.is_empty() {
            return Ok(None);
        }
        let old = match self.allow_private_types(space).await {
            Err(ClientError::OldOwner(old)) => old,
            marked => return marked.map(|()| None),
        };
        let unknown = &Members::new(space, self.map().admin);
        let states = self.ask_an_owner(space, |session| read_states(session, space, unknown)).await?;
        let is_in_use = |ty: &TypeName| states.range(ty.periods()).any(|(_, state)| state.trees > 0);
        if named.iter().all(is_in_use) { Ok(Some(old)) } else { Err(ClientError::OldOwner(old)) }
    }

    /// Marks the space, unless an owner runs 0.10.0. No private content is saved in it before that.
    pub async fn allow_private_types(&self, space: SpaceId) -> Result<(), ClientError> {
        let is_old = |node: NodeInfo| async move {
            let mut session = self.session(&node);
            session.send(&ToNode::Mark);
            tokio::time::timeout(PATIENCE, session.receive()).await.ok()?.ok()?;
            (!session.hello()?.capabilities.has(Capabilities::PRIVATE_TYPES)).then_some(node.index)
        };
        match join_all(self.owners(space).into_iter().map(is_old)).await.into_iter().flatten().next() {
            Some(old) => Err(ClientError::OldOwner(old)),
            None => self.extend(space, &Extension::PrivateTypes).await.map(drop),
        }
    }
}
