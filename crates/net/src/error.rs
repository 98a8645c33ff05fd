//! Why a link ended, or never began.

use std::io;

/// Why a link ended, or never began.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// No stream could be opened.
    #[error("cannot connect: {0}")]
    Dial(io::Error),
    /// The other end does not speak this protocol.
    #[error("TLS handshake failed: {0}")]
    Handshake(io::Error),
    /// The address has another key than expected.
    #[error("TLS handshake failed: {mismatch}")]
    OtherKey {
        /// What it was called in.
        protocol: instep_wire::Protocol,
        /// The key that it has.
        found: instep_model::DeviceId,
        /// Both keys, in words.
        mismatch: String,
    },
    /// The address has another key than expected, which this map gives to a node. Whoever has the same admin and an older map
    /// should go by this one.
    #[error("it holds the key of another node, of map version {}", .0.version)]
    OtherNode(Box<instep_model::ClusterMap>),
    /// One end runs a release that is too old for the other.
    #[error(transparent)]
    Version(crate::Mismatch),
    /// Connecting took too long.
    #[error("no answer while connecting")]
    TimedOut,
    /// A frame was announced that is larger than this end accepts.
    #[error("a frame of {bytes} bytes is over the limit of {limit}")]
    FrameTooLarge {
        /// The frame's length.
        bytes: usize,
        /// The largest length allowed.
        limit: usize,
    },
    /// The other end stopped reading, and too much was waiting for it.
    #[error("too many bytes are waiting to be sent")]
    Overflow,
    /// The other end closed the link.
    #[error("closed by the other end")]
    ClosedByPeer,
    /// This end closed or dropped its [`Link`](crate::Link).
    #[error("closed by this end")]
    ClosedLocally,
    /// The stream failed.
    #[error("the link broke: {0}")]
    Broken(io::Error),
}

impl LinkError {
    /// Why a dial of `dialer`'s has had no answer, if it knows.
    pub(crate) fn unanswered(dialer: &dyn crate::Dialer) -> Option<Self> {
        dialer.obstacle().map(|obstacle| Self::Dial(io::Error::other(obstacle)))
    }

    /// Its text, to follow a "cannot connect".
    pub(crate) fn cause(&self) -> String {
        if let Self::Dial(cause) = self { cause.to_string() } else { self.to_string() }
    }

    /// Says on which of several ways it happened, unless it is the node's own doing.
    pub(crate) fn on_way(self, way: &str) -> Self {
        match self {
            Self::Version(_) | Self::OtherNode(_) => self,
            _ => Self::Dial(io::Error::other(format!("{way}: {}", self.cause()))),
        }
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            // Frames carry their lengths, so a missing TLS farewell cannot hide a truncation.
            io::ErrorKind::UnexpectedEof => Self::ClosedByPeer,
            _ => Self::Broken(error),
        }
    }
}
