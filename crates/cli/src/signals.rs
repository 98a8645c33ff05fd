//! Ctrl-C, SIGTERM and SIGHUP for the commands that work on a device: the device is closed, and the process ends.

use std::{
    fs, process,
    sync::{
        Arc, LazyLock, Mutex, PoisonError,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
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
    let handled = Vec::from_iter([SIGINT, SIGTERM].into_iter().chain(is_ended_by_hangup().then_some(SIGHUP)));
    for &signal in &handled {
        flag::register_usize(signal, EXIT_CODE.clone(), code_of(signal) as usize)?;
    }
    let mut signals = Signals::new(handled)?;
    thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        // A second signal does not wait for anything, but a terminal that closes can send two by itself.
        thread::spawn(move || {
            if let Some(signal) = signals.forever().find(|signal| *signal != SIGHUP) {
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

/// Under `nohup` it is not, and a handler would undo that. Only Linux tells without unsafe code.
fn is_ended_by_hangup() -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    ignored.is_some_and(|mask| mask & 1 << (SIGHUP - 1) == 0)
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
