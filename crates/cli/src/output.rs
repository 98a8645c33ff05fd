//! Results, notes and progress bars. Nothing here panics when a pipe is closed.

use std::{
    borrow::Cow,
    fmt::Display,
    io::{self, Write},
};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// The choice between text for people and JSON for programs.
#[derive(Args, Clone, Copy)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Format {
    /// Prints a result as one line of JSON, or as `text`.
    pub fn print(self, result: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { print(serde_json::to_string(result)?) } else { print(text) }
    }

    /// The same for the result of a write, which stands even if this fails.
    pub fn print_written(self, result: &impl Serialize, text: impl Display) -> Result<()> {
        self.print(result, &text).with_context(|| Unprinted(text.to_string()))
    }
}

/// The result of a write that could not be printed. A script must be able to tell that from a write that failed.
#[derive(Debug)]
pub struct Unprinted(String);

impl Display for Unprinted {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "the write was made, but its result cannot be printed ({})", self.0)
    }
}

/// Prints a line of results.
pub fn print(line: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// Prints a line that is not a result. There is nowhere to report a failure to do so.
pub fn note(line: impl Display) {
    drop(writeln!(io::stderr(), "{line}"));
}

/// Text that others wrote, with control characters spelled out so that it cannot drive the terminal.
pub fn plain(text: &str) -> Cow<'_, str> {
    if text.contains(char::is_control) { text.escape_debug().to_string().into() } else { text.into() }
}

/// A number of things: `1 file`, `2,000 files`.
pub fn count(number: u64, thing: &str) -> String {
    format!("{} {thing}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

/// A progress bar that counts bytes. Like the next, it shows only on a terminal, and clears itself when dropped.
pub fn byte_bar(doing: &'static str, total: u64) -> ProgressBar {
    bar(doing, total, "{prefix} {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left")
}

/// A progress bar that counts objects, followed by its message.
pub fn object_bar(doing: &'static str, total: u64) -> ProgressBar {
    bar(doing, total, "{prefix} {wide_bar} {human_pos}/{human_len}, {eta} left {msg}")
}

/// A sign of life for work of unknown length, followed by its message.
pub fn spinner(doing: &'static str) -> ProgressBar {
    let spinner = bar(doing, 0, "{spinner} {prefix} {msg}");
    spinner.enable_steady_tick(std::time::Duration::from_millis(100));
    spinner
}

fn bar(doing: &'static str, total: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are constants");
    ProgressBar::new(total).with_style(style).with_prefix(doing).with_finish(ProgressFinish::AndClear)
}

/// Reads the answer to a question that ends in `[y/N]`.
pub fn is_answered_yes() -> Result<bool> {
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(answer.trim(), "y" | "Y" | "yes"))
}
