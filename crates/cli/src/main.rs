//! The `instep` command: parses the arguments, hands them to one family of commands, and turns
//! the outcome into an exit code. Results go to standard output, everything else to standard error.

mod logging;
mod operate;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A replicated object store in which each device keeps only the object types it needs.
#[derive(Parser)]
#[command(name = "instep", version)]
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
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    arguments.logging.install("info");
    let outcome = match arguments.command {
        Command::Operate(command) => operate::run(command),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
