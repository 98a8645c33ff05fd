//! The files named on a command line, where `-` stands for standard input or output.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufWriter, Write},
    os::{fd::AsFd, unix::fs::PermissionsExt},
    path::Path,
};

use anyhow::{Context, Result};
use instep_api::Code;
use instep_disk::durable;

use crate::{exit::failure, signals};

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

fn input_path(path: &Path) -> &Path {
    if path == "-" { Path::new("/dev/stdin") } else { path }
}

/// Whether the file to read could be one of instep's keys or tokens.
pub fn is_secret_input(path: &Path) -> bool {
    instep_net::is_secret_file(input_path(path))
}

/// Whether a file that is to be stored through the device in the folder `device` is one of instep's keys or tokens.
pub fn is_instep_secret(path: &Path, device: &Path) -> bool {
    instep_net::is_instep_secret(input_path(path), &device.join("cluster.toml"))
}

/// Lets `fill` write a file. A plain file appears, or replaces the old one, only once it is whole, and is durable on return.
pub fn write_output(path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let write = |file: &File| {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, file);
        fill(&mut out)?;
        Ok(out.flush()?)
    };
    if path == "-" {
        return write(&io::stdout().as_fd().try_clone_to_owned()?.into());
    }
    let cannot = || format!("cannot write {}", path.display());
    let old = fs::symlink_metadata(path).ok();
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        // A device, a pipe, or a link, which may lead to a plain file.
        let file = File::create(path).with_context(cannot)?;
        write(&file)?;
        if let (true, Ok(real)) = (file.metadata()?.is_file(), path.canonicalize()) {
            file.sync_all().and_then(|()| durable::sync_name(&real)).with_context(cannot)?;
        }
        return Ok(());
    }
    let _tidy = signals::tidy();
    let permissions = old.map_or(Permissions::from_mode(0o666), |old| old.permissions());
    let folder = durable::parent_of(path);
    let draft = tempfile::Builder::new().permissions(permissions).tempfile_in(folder).with_context(cannot)?;
    write(draft.as_file())?;
    durable::keep(draft, path).with_context(cannot)
}
