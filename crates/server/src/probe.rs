//! Tries the disk now and then, so that an idle node too finds out that its folder is gone.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, thread};

use instep_disk::{Disk, GONE};

const PAUSE: Duration = Duration::from_secs(1);

/// Calls `tell` if the store's folder is removed, moved or replaced before the result is dropped.
pub(crate) fn watch(disk: &dyn Disk, tell: impl Fn(io::Error) + Send + 'static) -> io::Result<Sender<()>> {
    let ((watching, dropped), witness) = (mpsc::channel(), disk.open(instep_store::FORMAT_PATH)?);
    let repeat = move || {
        while dropped.recv_timeout(PAUSE) == Err(RecvTimeoutError::Timeout) {
            witness.sync().err().filter(|error| error.kind() == GONE).into_iter().for_each(&tell);
        }
    };
    thread::Builder::new().name("instep-probe".into()).spawn(repeat)?;
    Ok(watching)
}
