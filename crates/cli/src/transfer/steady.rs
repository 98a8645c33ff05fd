//! Reads a file that another program may be writing: what is read was all in the file at one time, or the read fails.

use std::{
    fs::File,
    io::{self, Read, Seek},
    time::SystemTime,
};

use anyhow::{Result, ensure};
use instep_model::limits::PAYLOAD_BYTES;

use crate::signals;

/// How much is read between two looks for a signal.
const STEP_BYTES: u64 = 8 << 20;

/// Another program has written the file.
#[derive(Debug, thiserror::Error)]
#[error("the file changed as it was read")]
pub struct Changed;

/// A plain file, from its start to where it ended when this was made.
pub struct Steady {
    file: File,
    size: u64,
    modified: SystemTime,
    /// Of a first reading. A file's time misses writes through a memory map.
    hash: blake3::Hash,
    read: blake3::Hasher,
    /// Why a read failed. It fails before the last bytes, so that no receiver takes what it has for whole.
    failure: Option<anyhow::Error>,
}

impl Steady {
    /// Whether `input` is a plain file of known length, of which nothing has been read yet.
    pub fn can_read(mut input: &File) -> io::Result<bool> {
        Ok(input.metadata().is_ok_and(|about| about.is_file() && about.len() > 0) && input.stream_position()? == 0)
    }

    /// Notes what the file is like now, for which it reads all of it. One that is too large to store is not read.
    pub fn new(file: File) -> Result<Self> {
        Self::of_at_most(file, PAYLOAD_BYTES)
    }

    /// [`Steady::new`], for a file that is not stored as one payload.
    pub fn of_any_size(file: File) -> Result<Self> {
        Self::of_at_most(file, u64::MAX)
    }

    fn of_at_most(mut file: File, most_bytes: u64) -> Result<Self> {
        let (about, mut first) = (file.metadata()?, blake3::Hasher::new());
        let size = about.len();
        file.rewind()?;
        while size <= most_bytes && first.count() < size {
            signals::check()?;
            let before = first.count();
            ensure!(first.update_reader((&file).take(STEP_BYTES.min(size - before)))?.count() > before, Changed);
        }
        file.rewind()?;
        let (modified, hash) = (about.modified()?, first.finalize());
        Ok(Self { file, size, modified, hash, read: blake3::Hasher::new(), failure: None })
    }

    /// How many bytes there are in all.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The cause of an `error` of whatever was reading this.
    pub fn blame(self, error: anyhow::Error) -> anyhow::Error {
        self.failure.unwrap_or(error)
    }

    /// Goes back to the start, and says how far it had got.
    pub fn start_over(&mut self) -> Result<u64> {
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        self.file.rewind()?;
        Ok(std::mem::take(&mut self.read).count())
    }

    fn read_on(&mut self, buffer: &mut [u8]) -> Result<usize> {
        signals::check()?;
        let left = self.size - self.read.count();
        if left == 0 || buffer.is_empty() {
            return Ok(0);
        }
        let count = (&self.file).take(left).read(buffer)?;
        self.read.update(&buffer[..count]);
        ensure!(count > 0 && ((count as u64) < left || self.is_unchanged()?), Changed);
        Ok(count)
    }

    fn is_unchanged(&self) -> io::Result<bool> {
        let about = self.file.metadata()?;
        // A log that only grows is taken as it was.
        let is_untouched = about.len() > self.size || (about.len(), about.modified()?) == (self.size, self.modified);
        Ok(is_untouched && self.read.finalize() == self.hash)
    }
}

impl Read for Steady {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_on(buffer).map_err(|error| io::Error::other(self.failure.insert(error).to_string()))
    }
}

#[test]
fn a_file_that_is_rewritten_is_never_read_to_its_end_and_one_that_grows_is() {
    use std::os::unix::fs::FileExt;

    let read_beside = |writes: &[(u64, &str)], keeps_time: bool| {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(b"aaaa", 0).and_then(|()| file.set_modified(SystemTime::UNIX_EPOCH)).unwrap();
        let (mut steady, mut bytes) = (Steady::new(file.try_clone().unwrap()).unwrap(), vec![0; 2]);
        steady.read_exact(&mut bytes).unwrap();
        for (at, text) in writes {
            file.write_all_at(text.as_bytes(), *at).unwrap();
        }
        // As after writes through a memory map.
        if keeps_time {
            file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        (steady.read_to_end(&mut bytes).is_ok(), String::from_utf8(bytes).unwrap())
    };
    assert_eq!(read_beside(&[], false), (true, "aaaa".into()));
    assert_eq!(read_beside(&[(4, "bb")], false), (true, "aaaa".into()));
    assert_eq!(read_beside(&[(0, "bbbb")], false), (false, "aa".into()));
    assert_eq!(read_beside(&[(0, "bbbbbb")], false), (false, "aa".into()));
    assert_eq!(read_beside(&[(0, "bbbb")], true), (false, "aa".into()));
}
