//! Creating spaces, and reading and editing their membership trees.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use instep_model::limits::{INLINE_PAYLOAD_BYTES, LABEL_BYTES, PARENTS};
use instep_model::{
    Change, ChangeId, DeviceId, Extension, Grant, Heads, InvalidChange, Kind, MemberEdit, Members, Payload, Root,
    Selection, Since, SpaceId, TypeName,
};
use instep_wire::limits::ASKED_MEMBERS;
use instep_wire::{BatchReader, Channel, End, Fetch, Malformed, Record, ToDevice, ToNode};

use super::{Attempts, Client, ClientError, Session};

/// How long one node may take for each step of reading a membership tree.
pub(super) const STEP: Duration = Duration::from_secs(8);
pub(super) const CHANNEL: Channel = 1;
/// Each has its device before it, and some bytes for lengths.
const LABELS_PER_EDIT: usize = INLINE_PAYLOAD_BYTES / (size_of::<DeviceId>() + LABEL_BYTES + 4);

/// What a grant or a revocation has done.
#[derive(Debug)]
pub struct Edited {
    /// Its devices, as they were before.
    pub before: Members,
    /// The edits that have been saved.
    pub changes: Vec<ChangeId>,
}

impl Client {
    /// Creates a space with the cluster's admin key, and returns once that is saved. A repeat changes nothing.
    pub async fn create_space(&self, name: &str) -> Result<SpaceId, ClientError> {
        let space = SpaceId::named(&self.key.id(), name);
        match self.members_among(space, &[]).await {
            Err(ClientError::NoSuchSpace) => self.create_at(name, clock_ms().max(1)).await,
            found => found.map(|_| space),
        }
    }

    /// Creates a space that a restore has lost, so that its revocations can be repeated. Unlike one that
    /// [`Client::create_space`] makes again, it is not closed when a device brings back its earlier members.
    pub async fn create_checked_space(&self, name: &str) -> Result<SpaceId, ClientError> {
        self.create_at(name, Members::CHECKED_CREATION).await
    }

    async fn create_at(&self, name: &str, time_ms: u64) -> Result<SpaceId, ClientError> {
        let space = SpaceId::named(&self.key.id(), name);
        let root = Root::members(space, self.key.id());
        let edit = MemberEdit::Create { name: name.into() };
        let change = self.sign_edit(&root, Heads::one(root.id().as_change()), time_ms, edit)?;
        self.offer(space, &[Record { ty: root.ty, nonce: Some(root.nonce), change }]).await?;
        Ok(space)
    }

    /// Deletes a space for good, with the cluster's admin key. Returns the change that does so, once that is saved.
    /// A repeat changes nothing.
    pub async fn delete_space(&self, space: SpaceId) -> Result<ChangeId, ClientError> {
        match self.extend(space, &Extension::DeleteSpace).await {
            Err(ClientError::Deleted(deletion)) => Ok(deletion.id()),
            outcome => outcome,
        }
    }

    /// The members of a space, with every edit that was saved before the call.
    pub async fn members(&self, space: SpaceId) -> Result<Members, ClientError> {
        Ok(self.members_and_edits(space).await?.0)
    }

    /// [`Client::members`], and the ids of those edits.
    pub async fn members_and_edits(&self, space: SpaceId) -> Result<(Members, BTreeSet<ChangeId>), ClientError> {
        let admin = self.map().admin;
        self.ask_an_owner(space, |session| pull_membership(session, space, admin, |_, _| {})).await
    }

    /// [`Client::members`], and all those edits, each after the ones that it has seen.
    pub async fn members_and_history(&self, space: SpaceId) -> Result<(Members, Vec<Change>), ClientError> {
        let admin = self.map().admin;
        let pull = |session| async move {
            let mut edits = Vec::new();
            let (members, _) = pull_membership(session, space, admin, |_, edit| edits.push(edit.clone())).await?;
            Ok((members, edits))
        };
        self.ask_an_owner(space, pull).await
    }

    /// [`Client::members`], of which only these `devices` are looked at. It takes no longer in a space with many.
    pub async fn members_among(&self, space: SpaceId, devices: &[DeviceId]) -> Result<Members, ClientError> {
        Ok(self.membership(space, devices).await?.0)
    }

    /// Signs [copies](Members::copy) of lost `edits`, applies them to `members`, and returns them once they are saved.
    pub async fn copy_edits(
        &self,
        space: SpaceId,
        members: &mut Members,
        edits: &[&Change],
    ) -> Result<Vec<ChangeId>, ClientError> {
        let (_, heads) = self.membership(space, &[]).await?;
        let (mut parents, mut records) = (Heads::from_iter(heads.iter().copied().take(PARENTS)), Vec::new());
        for edit in edits {
            for (kind, payload) in members.copy(edit) {
                let change = Change::sign(&self.key, members.tree(), parents, clock_ms(), kind, payload)?;
                members.apply(&change);
                parents = Heads::one(change.id());
                records.push(Record { ty: TypeName::members(), nonce: None, change });
            }
        }
        self.offer(space, &records).await?;
        Ok(records.iter().map(|record| record.change.id()).collect())
    }

    /// Gives devices labels of at most [`LABEL_BYTES`], and returns once that is saved.
    pub async fn set_labels(&self, space: SpaceId, labels: &[(DeviceId, String)]) -> Result<(), ClientError> {
        let (_, heads) = self.membership(space, &[]).await?;
        let edits = labels.chunks(LABELS_PER_EDIT).map(|some| Extension::Label(some.to_vec()).payload());
        self.save_edits(space, heads, Kind::Extension, edits.collect()).await.map(drop)
    }

    pub(super) async fn edit(
        &self,
        space: SpaceId,
        members: Members,
        heads: Heads,
        devices: &[DeviceId],
        grant: Option<&Grant>,
    ) -> Result<Edited, ClientError> {
        if grant.and_then(Grant::types).is_some_and(|rights| !rights.fits()) {
            return Err(InvalidChange::TooLarge.into());
        }
        let (kind, edits) = members.payloads(devices, grant);
        Ok(Edited { changes: self.save_edits(space, heads, kind, edits).await?, before: members })
    }

    /// Signs `edits` of the membership tree one on top of the other, and returns their ids once they are saved.
    pub(super) async fn save_edits(
        &self,
        space: SpaceId,
        heads: Heads,
        kind: Kind,
        edits: Vec<Payload>,
    ) -> Result<Vec<ChangeId>, ClientError> {
        let root = Root::members(space, self.map().admin);
        let time_ms = clock_ms();
        let mut parents: Heads = heads.iter().copied().take(PARENTS).collect();
        let mut records = Vec::new();
        for edit in edits {
            let change = Change::sign(&self.key, root.id(), parents, time_ms, kind, edit)?;
            parents = Heads::one(change.id());
            records.push(Record { ty: root.ty.clone(), nonce: None, change });
        }
        self.offer(space, &records).await?;
        Ok(records.iter().map(|record| record.change.id()).collect())
    }

    fn sign_edit(&self, root: &Root, parents: Heads, time_ms: u64, edit: MemberEdit) -> Result<Change, ClientError> {
        Ok(Change::sign(&self.key, root.id(), parents, time_ms, Kind::Opaque, edit.payload())?)
    }

    /// [`Client::members_among`], and the heads of the membership tree.
    pub async fn membership(&self, space: SpaceId, devices: &[DeviceId]) -> Result<(Members, Heads), ClientError> {
        let admin = self.map().admin;
        self.ask_an_owner(space, |session| ask_about(session, Members::new(space, admin), space, devices)).await
    }

    pub(super) async fn ask_an_owner<T, F>(&self, space: SpaceId, ask: impl Fn(Session) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let mut attempts = Attempts::new(self, space);
        loop {
            let node = attempts.node();
            match ask(self.session(&node)).await {
                Ok(answer) => return Ok(answer),
                Err(error) => attempts.failed(node, error).await?,
            }
        }
    }
}

/// What it means that a node has ended a subscription.
pub(super) fn ended(members: &Members, why: End) -> ClientError {
    match why {
        End::NotAMember => ClientError::NoSuchSpace,
        End::Closed => ClientError::Closed,
        End::Deleted(body) => match members.checked_deletion(&body) {
            Some(deletion) => ClientError::Deleted(deletion.into()),
            None => Malformed("a deletion that the cluster's admin has not signed").into(),
        },
        _ => ClientError::Unavailable,
    }
}

/// The time of day, as changes have it.
pub fn clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

pub(super) fn subscribe(session: &mut Session, space: SpaceId) {
    let (selection, cursors, opening) = (Selection::from_iter([]), Vec::new(), Default::default());
    session.send(&ToNode::Subscribe { channel: CHANNEL, space, selection, beat_ms: 60_000, cursors, opening });
}

/// Takes a node's word for the state of `devices`.
async fn ask_about(
    mut session: Session,
    mut members: Members,
    space: SpaceId,
    devices: &[DeviceId],
) -> Result<(Members, Heads), ClientError> {
    subscribe(&mut session, space);
    let mut questions = devices.chunks(ASKED_MEMBERS);
    loop {
        match session.receive_within(STEP).await? {
            ToDevice::Started { .. } => {}
            ToDevice::Ended { why, .. } => return Err(ended(&members, why)),
            ToDevice::Members { members: more, .. } if more.name().is_none() => return Err(ClientError::NoSuchSpace),
            ToDevice::Members { members: more, heads } => {
                members.extend(*more);
                if questions.len() == 0 {
                    return Ok((members, heads));
                }
            }
            _ => continue,
        }
        session.send(&ToNode::Members { channel: CHANNEL, devices: questions.next().unwrap_or_default().to_vec() });
    }
}

/// Reads and checks all edits. It shows each to `watch`, with the members as they are after it.
pub(super) async fn pull_membership(
    mut session: Session,
    space: SpaceId,
    admin: DeviceId,
    mut watch: impl FnMut(&Members, &Change),
) -> Result<(Members, BTreeSet<ChangeId>), ClientError> {
    let (mut members, mut heads) = (Members::new(space, admin), Heads::default());
    let (channel, ty, tree) = (CHANNEL, TypeName::members(), members.tree());
    subscribe(&mut session, space);
    let mut seen = BTreeSet::new();
    let mut rest = None;
    for request in 0.. {
        match session.receive_within(STEP).await? {
            ToDevice::Started { types, .. } if !types.iter().any(|(listed, _)| *listed == ty) => break,
            ToDevice::Started { .. } => {}
            ToDevice::Ended { why, .. } => return Err(ended(&members, why)),
            ToDevice::Later { after_ms, .. } => {
                tokio::time::sleep(STEP.min(Duration::from_millis(after_ms.into()))).await
            }
            ToDevice::Pulled { batch, answered, rest: named, .. } => {
                rest = named;
                for item in BatchReader::new(&batch, space, &ty)? {
                    let Some(change) = item?.open(tree)?.0 else { continue };
                    if change.tree() != tree || !change.is_signed() || !members.ever_allowed(&change.author, &ty) {
                        return Err(Malformed("a membership change that no admin signed").into());
                    }
                    if seen.insert(change.id()) {
                        members.apply(&change);
                        heads.advance(&change);
                        watch(&members, &change);
                    }
                }
                if answered > 0 {
                    return members.name().map(|_| (members.clone(), seen)).ok_or(ClientError::NoSuchSpace);
                }
            }
            _ => continue,
        }
        let what = Fetch::Pull {
            trees: vec![(tree, rest.clone().unwrap_or_else(|| Since::Heads(heads.clone())))],
            urgent: true,
        };
        session.send(&ToNode::Fetch { channel, request, ty: ty.clone(), what });
    }
    Err(ClientError::NoSuchSpace)
}
