//! An encoded message on its way out, whose bulk is not copied: a crowd's frames all point at the same batch.

use bytes::Bytes;
use postcard::ser_flavors::Flavor;

use crate::{PayloadMessage, ToDevice};

/// A shorter batch is cheaper to copy than to keep apart.
const LEAST_SHARED_BYTES: usize = 1 << 10;

/// The bytes of one frame.
#[derive(Debug, Clone, Default)]
pub struct Frame {
    own: Bytes,
    /// Bytes that belong in `own`, at this place.
    shared: (usize, Bytes),
    /// A TLS record is of no use until all of it has come. So no two frames with this flag share one.
    pub is_apart: bool,
}

impl Frame {
    /// The same bytes as [`crate::encode`] gives.
    pub fn of(message: &ToDevice) -> Self {
        let bulk = match message {
            ToDevice::Feed { batch, .. } | ToDevice::Page { batch, .. } | ToDevice::Pulled { batch, .. } => batch,
            ToDevice::Compared { answer, .. } => answer,
            ToDevice::Payload(PayloadMessage::Part { bytes, .. } | PayloadMessage::Piece { bytes, .. }) => bytes,
            _ => &Bytes::new(),
        };
        if bulk.len() < LEAST_SHARED_BYTES {
            return crate::encode(message).into();
        }
        let around = Around { bulk, own: Vec::with_capacity(192), shared: Default::default() };
        postcard::serialize_with_flavor(message, around).expect("a vector grows")
    }

    /// Its length.
    pub fn len(&self) -> usize {
        self.own.len() + self.shared.1.len()
    }

    /// Whether it is a heartbeat.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Its bytes in order, for a gathered write.
    pub fn parts(&self) -> [&[u8]; 3] {
        let (before, after) = self.own.split_at(self.shared.0);
        [before, &self.shared.1, after]
    }

    /// Its bytes in one piece.
    pub fn joined(self) -> Bytes {
        if self.shared.1.is_empty() { self.own } else { self.parts().concat().into() }
    }
}

impl From<Bytes> for Frame {
    fn from(own: Bytes) -> Self {
        Self { own, ..Self::default() }
    }
}

/// Collects all of a message but its `bulk`, and notes where that goes.
struct Around<'a> {
    bulk: &'a Bytes,
    own: Vec<u8>,
    shared: (usize, Bytes),
}

impl Flavor for Around<'_> {
    type Output = Frame;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.shared.1.is_empty() && std::ptr::eq(bytes, &self.bulk[..]) {
            self.shared = (self.own.len(), self.bulk.clone());
        } else {
            self.own.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Frame> {
        Ok(Frame { own: self.own.into(), shared: self.shared, is_apart: false })
    }
}

#[cfg(test)]
mod tests {
    use instep_model::Prefix;

    use super::*;

    #[test]
    fn a_frame_has_the_encoded_bytes_and_points_at_a_long_batch() {
        for bytes in [0, 10, LEAST_SHARED_BYTES, 100_000] {
            let batch = Bytes::from_iter((0..bytes).map(|at| at as u8));
            let page = ToDevice::Page { request: 300, batch: batch.clone(), rest: Some(Prefix(7)) };
            let frame = Frame::of(&page);
            assert_eq!(frame.len(), crate::encode(&page).len());
            assert_eq!(bytes > 0 && std::ptr::eq(frame.parts()[1], &batch[..]), bytes >= LEAST_SHARED_BYTES);
            assert_eq!(frame.joined(), crate::encode(&page));
        }
    }
}
