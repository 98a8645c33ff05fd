//! The files named on a command line, where `-` stands for standard input or output.

use std::{
    fs::{File, Metadata},
    io::{self, BufWriter, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::Path,
};

use anyhow::Result;
use cap_std::{ambient_authority, fs::Dir};
use instep_api::{ApiError, Code};
use instep_device::{
    TreeId,
    output_file::{ORDINARY, OutputFile, cannot_write},
};

use super::leftovers::Mark;
use crate::{everyday::Space, exit::failure, signals};

const BUFFER_BYTES: usize = 256 << 10;

/// Opens a file to read.
pub fn open_input(path: &Path) -> Result<File> {
    if path.is_dir() {
        let message = format!("{0} is a folder; `instep import {0}` takes the files in it", path.display());
        return Err(failure(Code::Invalid, message));
    }
    let file = if path == "-" { io::stdin().as_fd().try_clone_to_owned().map(File::from) } else { File::open(path) };
    file.map_err(|error| failure(Code::Invalid, format!("cannot read {}: {error}", path.display())))
}

/// Where the file to read is.
pub fn input_path(path: &Path) -> &Path {
    if path == "-" { Path::new("/dev/stdin") } else { path }
}

/// Whether the file to read could be one of instep's keys or tokens.
pub fn is_secret_input(path: &Path) -> bool {
    instep_net::is_secret_file(input_path(path))
}

fn standard_output() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// Whether `path` is `-`, or another name for the same file, such as `/dev/stdout`. To open that anew would write over it.
pub fn is_standard_output(path: &Path) -> bool {
    let identity = |about: Metadata| (about.dev(), about.ino());
    let output = standard_output().and_then(|output| output.metadata()).map(identity);
    path == "-" || path.metadata().is_ok_and(|about| output.ok() == Some(identity(about)))
}

/// Lets `fill` write a file. A plain file appears, or replaces the old one, only once it is whole, and is durable on return.
pub fn write_output(space: &Space, path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let write = |file: &File| {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, file);
        fill(&mut out)?;
        Ok(out.flush()?)
    };
    if is_standard_output(path) {
        return write(&standard_output()?);
    }
    let output = OutputFile::at(path, &space.client.link.dir().canonicalize()?).map_err(ApiError::from)?;
    let Some(folder) = output.draft_folder() else { return output.write(None, ORDINARY, write) };
    signals::tidy("interrupted");
    let mark = Mark::new(folder).map_err(|error| cannot_write(path, error))?;
    if let Ok(opened) = Dir::open_ambient_dir(folder, ambient_authority()) {
        mark.clear_away(&opened, Path::new(""));
    }
    output.write(Some(&mark.draft(TreeId([0; 32]), 0)), ORDINARY, write)
}
