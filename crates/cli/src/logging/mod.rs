//! Sends the `tracing` logs of every crate to standard error, as text or as JSON lines.

mod queue;

use std::{
    io::{self, IsTerminal, stderr},
    sync::{Arc, OnceLock},
};

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

use self::queue::Queue;

static QUEUE: OnceLock<Arc<Queue>> = OnceLock::new();

/// Waits a little for the last lines to be written, and says whether they were. Call it before the process ends.
pub fn drain() -> bool {
    QUEUE.get().is_none_or(|queue| queue.drain())
}

/// The logging options that every command takes.
#[derive(Args)]
#[command(next_help_heading = "Logging")]
pub struct Options {
    /// What to log: error, warn, info, debug, or a list such as `warn,instep_node=debug`
    #[arg(long, global = true, env = "INSTEP_LOG", value_name = "FILTER")]
    log: Option<String>,
    /// The form of log lines
    #[arg(long, global = true, env = "INSTEP_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Options {
    /// Installs the process's logger, at `default_level` unless the user chose a filter.
    pub fn install(&self, default_level: &str) -> io::Result<()> {
        let queue =
            Queue::start(stderr(), |lines| tracing::warn!(lines, "log lines were dropped, since nobody read them"))?;
        // That crate logs each repeated request to a bucket. A failure that lasts is reported anyway.
        let filter = EnvFilter::new(self.log.clone().unwrap_or(format!("{default_level},object_store=error")));
        let logger =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(queue.clone()).log_internal_errors(false);
        match self.log_format {
            Format::Text => logger.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logger.json().init(),
        }
        QUEUE.get_or_init(|| queue);
        Ok(())
    }
}
