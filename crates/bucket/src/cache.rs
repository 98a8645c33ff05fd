//! The parts of payloads that were read last. A restore asks for one chunk at a time, and a request for each would be slow.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use instep_wire::PayloadKey;

use crate::locked;

const MOST_BYTES: u64 = 128 << 20;

/// A payload, and where in its object the part begins.
type Name = (PayloadKey, u64);

#[derive(Default)]
pub(crate) struct Cache(Mutex<Parts>);

#[derive(Default)]
struct Parts {
    /// Whoever loads a part holds its lock meanwhile, so that others wait for that request.
    by_name: BTreeMap<Name, Arc<Mutex<Option<Bytes>>>>,
    /// With their lengths, the oldest first.
    order: VecDeque<(Name, u64)>,
    bytes: u64,
}

impl Cache {
    /// A part of this length. It is loaded unless it is here, and a failure is not kept.
    pub fn get(&self, name: Name, len: u64, load: impl FnOnce() -> io::Result<Bytes>) -> io::Result<Bytes> {
        let place = locked(&self.0).place_of(name, len);
        let mut part = locked(&place);
        let bytes = part.take().map_or_else(load, Ok)?;
        Ok(part.insert(bytes).clone())
    }
}

impl Parts {
    fn place_of(&mut self, name: Name, len: u64) -> Arc<Mutex<Option<Bytes>>> {
        if !self.by_name.contains_key(&name) {
            while self.bytes + len > MOST_BYTES
                && let Some((oldest, its_len)) = self.order.pop_front()
            {
                self.by_name.remove(&oldest);
                self.bytes -= its_len;
            }
            self.order.push_back((name.clone(), len));
            self.bytes += len;
        }
        self.by_name.entry(name).or_default().clone()
    }
}
