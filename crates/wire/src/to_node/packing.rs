//! Compressing a device's frames.

use bytes::Bytes;
use instep_model::codec::Malformed;

use crate::{ToNode, encode, limits::DEVICE_FRAME_BYTES, read};

/// A shorter offer is mostly ids and a signature.
const LEAST_BYTES: usize = 384;
/// Packing has to save this part of a frame, or the node's work is not worth it.
const LEAST_SHARE: usize = 16;
/// A node budgets its memory by the bytes that have arrived, so no frame unpacks to more than this many times its size.
const MOST_RATIO: usize = 32;
/// The start of a zstd frame that decoders skip. Its length follows.
const SKIPPABLE: u32 = 0x184d_2a50;
const LEVEL: i32 = 1;

impl ToNode {
    /// The message as a frame, compressed if that pays.
    pub fn pack(&self) -> Bytes {
        let plain = encode(self);
        let packed = (plain.len() >= LEAST_BYTES).then(|| zstd::bulk::compress(&plain, LEVEL).ok()).flatten();
        let Some(mut packed) = packed.filter(|it| it.len() + plain.len() / LEAST_SHARE < plain.len()) else {
            return plain;
        };
        if let padding @ 1.. = plain.len().div_ceil(MOST_RATIO).saturating_sub(packed.len()) {
            packed.extend([SKIPPABLE, padding as u32].map(u32::to_le_bytes).as_flattened());
            packed.resize(packed.len() + padding, 0);
        }
        encode(&Self::Packed(packed.into()))
    }

    /// The message in a frame that is not empty, packed or not. `None` if only a later release knows it.
    pub fn read(frame: &[u8]) -> Result<Option<Self>, Malformed> {
        let packed = match read(frame)? {
            Some(Self::Packed(packed)) => packed,
            message => return Ok(message),
        };
        let stated = zstd::zstd_safe::get_frame_content_size(&packed).ok().flatten();
        let bytes = stated.filter(|bytes| *bytes <= DEVICE_FRAME_BYTES.min(MOST_RATIO * packed.len()) as u64);
        let plain = bytes.and_then(|bytes| zstd::bulk::decompress(&packed, bytes as usize).ok());
        match read(&plain.ok_or(Malformed("a packed frame that is damaged, or unpacks to too much"))?)? {
            Some(Self::Packed(_)) => Err(Malformed("a frame that is packed twice")),
            message => Ok(message),
        }
    }
}

#[test]
fn a_frame_unpacks_to_what_it_was_and_never_to_far_more_than_its_size() {
    let offer = |bytes| ToNode::Offer { space: Default::default(), standing: None, records: vec![7; bytes].into() };
    for bytes in [0, 500, 5000, 1 << 20] {
        let frame = offer(bytes).pack();
        assert!(ToNode::read(&frame).unwrap() == Some(offer(bytes)) && frame.len() < 100 + bytes / 30);
    }
    let wrap = |frame: &[u8]| encode(&ToNode::Packed(zstd::bulk::compress(frame, LEVEL).unwrap().into()));
    assert!(ToNode::read(&wrap(&encode(&offer(1 << 20)))).is_err());
    assert!(ToNode::read(&wrap(&offer(500).pack())).is_err());
}
