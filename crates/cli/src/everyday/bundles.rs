//! `instep share`, `instep receive` and `instep proposals`.

use std::{
    fs::File,
    io::{Cursor, Read},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::Args;
use instep_api::bodies;
use instep_device::BUNDLE_BYTES;
use ureq::http::Method;

use super::{Action, Space, lists::Listing};
use crate::{
    output::{Format, count},
    transfer::write_output,
};

#[derive(Args)]
pub struct Share {
    /// The types whose unsaved writes to share
    #[arg(long, required = true, value_delimiter = ',', value_name = "TYPE,...")]
    types: Vec<String>,
    /// Where to write the bundle
    file: PathBuf,
}

impl Action for Share {
    const OFFLINE: bool = true;

    fn run(self, space: &Space, _: Format) -> Result<()> {
        let request = space.request(Method::POST, "/bundle");
        let bundle = space.client.bytes_for(request, &bodies::Share { types: self.types })?;
        write_output(space, &self.file, |out| Ok(out.write_all(&bundle)?))
    }
}

#[derive(Args)]
pub struct Receive {
    /// A bundle that `instep share` has written
    file: PathBuf,
}

impl Action for Receive {
    const OFFLINE: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let mut bundle = Vec::new();
        // One byte more lets the device say that it is too large.
        let read = File::open(&self.file).and_then(|file| file.take(BUNDLE_BYTES as u64 + 1).read_to_end(&mut bundle));
        read.with_context(|| format!("cannot read {}", self.file.display()))?;
        let request = space.request(Method::POST, "/proposals");
        let received: bodies::Received = space.client.write(request, &mut Cursor::new(bundle))?;
        format.print(&received, count(received.new_changes, "new change"))
    }
}

#[derive(Args)]
pub struct Proposals {
    /// Only those of this type
    #[arg(long = "type", value_name = "TYPE")]
    ty: Option<String>,
}

impl Action for Proposals {
    const READS: bool = true;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let found: bodies::Proposals = space.client.call(space.get("/proposals").query_if("type", self.ty))?;
        let mut listing = Listing::new(format, "proposals");
        listing.add(&found.proposals, |it| format!("{}  {}  by {}  {}", it.object, it.ty, it.author, it.value.0))?;
        listing.finish()
    }
}
