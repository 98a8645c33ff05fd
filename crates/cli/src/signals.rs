//! Ctrl-C and SIGTERM for the commands that work on a device: the device is closed, and the process ends.

use std::{
    process,
    sync::{
        Arc, LazyLock, Mutex, PoisonError,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
    iterator::Signals,
};

use crate::output::note;

/// How long a command that is [`tidy`] gets to end by itself.
const TIDYING_TIME: Duration = Duration::from_secs(5);
const NO_SIGNAL: usize = usize::MAX;

/// The handler itself sets this. Ctrl-C also ends whatever feeds the input, and a thread that has yet to wake would
/// let that pass for the input's end.
static EXIT_CODE: LazyLock<Arc<AtomicUsize>> = LazyLock::new(|| Arc::new(NO_SIGNAL.into()));
static LAST_WORDS: Mutex<Option<String>> = Mutex::new(None);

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
    let code_of = move |signal| if meaning == Meaning::Stop { 0 } else { 128 + signal };
    for signal in [SIGINT, SIGTERM] {
        flag::register_usize(signal, EXIT_CODE.clone(), code_of(signal) as usize)?;
    }
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        // A second signal does not wait for anything.
        thread::spawn(move || {
            if let Some(signal) = signals.forever().next() {
                last_words().inspect(|words| note(words));
                process::exit(128 + signal);
            }
        });
        if last_words().is_some() {
            thread::sleep(TIDYING_TIME);
            last_words().inspect(|words| note(words));
        }
        close();
        crate::logging::drain();
        process::exit(code_of(signal));
    });
    Ok(())
}

/// From now on, a signal leaves it to the command to call [`check`], tidy up and say how far it got. If it is too slow,
/// `last_words` are said for it.
pub fn tidy(last_words: impl ToString) {
    *LAST_WORDS.lock().unwrap_or_else(PoisonError::into_inner) = Some(last_words.to_string());
}

fn last_words() -> Option<String> {
    LAST_WORDS.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

/// The code to exit with, if a signal has come.
pub fn exit_code() -> Option<u8> {
    EXIT_CODE.load(SeqCst).try_into().ok()
}

/// Fails if a signal has come.
pub fn check() -> Result<()> {
    ensure!(exit_code().is_none(), "interrupted");
    Ok(())
}
