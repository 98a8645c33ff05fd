//! The operator's commands: `cluster`, `node`, `site`, `space`, `enrol` and `demo`.

mod bans;
mod cluster;
mod connections;
mod demo;
mod device_list;
mod draining;
mod enrol;
mod erase;
mod former_admins;
mod grants;
mod history;
mod journal;
mod memory_limit;
mod node;
pub mod payload_folder;
mod process;
mod retain;
mod signals;
mod site;
mod space;
mod standby;
mod survey;

use clap::Subcommand;

/// The operator's commands.
#[derive(Subcommand)]
pub enum Command {
    /// Start a 3-node cluster and a few tablets, show the main job, and clean up
    Demo,
    /// Set up, run, inspect and resize a cluster of sync nodes
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one sync node
    #[command(subcommand)]
    Node(node::Command),
    /// Set up and run the box that serves the devices at a depot or in a van
    #[command(subcommand)]
    Site(site::Command),
    /// Create spaces, and decide which devices may use them
    #[command(subcommand)]
    Space(space::Command),
    /// Admit devices when their users sign in
    #[command(subcommand)]
    Enrol(enrol::Command),
}

/// Runs one operator's command.
pub fn run(command: Command) -> anyhow::Result<()> {
    // A command may ask a thousand nodes at once.
    _ = rlimit::increase_nofile_limit(u64::MAX);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let outcome = match command {
            Command::Demo => demo::run().await,
            Command::Cluster(command) => cluster::run(command).await,
            Command::Node(command) => node::run(command).await,
            Command::Site(command) => site::run(command).await,
            Command::Space(command) => space::run(command).await,
            Command::Enrol(command) => enrol::run(command).await,
        };
        // Whoever has interrupted a command wants it to end at once.
        if !outcome.as_ref().is_err_and(|error| error.is::<signals::Interrupted>()) {
            journal::handing::hand_over_if_due().await;
        }
        outcome
    });
    // A name lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    if let Err(error) = &outcome
        && let Some(signal) = error.downcast_ref::<signals::Interrupted>()
    {
        crate::output::note(format_args!("{error:#}"));
        std::process::exit(signal.exit_code());
    }
    outcome
}
