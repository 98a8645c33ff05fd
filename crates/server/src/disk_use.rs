//! Measures the node's whole folder in the background: log, index and payloads alike.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use std::{io, thread};

use instep_disk::{Disk, Room};

const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// Each pause is this many times as long as the measuring, so that any number of files takes 1% of a thread.
const PAUSE_FACTOR: u32 = 100;

/// Calls `tell` with the size in bytes and the room on the disk, again and again, until the result is dropped.
pub(crate) fn watch(disk: Arc<dyn Disk>, tell: impl Fn(u64, Room) + Send + 'static) -> io::Result<Sender<()>> {
    let (watching, dropped) = mpsc::channel();
    let measure = move || {
        let began = Instant::now();
        tell(bytes_in(&*disk, ""), disk.room());
        SHORTEST_PAUSE.max(began.elapsed() * PAUSE_FACTOR)
    };
    let repeat = move || while dropped.recv_timeout(measure()) == Err(RecvTimeoutError::Timeout) {};
    thread::Builder::new().name("instep-disk-use".into()).spawn(repeat)?;
    Ok(watching)
}

/// What goes while it is being counted counts as nothing.
fn bytes_in(disk: &dyn Disk, folder: &str) -> u64 {
    let of_entry = |name: String| {
        let path = if folder.is_empty() { name } else { format!("{folder}/{name}") };
        disk.open(&path).and_then(|file| file.len()).unwrap_or_else(|_| bytes_in(disk, &path))
    };
    disk.list(folder).unwrap_or_default().into_iter().map(of_entry).sum()
}
