//! The operator's commands: `cluster`, `node`, `space` and `demo`.

use clap::Subcommand;

/// The operator's commands.
#[derive(Subcommand)]
pub enum Command {
    /// Start a 3-node cluster and a few tablets, show the main job, and clean up
    Demo,
}

/// Runs one operator's command.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo => todo!(),
    }
}
