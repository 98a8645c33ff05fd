//! `instep import FOLDER`. Running it again finishes an interrupted import, and takes in what has changed since.

use std::{
    collections::{BTreeSet, HashMap},
    fs::{self, File},
    panic::resume_unwind,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, Result};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use instep_api::{
    Code, JsonText,
    bodies::{Base64, BatchWrite, Content, Status},
};
use instep_device::{TreeId, TypeName};
use instep_model::limits::{PAYLOAD_BYTES, TYPES_PER_SPACE};
use serde_json::json;
use ureq::http::Method;
use walkdir::WalkDir;

use super::{
    Summary,
    batches::Batches,
    ensure_selected,
    file_label::{FileLabel, default_type},
    is_instep_secret,
};
use crate::{
    everyday::Space,
    exit::failure,
    output::{byte_bar, count, note},
    signals,
};

/// Files up to this size travel in batches. Larger ones are streamed, one by one.
const BATCHED_BYTES: u64 = 512 << 10;
const THREADS: usize = 8;

/// A file to import.
struct Found {
    /// Its path below the folder.
    path: PathBuf,
    ty: TypeName,
    size: u64,
    earlier: Earlier,
}

/// What an earlier import made of a file.
#[derive(Clone, Copy, PartialEq)]
enum Earlier {
    Nothing,
    Different(TreeId),
    Same,
}

/// Imports every file below `folder`.
pub fn import(space: &Space, status: &Status, folder: &Path, ty: Option<&TypeName>, all_new: bool) -> Result<Summary> {
    let (mut files, left_out) = find(folder, space.client.link.dir(), ty).context("nothing was imported")?;
    let types: BTreeSet<_> = files.iter().map(|file| file.ty.clone()).collect();
    ensure_selected(status, &types)?;
    if types.len() >= TYPES_PER_SPACE {
        let message = format!("{} extensions are more types than a space can have; give --type", types.len());
        return Err(failure(Code::Invalid, message));
    }
    if !all_new {
        let known = types.iter().filter(|ty| status.by_type.contains_key(ty.as_str()));
        if let Some(ty) = known.clone().find(|ty| status.by_type[ty.as_str()].pending > 0) {
            let message =
                format!("nothing was imported: objects of type {ty:?} are pending, and may be these very files");
            return Err(failure(Code::NotHeld, message));
        }
        match_earlier(space, folder, known, &mut files)?;
    }
    let unchanged = files.extract_if(.., |file| file.earlier == Earlier::Same).count() as u64;
    let new = files.iter().filter(|file| file.earlier == Earlier::Nothing).count() as u64;
    let (changed, bytes) = (files.len() as u64 - new, files.iter().map(|file| file.size).sum());

    let _tidy = signals::tidy();
    let bar = byte_bar("importing", bytes);
    store_all(space, folder, &files, &bar).context("the import stopped part way; run it again to finish it")?;

    let report = json!({"imported": new + changed, "new": new, "changed": changed, "unchanged": unchanged, "left_out": left_out, "bytes": bytes});
    let mut text = format!("imported {}, {}", count(new + changed, "file"), HumanBytes(bytes));
    if changed + unchanged > 0 {
        text += &format!(
            " ({} new, {} changed); {} unchanged",
            HumanCount(new),
            HumanCount(changed),
            HumanCount(unchanged)
        );
    }
    Ok((report, text))
}

/// The plain files below `folder`, and the number of other things. The device's own folder holds its key, and is
/// never imported.
fn find(folder: &Path, device: &Path, ty: Option<&TypeName>) -> Result<(Vec<Found>, u64)> {
    if !folder.is_dir() {
        let advice = "`instep put` takes one file, and `instep import --records` a JSON Lines file";
        return Err(failure(Code::Invalid, format!("{} is not a folder; {advice}", folder.display())));
    }
    let (folder, device) = (folder.canonicalize()?, device.canonicalize()?);
    let (mut files, mut left_out) = (Vec::new(), 0);
    let mut walk = WalkDir::new(&folder).sort_by_file_name().into_iter();
    while let Some(entry) = walk.next() {
        let entry = entry?;
        let path = entry.path().strip_prefix(&folder)?;
        if entry.file_type().is_file() && is_instep_secret(entry.path(), &device) {
            note(format_args!("left out {path:?}: it is a secret of instep's, which every member could read"));
            left_out += 1;
        } else if entry.file_type().is_file() {
            let size = entry.metadata()?.len();
            if size > PAYLOAD_BYTES {
                let message = format!("{path:?} is over the limit of {}", HumanBytes(PAYLOAD_BYTES));
                return Err(failure(Code::TooLarge, message));
            }
            let ty = ty.cloned().unwrap_or_else(|| default_type(path));
            files.push(Found { path: path.into(), ty, size, earlier: Earlier::Nothing });
        } else if entry.path() == device {
            walk.skip_current_dir();
            note(format_args!("left out {:?}: it is the device's own folder", entry.path()));
            left_out += 1;
        } else if !entry.file_type().is_dir() {
            note(format_args!("left out {path:?}: it is a link or a special file"));
            left_out += 1;
        }
    }
    Ok((files, left_out))
}

/// Finds the objects that have the same type and path as one of `files`.
fn match_earlier<'a>(
    space: &Space,
    folder: &Path,
    types: impl Iterator<Item = &'a TypeName>,
    files: &mut [Found],
) -> Result<()> {
    let places: HashMap<_, _> = files.iter().enumerate().map(|(index, file)| (file.path.clone(), index)).collect();
    for ty in types {
        space.each_content(ty.as_str(), |content| {
            let Some(&index) = FileLabel::path_of(&content).and_then(|path| places.get(&path)) else { return Ok(()) };
            let file = &mut files[index];
            if file.ty == *ty && file.earlier != Earlier::Same {
                let same = has_bytes_of(space, &content, &folder.join(&file.path), file.size)?;
                file.earlier = if same { Earlier::Same } else { Earlier::Different(content.id) };
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn has_bytes_of(space: &Space, content: &Content, path: &Path, size: u64) -> Result<bool> {
    let Some(bytes) = content.bytes.as_ref().filter(|bytes| bytes.size == size) else { return Ok(false) };
    let (mut held, mut on_disk) = (blake3::Hasher::new(), blake3::Hasher::new());
    space.copy_bytes(content.id, bytes, &mut held)?;
    let read = File::open(path).and_then(|file| on_disk.update_reader(file).map(drop));
    read.with_context(|| format!("cannot read {path:?}"))?;
    Ok(held.finalize() == on_disk.finalize())
}

/// Stores the files on several threads. Each file that is not inline costs the device an fsync, and these overlap.
fn store_all(space: &Space, folder: &Path, files: &[Found], bar: &ProgressBar) -> Result<()> {
    let next = AtomicUsize::new(0);
    let work = || {
        let mut batches = Batches::new(space, bar);
        while let Some(file) = files.get(next.fetch_add(1, Relaxed)) {
            let stored = store(space, folder, file, &mut batches, bar).with_context(|| format!("at {:?}", file.path));
            // After a failure the other threads take no more files.
            stored.inspect_err(|_| next.store(files.len(), Relaxed))?;
        }
        batches.flush().map(drop)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

fn store(space: &Space, folder: &Path, file: &Found, batches: &mut Batches, bar: &ProgressBar) -> Result<()> {
    let source = folder.join(&file.path);
    let write = match file.earlier {
        Earlier::Different(object) => BatchWrite { object: Some(object), ..BatchWrite::default() },
        _ => {
            let label = JsonText(serde_json::to_string(&FileLabel::new(&file.path))?);
            BatchWrite { ty: Some(file.ty.to_string()), patch: Some(label), ..BatchWrite::default() }
        }
    };
    if file.size <= BATCHED_BYTES {
        return batches.add(BatchWrite { bytes: Some(Base64(fs::read(source)?)), ..write }, file.size);
    }
    let source = File::open(source)?;
    let object = match write.object {
        Some(object) => object,
        None => {
            batches.add(write, 0)?;
            batches.flush()?.context("the device did not report a write")?.id
        }
    };
    space.upload(space.request(Method::POST, &format!("/objects/{object}/changes")), source, bar).map(drop)
}
