//! The service's rules: whose tokens it takes, and which groups get which rights.

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
    time::Duration,
};

use instep_model::{Grant, Role, TypeName, TypeRights};
use serde::{Deserialize, Deserializer, de::Error as _};

use crate::Error;

/// Grants by the names of their spaces.
pub(crate) type Grants = BTreeMap<String, Grant>;

/// They are parsed from TOML, as `docs/operating/enrolment.md` shows.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    pub(crate) issuer: String,
    pub(crate) audience: String,
    #[serde(default = "default_groups_claim")]
    pub(crate) groups_claim: String,
    #[serde(default, deserialize_with = "duration")]
    pub(crate) lapse_after: Option<Duration>,
    #[serde(default = "default_record_type")]
    pub(crate) record_type: TypeName,
    #[serde(default)]
    pub(crate) record_claims: Vec<String>,
    #[serde(rename = "grant")]
    rows: Vec<Row>,
}

#[derive(Debug, Deserialize)]
#[serde(try_from = "RowText")]
struct Row {
    group: String,
    space: String,
    grant: Grant,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RowText {
    group: String,
    space: String,
    role: Role,
    types: Option<BTreeSet<TypeName>>,
    create_only: Option<BTreeSet<TypeName>>,
    #[serde(default)]
    read: BTreeSet<TypeName>,
}

fn default_groups_claim() -> String {
    "groups".into()
}

fn default_record_type() -> TypeName {
    "sign_in".parse().expect("it is a type's name")
}

fn duration<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    humantime::parse_duration(&String::deserialize(input)?).map(Some).map_err(D::Error::custom)
}

impl TryFrom<RowText> for Row {
    type Error = String;

    fn try_from(RowText { group, space, role, types, create_only, read }: RowText) -> Result<Self, String> {
        let is_limited = types.is_some() || create_only.is_some();
        let rights =
            TypeRights { types: types.unwrap_or_default(), create_only: create_only.unwrap_or_default(), read };
        if role == Role::Admin {
            return Err("no sign-in makes a device an admin".into());
        } else if is_limited && rights.types.is_empty() && rights.create_only.is_empty() {
            return Err("the list of types is empty: leave it out to grant all, or use the role reader".into());
        } else if !rights.types.iter().chain(&rights.create_only).chain(&rights.read).all(TypeName::is_plain) {
            return Err("a type has a reserved name".into());
        }
        let in_fields = |text: String| text.replace("--create-only", "create_only").replace("--", "");
        Ok(Self { group, space, grant: Grant::new(role, rights).map_err(|error| in_fields(error.to_string()))? })
    }
}

impl FromStr for Rules {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let rules: Self = toml::from_str(text).map_err(|error| Error::Rules(error.to_string()))?;
        let in_one_grant = |space: &str| {
            let of_space = rules.rows.iter().filter(|row| row.space == space && row.grant.types().is_some());
            let all = of_space.map(|row| row.grant.clone()).reduce(|all, grant| all.beside(&grant));
            all.as_ref().and_then(Grant::types).is_none_or(TypeRights::fits)
        };
        let problem = if rules.rows.is_empty() {
            "there is no [[grant]]".into()
        } else if rules.lapse_after.is_some_and(|time| time < Duration::from_secs(1)) {
            "lapse_after is too short; leave it out if no device is to lapse".into()
        } else if !rules.record_type.is_plain() {
            "record_type is a reserved name".into()
        } else if let Some(space) = rules.spaces().into_iter().find(|space| !in_one_grant(space)) {
            format!("the names of the types granted in {space:?} may take {} bytes in all", TypeRights::BYTES)
        } else {
            return Ok(rules);
        };
        Err(Error::Rules(problem))
    }
}

impl Rules {
    pub(crate) fn spaces(&self) -> BTreeSet<&str> {
        self.rows.iter().map(|row| &*row.space).collect()
    }

    /// The private types that the service names in a space.
    pub(crate) fn private_types(&self, space: &str) -> BTreeSet<TypeName> {
        let rights = self.rows.iter().filter(|row| row.space == space).filter_map(|row| row.grant.types());
        let recorded = Some(self.record_type.clone()).filter(TypeName::is_private);
        rights.flat_map(TypeRights::private_types).chain(recorded).collect()
    }

    /// All that any of these `groups` may do.
    pub(crate) fn grants(&self, groups: &[&str]) -> Grants {
        let mut grants = Grants::new();
        for Row { space, grant, .. } in self.rows.iter().filter(|row| groups.contains(&&*row.group)) {
            grants.entry(space.clone()).and_modify(|all| *all = all.beside(grant)).or_insert_with(|| grant.clone());
        }
        grants
    }
}
