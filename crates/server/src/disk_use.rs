//! Measures the node's whole folder in the background: log, index and payloads alike.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use std::{io, thread};

use instep_disk::{Disk, Room};

const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// Each pause is this many times as long as the measuring, so that any number of files takes 1% of a thread.
const PAUSE_FACTOR: u32 = 100;

/// A disk or a thread that has stalled for a while says nothing of how long the next measuring takes.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
const LONGEST_PAUSE_PER_FILE: Duration = Duration::from_millis(10);

/// Calls `tell` with the size in bytes and the room on the disk, again and again, until the result is dropped.
/// The room is cheap to ask for, so it does not wait for the size.
pub(crate) fn watch(
    disk: Arc<dyn Disk>,
    tell: impl Fn(u64, Room) + Clone + Send + 'static,
) -> io::Result<[Sender<()>; 2]> {
    let bytes = Arc::new(AtomicU64::new(0));
    let (measured, walked, tell_size) = (bytes.clone(), disk.clone(), tell.clone());
    let measure = move || {
        let (began, mut files) = (Instant::now(), 0);
        measured.store(bytes_in(&*walked, "", &mut files), Relaxed);
        tell_size(measured.load(Relaxed), walked.room());
        (began.elapsed() * PAUSE_FACTOR).min(LONGEST_PAUSE_PER_FILE * files).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
    };
    let look = move || {
        tell(bytes.load(Relaxed), disk.room());
        SHORTEST_PAUSE
    };
    Ok([repeat("instep-disk-use", measure)?, repeat("instep-disk-room", look)?])
}

/// Takes a `step` on a thread of its own, and again after each pause that it gives, until the result is dropped.
fn repeat(name: &str, step: impl Fn() -> Duration + Send + 'static) -> io::Result<Sender<()>> {
    let (watching, dropped) = mpsc::channel();
    let run = move || while dropped.recv_timeout(step()) == Err(RecvTimeoutError::Timeout) {};
    thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(watching)
}

/// What goes while it is being counted counts as nothing. It also counts the `files` and folders.
fn bytes_in(disk: &dyn Disk, folder: &str, files: &mut u32) -> u64 {
    let of_entry = |name: String| {
        *files += 1;
        let path = if folder.is_empty() { name } else { format!("{folder}/{name}") };
        disk.open(&path).and_then(|file| file.len()).unwrap_or_else(|_| bytes_in(disk, &path, files))
    };
    disk.list(folder).unwrap_or_default().into_iter().map(of_entry).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_in_one_measuring_does_not_put_off_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(instep_disk::RealDisk::open(folder.path()).unwrap());
        let (sizes, told) = mpsc::channel();
        let tell = move |bytes, _| {
            if thread::current().name() == Some("instep-disk-use") && sizes.send(bytes).is_ok() {
                thread::sleep(Duration::from_secs(1));
            }
        };
        let _watching = watch(disk.clone(), tell).unwrap();
        assert_eq!(told.recv(), Ok(0));
        disk.replace("file", b"12345").unwrap();
        while told.recv_timeout(Duration::from_secs(60)).expect("it measures again") != 5 {}
    }
}
