//! The files named on a command line, where `-` stands for standard input or output.

use std::{
    fs::{self, File, Permissions},
    io::{self, BufWriter, Write},
    os::{fd::AsFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use cap_std::{ambient_authority, fs::Dir};
use instep_api::Code;
use instep_device::TreeId;
use instep_disk::durable;

use super::leftovers::Mark;
use crate::{everyday::Space, exit::failure, signals};

const BUFFER_BYTES: usize = 256 << 10;
/// As many as Linux follows.
const LINKS: usize = 40;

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

/// Lets `fill` write a file. A plain file appears, or replaces the old one, only once it is whole, and is durable on return.
pub fn write_output(space: &Space, path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let write = |file: &File| {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, file);
        fill(&mut out)?;
        Ok(out.flush()?)
    };
    if path == "-" {
        return write(&io::stdout().as_fd().try_clone_to_owned()?.into());
    }
    let cannot = || format!("cannot write {}", path.display());
    let Some(path) = &plain_file_behind(path) else {
        let file = File::create(path).with_context(cannot)?;
        write(&file)?;
        return if file.metadata()?.is_file() { file.sync_all().with_context(cannot) } else { Ok(()) };
    };
    let folder = &durable::parent_of(path).canonicalize().with_context(cannot)?;
    if folder.starts_with(space.client.link.dir().canonicalize()?) {
        return Err(failure(
            Code::Invalid,
            format!("{} is in the device's own folder; write elsewhere", path.display()),
        ));
    }
    signals::tidy("interrupted");
    let old = fs::metadata(path).ok();
    let permissions = old.map_or(Permissions::from_mode(0o666), |old| old.permissions());
    let mark = Mark::new(folder).with_context(cannot)?;
    if let Ok(opened) = Dir::open_ambient_dir(folder, ambient_authority()) {
        mark.clear_away(&opened, Path::new(""));
    }
    let name = mark.draft(TreeId([0; 32]), 0);
    let draft = tempfile::Builder::new().prefix(&name).rand_bytes(0).permissions(permissions).tempfile_in(folder);
    let draft = draft.with_context(cannot)?;
    write(draft.as_file())?;
    durable::keep(draft, path).with_context(cannot)
}

/// The plain file, old or new, that `path` names or links to. A device or a pipe is none, and neither is a file that
/// another program has open for this one, such as `/dev/stdout`: replacing it would leave that program with the old one.
fn plain_file_behind(path: &Path) -> Option<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..LINKS {
        let folder = durable::parent_of(&path);
        let Ok(target) = fs::read_link(&path) else {
            return fs::metadata(&path).ok().is_none_or(|old| old.is_file()).then_some(path);
        };
        if folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc") || folder == Path::new("/dev/fd")) {
            return None;
        }
        path = folder.join(target);
    }
    None
}
