//! Records on disk: checksummed blocks of entries, appended and fsynced ten times a second.
//!
//! A part that dies loses only its last moments, and the torn block at the end is dropped when the file is read.

use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::{Broken, Entry, Time, Violation};

const MAGIC: &[u8; 16] = b"instep record 3\n";
const FLUSH_EVERY: Duration = Duration::from_millis(100);

/// Writes a record, from any thread, and keeps the time of play.
pub struct Recorder {
    pending: Mutex<Vec<u8>>,
    file: Mutex<std::io::Result<File>>,
    play_began: OnceLock<Instant>,
}

impl Recorder {
    /// Starts a new record.
    pub fn create(path: &Path) -> Result<Arc<Self>> {
        let mut file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(MAGIC)?;
        Ok(Self::start(file))
    }

    /// Goes on with the record of a part that died, after showing `visit` what it holds.
    pub fn resume(path: &Path, visit: impl FnMut(Entry) -> Result<()>) -> Result<Arc<Self>> {
        let sound_bytes = read(path, visit)?;
        let mut file = File::options().write(true).open(path)?;
        file.set_len(sound_bytes)?;
        file.seek(SeekFrom::End(0))?;
        Ok(Self::start(file))
    }

    fn start(file: File) -> Arc<Self> {
        let recorder =
            Arc::new(Self { pending: Mutex::default(), file: Mutex::new(Ok(file)), play_began: OnceLock::new() });
        let weak = Arc::downgrade(&recorder);
        // A failure stays in `file`, and the last flush reports it.
        std::thread::spawn(move || {
            while Weak::upgrade(&weak).is_some_and(|recorder: Arc<Self>| recorder.flush().is_ok()) {
                std::thread::sleep(FLUSH_EVERY);
            }
        });
        recorder
    }

    /// Fixes the moment from which [`Recorder::now`] counts.
    pub fn begin_play(&self, at: Instant) {
        self.play_began.get_or_init(|| at);
    }

    /// The time since play began, or zero before that.
    pub fn now(&self) -> Time {
        self.play_began.get().map_or(Time::ZERO, Instant::elapsed)
    }

    /// Adds an entry.
    pub fn note(&self, entry: &Entry) {
        let bytes = postcard::to_stdvec(entry).expect("an entry has no part that fails to encode");
        self.pending.lock().expect("no panic while appending").extend_from_slice(&bytes);
    }

    /// Adds a violation, with the time.
    pub fn violation(&self, promise: Broken, evidence: impl std::fmt::Display) {
        let evidence = format!("at {:.3} s: {evidence}", self.now().as_secs_f64());
        self.note(&Entry::Violation(Violation { promise, evidence }));
    }

    /// Makes all entries so far durable.
    pub fn flush(&self) -> Result<()> {
        let mut state = self.file.lock().expect("no panic while flushing");
        let block = std::mem::take(&mut *self.pending.lock().expect("no panic while appending"));
        if let (Ok(file), false) = (&mut *state, block.is_empty()) {
            let header = [(block.len() as u64).to_le_bytes(), xxh3_64(&block).to_le_bytes()];
            let written = file.write_all(header.as_flattened()).and_then(|()| file.write_all(&block));
            if let Err(error) = written.and_then(|()| file.sync_data()) {
                *state = Err(error);
            }
        }
        state.as_ref().map(drop).map_err(|error| anyhow::anyhow!("cannot write the record: {error}"))
    }
}

/// Shows `visit` each entry of a record, up to the first block that is torn or damaged. Returns the sound length.
pub fn read(path: &Path, mut visit: impl FnMut(Entry) -> Result<()>) -> Result<u64> {
    let mut file = BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?);
    let mut magic = [0; MAGIC.len()];
    ensure!(file.read_exact(&mut magic).is_ok() && magic == *MAGIC, "{} is not a record", path.display());
    let mut sound_bytes = MAGIC.len() as u64;
    let (mut header, mut block) = ([[0; 8]; 2], Vec::new());
    while file.read_exact(header.as_flattened_mut()).is_ok() {
        let [length, checksum] = header.map(u64::from_le_bytes);
        block.clear();
        file.by_ref().take(length).read_to_end(&mut block)?;
        if xxh3_64(&block) != checksum {
            break;
        }
        let mut rest = &block[..];
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest)
                .with_context(|| format!("{} was written by another version", path.display()))?;
            visit(entry).with_context(|| format!("in {}", path.display()))?;
        }
        sound_bytes += (header.as_flattened().len() + block.len()) as u64;
    }
    Ok(sound_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_in(path: &Path) -> Vec<u64> {
        let mut seconds = Vec::new();
        read(path, |entry| {
            let Entry::Alive { at } = entry else { panic!("{entry:?}") };
            seconds.push(at.as_secs());
            Ok(())
        })
        .unwrap();
        seconds
    }

    fn append(recorder: &Recorder, second: u64) {
        recorder.note(&Entry::Alive { at: Time::from_secs(second) });
        recorder.flush().unwrap();
    }

    #[test]
    fn a_torn_end_is_dropped_and_written_over() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record");
        let recorder = Recorder::create(&path).unwrap();
        append(&recorder, 1);
        append(&recorder, 2);
        let bytes = std::fs::read(&path).unwrap();
        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!(seconds_in(&path), [1]);
        append(&Recorder::resume(&path, |_| Ok(())).unwrap(), 3);
        assert_eq!(seconds_in(&path), [1, 3]);
    }
}
