//! Copying a history to a relay, entry for entry, so that the relay can make the same frames.

use std::sync::Arc;

use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, TreeId,
    codec::{Malformed, Reader, put_varint},
};
use instep_wire::HeadSum;

use super::entry::{Entry, Step, Tips};

const AMBIGUOUS: u8 = 1;
const HAS_ROOT: u8 = 2;
const HAS_CHANGE: u8 = 4;
const HAS_HEADS: u8 = 8;
const HAS_STEP: u8 = 16;
const HAS_LARGE_PAYLOAD: u8 = 32;
const IS_TIED: u8 = 64;
const IS_PURGE: u8 = 128;

/// Appends an entry, and its change unless that could not be read.
pub(crate) fn copy_out(entry: &Entry, encoded_change: Option<&[u8]>, out: &mut Vec<u8>) {
    let heads = entry.tips.whole();
    let flags = [
        (AMBIGUOUS, entry.ambiguous),
        (HAS_ROOT, entry.root.is_some()),
        (HAS_CHANGE, encoded_change.is_some()),
        (HAS_HEADS, heads.is_some()),
        (HAS_STEP, matches!(entry.tips, Tips::Many(_))),
        (HAS_LARGE_PAYLOAD, entry.has_large_payload),
        (IS_TIED, entry.is_tied),
        (IS_PURGE, entry.is_purge),
    ];
    out.extend_from_slice(&[flags.iter().map(|&(flag, set)| flag * u8::from(set)).sum(), entry.replaced]);
    out.extend_from_slice(&entry.tree.0);
    put_varint(out, entry.end);
    if let Some((author, nonce)) = entry.root.as_deref() {
        out.extend_from_slice(&author.0);
        out.extend_from_slice(nonce);
    }
    if let Some(heads) = &heads {
        heads.encode(out);
    }
    if let Tips::Many(step) = &entry.tips {
        out.extend_from_slice(&step.id.0);
        step.parents.encode(out);
        put_varint(out, step.sum.0);
    }
    out.extend_from_slice(encoded_change.unwrap_or_default());
}

/// Reads what [`copy_out`] wrote.
pub(crate) fn copy_in(input: &mut Reader<'_>) -> Result<Entry, Malformed> {
    let ([flags, replaced], tree, end) = (input.array()?, TreeId(input.array()?), input.varint()?);
    let has = |flag: u8| flags & flag != 0;
    let mut entry = Entry { replaced, ..Entry::new(tree, (None, end), Tips::Unknown, has(AMBIGUOUS)) };
    entry.has_large_payload = has(HAS_LARGE_PAYLOAD);
    entry.is_tied = has(IS_TIED);
    entry.is_purge = has(IS_PURGE);
    if has(HAS_ROOT) {
        entry.root = Some(Arc::new((DeviceId(input.array()?), input.array()?)));
    }
    if has(HAS_HEADS) {
        entry.tips = Tips::all(&Heads::decode(input)?);
    } else if has(HAS_STEP) {
        let (id, parents, sum) = (ChangeId(input.array()?), Heads::decode(input)?, HeadSum(input.varint()?));
        entry.tips = Tips::Many(Arc::new(Step { id, parents, sum }));
    }
    if has(HAS_CHANGE) {
        let change = Change::new(tree, Body::decode(input)?).map_err(|_| Malformed("ill-formed change"))?;
        entry.change = Some(Arc::new(change));
    }
    Ok(entry)
}
