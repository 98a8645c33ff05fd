//! Writes files, whose paths others chose, below one folder and nowhere else.
//!
//! Two things see to that. Each part of a path is made an [ordinary name](super::names), and all access goes through a
//! handle on the folder that refuses to follow a link out of it.

use std::{
    ffi::OsStr,
    fs::File,
    io::Write,
    panic::resume_unwind,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use cap_std::{
    ambient_authority,
    fs::{Dir, OpenOptions, OpenOptionsExt},
};
use instep_api::Code;
use instep_device::{
    TreeId,
    output_file::{ORDINARY, PRIVATE, inherit_access},
};
use instep_disk::durable;

use super::{leftovers::Mark, names::Names};
use crate::{
    exit::failure,
    output::{count, note},
};

/// This many files are fsynced side by side, which takes little longer than one.
const GROUP_FILES: usize = 64;

/// An export's folder.
pub struct FolderWriter {
    root: Dir,
    names: Names,
    /// Whole, and neither fsynced nor in place.
    drafts: Vec<Draft>,
    /// One for each file that could not be written.
    failures: Vec<anyhow::Error>,
}

struct Draft {
    file: File,
    name: PathBuf,
    path: PathBuf,
}

impl Drop for FolderWriter {
    fn drop(&mut self) {
        for draft in &self.drafts {
            drop(self.root.remove_file(&draft.name));
        }
    }
}

/// Does `work` on all `items` at once, and returns the failures.
fn side_by_side<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Vec<anyhow::Error> {
    let failures = |part: &[T]| part.iter().filter_map(|item| work(item).err()).collect::<Vec<_>>();
    thread::scope(|scope| {
        let threads: Vec<_> = items.chunks(4).map(|part| scope.spawn(|| failures(part))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

/// Where `path` leads, or will once its missing folders are made.
fn resolved(path: &Path) -> Result<PathBuf> {
    let step = |mut so_far: PathBuf, name: &OsStr| {
        if name == ".." {
            _ = so_far.pop()
        } else {
            so_far.push(name)
        }
        so_far.canonicalize().unwrap_or(so_far)
    };
    Ok(std::path::absolute(path)?.iter().fold(PathBuf::new(), step))
}

impl FolderWriter {
    /// Makes `folder` if need be. Nothing will be written in `device`, the device's own folder.
    pub fn new(folder: &Path, device: &Path) -> Result<Self> {
        let (folder, device) = (resolved(folder)?, device.canonicalize()?);
        if folder.starts_with(&device) {
            return Err(failure(Code::Invalid, "that is the device's own folder; export to another"));
        }
        durable::make_folder(&folder).with_context(|| format!("cannot make the folder {}", folder.display()))?;
        let root = Dir::open_ambient_dir(&folder, ambient_authority())?;
        let mark = Mark::new(&folder).with_context(|| format!("cannot write in {folder:?}"))?;
        let mut names = Names::new(root.try_clone()?, mark);
        if let Ok(inside) = device.strip_prefix(&folder) {
            names.reserve(inside).with_context(|| format!("cannot write in {folder:?}"))?;
        }
        Ok(Self { root, names, drafts: Vec::new(), failures: Vec::new() })
    }

    /// Lets `fill` write the file of object `id`, as near to `wanted` as is safe and free, and returns its path.
    /// The file appears only once it is whole. It replaces an old file or link, and never writes through one.
    /// One file's failure stops no other, and is left for [`finish`](Self::finish) to report.
    pub fn write(
        &mut self,
        id: TreeId,
        wanted: &Path,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Option<PathBuf> {
        let drafted = self.draft(id, wanted, fill).with_context(|| format!("{wanted:?}"));
        if self.drafts.len() == GROUP_FILES {
            self.place_drafts();
        }
        drafted.map_err(|error| self.failures.push(error)).ok()
    }

    /// Makes all files and their names durable. Its error names each file that could not be written.
    pub fn finish(mut self) -> Result<()> {
        self.place_drafts();
        let folders = self.names.release();
        let sync = |folder: &PathBuf| self.root.open(folder)?.sync_all().with_context(|| format!("at {folder:?}"));
        let unsynced = folders.chunks(GROUP_FILES).flat_map(|group| side_by_side(group, sync)).next();
        let files = count(self.failures.len() as u64, "file");
        let Some(last) = self.failures.pop() else { return unsynced.map_or(Ok(()), Err) };
        for error in self.failures.iter().chain(&unsynced) {
            note(format_args!("error: cannot write {error:#}"));
        }
        Err(last.context(format!("{files} could not be written")))
    }

    fn draft(&mut self, id: TreeId, wanted: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<PathBuf> {
        let path = self.names.pick(id, wanted)?;
        let name = self.names.draft(id, &path, self.drafts.len());
        let is_replacing = self.root.is_file(&path);
        let mode = if is_replacing { PRIVATE } else { ORDINARY };
        let mut file =
            self.root.open_with(&name, OpenOptions::new().write(true).create_new(true).mode(mode))?.into_std();
        fill(&mut file).inspect_err(|_| drop(self.root.remove_file(&name)))?;
        if is_replacing && let Ok(old) = self.root.open(&path) {
            inherit_access(&file, &old.into_std());
        }
        self.drafts.push(Draft { file, name, path: path.clone() });
        Ok(path)
    }

    fn place_drafts(&mut self) {
        let failures = side_by_side(&self.drafts, |Draft { file, name, path }| {
            let placed = file.sync_all().and_then(|()| self.root.rename(name, &self.root, path));
            placed.inspect_err(|_| drop(self.root.remove_file(name))).with_context(|| format!("{path:?}"))
        });
        self.failures.extend(failures);
        self.drafts.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    fn write(writer: &mut FolderWriter, id: u8, wanted: &str) -> Option<String> {
        let path = writer.write(TreeId([id; 32]), Path::new(wanted), |out| Ok(out.write_all(&[id])?))?;
        writer.place_drafts();
        Some(path.to_string_lossy().into())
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
        assert!(write(&mut writer, 1, "folder/kept").is_none());
        assert!(write(&mut writer, 2, "folder/new").is_none());
        write(&mut writer, 3, "soft").unwrap();
        write(&mut writer, 4, "hard").unwrap();
        assert_eq!(fs::read_to_string(outside.join("kept")).unwrap(), "kept");
        assert_eq!(fs::read_dir(&outside).unwrap().count(), 1);
    }

    #[test]
    fn files_that_cannot_be_written_stop_no_other_and_leave_nothing() {
        let [out, device] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::create_dir(out.path().join("folder")).unwrap();
        fs::write(out.path().join("file"), "").unwrap();
        let mut writer = FolderWriter::new(out.path(), device.path()).unwrap();
        for (id, wanted) in (0..).zip(["file/below", "first", "folder", "last"]) {
            writer.write(TreeId([id; 32]), Path::new(wanted), |out| Ok(out.write_all(&[id])?));
        }
        let error = format!("{:#}", writer.finish().unwrap_err());
        assert!(error.starts_with("2 files could not be written: \"folder\""), "{error}");
        let mut left: Vec<_> = fs::read_dir(&out).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        left.sort();
        assert_eq!(left, ["file", "first", "folder", "last"]);
    }
}
