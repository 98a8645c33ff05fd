//! The digests that a node reports ahead of its records, on disk, so that a restart does not take them back.
//!
//! Two files are overwritten in turn, so that a torn write leaves the other. They get their room at the start, since a
//! full disk is one of the reasons to be behind. If neither can be read, the node reports what its index has.

use std::{io, sync::Arc};

use instep_disk::{Disk, Job, Ticket};
use instep_model::{Digest, SpaceId};
use instep_store::Shown;
use xxhash_rust::xxh3::xxh3_64;

const NAMES: [&str; 2] = ["digests-0", "digests-1"];
/// Enough for over 200 spaces. A file grows if it has to.
const ROOM_BYTES: usize = 16 << 10;

/// A file has the checksum and the length of the encoded record, and then that. The higher generation counts.
type Record = (u64, Vec<(SpaceId, Digest, u64)>);

pub(super) struct ShownFiles {
    disk: Arc<dyn Disk>,
    generation: u64,
}

fn parse(bytes: &[u8]) -> Option<Record> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*len) as usize)?;
    instep_wire::decode(body).ok().filter(|_| xxh3_64(body) == u64::from_le_bytes(*checksum))
}

impl ShownFiles {
    /// Opens the files, and gives what was last written.
    pub fn open(disk: Arc<dyn Disk>) -> (Self, Vec<Shown>) {
        let read = |name: &str| match disk.read(name) {
            Ok(Some(bytes)) if !bytes.is_empty() => parse(&bytes),
            Ok(_) => disk.create(name).and_then(|file| file.write_at(0, &[0; ROOM_BYTES])).ok().and(None),
            Err(_) => None,
        };
        let records = NAMES.map(read).into_iter().flatten();
        let (generation, all) = records.max_by_key(|(generation, _)| *generation).unwrap_or_default();
        let all = all.into_iter().map(|(space, digest, objects)| Shown { space, digest, objects });
        (Self { disk, generation }, all.collect())
    }

    /// A job that replaces the older file's digests. Only one may be out at a time.
    pub fn write(&mut self, all: impl Iterator<Item = Shown>) -> (Job, Ticket<io::Result<()>>) {
        self.generation += 1;
        let record: Record = (self.generation, all.map(|it| (it.space, it.digest, it.objects)).collect());
        let (disk, name) = (self.disk.clone(), NAMES[(self.generation % 2) as usize]);
        Job::new("digests", move || {
            let (body, file) = (instep_wire::encode(&record), disk.open_or_create(name)?);
            file.write_at(0, &[&xxh3_64(&body).to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat())?;
            file.sync()?;
            disk.sync_dir("")
        })
    }
}
