//! Agreeing on a protocol and its version. The caller lists the versions that it speaks of one protocol as TLS application
//! protocols, and the node takes the newest that it speaks too. If there is none, the node's alert says which end is behind.
//!
//! Releases share a version for as long as they can. So one that is too old within a version is refused by its [`Hello`].

use std::io;
use std::ops::RangeInclusive;

use instep_wire::{Hello, Protocol, limits::HELLO_BYTES};
use rustls::AlertDescription;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{LinkError, SharedStream, frame};

/// A node answers in both.
pub(crate) const PROTOCOLS: [Protocol; 2] = [Protocol::Device, Protocol::Node];
/// How far ahead a node may be, and still be known for one.
const LATER_VERSIONS: u16 = 32;
/// The major and minor number of the oldest release that this one talks to, which is the one before it.
const OLDEST_PEER: (u64, u64) = (0, 10);

/// The other end runs a release that cannot talk to this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It is too old for this one.
    #[error("it runs an older instep, which is too old to talk to instep {}: upgrade it", env!("CARGO_PKG_VERSION"))]
    Older,
    /// This one is too old for it.
    #[error("it runs a newer instep, for which this one is too old: upgrade this one from {}", env!("CARGO_PKG_VERSION"))]
    Newer,
}

fn prefix(protocol: Protocol) -> &'static str {
    match protocol {
        Protocol::Device => "instep/",
        Protocol::Node => "instep-node/",
    }
}

/// The application protocols for the versions that this release speaks, newest first.
pub(crate) fn names(protocol: Protocol) -> Vec<Vec<u8>> {
    names_of(protocol, protocol.versions())
}

/// Application protocols of which a node of any release takes one.
pub(crate) fn names_of_any_release() -> Vec<Vec<u8>> {
    names_of(Protocol::Device, 1..=Protocol::Device.versions().end() + LATER_VERSIONS)
}

fn names_of(protocol: Protocol, versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    versions.rev().map(|version| format!("{}{version}", prefix(protocol)).into()).collect()
}

/// The protocol and the version that an application protocol names.
pub(crate) fn parse(name: &[u8]) -> Option<(Protocol, u16)> {
    let name = str::from_utf8(name).ok()?;
    PROTOCOLS.into_iter().find_map(|protocol| Some((protocol, name.strip_prefix(prefix(protocol))?.parse().ok()?)))
}

/// The error for a TLS server that speaks no version at all.
pub(crate) fn stranger() -> LinkError {
    let cause = "a TLS server answers that is no instep node: check the address, and that any proxy passes TCP through";
    LinkError::Handshake(io::Error::other(cause))
}

/// What stands between this node and a caller that has `offered` these protocols, if it is an instep and anything does.
pub(crate) fn mismatch<'a>(offered: impl Iterator<Item = &'a [u8]>) -> Option<Mismatch> {
    let offered: Vec<_> = offered.filter_map(parse).collect();
    if offered.is_empty() || offered.iter().any(|(protocol, version)| protocol.versions().contains(version)) {
        return None;
    }
    let is_newer = offered.iter().any(|(protocol, version)| version > protocol.versions().end());
    Some(if is_newer { Mismatch::Newer } else { Mismatch::Older })
}

/// Answers a caller's TLS hello with a fatal alert, which says which end is behind.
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

/// Reads the other end's first frame. It fails if that end is too old, so that no later frame of it is ever read.
pub(crate) async fn read(stream: &mut SharedStream) -> Result<Hello, LinkError> {
    let hello: Option<Hello> = instep_wire::read(&frame::read(stream, HELLO_BYTES).await?).ok().flatten();
    let hello = hello.ok_or_else(|| LinkError::Handshake(io::Error::other("the other end began with no hello")))?;
    if major_and_minor(&hello.release).is_some_and(|release| release < OLDEST_PEER) {
        return Err(LinkError::Version(Mismatch::Older));
    }
    Ok(hello)
}

fn major_and_minor(release: &str) -> Option<(u64, u64)> {
    let mut numbers = release.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}
