//! Ctrl-C and SIGTERM for the commands that work on a device: the device is closed, and the process ends.

use std::{
    process,
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

/// How long a command that is [`Tidy`] gets to end by itself.
const TIDYING_TIME: Duration = Duration::from_secs(5);

static EXIT_CODE: OnceLock<u8> = OnceLock::new();
static TIDY: Mutex<()> = Mutex::new(());

/// What a signal means to a command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Meaning {
    /// The command runs until it is stopped, so it exits with 0.
    Stop,
    /// The command was cut short, so it exits with 128 plus the signal's number.
    Interrupt,
}

/// Makes a signal call `close`, and then end the process.
pub fn handle(meaning: Meaning, close: impl FnOnce() + Send + 'static) -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let code = *EXIT_CODE.get_or_init(|| if meaning == Meaning::Stop { 0 } else { 128 + signal as u8 });
        // A second signal does not wait for anything.
        thread::spawn(move || signals.forever().next().map(|signal| process::exit(128 + signal)));
        if TIDY.try_lock().is_err() {
            thread::sleep(TIDYING_TIME);
        }
        close();
        crate::logging::drain();
        process::exit(code.into());
    });
    Ok(())
}

/// While this is held, a signal leaves it to the command to call [`check`], tidy up and say how far it got.
pub struct Tidy(#[expect(dead_code, reason = "it is only held")] MutexGuard<'static, ()>);

/// See [`Tidy`].
pub fn tidy() -> Tidy {
    Tidy(TIDY.lock().unwrap_or_else(PoisonError::into_inner))
}

/// The code to exit with, if a signal has come.
pub fn exit_code() -> Option<u8> {
    EXIT_CODE.get().copied()
}

/// Fails if a signal has come.
pub fn check() -> Result<()> {
    ensure!(exit_code().is_none(), "interrupted");
    Ok(())
}
