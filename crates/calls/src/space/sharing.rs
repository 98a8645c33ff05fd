//! Sharing unsaved writes with colleagues, and countersigning theirs.

use std::collections::BTreeMap;

use instep_model::{ChangeId, Json, TreeId, TypeName, merge_patch, parse_patch};
use instep_replica::{ChangeState, PayloadReader, Proposal};
use serde::Serialize;

use super::Space;
use crate::{Content, Error, Host, Result, Write, Written};

/// The field of a countersignature that has each signed change's id, with its object's.
const FIELD: &str = "countersigns";

/// A change that a countersignature names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Countersigned {
    /// Its object.
    pub object: TreeId,
    /// The change.
    pub change: ChangeId,
    /// What this device knows of it now.
    pub state: ChangeState,
}

impl<H: Host> Space<'_, H> {
    /// A bundle of the device's unsaved writes of these types. The site's box gets them too.
    pub fn share(self, types: &[impl AsRef<str>]) -> Result<Vec<u8>> {
        let types = types.iter().map(|name| TypeName::new(name.as_ref())).collect::<Result<_, _>>()?;
        self.host.update(|access, now| Ok(access.replica.share(self.id, &types, now)?))
    }

    /// Takes in a colleague's bundle, and says how many changes were new.
    pub fn receive(self, bundle: &[u8]) -> Result<u64> {
        self.host.update(|access, now| Ok(access.replica.receive(self.id, bundle, now)?))
    }

    /// What colleagues have shared, of one type or of all.
    pub fn proposals(self, ty: Option<&str>) -> Result<Vec<Proposal>> {
        let ty = ty.map(TypeName::new).transpose()?;
        self.host.update(|access, now| Ok(access.replica.proposals(self.id, ty.as_ref(), now)?))
    }

    /// The payload of one of their changes.
    pub fn proposed_payload(self, change: ChangeId) -> Result<PayloadReader> {
        self.host.update(|access, now| Ok(access.replica.proposed_payload(self.id, change, now)?))
    }

    /// Creates an object with these `fields`, which are a JSON object, that names the changes which were `seen`.
    pub async fn countersign(self, ty: &str, seen: &[(TreeId, ChangeId)], fields: &str) -> Result<Written> {
        let mut value = parse_patch(fields.as_bytes()).map_err(instep_replica::Error::from)?;
        if seen.is_empty() || !value.is_object() || value.get(FIELD).is_some() {
            let needs = format!("a countersignature needs a change to name, and a JSON object with no field `{FIELD}`");
            return Err(Error::Invalid(needs));
        }
        let named = seen.iter().map(|(object, change)| (change.to_string(), Json::String(object.to_string())));
        merge_patch(&mut value, Json::Object(BTreeMap::from([(FIELD.into(), Json::Object(named.collect()))])));
        let write = Write::create(TypeName::new(ty)?, Content::json(&value));
        Ok(self.batch(None, [write]).await?.remove(0))
    }

    /// The changes that a countersignature with this `value` names, and what has become of each.
    pub fn countersigned(self, value: &Json) -> Result<Vec<Countersigned>> {
        let read = |(change, object): (&String, &Json)| Some((object.as_str()?.parse().ok()?, change.parse().ok()?));
        let named = value.get(FIELD).and_then(Json::as_object).and_then(|named| named.iter().map(read).collect());
        let named: Vec<_> = named.filter(|named: &Vec<_>| !named.is_empty()).ok_or_else(|| {
            Error::Invalid(format!("this is no countersignature: its field `{FIELD}` names no changes"))
        })?;
        let change_states =
            self.host.update(|access, now| Ok(access.replica.change_states(self.id, &named, now)?))?;
        Ok(named
            .into_iter()
            .zip(change_states)
            .map(|((object, change), state)| Countersigned { object, change, state })
            .collect())
    }
}
