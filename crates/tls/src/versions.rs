//! Agreeing on a protocol and its version. The caller lists the versions that it speaks of one protocol as TLS application
//! protocols, and the node takes the newest that it speaks too. If there is none, the node's alert says which end is behind.
//!
//! Releases share a version for as long as they can. So one that is too old within a version is refused by its [`Hello`].

use std::ops::RangeInclusive;

use bytes::Bytes;
use instep_wire::{Hello, Protocol};
use rustls::AlertDescription;

/// A node answers in both.
pub const PROTOCOLS: [Protocol; 2] = [Protocol::Device, Protocol::Node];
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

impl Mismatch {
    /// The alert with which a node refuses such a caller.
    pub fn alert(self) -> AlertDescription {
        match self {
            Self::Older => AlertDescription::ProtocolVersion,
            Self::Newer => AlertDescription::NoApplicationProtocol,
        }
    }

    /// What a caller's failed handshake says of the other end, if that is a node.
    pub fn behind(error: &rustls::Error) -> Option<Self> {
        let is_told = |caller: Self| *error == rustls::Error::AlertReceived(caller.alert());
        is_told(Self::Newer).then_some(Self::Older).or(is_told(Self::Older).then_some(Self::Newer))
    }
}

fn prefix(protocol: Protocol) -> &'static str {
    match protocol {
        Protocol::Device => "instep/",
        Protocol::Node => "instep-node/",
    }
}

/// The application protocols for the versions that this release speaks, newest first.
pub fn names(protocol: Protocol) -> Vec<Vec<u8>> {
    names_of(protocol, protocol.versions())
}

/// Application protocols of which a node of any release takes one.
pub fn names_of_any_release() -> Vec<Vec<u8>> {
    names_of(Protocol::Device, 1..=Protocol::Device.versions().end() + LATER_VERSIONS)
}

fn names_of(protocol: Protocol, versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    versions.rev().map(|version| format!("{}{version}", prefix(protocol)).into()).collect()
}

/// The protocol and the version that an application protocol names.
pub fn parse(name: &[u8]) -> Option<(Protocol, u16)> {
    let name = str::from_utf8(name).ok()?;
    PROTOCOLS.into_iter().find_map(|protocol| Some((protocol, name.strip_prefix(prefix(protocol))?.parse().ok()?)))
}

/// What stands between this node and a caller that has `offered` these protocols, if it is an instep and anything does.
pub fn mismatch<'a>(offered: impl Iterator<Item = &'a [u8]>) -> Option<Mismatch> {
    let offered: Vec<_> = offered.filter_map(parse).collect();
    if offered.is_empty() || offered.iter().any(|(protocol, version)| protocol.versions().contains(version)) {
        return None;
    }
    let is_newer = offered.iter().any(|(protocol, version)| version > protocol.versions().end());
    Some(if is_newer { Mismatch::Newer } else { Mismatch::Older })
}

/// Reads the other end's first frame, which is `None` if it is no hello.
pub fn read_hello(frame: &Bytes) -> Result<Option<Hello>, Mismatch> {
    let hello: Option<Hello> = instep_wire::read(frame).ok().flatten();
    let release = hello.as_ref().and_then(|hello| major_and_minor(&hello.release));
    if release.is_some_and(|release| release < OLDEST_PEER) { Err(Mismatch::Older) } else { Ok(hello) }
}

fn major_and_minor(release: &str) -> Option<(u64, u64)> {
    let mut numbers = release.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}
