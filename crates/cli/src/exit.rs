//! How a command ends: the message, what to do next, and the exit code.

use std::{io, process::ExitCode};

use instep_api::{ApiError, Code};

use crate::{output::note, signals};

/// A failure that has the same kinds of cause, and so the same exit codes, as the API's.
pub fn failure(code: Code, message: impl ToString) -> anyhow::Error {
    code.because(message).into()
}

/// The kind of cause of a failure, if it has one.
pub fn code_of(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref::<ApiError>().map(|error| error.error)
}

/// Tells the user how a command ended.
pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    // The reader has all it wants, as in `instep ls | head`. Broken connections are not reported as `io::Error`.
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    if let Some(code) = signals::exit_code() {
        if code != 0 {
            note(format_args!("{error:#}"));
        }
        return ExitCode::from(code);
    }
    let (code, hint) = match code_of(&error) {
        Some(Code::Invalid | Code::TooLarge) => (2, None),
        Some(Code::NotFound) => (3, None),
        Some(Code::NotHeld) => (
            4,
            Some(
                "`instep sync` brings in the selected types, `instep select --add TYPE` selects one more, and `instep pin OBJECT` keeps one object",
            ),
        ),
        Some(Code::TypeNotSelected) => {
            (5, Some("`instep select --add TYPE` selects one more type, and `instep select --all` every type"))
        }
        Some(Code::NotPermitted) => (
            5,
            Some("an admin can run `instep space grant SPACE DEVICE --role writer`; `instep device id` prints DEVICE"),
        ),
        Some(Code::TimedOut) => (6, Some("`instep status` shows whether the device is connected")),
        Some(Code::StorageFull) => (1, Some("free some space, or keep fewer types with `instep select --remove TYPE`")),
        _ => (1, None),
    };
    note(format_args!("error: {error:#}"));
    if let Some(hint) = hint {
        note(format_args!("hint: {hint}"));
    }
    ExitCode::from(code)
}
