//! Bundles, in which a device shows its unsaved writes to colleagues. `docs/internals/bundles.md` has the rules.
//!
//! A bundle is a list of *statements*, each of one batch. The changes in it have no signatures, so no node would take them.

use bytes::Bytes;
use instep_model::{
    Change, DeviceId, Kind, Payload, SecretKey, Signature, SpaceId, bundle_hash, chunk_hash,
    codec::{Malformed, Reader, put_varint},
    large_payload_hash,
    limits::CHUNK_BYTES,
};
use serde::{Deserialize, Serialize};

use crate::Record;

/// The most that a bundle has.
pub const BUNDLE_BYTES: usize = 64 << 20;
/// The most that one statement has, large payloads included.
pub const STATEMENT_BYTES: usize = 16 << 20;
/// The most changes in a statement.
pub const STATEMENT_CHANGES: usize = 4096;

const MAGIC: &[u8] = b"instep bundle 1\n";
const NO_SIGNATURE: Signature = Signature([0; 64]);

/// The hash of what a statement's author has signed.
pub type StatementId = [u8; 32];

/// An author's word that it has written these changes. Their large payloads follow it, in order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statement {
    /// Its name.
    pub id: StatementId,
    /// The author of all its changes.
    pub author: DeviceId,
    /// The changes, parents first.
    pub records: Vec<Record>,
    /// Where the large payloads begin.
    pub head_bytes: usize,
}

impl Statement {
    /// The start of a statement of these `records`, which the holder of `key` has written.
    pub fn sign(key: &SecretKey, space: SpaceId, records: &[Record]) -> Vec<u8> {
        let mut signed = space.0.to_vec();
        for Record { ty, nonce, change } in records {
            let body = instep_model::Body { signature: NO_SIGNATURE, ..change.clone().into_body() };
            let change = Change::new(change.tree(), body).expect("a signature is no part of a change's form");
            Record { ty: ty.clone(), nonce: *nonce, change }.encode(&mut signed);
        }
        [&(signed.len() as u32).to_le_bytes()[..], &signed, &key.sign_bundle(&signed).0].concat()
    }

    /// How long the start of a statement is that begins with these bytes.
    pub fn head_bytes(first: [u8; 4]) -> usize {
        (u32::from_le_bytes(first) as usize).saturating_add(first.len() + NO_SIGNATURE.0.len())
    }

    /// The name of one that this device has signed.
    pub fn id_of(bytes: &[u8]) -> StatementId {
        let end = bytes.first_chunk().map_or(0, |first| Self::head_bytes(*first) - NO_SIGNATURE.0.len());
        bundle_hash(bytes.get(4..end).unwrap_or_default())
    }

    /// Reads and checks a statement up to its large payloads.
    pub fn read_head(bytes: &[u8], space: SpaceId) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let first = input.array()?;
        let signed = input.slice(u32::from_le_bytes(first) as usize)?;
        let signature = Signature(input.array()?);
        let mut input = Reader::new(signed);
        if SpaceId(input.array()?) != space {
            return Err(Malformed("it has writes of another space"));
        }
        let mut records = Vec::new();
        while !input.is_empty() && records.len() < STATEMENT_CHANGES {
            records.push(Record::decode(&mut input, space)?);
        }
        let author = records
            .first()
            .filter(|_| input.is_empty())
            .ok_or(Malformed("a batch is empty or too long"))?
            .change
            .author;
        if records.iter().any(|it| it.change.author != author) || !signature.signs_bundle(&author, signed) {
            return Err(Malformed("its author has not signed it"));
        }
        let may_be_shared = |Record { ty, change, .. }: &Record| {
            !ty.is_members() && !ty.is_private() && change.kind != Kind::Extension && change.signature == NO_SIGNATURE
        };
        if !records.iter().all(may_be_shared) {
            return Err(Malformed("it has a change that cannot be shared"));
        }
        Ok(Self { id: bundle_hash(signed), author, records, head_bytes: Self::head_bytes(first) })
    }

    /// Reads and checks all of one.
    pub fn read(bytes: &[u8], space: SpaceId) -> Result<Self, Malformed> {
        if bytes.len() > STATEMENT_BYTES {
            return Err(Malformed("a batch is too long"));
        }
        let statement = Self::read_head(bytes, space)?;
        let mut input = Reader::new(&bytes[statement.head_bytes..]);
        for record in &statement.records {
            if let Payload::Large { len, .. } = record.change.payload
                && !is_payload_of(&record.change, input.slice(usize::try_from(len).unwrap_or(usize::MAX))?)
            {
                return Err(Malformed("a payload is not the one that was signed"));
            }
        }
        if input.is_empty() { Ok(statement) } else { Err(Malformed("a batch has bytes after its end")) }
    }

    /// Its length, with the large payloads.
    pub fn whole_bytes(&self) -> u64 {
        self.head_bytes as u64 + self.records.iter().map(large_bytes).sum::<u64>()
    }

    /// Each change, with where its payload begins if that is large.
    pub fn changes(&self) -> impl Iterator<Item = (&Record, u64)> {
        self.records
            .iter()
            .scan(self.head_bytes as u64, |at, record| Some((record, std::mem::replace(at, *at + large_bytes(record)))))
    }
}

fn large_bytes(record: &Record) -> u64 {
    if let Payload::Large { len, .. } = record.change.payload { len } else { 0 }
}

/// Whether these bytes are a change's large payload.
pub fn is_payload_of(change: &Change, bytes: &[u8]) -> bool {
    let chunks = Vec::from_iter(bytes.chunks(CHUNK_BYTES).map(chunk_hash));
    large_payload_hash(bytes.len() as u64, &chunks) == change.payload.hash()
}

/// The bundle of these statements.
pub fn join(space: SpaceId, statements: &[Vec<u8>]) -> Vec<u8> {
    let mut bundle = [MAGIC, &space.0].concat();
    put_varint(&mut bundle, statements.len() as u64);
    for statement in statements {
        put_varint(&mut bundle, statement.len() as u64);
        bundle.extend_from_slice(statement);
    }
    bundle
}

/// Checks a bundle, and gives each statement with its bytes.
pub fn split(bundle: &[u8], space: SpaceId) -> Result<Vec<(Statement, &[u8])>, Malformed> {
    let mut input = Reader::new(bundle.strip_prefix(MAGIC).ok_or(Malformed("it does not begin as a bundle does"))?);
    if SpaceId(input.array()?) != space {
        return Err(Malformed("it has writes of another space"));
    }
    let mut statements = Vec::new();
    for _ in 0..input.count(1)? {
        let len = input.count(1)?;
        let bytes = input.slice(len)?;
        statements.push((Statement::read(bytes, space)?, bytes));
    }
    if input.is_empty() { Ok(statements) } else { Err(Malformed("it has bytes after its end")) }
}

/// What a device and its site's box say to each other about statements. Either side has one `Want` open at a time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mail {
    /// The sender has these too, oldest first.
    Has(Vec<StatementId>),
    /// Asks for some of a statement, from this byte on.
    Want(StatementId, u32),
    /// Answers that. It is empty if the statement has gone.
    Part {
        /// The bytes.
        bytes: Bytes,
        /// Whether they reach its end.
        is_last: bool,
    },
}
