//! Compressing a frame's payloads in the job that checks it. In a join, that is a fifth of the work of storing them.

use std::{fmt, ops::Range, sync::Arc};

use foldhash::HashMap;
use instep_model::{Change, ChangeId, Payload};
use zstd::zstd_safe::CCtx;

use super::dictionary::Dictionary;
use crate::device::Store;

/// Compresses one type's payloads on any thread.
pub struct Compressor(pub(super) Arc<Dictionary>);

/// What a [`Compressor`] has made of some changes.
pub struct Blocks {
    dictionary: Arc<Dictionary>,
    bytes: Vec<u8>,
    /// `None` if compressing does not pay.
    places: HashMap<ChangeId, Option<Range<usize>>>,
}

impl Compressor {
    /// For [`Store::prime_blocks`].
    pub fn compress<'a>(self, changes: impl Iterator<Item = &'a Change>) -> Blocks {
        let (mut context, mut frame, mut bytes) = (CCtx::create(), Vec::new(), Vec::new());
        let place = |change: &Change| {
            let Payload::Inline(payload) = &change.payload else { return None };
            let place = self.0.compress(&mut context, payload, &mut frame).map(|block| {
                bytes.extend_from_slice(block);
                bytes.len() - block.len()..bytes.len()
            });
            Some((change.id(), place))
        };
        let places = changes.filter_map(place).collect();
        Blocks { dictionary: self.0, bytes, places }
    }
}

impl Blocks {
    /// What compressing a change's payload with `dictionary` gives, if that is known.
    pub(super) fn of(&self, change: ChangeId, dictionary: &Arc<Dictionary>) -> Option<Option<&[u8]>> {
        let place = self.places.get(&change).filter(|_| Arc::ptr_eq(&self.dictionary, dictionary))?;
        Some(place.clone().map(|place| &self.bytes[place]))
    }
}

impl Store {
    /// Makes storing these changes cheap, until the next call. It changes nothing that is stored.
    pub fn prime_blocks(&mut self, blocks: Blocks) {
        self.index.dictionaries.primed = Some(blocks);
    }
}

impl fmt::Debug for Compressor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Compressor").finish_non_exhaustive()
    }
}

impl fmt::Debug for Blocks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Blocks").finish_non_exhaustive()
    }
}
