//! `instep pace`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use instep_api::bodies::{self, Pacing};
use ureq::http::Method;

use super::space::with_device;
use crate::{link::Request, output::Format, signals::Meaning};

pub const EXAMPLES: &str = "\
Examples:
  instep pace thrifty  skipped heads come every 30 s, and large payloads wait for `sync` or `pin`
  instep pace paused   make no connection
  instep pace live";

#[derive(Args)]
pub struct Pace {
    /// live, thrifty or paused [default: print the pace]
    pace: Option<bodies::Pace>,
    #[command(flatten)]
    format: Format,
    /// The device's folder
    #[arg(long, short, env = "INSTEP_DEVICE", value_name = "DIR")]
    device: PathBuf,
}

impl Pace {
    pub fn run(self) -> Result<()> {
        with_device(&self.device, Meaning::Interrupt, true, |client| {
            let pacing: Pacing = match self.pace {
                Some(pace) => {
                    client.link.ensure_writable()?;
                    client.write_json(Request::new(Method::PUT, "pace").local(), &Pacing { pace })?
                }
                None => client.call(Request::new(Method::GET, "pace"))?,
            };
            self.format.print(&pacing, pacing.pace)
        })
    }
}
