//! The changes between two places in the log, in order, for a device that selects their type.

use std::sync::Arc;

use instep_model::{Change, DeviceId, Payload};
use instep_store::{Offset, StoredChange};
use instep_wire::{BatchWriter, Codebook, Effort, Parents};

use super::{
    key::{Form, Key},
    run::{Piece, Run},
};
use crate::{
    history::{Entry, Excerpt},
    writers::Writers,
};

/// A piece takes in up to this many times its size, if that compresses.
const MOST_SHRINKING: usize = 4;
/// A codebook is learned from at most this much content.
pub(super) const SAMPLE_BYTES: usize = 4 << 20;

/// An entry, and its change unless that cannot be read.
type Loaded<'a> = (&'a Entry, Option<Arc<Change>>);

fn load(entry: &Entry, read: impl Fn(&Entry, Offset) -> Option<StoredChange>) -> Option<Arc<Change>> {
    entry.change.clone().or_else(|| Some(Arc::new(read(entry, entry.start?)?.change)))
}

/// The codebook for changes like the last of these.
pub(super) fn learn(entries: &Excerpt, read: impl Fn(&Entry, Offset) -> Option<StoredChange>) -> Codebook {
    let mut left: usize = entries.iter().map(Entry::content_bytes).sum();
    let last = entries.iter().skip_while(|entry| {
        left -= entry.content_bytes();
        left > SAMPLE_BYTES
    });
    train(&Vec::from_iter(last.filter_map(|entry| load(entry, &read))))
}

pub(super) fn train(changes: &[Arc<Change>]) -> Codebook {
    Codebook::train(changes.iter().map(|change| match &change.payload {
        Payload::Inline(bytes) => (change.author, &bytes[..]),
        Payload::Large { .. } => (change.author, &[][..]),
    }))
}

pub(super) fn encode<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    key: &Key,
    (effort, codebook): (Effort, Option<Arc<Codebook>>),
    read: impl Fn(&Entry, Offset) -> Option<StoredChange>,
) -> Run {
    let loaded: Vec<Loaded<'_>> = entries.map(|entry| (entry, load(entry, &read))).collect();
    let reader = if let Form::Content(reader) | Form::Stored(_, reader) = key.form { reader } else { None };
    let batch = |part: &[Loaded<'_>], effort, codebook| {
        for_device(part, reader, BatchWriter::with_codebook(codebook)).finish_with(effort)
    };
    // One quick attempt tells how many pieces the whole takes.
    let whole = batch(&loaded, Effort::Quick, codebook.clone().filter(|_| effort == Effort::Quick));
    let content_bytes: usize = loaded.iter().map(|(entry, _)| entry.content_bytes()).sum();
    let count = whole.len().max(content_bytes / MOST_SHRINKING).div_ceil(key.piece_bytes);
    let mut run = Run { writers: writers(&loaded, content_bytes), codebook, ..Run::default() };
    if loaded.is_empty() || count <= 1 && effort == Effort::Quick {
        run.pieces.push(Piece::new(whole, key.to));
        return run;
    }
    let (mut first, mut bytes) = (0, 0);
    for (at, (entry, _)) in loaded.iter().enumerate() {
        bytes += entry.content_bytes();
        if at + 1 == loaded.len() || bytes * count > content_bytes * (run.pieces.len() + 1) {
            run.pieces.push(Piece::new(batch(&loaded[first..=at], effort, run.codebook.clone()), entry.end));
            first = at + 1;
        }
    }
    run
}

fn writers(loaded: &[Loaded<'_>], content_bytes: usize) -> Writers {
    let changes = loaded.iter().filter_map(|(entry, change)| Some((change.as_ref()?.author, entry.content_bytes())));
    Writers::of(changes, content_bytes)
}

/// What cannot be read is left out. The device's digest then differs, and it compares and pulls.
fn for_device(part: &[Loaded<'_>], reader: Option<DeviceId>, mut batch: BatchWriter) -> BatchWriter {
    for (entry, change) in part {
        let Some(change) = change else { continue };
        let parents = match entry.root.as_deref() {
            _ if reader == Some(change.author) => Parents::Own,
            Some((_, nonce)) if change.is_first() => Parents::Root(nonce),
            _ if change.is_first() => continue,
            _ if usize::from(entry.replaced) == change.parents.len() => Parents::Hinted,
            _ => Parents::Listed,
        };
        batch.fed(change, parents, entry.ambiguous, &entry.tips.told());
    }
    batch
}
