//! Finding objects by their ids, and erasing them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use instep_model::{Change, Heads, Kind, Members, Root, Since, SpaceId, TreeId, TypeName};
use instep_wire::limits::PULL_TREES;
use instep_wire::{BatchReader, Fetch, Finding, LookUp, PurgeCursor, Record, ToDevice, ToNode};

use super::members::{CHANNEL, STEP, ended, subscribe};
use super::{Client, ClientError, Session};

/// An object that the cluster has.
#[derive(Debug, Clone)]
pub struct FoundObject {
    /// What its id is the hash of.
    pub root: Root,
    /// Whether it has been erased.
    pub is_erased: bool,
}

impl Client {
    /// Those of these `objects` that were saved before the call.
    pub async fn find_objects(
        &self,
        space: SpaceId,
        objects: &BTreeSet<TreeId>,
    ) -> Result<BTreeMap<TreeId, FoundObject>, ClientError> {
        let members = Members::new(space, self.map().admin);
        let search =
            |session| Search { client: self, session, space, members: &members, found: BTreeMap::new() }.run(objects);
        self.ask_an_owner(space, search).await
    }

    /// All objects whose erasure was saved before the call. That takes one short answer if they are the `expected` ones.
    pub async fn erased_objects(
        &self,
        space: SpaceId,
        expected: &BTreeSet<TreeId>,
    ) -> Result<BTreeSet<TreeId>, ClientError> {
        let members = Members::new(space, self.map().admin);
        self.ask_an_owner(space, |session| list_purges(session, space, &members, expected)).await
    }

    /// Erases the objects with these `roots` for good, with an admin's key, and returns once that is saved. They need not exist yet.
    pub async fn erase(&self, space: SpaceId, roots: &[Root]) -> Result<(), ClientError> {
        let mut purges = Vec::new();
        for root in roots {
            purges.push(Record { ty: root.ty.clone(), nonce: None, change: Change::purge(&self.key, root)? });
        }
        self.offer(space, &purges).await
    }
}

async fn list_purges(
    mut session: Session,
    space: SpaceId,
    members: &Members,
    expected: &BTreeSet<TreeId>,
) -> Result<BTreeSet<TreeId>, ClientError> {
    subscribe(&mut session, space);
    let sum = expected.iter().map(|tree| tree.prefix().0).fold(0, u64::wrapping_add);
    let mut cursor = PurgeCursor { count: expected.len() as u64, sum };
    let mut purged = expected.clone();
    let mut asked = None::<Instant>;
    loop {
        match session.receive_within(STEP).await? {
            ToDevice::Started { .. } => {}
            ToDevice::Ended { why, .. } => return Err(ended(members, why)),
            ToDevice::LookedUp { finding: Finding::Purges { trees, next }, .. } => {
                let has_started_again = next.count == trees.len() as u64;
                if has_started_again {
                    purged.clear();
                }
                if trees.is_empty() {
                    return Ok(purged);
                }
                purged.extend(trees);
                cursor = next;
            }
            ToDevice::LookedUp { .. } => return Err(ClientError::Unavailable),
            // A node drops the look-ups that it has no room for, while its stream goes on.
            _ if asked.is_some_and(|asked| asked.elapsed() > STEP) => return Err(ClientError::Unavailable),
            _ => continue,
        }
        session.send(&ToNode::LookUp { channel: CHANNEL, request: 0, what: LookUp::Purges(cursor) });
        asked = Some(Instant::now());
    }
}

/// An id does not tell its type, so the beginning of its history is asked for in each.
struct Search<'a> {
    client: &'a Client,
    session: Session,
    space: SpaceId,
    members: &'a Members,
    found: BTreeMap<TreeId, FoundObject>,
}

impl Search<'_> {
    async fn run(mut self, objects: &BTreeSet<TreeId>) -> Result<BTreeMap<TreeId, FoundObject>, ClientError> {
        subscribe(&mut self.session, self.space);
        let types = loop {
            if let ToDevice::Started { types, .. } = self.receive().await? {
                break types;
            }
        };
        for (ty, _) in types.iter().filter(|(ty, _)| !ty.is_members()) {
            let sought = Vec::from_iter(objects.iter().copied().filter(|object| !self.found.contains_key(object)));
            let mut rest = &sought[..];
            while let Some(asked) = rest.chunks(PULL_TREES).next() {
                rest = &rest[self.pull(ty, asked).await?..];
            }
        }
        // A node must not get the admin to sign away any others.
        self.found.retain(|object, _| objects.contains(object));
        Ok(self.found)
    }

    async fn receive(&mut self) -> Result<ToDevice, ClientError> {
        match self.session.receive_within(STEP).await? {
            ToDevice::Ended { why, .. } => Err(ended(self.members, why)),
            message => Ok(message),
        }
    }

    /// Says how many of the `asked` trees that has dealt with.
    async fn pull(&mut self, ty: &TypeName, asked: &[TreeId]) -> Result<usize, ClientError> {
        let trees = asked.iter().map(|tree| (*tree, Since::Heads(Heads::default()))).collect();
        let pull =
            ToNode::Fetch { channel: CHANNEL, request: 0, ty: ty.clone(), what: Fetch::Pull { trees, urgent: true } };
        self.session.send(&pull);
        loop {
            match self.receive().await? {
                ToDevice::Later { after_ms, .. } => {
                    tokio::time::sleep(STEP.min(Duration::from_millis(after_ms.into()))).await;
                    // A node puts off the pulls of an expired period for good. One that does not tell is asked again.
                    if self.client.members_among(self.space, &[]).await.is_ok_and(|it| it.has_expired(ty)) {
                        return Ok(asked.len());
                    }
                    self.session.send(&pull);
                }
                ToDevice::Pulled { batch, answered, .. } => {
                    self.take_roots(ty, asked, &batch)?;
                    // A history that is too long for one answer has shown its root all the same.
                    return Ok((answered as usize).clamp(1, asked.len()));
                }
                _ => {}
            }
        }
    }

    fn take_roots(&mut self, ty: &TypeName, asked: &[TreeId], batch: &bytes::Bytes) -> Result<(), ClientError> {
        for item in BatchReader::new(batch, self.space, ty)? {
            let item = item?;
            if let Some(root) = item.root {
                self.found.insert(root.id(), FoundObject { root, is_erased: false });
            } else if item.body().is_some_and(|body| body.kind == Kind::Extension) {
                let first = asked.partition_point(|tree| tree.prefix() < item.tree.prefix());
                let mut trees = asked[first..].iter().take_while(|tree| tree.prefix() == item.tree.prefix());
                let purged = trees.find_map(|tree| item.clone().open(*tree).ok()?.0?.purged_root());
                self.found.extend(purged.map(|root| (root.id(), FoundObject { root, is_erased: true })));
            }
        }
        Ok(())
    }
}
