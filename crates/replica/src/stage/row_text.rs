//! A first put keeps its row's text, so that an export can give that back.
//!
//! A null in a row counts as absent, but in a patch it would remove the field of another first put. So the patch has such a
//! field under a name that no object has.

const NULL_PREFIX: &[u8] = b"$null:";

/// The patch of a first put of the row `text`.
pub(super) fn patch_of_row(text: &[u8]) -> Vec<u8> {
    split_at_null_names(text).join(NULL_PREFIX)
}

/// The text of the row that a first put with this `patch` was given.
pub fn row_of_first_put(patch: &[u8]) -> Vec<u8> {
    let parts = split_at_null_names(patch).into_iter().map(|part| part.strip_prefix(NULL_PREFIX).unwrap_or(part));
    Vec::from_iter(parts).concat()
}

/// Cuts `json` after the opening quote of each null field's name. An array is one value, so nothing in it counts.
fn split_at_null_names(json: &[u8]) -> Vec<&[u8]> {
    let (mut parts, mut part_start) = (Vec::new(), 0);
    let (mut string_start, mut open_arrays) = (None, 0usize);
    let mut bytes = json.iter().enumerate();
    while let Some((at, byte)) = bytes.next() {
        match (byte, string_start) {
            (b'[', None) => open_arrays += 1,
            (b']', None) => open_arrays = open_arrays.saturating_sub(1),
            (b'"', None) => string_start = Some(at + 1),
            (b'\\', Some(_)) => _ = bytes.next(),
            (b'"', Some(start)) => {
                string_start = None;
                let value = json[at + 1..].trim_ascii_start().strip_prefix(b":").unwrap_or_default();
                if open_arrays == 0 && value.trim_ascii_start().starts_with(b"null") {
                    parts.push(&json[part_start..start]);
                    part_start = start;
                }
            }
            _ => {}
        }
    }
    parts.push(&json[part_start..]);
    parts
}

#[test]
fn only_null_fields_are_renamed_and_the_text_comes_back() {
    let row = br#"{"a" : null, "b": [{"c": null}], "[\"": {"$null:d":null}, "e": "\": null\\", "": null}"#;
    let patch =
        br#"{"$null:a" : null, "b": [{"c": null}], "[\"": {"$null:$null:d":null}, "e": "\": null\\", "$null:": null}"#;
    assert_eq!(patch_of_row(row), patch);
    assert_eq!(row_of_first_put(patch), row);
}
