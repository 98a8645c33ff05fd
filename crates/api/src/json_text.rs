//! An app's JSON inside the API's own, passed on as text.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned, ser};
use serde_json::value::RawValue;

/// `serde_json` passes on no text with a field of this name, so the name is lengthened for as long as it has the text.
const RESERVED: &str = r#""$serde_json::private::RawValue"#;
const MASKED: &str = r#""$serde_json::private::RawValue\u0000"#;

/// The text of a JSON value, with its numbers, spacing, order and nulls.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct JsonText(pub String);

/// Reads a body, whatever the fields in its [`JsonText`]s are called.
pub fn from_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    if text.contains(RESERVED) {
        serde_json::from_str(&text.replace(RESERVED, MASKED))
    } else {
        serde_json::from_str(text)
    }
}

impl<'de> Deserialize<'de> for JsonText {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Ok(Self(Box::<RawValue>::deserialize(input)?.get().replace(MASKED, RESERVED)))
    }
}

impl Serialize for JsonText {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match serde_json::from_str::<&RawValue>(&self.0) {
            Ok(text) => text.serialize(out),
            Err(_) => self.0.parse::<instep_model::Json>().map_err(ser::Error::custom)?.serialize(out),
        }
    }
}
