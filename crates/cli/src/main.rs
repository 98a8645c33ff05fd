//! The `instep` command: parses the arguments, hands them to one family of commands, and turns
//! the outcome into an exit code. Results go to standard output, everything else to standard error.

mod allocator;
mod everyday;
mod exit;
mod link;
mod location;
mod logging;
mod operate;
mod output;
mod ownership;
mod signals;
mod transfer;
mod verify;

use std::{io::Write, process::ExitCode};

use clap::{CommandFactory, Parser, Subcommand};

const EXAMPLES: &str = "\
Examples:
  instep demo                                     see it all work, on this machine
  instep device init tablet --cluster cluster.toml
  export INSTEP_DEVICE=tablet
  instep select work_order signoff --space depot  join a space, and keep two types
  instep put order.json --type work_order
  instep sync

Exit codes:
  0 done   1 failed   2 bad usage or input   3 not found   4 not on this device
  5 not selected or not permitted   6 timed out
  7 written, but the result could not be printed   8 the disk left the outcome unknown
  130, 143 interrupted";

/// A replicated object store in which each device keeps only the object types it needs.
#[derive(Parser)]
#[command(name = "instep", version, after_help = EXAMPLES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Options,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Operate(operate::Command),
    /// Set up a device, or run it
    #[command(subcommand)]
    Device(everyday::DeviceCommand),
    #[command(flatten)]
    Everyday(everyday::Command),
    Verify(verify::Verify),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(instep completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let Arguments { command, logging } = Arguments::parse();
    let is_service = matches!(command, Command::Operate(_) | Command::Device(_));
    if let Err(error) = logging.install(if is_service { "info" } else { "error" }) {
        return exit::report(Err(error.into()));
    }
    let outcome = match command {
        Command::Operate(command) => operate::run(command),
        Command::Device(command) => command.run(),
        Command::Everyday(command) => command.run(),
        Command::Verify(command) => command.run(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "instep", &mut script);
            std::io::stdout().write_all(&script).map_err(Into::into)
        }
    };
    // Saying why would wait for ever behind the lines that nobody reads.
    if !logging::drain() && is_service {
        return if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    exit::report(outcome)
}

#[test]
fn the_arguments_are_consistent() {
    Arguments::command().debug_assert();
}
