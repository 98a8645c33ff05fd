//! Writes files, whose paths others chose, below one folder and nowhere else.
//!
//! Two things see to that. Each part of a path is made an ordinary name, and all access goes through a handle on the
//! folder that refuses to follow a link out of it.

use std::{
    collections::HashMap,
    ffi::OsString,
    io::Write,
    os::unix::ffi::{OsStrExt, OsStringExt},
    panic::resume_unwind,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use cap_std::{
    ambient_authority,
    fs::{Dir, File, OpenOptions},
};
use instep_api::Code;
use instep_device::TreeId;
use instep_disk::durable;

use crate::exit::failure;

/// The longest name that common file systems take.
const NAME_BYTES: usize = 255;
/// The longest path that is kept. Longer ones could not be opened by other programs.
const PATH_BYTES: usize = 3500;
/// This many files are fsynced side by side, which takes little longer than one.
const GROUP_FILES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Taken {
    File,
    Folder,
}

/// An export's folder.
pub struct FolderWriter {
    root: Dir,
    taken: HashMap<PathBuf, Taken>,
    /// Whole, and neither fsynced nor in place.
    drafts: Vec<Draft>,
}

struct Draft {
    file: File,
    name: PathBuf,
    path: PathBuf,
}

impl Drop for FolderWriter {
    fn drop(&mut self) {
        self.drafts.iter().for_each(|draft| drop(self.root.remove_file(&draft.name)));
    }
}

/// Does `work` on all `items` at once.
fn side_by_side<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.chunks(4).map(|part| scope.spawn(|| part.iter().try_for_each(&work))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

impl FolderWriter {
    /// Makes `folder` if need be. Nothing will be written in `device`, the device's own folder.
    pub fn new(folder: &Path, device: &Path) -> Result<Self> {
        durable::make_folder(folder).with_context(|| format!("cannot make the folder {}", folder.display()))?;
        let (folder, device) = (folder.canonicalize()?, device.canonicalize()?);
        if folder.starts_with(&device) {
            return Err(failure(Code::Invalid, "that is the device's own folder; export to another"));
        }
        let taken = device.strip_prefix(&folder).map(|inside| (inside.into(), Taken::File)).into_iter().collect();
        Ok(Self { root: Dir::open_ambient_dir(folder, ambient_authority())?, taken, drafts: Vec::new() })
    }

    /// Lets `fill` write the file of object `id`, as near to `wanted` as is safe and free, and returns its path.
    /// The file appears only once it is whole, by [`finish`](Self::finish) at the latest. It replaces an old file or link, and never writes through one.
    pub fn write(
        &mut self,
        id: TreeId,
        wanted: &Path,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<PathBuf> {
        let path = self.place(id, wanted)?;
        let name = path.with_file_name(format!(".instep-{}-{id:.16}-{}", std::process::id(), self.drafts.len()));
        let mut file = self.root.open_with(&name, OpenOptions::new().write(true).create_new(true))?;
        fill(&mut file).inspect_err(|_| drop(self.root.remove_file(&name)))?;
        self.drafts.push(Draft { file, name, path: path.clone() });
        if self.drafts.len() == GROUP_FILES {
            self.place_drafts()?;
        }
        Ok(path)
    }

    /// Makes all files and their names durable.
    pub fn finish(mut self) -> Result<()> {
        self.place_drafts()?;
        let folders = self.taken.iter().filter(|(_, taken)| **taken == Taken::Folder).map(|(path, _)| &**path);
        let folders: Vec<_> = folders.chain([Path::new(".")]).collect();
        let sync = |folder: &&Path| self.root.open(folder)?.sync_all().with_context(|| format!("at {folder:?}"));
        folders.chunks(GROUP_FILES).try_for_each(|group| side_by_side(group, sync))
    }

    fn place_drafts(&mut self) -> Result<()> {
        side_by_side(&self.drafts, |Draft { file, name, path }| {
            file.sync_all()
                .and_then(|()| self.root.rename(name, &self.root, path))
                .with_context(|| format!("at {path:?}"))
        })?;
        self.drafts.clear();
        Ok(())
    }

    /// Picks the path, and makes its folders. A name that another object has taken gets this one's id added.
    fn place(&mut self, id: TreeId, wanted: &Path) -> Result<PathBuf> {
        let wanted = wanted.as_os_str().as_bytes();
        let mut names: Vec<_> =
            wanted.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(ordinary).collect();
        if names.is_empty() || wanted.len() > PATH_BYTES {
            names = vec![id.to_string().into()];
        }
        let (mut path, last) = (PathBuf::new(), names.len() - 1);
        for (index, name) in names.into_iter().enumerate() {
            let kind = if index == last { Taken::File } else { Taken::Folder };
            let is_free =
                |path: &Path| self.taken.get(path).is_none_or(|&taken| taken == kind && kind == Taken::Folder);
            let suffixes =
                [String::new(), format!("~{id:.8}")].into_iter().chain((0u64..).map(|n| format!("~{id}-{n}")));
            let mut candidates = suffixes.map(|suffix| {
                let kept = &name[..name.len().min(NAME_BYTES - suffix.len())];
                path.join(OsString::from_vec([kept, suffix.as_bytes()].concat()))
            });
            path = candidates.find(|candidate| is_free(candidate)).expect("the candidates never end");
            if self.taken.insert(path.clone(), kind).is_none() && kind == Taken::Folder {
                self.make_folder(&path)?;
            }
        }
        Ok(path)
    }

    fn make_folder(&self, path: &Path) -> Result<()> {
        match self.root.symlink_metadata(path) {
            Ok(old) if old.is_dir() => Ok(()),
            Ok(_) => {
                Err(failure(Code::Invalid, format!("{path:?} is in the way: it is a link or a file, not a folder")))
            }
            Err(_) => Ok(self.root.create_dir(path)?),
        }
    }
}

/// A name with no special meaning. `.` and `..`, and the zero byte, are spelled as in a URL.
fn ordinary(name: &[u8]) -> Vec<u8> {
    match name {
        b"." | b".." => b"%2E".repeat(name.len()),
        _ => name.split(|&byte| byte == 0).collect::<Vec<_>>().join(&b"%00"[..]),
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    fn write(writer: &mut FolderWriter, id: u8, wanted: &str) -> Result<String> {
        let path = writer.write(TreeId([id; 32]), Path::new(wanted), |out| Ok(out.write_all(&[id])?))?;
        writer.place_drafts()?;
        Ok(path.to_string_lossy().into())
    }

    #[test]
    fn odd_paths_become_distinct_ordinary_ones() {
        let scratch = tempfile::tempdir().unwrap();
        let out = scratch.path().join("out");
        fs::create_dir_all(out.join("tablet")).unwrap();
        let mut writer = FolderWriter::new(&out, &out.join("tablet")).unwrap();
        let (long, cut, unnamed) = ("x".repeat(300), "x".repeat(255), "08".repeat(32));
        let cases = [
            ("../up", "%2E%2E/up"),
            ("/rooted//a/./b", "rooted/a/%2E/b"),
            ("same", "same"),
            ("same", "same~03030303"),
            ("same/below", "same~04040404/below"),
            ("rooted", "rooted~05050505"),
            ("nul\0<b>\n\\", "nul%00<b>\n\\"),
            (&long, &cut),
            ("/", &unnamed),
            ("tablet/token", "tablet~09090909/token"),
        ];
        for (id, (wanted, expected)) in (0..).zip(cases) {
            assert_eq!(write(&mut writer, id, wanted).unwrap(), expected);
            assert_eq!(fs::read(out.join(expected)).unwrap(), [id]);
        }
        assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 1);
    }

    #[test]
    fn links_in_the_folder_are_not_written_through() {
        let scratch = tempfile::tempdir().unwrap();
        let [out, outside, device] = ["out", "outside", "device"].map(|name| scratch.path().join(name));
        [&out, &outside, &device].into_iter().try_for_each(fs::create_dir).unwrap();
        fs::write(outside.join("kept"), "kept").unwrap();
        symlink(&outside, out.join("folder")).unwrap();
        symlink(outside.join("kept"), out.join("soft")).unwrap();
        fs::hard_link(outside.join("kept"), out.join("hard")).unwrap();

        let mut writer = FolderWriter::new(&out, &device).unwrap();
        assert!(write(&mut writer, 1, "folder/kept").is_err());
        assert!(write(&mut writer, 2, "folder/new").is_err());
        write(&mut writer, 3, "soft").unwrap();
        write(&mut writer, 4, "hard").unwrap();
        assert_eq!(fs::read_to_string(outside.join("kept")).unwrap(), "kept");
        assert_eq!(fs::read_dir(&outside).unwrap().count(), 1);
    }
}
