//! Agreeing on a version of the protocol. The caller lists those that it speaks as TLS application protocols, `instep/N`,
//! and the node takes the newest that it speaks too. If there is none, the node's alert says which end is behind.

use std::io;
use std::ops::RangeInclusive;

use rustls::AlertDescription;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::LinkError;

/// The versions that this program speaks, to devices and nodes alike. Version 3 was that of 0.7.0.
pub const VERSIONS: RangeInclusive<u16> = 4..=4;
/// How far ahead a node may be, and still be known for one.
const LATER_VERSIONS: u16 = 32;
const PREFIX: &str = "instep/";

/// The other end has no version of the protocol in common with this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It speaks only earlier ones.
    #[error(
        "it runs an older instep, which does not speak protocol version {} as instep {} does: upgrade it",
        VERSIONS.start(),
        env!("CARGO_PKG_VERSION")
    )]
    Older,
    /// It speaks only later ones.
    #[error(
        "it runs a newer instep, which no longer speaks protocol version {}: upgrade this one from {}",
        VERSIONS.end(),
        env!("CARGO_PKG_VERSION")
    )]
    Newer,
}

/// The application protocols of [`VERSIONS`], newest first.
pub(crate) fn protocols() -> Vec<Vec<u8>> {
    names(VERSIONS)
}

/// Those of which a node with this `mismatch` speaks one.
pub(crate) fn protocols_of(mismatch: Mismatch) -> Vec<Vec<u8>> {
    match mismatch {
        Mismatch::Older => names(1..=VERSIONS.start() - 1),
        Mismatch::Newer => names(VERSIONS.end() + 1..=VERSIONS.end() + LATER_VERSIONS),
    }
}

fn names(versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    versions.rev().map(|version| format!("{PREFIX}{version}").into()).collect()
}

/// The error for a TLS server that speaks no version at all.
pub(crate) fn stranger() -> LinkError {
    let cause = "a TLS server answers that is no instep node: check the address, and that any proxy passes TCP through";
    LinkError::Handshake(io::Error::other(cause))
}

/// What stands between this node and a caller that has `offered` these protocols, if it is an instep and anything does.
pub(crate) fn mismatch<'a>(offered: impl Iterator<Item = &'a [u8]>) -> Option<Mismatch> {
    let versions: Vec<u16> =
        offered.filter_map(|name| str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.parse().ok()).collect();
    let newest = versions.iter().max().filter(|_| !versions.iter().any(|version| VERSIONS.contains(version)))?;
    Some(if newest < VERSIONS.start() { Mismatch::Older } else { Mismatch::Newer })
}

/// Answers a caller's hello with a fatal alert. A newer caller gets the one that 0.5.0 gives it too. An older one gets
/// "protocol version", whose name is all that 0.5.0 shows its user.
pub(crate) async fn refuse(mut stream: impl AsyncWrite + Unpin, caller: Mismatch) -> LinkError {
    let alert = match caller {
        Mismatch::Older => AlertDescription::ProtocolVersion,
        Mismatch::Newer => AlertDescription::NoApplicationProtocol,
    };
    // A record in the clear: its type, TLS's fixed version, its length, and the level "fatal".
    let _ = stream.write_all(&[21, 3, 3, 0, 2, 2, alert.into()]).await;
    let _ = stream.flush().await;
    LinkError::Version(caller)
}

/// Why a handshake that this end began has failed, if the other end is a node.
pub(crate) fn explain(error: io::Error) -> LinkError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
            LinkError::Version(Mismatch::Older)
        }
        Some(rustls::Error::AlertReceived(AlertDescription::ProtocolVersion)) => LinkError::Version(Mismatch::Newer),
        _ => LinkError::Handshake(error),
    }
}
