//! Who wrote so much of some content that it is not sent back to them.

use std::collections::BTreeMap;

use instep_model::DeviceId;

/// The author of one part in this many of the content is not sent its own.
const SHARE: usize = 6;
/// Less than this is not worth encoding twice, unless the link is so thin that it is a quarter of a frame.
const LEAST_BYTES: usize = 4 << 10;

/// The few authors with a large share, and how much each wrote.
#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Writers(Vec<(DeviceId, usize)>);

impl Writers {
    /// Takes each change's author and size, and the size of all the content.
    pub fn of(changes: impl Iterator<Item = (DeviceId, usize)>, content_bytes: usize) -> Self {
        let mut written = BTreeMap::<_, usize>::new();
        for (author, bytes) in changes {
            *written.entry(author).or_default() += bytes;
        }
        Self(written.into_iter().filter(|(_, bytes)| *bytes >= content_bytes / SHARE).collect())
    }

    /// Whether a `device` that takes frames of this size gets content of its own, in which its changes are only named.
    pub fn has(&self, device: DeviceId, frame_bytes: usize) -> bool {
        self.0.iter().any(|(author, bytes)| *author == device && *bytes >= LEAST_BYTES.min(frame_bytes / 4))
    }
}
