//! Reading a device's metadata when its `format` or `checkpoint` is lost, and no note of its bearings is left.
//!
//! Releases up to 0.7.0 made no such note. Without the salt no checksum can be checked, so this goes by the form of blocks
//! and commits alone, and the caller must check what it takes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use instep_disk::Disk;
use instep_model::codec::Reader;

use super::{
    Section, TableId,
    bearings::{EDITION, are_lost_for_good},
    open::{commit_files, index_dir},
    operation::{self, Operation},
};
use crate::{
    Layout, Result,
    log::HEADER_BYTES,
    table::{Block, seal, stored_len},
};

/// The caller's keys and values.
pub type Meta = BTreeMap<Vec<u8>, Vec<u8>>;

/// What seems to be in the metadata of a device's store that no repair can open. `None` for any other store, or if nothing is found.
pub fn read_unchecked_meta(disk: &Arc<dyn Disk>) -> Result<Option<Meta>> {
    if !are_lost_for_good(disk)? {
        return Ok(None);
    }
    let (dir, mut meta) = (index_dir(EDITION), Meta::new());
    let mut runs = Vec::from_iter(disk.list(&dir)?.into_iter().filter_map(|name| Some((age_of_run(&name)?, name))));
    runs.sort();
    for (_, name) in runs {
        read_run(&disk.read(&format!("{dir}/{name}"))?.unwrap_or_default(), &mut meta);
    }
    // Commits that a run covers may be read again, since all later ones follow.
    let commits = commit_files(disk, format!("{dir}/commits"), Layout::Device)?;
    if let Some(start) = commits.stored_start()? {
        let mut bytes = vec![0; (commits.stored_end()? - start) as usize];
        commits.read(start, &mut bytes)?;
        read_commits(&bytes, &mut meta);
    }
    Ok(Some(meta).filter(|meta| !meta.is_empty()))
}

/// Orders runs of the metadata from the oldest to the newest.
fn age_of_run(name: &str) -> Option<(u64, Reverse<u64>)> {
    let (first, last) = name.strip_prefix("meta-")?.split_once('-')?;
    Some((last.parse().ok()?, Reverse(first.parse().ok()?)))
}

fn apply(meta: &mut Meta, key: &[u8], value: Option<&[u8]>) {
    let Some(key) = key.strip_prefix(&[Section::Caller as u8]) else { return };
    match value {
        Some(value) => meta.insert(key.to_vec(), value.to_vec()),
        None => meta.remove(key),
    };
}

fn read_run(bytes: &[u8], meta: &mut Meta) {
    let (mut offset, mut places) = (0, BTreeSet::new());
    while offset < bytes.len() {
        let Some(block) = block_at(&bytes[offset..]) else {
            offset += 1;
            continue;
        };
        let entries = || (0..block.len()).map(|index| block.entry(index));
        let is_place = |value: &[u8]| {
            let input = &mut Reader::new(value);
            matches!((input.varint(), input.varint()), (Ok(at), Ok(len)) if places.contains(&(at, len)) && input.is_empty())
        };
        // An index has the same form, and its values name earlier blocks.
        if !entries().any(|(_, value)| value.is_some_and(is_place)) {
            for (rest, value) in entries() {
                apply(meta, &[block.shared(), rest].concat(), value);
            }
        }
        places.insert((offset as u64, block.stored().len() as u64));
        offset += block.stored().len();
    }
}

/// The block that `bytes` begin with, whatever its checksum.
fn block_at(bytes: &[u8]) -> Option<Block> {
    let stored = bytes.get(..stored_len(bytes)?)?;
    let mut resealed = stored.split_last_chunk::<8>()?.0.to_vec();
    seal(&mut resealed, 0, 0);
    Block::parse(resealed, 0)
}

fn read_commits(mut bytes: &[u8], meta: &mut Meta) {
    while !bytes.is_empty() {
        let Some(body) = commit_at(bytes) else {
            bytes = &bytes[1..];
            continue;
        };
        let applied = operation::for_each(body, |operation| {
            if let Operation::Put(TableId::Meta, key, value) = operation {
                apply(meta, key, value);
            }
            Ok(())
        });
        applied.expect("it has been read once");
        bytes = &bytes[HEADER_BYTES + body.len()..];
    }
}

/// The body of the commit that `bytes` begin with, whatever its checksums.
fn commit_at(bytes: &[u8]) -> Option<&[u8]> {
    let len = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let body = bytes.get(HEADER_BYTES..)?.get(..len)?;
    // A body of one byte changes nothing, and is too easily found in other bytes.
    let is_likely = len > 1 && body[0] <= operation::SETTLED;
    (is_likely && operation::for_each(body, |_| Ok(())).is_ok()).then_some(body)
}
