//! How a command ends: the message, what to do next, and the exit code.

use std::{io, process::ExitCode};

use instep_api::{ApiError, Code};
use instep_model::MapError;
use instep_net::{ClientError, FileError};
use instep_wire::Refusal;

use crate::{
    output::{Unprinted, note},
    signals,
};

/// A failure that has the same kinds of cause, and so the same exit codes, as the API's.
pub fn failure(code: Code, message: impl ToString) -> anyhow::Error {
    code.because(message).into()
}

/// A failure for which the arguments, or what they name, are to blame.
pub fn bad_input(message: impl ToString) -> anyhow::Error {
    failure(Code::Invalid, message)
}

/// The kind of cause of a failure, if it has one.
pub fn code_of(error: &anyhow::Error) -> Option<Code> {
    error.downcast_ref::<ApiError>().map(|error| error.error)
}

/// The exit code of a failure that did not come through the API, as those of the operator's commands.
fn other_exit_code(error: &anyhow::Error) -> u8 {
    let is_bad_file = error.downcast_ref().is_some_and(|error| !matches!(error, FileError::Write(..)));
    match error.downcast_ref() {
        Some(ClientError::Deleted(_)) => 3,
        Some(ClientError::Refused(_, Refusal::NotPermitted)) => 5,
        _ if is_bad_file || error.is::<MapError>() => 2,
        _ if error.is::<Unprinted>() => 7,
        // A service manager must not start it again, since each start interrupts the node whose key it has.
        _ if matches!(error.downcast_ref(), Some(instep_server::Error::Node(instep_node::Error::Twin))) => 9,
        _ => 1,
    }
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
        Some(Code::Invalid | Code::TooLarge | Code::KeyReused) => (2, None),
        Some(Code::UnsavedWrites) => (1, Some("`instep unsaved` and `instep refused` list them")),
        Some(Code::NotFound | Code::Deleted | Code::Erased | Code::CursorExpired) => (3, None),
        Some(Code::NotHeld) => (
            4,
            Some(
                "`instep sync` brings in the selected types, `instep select --add TYPE` selects one more, and `instep pin OBJECT` keeps one object",
            ),
        ),
        Some(Code::TypeNotSelected) => (
            5,
            Some(
                "`instep select --add TYPE` selects one more type, and `instep select --all` every type. If the type is on demand, `instep pin OBJECT` lets that one be changed",
            ),
        ),
        Some(Code::NotPermitted) if format!("{error:#}").contains("`instep space allow-private`") => (5, None),
        Some(Code::NotPermitted) if format!("{error:#}").contains("\"private/") => {
            (5, Some("an admin can name the type in this device's grant: see `instep space grant --help`"))
        }
        Some(Code::NotPermitted) => (
            5,
            Some(
                "an admin can run `instep space grant SPACE DEVICE --role writer`, with --reinstate if it was revoked and \
                 --widen to lift its limits; `instep device id` prints DEVICE",
            ),
        ),
        Some(Code::TimedOut) => (6, Some("`instep status` shows whether the device is connected")),
        Some(Code::Unconfirmed) => {
            (8, Some("once the disk works again, look whether it was done before you repeat it"))
        }
        Some(Code::StorageFull) => (1, Some("free some space, or keep fewer types with `instep select --remove TYPE`")),
        _ => (other_exit_code(&error), None),
    };
    note(format_args!("error: {error:#}"));
    if let Some(hint) = hint {
        note(format_args!("hint: {hint}"));
    }
    ExitCode::from(code)
}
