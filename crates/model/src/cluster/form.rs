//! A map's two forms, as text and as bytes, and the sections by which later releases extend both.
//!
//! A map without sections has the bytes and the hash that it has had in every release, so stored maps need no migration.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeOwned, SeqAccess, Visitor},
};

use super::{ClusterMap, NodeInfo};
use crate::{DeviceId, Digest};

/// The tag of the section that has the groups, ranges and pins. A map in which all three are empty has none.
const TABLE: u16 = 0;
/// That of the superseded nodes, if there are any.
const SUPERSEDED: u16 = 1;
/// That of the version with which a fork began.
pub(super) const FORK: u16 = 2;

/// A part of a map that this release does not know. It is signed with the rest, so it is kept and passed on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Section {
    /// What it is. A node must know a section with an even tag in order to use the map. Devices need know none.
    pub tag: u16,
    /// Its content, which a cluster file has in hex.
    #[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")]
    pub bytes: Vec<u8>,
}

/// The hash of the map that was in force when a cluster file was written, if the file's own had to wait behind another change.
///
/// Only the text has it. It is not signed or sent, and maps are equal whatever it says.
#[derive(Debug, Clone, Copy, Default, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DraftedUnder(pub(super) Option<Digest>);

impl DraftedUnder {
    pub(super) fn is_none(&self) -> bool {
        self.0.is_none()
    }
}

impl PartialEq for DraftedUnder {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn write_bytes<S: Serializer>(bytes: &[u8], out: S) -> Result<S::Ok, S::Error> {
    if out.is_human_readable() { hex::encode(bytes).serialize(out) } else { bytes.serialize(out) }
}

fn read_bytes<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u8>, D::Error> {
    if input.is_human_readable() {
        hex::decode(String::deserialize(input)?).map_err(de::Error::custom)
    } else {
        Vec::deserialize(input)
    }
}

impl ClusterMap {
    /// What the hash covers: everything but the signature.
    pub(super) fn signed_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(&(&self.admin, self.version, &self.previous, &self.nodes));
        let sections = self.all_sections();
        if !sections.is_empty() {
            bytes.extend(encode(&sections));
        }
        bytes
    }

    /// The sections that this release knows, and then the others.
    fn all_sections(&self) -> Vec<Section> {
        let has_table = !(self.groups.is_empty() && self.ranges.is_empty() && self.pins.is_empty());
        let table = has_table.then(|| Section { tag: TABLE, bytes: encode(&(&self.groups, &self.ranges, &self.pins)) });
        let superseded =
            (!self.superseded.is_empty()).then(|| Section { tag: SUPERSEDED, bytes: encode(&self.superseded) });
        let fork = self.fork.map(|_| Section { tag: FORK, bytes: encode(&self.fork) });
        table.into_iter().chain(superseded).chain(fork).chain(self.sections.iter().cloned()).collect()
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a map has no part that fails to encode")
}

impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return Self::serialize(self, out);
        }
        let start = (&self.admin, self.version, &self.previous, &self.signature);
        let sections = self.all_sections();
        if sections.is_empty() && !self.nodes.is_empty() {
            return (start, &self.nodes).serialize(out);
        }
        // No sound map is without nodes, so an empty list of them says that the longer form follows.
        (start, Vec::<NodeInfo>::new(), (&self.nodes, sections)).serialize(out)
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { input.deserialize_tuple(3, Binary) }
    }
}

/// Takes out the first of the `sections`, if it has this `tag`.
fn take_section<T: DeserializeOwned + Default>(sections: &mut Vec<Section>, tag: u16) -> postcard::Result<T> {
    match sections.first() {
        Some(first) if first.tag == tag => postcard::from_bytes(&sections.remove(0).bytes),
        _ => Ok(T::default()),
    }
}

struct Binary;

impl<'de> Visitor<'de> for Binary {
    type Value = ClusterMap;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a cluster map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ClusterMap, A::Error> {
        let short = || de::Error::custom("a cluster map ends early");
        let (admin, version, previous, signature): (DeviceId, u64, Digest, String) =
            parts.next_element()?.ok_or_else(short)?;
        let nodes: Vec<NodeInfo> = parts.next_element()?.ok_or_else(short)?;
        let (nodes, mut sections): (_, Vec<Section>) =
            if nodes.is_empty() { parts.next_element()?.ok_or_else(short)? } else { (nodes, Vec::new()) };
        let (groups, ranges, pins) = take_section(&mut sections, TABLE).map_err(de::Error::custom)?;
        let superseded = take_section(&mut sections, SUPERSEDED).map_err(de::Error::custom)?;
        let fork = take_section(&mut sections, FORK).map_err(de::Error::custom)?;
        Ok(ClusterMap {
            admin,
            version,
            previous,
            drafted_under: DraftedUnder(None),
            signature,
            nodes,
            groups,
            ranges,
            pins,
            superseded,
            fork,
            sections,
        })
    }
}
