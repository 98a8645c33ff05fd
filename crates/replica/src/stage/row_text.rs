//! A first put keeps its row's text, so that an export can give that back.
//!
//! A null in a row counts as absent, but in a patch it would remove the field of another first put. So the patch has such a
//! field as `$null:HASH:FIELD`. The hash is that of the row, so no other row has that name by chance, whatever its own are.

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

const NULL_MARK: &str = "$null:";
const HASH_DIGITS: usize = 12;
const PREFIX_BYTES: usize = NULL_MARK.len() + HASH_DIGITS + 1;

/// The patch of a first put of the row `text`.
pub(super) fn patch_of_row(text: &[u8]) -> Vec<u8> {
    let prefix = format!("{NULL_MARK}{}:", &blake3::hash(text).to_hex()[..HASH_DIGITS]);
    split_at_null_names(text).join(prefix.as_bytes())
}

/// The text of the row that a first put with this `patch` was given.
pub fn row_of_first_put(patch: &[u8]) -> Vec<u8> {
    let mut row = Vec::with_capacity(patch.len());
    for part in split_at_null_names(patch.trim_ascii_end()) {
        row.extend(part.split_at_checked(PREFIX_BYTES).filter(|(start, _)| is_prefix(start)).map_or(part, |it| it.1));
    }
    row
}

fn is_prefix(text: &[u8]) -> bool {
    let hash = text.strip_prefix(NULL_MARK.as_bytes()).and_then(|rest| rest.strip_suffix(b":"));
    hash.is_some_and(|hash| hash.iter().all(u8::is_ascii_hexdigit))
}

/// Cuts `json` after the opening quote of each null field's name. An array is one value, so nothing in it counts.
fn split_at_null_names(json: &[u8]) -> Vec<&[u8]> {
    let (mut cuts, mut objects) = (vec![0, json.len()], vec![json]);
    while let Some(object) = objects.pop() {
        for (name, value) in serde_json::Deserializer::from_slice(object).deserialize_map(Fields).unwrap_or_default() {
            match value.get() {
                "null" => cuts.push(name.get().as_ptr().addr() + 1 - json.as_ptr().addr()),
                inner if inner.starts_with('{') => objects.push(inner.as_bytes()),
                _ => {}
            }
        }
    }
    cuts.sort_unstable();
    cuts.windows(2).map(|ends| &json[ends[0]..ends[1]]).collect()
}

/// Reads an object's names and values as slices of its text.
struct Fields;

impl<'a> Visitor<'a> for Fields {
    type Value = Vec<(&'a RawValue, &'a RawValue)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| fields.next_entry().transpose()).collect()
    }
}

#[test]
fn only_null_fields_are_renamed_and_the_text_comes_back() {
    let row = br#"{"a" : null, "b": [{"c": null}], "[\"": {"$null:d":null}, "e": "\": null\\", "": null}"#;
    let patch = r#"{"~a" : null, "b": [{"c": null}], "[\"": {"~$null:d":null}, "e": "\": null\\", "~": null}"#;
    let patch = patch.replace('~', &format!("$null:{:.12}:", blake3::hash(row).to_string())).into_bytes();
    assert_eq!(patch_of_row(row), patch);
    assert_eq!(row_of_first_put(&patch), row);
}

#[test]
fn a_null_removes_no_field_of_another_row_whose_name_looks_like_its_own() {
    let other: instep_model::Json = r#"{"$null:a": 1, "a": 2}"#.parse().unwrap();
    let mut value = other.clone();
    instep_model::merge_patch(&mut value, instep_model::parse_patch(&patch_of_row(br#"{"a": null}"#)).unwrap());
    assert_eq!(value, other);
}
