//! Large payloads that travel with a copy, each whole in one piece, so that jobs read and store them.
//!
//! It only saves work. Whatever is too long, or cannot be read, the taker fetches after the install as it would any other.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, ErrorKind, Read},
};

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_model::{
    SpaceId,
    codec::{Malformed, Reader, put_varint},
};
use instep_payload::Files;
use instep_store::Export;
use instep_wire::PayloadKey;

use super::OF_PAYLOAD;
use crate::payloads::large_payload;

const LONGEST_BYTES: u64 = 4 << 20;
/// How many jobs read at a time.
const JOBS: usize = 2;

/// The giver's end.
pub(super) struct Parcels {
    files: Files,
    spaces: BTreeSet<SpaceId>,
    jobs: Vec<Ticket<Vec<Bytes>>>,
    pub pieces: VecDeque<Bytes>,
}

impl Parcels {
    /// For the payloads of these spaces.
    pub fn new(files: Files, spaces: BTreeSet<SpaceId>) -> Self {
        Self { files, spaces, jobs: Vec::new(), pieces: VecDeque::new() }
    }

    /// Collects what jobs have read, and gives each further one about `job_bytes` of the export's payloads.
    pub fn advance(&mut self, export: &mut Export, job_bytes: u64, jobs: &mut Vec<Job>) {
        self.jobs.retain(|job| job.take().map(|pieces| self.pieces.extend(pieces)).is_none());
        let is_wanted = |key: &PayloadKey| key.len <= LONGEST_BYTES && self.spaces.contains(&key.space);
        let waiting_bytes: usize = self.pieces.iter().map(Bytes::len).sum();
        while self.jobs.len() < JOBS && (waiting_bytes as u64) < job_bytes {
            let (mut keys, mut bytes) = (Vec::new(), 0);
            while bytes < job_bytes
                && let Some(change) = export.next_payload()
            {
                let key = large_payload(&change).map(|(key, _)| key).filter(is_wanted);
                keys.extend(key.inspect(|key| bytes += key.len));
            }
            if keys.is_empty() {
                return;
            }
            let files = self.files.clone();
            let (job, ticket) =
                Job::new("read payloads", move || keys.iter().filter_map(|key| pack(&files, key).ok()).collect());
            self.jobs.push(ticket);
            jobs.push(job);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.pieces.is_empty()
    }
}

fn pack(files: &Files, key: &PayloadKey) -> io::Result<Bytes> {
    let (name, mut piece) = (instep_wire::encode(key), OF_PAYLOAD.to_vec());
    put_varint(&mut piece, name.len() as u64);
    piece.extend_from_slice(&name);
    piece.reserve_exact(key.len as usize);
    files.reader(key)?.read_to_end(&mut piece)?;
    Ok(piece.into())
}

/// The taker's end: checks and durably stores the payloads in these pieces, which have lost their marks. Those that
/// would not leave the disk its headroom are left out.
pub(super) fn store(files: &Files, pieces: &[Bytes]) -> io::Result<()> {
    let payloads: Result<Vec<_>, _> = pieces.iter().map(|piece| unpack(piece)).collect();
    match files.store_all(&payloads.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?) {
        Err(error) if error.kind() == ErrorKind::StorageFull => Ok(()),
        stored => stored,
    }
}

fn unpack(piece: &[u8]) -> Result<(PayloadKey, &[u8]), Malformed> {
    let input = &mut Reader::new(piece);
    let name_bytes = input.varint()? as usize;
    Ok((instep_wire::decode(input.slice(name_bytes)?)?, input.rest()))
}
