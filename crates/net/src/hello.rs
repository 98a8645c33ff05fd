//! The steps of a handshake by which each end learns the other's release. `instep-tls` decides what they agree on.

use std::io;

use instep_tls::versions::{self, Mismatch};
use instep_wire::{Hello, limits::HELLO_BYTES};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{LinkError, SharedStream, frame};

/// The error for a TLS server that speaks no version at all.
pub(crate) fn stranger() -> LinkError {
    let cause = "a TLS server answers that is no instep node: check the address, and that any proxy passes TCP through";
    LinkError::Handshake(io::Error::other(cause))
}

/// Answers a caller's TLS hello with a fatal alert, which says which end is behind.
pub(crate) async fn refuse(mut stream: impl AsyncWrite + Unpin, caller: Mismatch) -> LinkError {
    // A record in the clear: its type, TLS's fixed version, its length, and the level "fatal".
    let _ = stream.write_all(&[21, 3, 3, 0, 2, 2, caller.alert().into()]).await;
    let _ = stream.flush().await;
    LinkError::Version(caller)
}

/// Why a handshake that this end began has failed, if the other end is a node.
pub(crate) fn explain(error: io::Error) -> LinkError {
    let mismatch = error.get_ref().and_then(|cause| cause.downcast_ref()).and_then(Mismatch::behind);
    mismatch.map_or(LinkError::Handshake(error), LinkError::Version)
}

/// Reads the other end's first frame. It fails if that end is too old, so that no later frame of it is ever read.
pub(crate) async fn read(stream: &mut SharedStream) -> Result<Hello, LinkError> {
    let hello = versions::read_hello(&frame::read(stream, HELLO_BYTES).await?).map_err(LinkError::Version)?;
    hello.ok_or_else(|| LinkError::Handshake(io::Error::other("the other end began with no hello")))
}
