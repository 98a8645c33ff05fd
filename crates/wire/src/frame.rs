//! An encoded message whose bulk is not copied. On the way out a crowd's frames all point at the same batch, and on the
//! way in a batch points at its frame.

use std::ops::Range;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Deserialize;

use crate::{Channel, Malformed, PayloadMessage, ToDevice};

/// A shorter batch is cheaper to copy than to keep apart.
const LEAST_SHARED_BYTES: usize = 1 << 10;
/// A message's kind and its channel or request take no more than this.
const START_BYTES: usize = 16;

/// A message's one long field, borrowed as the message is.
macro_rules! bulk {
    ($message:expr) => {
        match $message {
            ToDevice::Feed { batch, .. } | ToDevice::Page { batch, .. } | ToDevice::Pulled { batch, .. } => Some(batch),
            ToDevice::Compared { answer, .. } => Some(answer),
            ToDevice::Payload(PayloadMessage::Part { bytes, .. } | PayloadMessage::Piece { bytes, .. }) => Some(bytes),
            _ => None,
        }
    };
}

/// The bytes of one frame.
#[derive(Debug, Clone, Default)]
pub struct Frame {
    own: Bytes,
    /// Bytes that belong in `own`, at this place.
    shared: (usize, Bytes),
    /// A TLS record is of no use until all of it has come. So no two frames with this flag share one.
    pub is_apart: bool,
    /// The subscription that its message names.
    pub channel: Option<Channel>,
}

impl Frame {
    /// The same bytes as [`crate::encode`] gives.
    pub fn of(message: &ToDevice) -> Self {
        let channel = message.channel();
        let Some(bulk) = bulk!(message).filter(|bulk| bulk.len() >= LEAST_SHARED_BYTES) else {
            return Self { channel, ..crate::encode(message).into() };
        };
        let around = Around { bulk, own: Vec::with_capacity(192), shared: Default::default() };
        Self { channel, ..postcard::serialize_with_flavor(message, around).expect("a vector grows") }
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

    /// Where its one long field lies. If it has none, all counts as that but the start, which has the channel.
    pub(crate) fn bulk(&self) -> Range<usize> {
        match &self.shared {
            (_, bulk) if bulk.is_empty() => START_BYTES.min(self.len())..self.len(),
            (at, bulk) => *at..at + bulk.len(),
        }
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
        Ok(Frame { own: self.own.into(), shared: self.shared, ..Frame::default() })
    }
}

/// The same message as [`crate::read`] gives.
pub(crate) fn read(frame: &Bytes) -> Result<Option<ToDevice>, Malformed> {
    let mut input = postcard::Deserializer::from_flavor(Past { frame, at: 0, passed: None, is_first: true });
    let read = ToDevice::deserialize(&mut input).and_then(|message| Ok((message, input.finalize()?)));
    match read {
        Ok((message, None)) => return Ok(Some(message)),
        Ok((mut message, Some(passed))) => {
            if let Some(bulk) = bulk!(&mut message).filter(|bulk| bulk.is_empty()) {
                *bulk = frame.slice(passed);
                return Ok(Some(message));
            }
        }
        Err(_) => {}
    }
    crate::read(frame)
}

/// Gives out all of a frame but its first long run of bytes, and notes where that is.
struct Past<'a> {
    frame: &'a [u8],
    at: usize,
    passed: Option<Range<usize>>,
    /// Whether no run has been empty or passed. So if the bulk is empty in the end, it is the one that was passed.
    is_first: bool,
}

impl<'a> postcard::de_flavors::Flavor<'a> for Past<'a> {
    type Remainder = Option<Range<usize>>;
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.try_take_n(1).map(|byte| byte[0])
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.frame.len() - self.at)
    }

    fn try_take_n(&mut self, len: usize) -> postcard::Result<&'a [u8]> {
        let bytes = self.frame[self.at..].get(..len).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.at += len;
        if len < LEAST_SHARED_BYTES || !self.is_first {
            self.is_first &= len > 0;
            return Ok(bytes);
        }
        self.is_first = false;
        self.passed = Some(self.at - len..self.at);
        Ok(&[])
    }

    fn finalize(self) -> postcard::Result<Self::Remainder> {
        Ok(self.passed)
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

    #[test]
    fn a_long_batch_that_is_read_points_at_its_frame() {
        for bytes in [0, 10, LEAST_SHARED_BYTES, 100_000] {
            let batch = Bytes::from_iter((0..bytes).map(|at| at as u8));
            let page = ToDevice::Page { request: 300, batch: batch.clone(), rest: Some(Prefix(7)) };
            for message in [page, ToDevice::Admin(batch)] {
                let frame = crate::encode(&message);
                let copy = read(&frame).unwrap().unwrap();
                assert_eq!(crate::encode(&copy), frame);
                let is_shared = |bulk: &Bytes| frame.as_ptr_range().contains(&bulk.as_ptr());
                assert!(bulk!(&copy).is_none_or(|bulk| is_shared(bulk) == (bytes >= LEAST_SHARED_BYTES)));
                assert!(read(&frame.slice(..frame.len() - 1)).is_err());
                assert_eq!(read(&[&frame[..], &[7; 2000]].concat().into()), Ok(Some(message)));
            }
        }
    }
}
