//! One of the service's spaces: what its members say of some devices, and the changes that a batch of sign-ins makes there.

use std::collections::BTreeSet;

use instep_model::{
    Change, ChangeId, DeviceId, Grant, Heads, Kind, Members, Payload, Role, Root, SecretKey, SpaceId, TreeId, TypeName,
    TypeRights,
    limits::{INLINE_PAYLOAD_BYTES, PARENTS},
};
use instep_net::{Client, ClientError, clock_ms};
use instep_wire::Record;
use serde::Serialize;
use serde_json::Value;

use crate::Error;

/// What the service acts with.
pub(crate) struct Office {
    pub client: Client,
    pub key: SecretKey,
    pub record_type: TypeName,
}

/// The record of who has signed in on which device.
pub(crate) struct SignIn {
    pub time_ms: u64,
    pub token: blake3::Hash,
    patch: Payload,
}

impl SignIn {
    /// `None` if the `record` is too long.
    pub fn new(time_ms: u64, token: blake3::Hash, record: &Value) -> Option<Self> {
        let text = record.to_string();
        (text.len() <= INLINE_PAYLOAD_BYTES).then(|| Self { time_ms, token, patch: Payload::Inline(text.into()) })
    }
}

/// What a device is to have in a space. `None` takes it out, even if it was let in by hand.
pub(crate) type Wish<'a> = (DeviceId, Option<(&'a Grant, &'a SignIn)>);

/// What a device is told of one space.
#[derive(Serialize)]
pub(crate) struct Admission {
    id: SpaceId,
    name: String,
    role: Role,
    /// The next three are there only if its rights go by type.
    #[serde(skip_serializing_if = "Option::is_none")]
    types: Option<BTreeSet<TypeName>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    create_only: Option<BTreeSet<TypeName>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    read: Option<BTreeSet<TypeName>>,
    /// The object that records the sign-in.
    sign_in: TreeId,
}

pub(crate) struct Space {
    pub name: String,
    pub id: SpaceId,
    /// Whether the rules name it no longer. The service then only takes devices out, for as long as it is an admin there.
    is_dropped: bool,
    /// The edits of the members that the service knows, and those that sign-ins and lapses have made, under whichever key.
    known: BTreeSet<ChangeId>,
    own: BTreeSet<ChangeId>,
}

/// The members, as far as they concern some devices.
pub(crate) struct View {
    all: Members,
    own: Members,
    others: Members,
    heads: Heads,
}

/// The devices that can lapse in a space are those of its members that have ever signed in to any.
#[derive(Default)]
pub(crate) struct Census {
    pub members: Vec<DeviceId>,
    pub signed_in: Vec<DeviceId>,
}

impl View {
    pub fn has_named(&self, device: &DeviceId) -> bool {
        self.all.has_named(device)
    }

    pub fn bans(&self, device: &DeviceId) -> bool {
        self.all.is_banned(device)
    }

    /// Whether it is a member now, and somebody else has made it one.
    pub fn has_by_hand(&self, device: &DeviceId) -> bool {
        self.all.role(device).is_some() && self.others.role(device).is_some()
    }

    /// Whether it takes an edit to give it this `grant`. A grant by hand may have replaced the service's.
    fn differs(&self, device: &DeviceId, grant: Option<&Grant>) -> bool {
        let role = self.all.role(device);
        role.is_none_or(can_lapse) && (self.own.grant(device).as_ref() != grant || (grant.is_none() && role.is_some()))
    }

    /// What it has once a sign-in has given it this `grant`.
    fn outcome(&self, device: &DeviceId, grant: &Grant) -> Grant {
        match self.all.role(device).filter(|role| !can_lapse(*role)) {
            Some(role) => Grant::Role(role),
            None => self.others.grant(device).map_or_else(|| grant.clone(), |limit| grant.within(&limit)),
        }
    }

    /// Whether somebody else has revoked or banned it.
    pub fn bars(&self, device: &DeviceId) -> bool {
        self.others.has_named(device) && self.others.role(device).is_none()
    }
}

/// No sign-in makes an admin, so none unmakes one.
fn can_lapse(role: Role) -> bool {
    role != Role::Admin
}

impl Space {
    /// Only one that the rules name has `private_types`.
    pub async fn open(
        office: &Office,
        id: SpaceId,
        name: String,
        private_types: Option<BTreeSet<TypeName>>,
    ) -> Result<(Self, Census), Error> {
        let is_dropped = private_types.is_none();
        let mut space = Self { name, id, is_dropped, known: BTreeSet::new(), own: BTreeSet::new() };
        let (census, is_marked) = space.learn_edits(office).await?;
        if let Some(read) = private_types.filter(|_| !is_marked) {
            let reading = Grant::Types(TypeRights { read, ..TypeRights::default() });
            office.client.guard_private_types(id, &reading).await.map_err(|error| space.failure(office, error))?;
        }
        Ok((space, census))
    }

    pub async fn census(&mut self, office: &Office) -> Result<Census, Error> {
        Ok(self.learn_edits(office).await?.0)
    }

    /// Also says whether the space needs no mark for private types.
    async fn learn_edits(&mut self, office: &Office) -> Result<(Census, bool), Error> {
        let Some((members, edits)) = self.as_admin(office, office.client.members_and_history(self.id).await)? else {
            return Ok((Census::default(), true));
        };
        let (own, signed_in): (Vec<_>, Vec<_>) = Members::by_sign_in(&edits).unzip();
        self.known.extend(edits.iter().map(Change::id));
        self.own.extend(own);
        let is_marked = members.allows_private();
        let members = members.iter().filter(|(_, role)| can_lapse(*role)).map(|(device, _)| device).collect();
        Ok((Census { members, signed_in: signed_in.concat() }, is_marked))
    }

    /// `None` if the service has nothing more to do in the space.
    fn as_admin<T>(
        &self,
        office: &Office,
        found: Result<(Members, T), ClientError>,
    ) -> Result<Option<(Members, T)>, Error> {
        let is_admin = |(members, _): &(Members, T)| members.role(&office.key.id()) == Some(Role::Admin);
        match found.and_then(|found| Some(found).filter(is_admin).ok_or(ClientError::NoSuchSpace)) {
            Err(ClientError::Deleted(_)) => Ok(None),
            Err(ClientError::NoSuchSpace) if self.is_dropped => Ok(None),
            found => found.map(Some).map_err(|error| self.failure(office, error)),
        }
    }

    /// `None` if the space has been deleted, or is the service's no longer.
    pub async fn look(&mut self, office: &Office, devices: &[DeviceId]) -> Result<Option<View>, Error> {
        let found = office.client.membership(self.id, &[devices, &[office.key.id()]].concat()).await;
        let Some((all, heads)) = self.as_admin(office, found)? else { return Ok(None) };
        if !all.stands_on(&self.known) {
            self.learn_edits(office).await?;
        }
        let [own, others] = all.split(&self.own);
        Ok(Some(View { all, own, others, heads }))
    }

    /// Saves the records of the sign-ins, and whatever grants differ. Gives what each admitted device is told.
    pub async fn fulfil(
        &mut self,
        office: &Office,
        view: &View,
        wishes: &[Wish<'_>],
    ) -> Result<Vec<(DeviceId, Admission)>, Error> {
        let saved = async {
            let (mut records, mut admitted) = (Vec::new(), Vec::new());
            for (device, (grant, sign_in)) in wishes.iter().filter_map(|(device, wish)| Some((*device, (*wish)?))) {
                let record = self.record(office, view, sign_in)?;
                admitted.push((device, self.admission(view, device, grant, record.change.tree())));
                records.push(record);
            }
            records.extend(self.edits(office, view, wishes)?);
            while !records.is_empty() {
                match office.client.offer(self.id, &records).await {
                    // The request is a repeat, and its record has been erased or has expired. That must not fail the others.
                    Err(ClientError::Gone(id))
                        if records.iter().any(|it| it.nonce.is_some() && it.change.id() == id) =>
                    {
                        records.retain(|it| it.change.id() != id)
                    }
                    outcome => return outcome.map(|()| admitted),
                }
            }
            Ok(admitted)
        };
        saved.await.map_err(|error| self.failure(office, error))
    }

    /// A repeat of a request makes the same change again.
    fn record(&self, office: &Office, view: &View, sign_in: &SignIn) -> Result<Record, ClientError> {
        let (key, SignIn { time_ms, token, patch }) = (&office.key, sign_in);
        let ty = view.all.retention(&office.record_type).period_for(&office.record_type, *time_ms);
        // Every member sees a root's nonce, and must not learn the token's hash from it.
        let nonce = blake3::hash(token.as_bytes()).as_bytes().as_chunks().0[0];
        let tree = Root { space: self.id, ty: ty.clone(), author: key.id(), nonce }.id();
        let change = Change::sign(key, tree, Heads::one(tree.as_change()), *time_ms, Kind::Patch, patch.clone())?;
        Ok(Record { ty, nonce: Some(nonce), change })
    }

    fn edits(&mut self, office: &Office, view: &View, wishes: &[Wish<'_>]) -> Result<Vec<Record>, ClientError> {
        let mut groups = Vec::<(Option<&Grant>, Vec<DeviceId>)>::new();
        for (device, grant) in wishes.iter().map(|(device, wish)| (*device, wish.map(|(grant, _)| grant))) {
            if view.differs(&device, grant) {
                match groups.iter_mut().find(|(other, _)| *other == grant) {
                    Some((_, devices)) => devices.push(device),
                    None => groups.push((grant, vec![device])),
                }
            }
        }
        let (mut parents, mut records) = (Heads::from_iter(view.heads.iter().copied().take(PARENTS)), Vec::new());
        for (kind, payloads) in groups.iter().map(|(grant, devices)| view.own.payloads_by_sign_in(devices, *grant)) {
            for payload in payloads {
                let change = Change::sign(&office.key, view.all.tree(), parents, clock_ms(), kind, payload)?;
                parents = Heads::one(change.id());
                self.own.insert(change.id());
                self.known.insert(change.id());
                records.push(Record { ty: TypeName::members(), nonce: None, change });
            }
        }
        Ok(records)
    }

    fn admission(&self, view: &View, device: DeviceId, grant: &Grant, sign_in: TreeId) -> Admission {
        let grant = view.outcome(&device, grant);
        let part = |of: fn(&TypeRights) -> &BTreeSet<TypeName>| grant.types().map(of).cloned();
        let (types, create_only, read) = (part(|it| &it.types), part(|it| &it.create_only), part(|it| &it.read));
        let name = view.all.name().unwrap_or(&self.name).into();
        Admission { id: self.id, name, role: grant.role(), types, create_only, read, sign_in }
    }

    fn failure(&self, office: &Office, error: ClientError) -> Error {
        match error {
            ClientError::NoSuchSpace => Error::NoAdmin(self.name.clone(), office.key.id()),
            error => Error::Space(self.name.clone(), error.into()),
        }
    }
}
