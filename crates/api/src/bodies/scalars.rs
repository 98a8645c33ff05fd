//! The single values that bodies are made of.

use std::borrow::Cow;

use base64::{Engine, prelude::BASE64_STANDARD};
use instep_device::State;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{self, ObjectBuilder, RefOr, Schema},
};

/// An id or a digest: 32 bytes in lowercase hex.
#[derive(ToSchema)]
#[schema(pattern = "^[0-9a-f]{64}$")]
pub struct Id(pub String);

/// A type's name: 1 to 64 bytes of UTF-8, with no control character and no leading `$`.
#[derive(ToSchema)]
#[schema(pattern = r"^[^$\x00-\x1f\x7f-\x9f][^\x00-\x1f\x7f-\x9f]{0,63}$")]
pub struct Type(pub String);

/// Bytes, in base64 with padding.
#[derive(Debug, Clone, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, format = Byte)]
pub struct Base64(pub Vec<u8>);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let decoded = BASE64_STANDARD.decode(String::deserialize(input)?);
        decoded.map(Self).map_err(|error| de::Error::custom(format_args!("not base64: {error}")))
    }
}

/// Every [`State`].
pub(crate) const STATES: [State; 3] = [State::Present, State::Pending, State::Skipped];

/// Describes a [`State`].
pub(crate) struct StateName;

impl PartialSchema for StateName {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(openapi::Type::String);
        text.description(Some("How much of an object a device has."))
            .enum_values(Some(STATES.map(State::as_str)))
            .into()
    }
}

impl ToSchema for StateName {
    fn name() -> Cow<'static, str> {
        "State".into()
    }
}
