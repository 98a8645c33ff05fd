//! Cuts a payload into the parts that a codebook predicts. Any bytes can be cut, but the cuts suit JSON.

/// Shows `visit` each value of `payload` with the *glue* before it: punctuation, spacing and keys. A string's quotes count
/// as glue. The value is empty after the last glue.
pub(super) fn values<'a>(payload: &'a [u8], mut visit: impl FnMut(&'a [u8], &'a [u8])) {
    let (mut start, mut at) = (0, 0);
    while let Some(byte) = payload.get(at) {
        let value = match byte {
            b'"' => {
                let end = string_end(payload, at + 1);
                let after = payload.get(end + 1..).unwrap_or_default();
                let value = at + 1..end;
                at = end + 1;
                if after.trim_ascii_start().starts_with(b":") {
                    continue;
                }
                value
            }
            _ if is_glue(*byte) => {
                at += 1;
                continue;
            }
            _ => {
                let value = at..at + payload[at..].iter().take_while(|byte| !is_glue(**byte)).count();
                at = value.end;
                value
            }
        };
        visit(&payload[start..value.start], &payload[value.clone()]);
        start = value.end;
    }
    if start < payload.len() {
        visit(&payload[start..], &[]);
    }
}

fn is_glue(byte: u8) -> bool {
    matches!(byte, b'{' | b'}' | b'[' | b']' | b',' | b':' | b'"' | b' ' | b'\t' | b'\r' | b'\n')
}

fn string_end(payload: &[u8], mut at: usize) -> usize {
    while let Some(byte) = payload.get(at).filter(|byte| **byte != b'"') {
        at += if *byte == b'\\' { 2 } else { 1 };
    }
    at.min(payload.len())
}

/// What names the field that `glue` leads into: its last key and all after that, or its closing bracket. Glue with
/// neither lies between the items of a list, which stay in their field.
pub(super) fn field_name(glue: &[u8]) -> Option<&[u8]> {
    let Some(colon) = glue.iter().rposition(|byte| *byte == b':') else {
        return glue.trim_ascii_end().last().filter(|last| b"}]".contains(last)).map(std::slice::from_ref);
    };
    let mut quotes = (0..colon).rev().filter(|at| glue[*at] == b'"');
    Some(&glue[quotes.nth(1).unwrap_or(0)..])
}

/// Whether a byte can be part of a word or a number. All of UTF-8 beyond ASCII can.
pub(super) fn is_alphanumeric(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

/// Shows `visit` the parts of a value: words, which have two letters or more and no digit, and all else as single bytes.
pub(super) fn parts<'a>(value: &'a [u8], mut visit: impl FnMut(&'a [u8])) {
    for run in value.chunk_by(|one, next| is_alphanumeric(*one) && is_alphanumeric(*next)) {
        if run.iter().any(u8::is_ascii_digit) { run.chunks(1).for_each(&mut visit) } else { visit(run) }
    }
}
