//! `instep import FOLDER`. Running it again finishes an interrupted import, and takes in what has changed since.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::Read,
    panic::resume_unwind,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, Result};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use instep_api::{
    Code, IMPORT_HEADER, JsonText,
    bodies::{Base64, BatchWrite, Content},
};
use instep_device::{TreeId, TypeName};
use instep_model::limits::{PAYLOAD_BYTES, TYPES_PER_SPACE};
use serde_json::json;
use ureq::http::Method;
use walkdir::WalkDir;

use super::{
    Secrets, Steady, Summary,
    batches::Batches,
    ensure_selected, exported,
    file_label::{FileLabel, default_type},
    holdings::Holdings,
    id_paths,
    import_objects::{Outcome, Plan},
    leftovers,
    steady::Changed,
};
use crate::{
    everyday::{Space, wait_for_types},
    exit::failure,
    link::Turn,
    output::{byte_bar, count, note},
    signals,
};

const STOPPED: &str = "the import stopped part way; run it again to finish it";
const STOPPED_ALL_NEW: &str =
    "the import stopped part way; finish it without --always-new, which would store the first files again";
/// Files up to this size travel in batches. Larger ones are streamed, one by one.
const BATCHED_BYTES: u64 = 512 << 10;
const THREADS: usize = 8;
/// How often a file is read that changes each time.
const TRIES: usize = 3;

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

/// What becomes of a folder's files.
#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// Each changes the object with its type and path, or starts one.
    Update,
    /// Each starts an object.
    AllNew,
    /// They are an export's, and give the space the objects that it lacks.
    BringBack,
}

/// Imports every file below `folder`.
pub fn import(space: &Space, folder: &Path, ty: Option<&TypeName>, mode: Mode) -> Result<Summary> {
    let (mut files, mut left_out) = find(folder, space.client.link.dir(), ty).context("nothing was imported")?;
    let (all_new, mut objects) = (mode == Mode::AllNew, Vec::new());
    if mode == Mode::BringBack {
        let mut paths = files.iter().map(|file| file.path.clone()).collect();
        objects = exported::gather(folder, &mut paths).context("nothing was imported")?;
        files.retain(|file| paths.contains(&file.path));
    }
    if !all_new {
        left_out += leave_out_copies(space, folder, &mut files, mode).context("nothing was imported")?;
    }
    let types = BTreeSet::from_iter(files.iter().map(|it| &it.ty).chain(objects.iter().map(|it| &it.ty)).cloned());
    let _turn = space.client.link.take_turn(Turn::Import)?;
    let unended = || failure(Code::TimedOut, "nothing was imported: a write of another import has not ended in 30 s");
    ensure_selected(&space.status_after_imports()?.ok_or_else(unended)?, &types)?;
    if types.len() > TYPES_PER_SPACE {
        let message = format!("{} extensions are more types than a space can have; give --type", types.len());
        return Err(failure(Code::Invalid, message));
    }
    let mut plan = None;
    if !all_new {
        let is_wanted = |ty: &str| types.iter().any(|wanted| wanted.as_str() == ty);
        let status = wait_for_types(space, is_wanted).context("nothing was imported")?.or_offline();
        let earlier = Holdings::of(space, &status, is_wanted).context(
            "nothing was imported, as objects that are not here may be these very files (--always-new does not look)",
        )?;
        match_earlier(&earlier, folder, &mut files).context("nothing was imported")?;
        if mode == Mode::BringBack {
            plan = Some(Plan::new(space, &earlier, &objects).context("nothing was imported")?);
        }
    }
    let stays = |file: &mut Found| match file.earlier {
        Earlier::Nothing => false,
        Earlier::Different(_) => mode == Mode::BringBack,
        Earlier::Same => true,
    };
    let unchanged = files.extract_if(.., stays).count() as u64;
    let new = files.iter().filter(|file| file.earlier == Earlier::Nothing).count() as u64;
    let (changed, bytes) = (files.len() as u64 - new, files.iter().map(|file| file.size).sum());

    let stopped = if all_new { STOPPED_ALL_NEW } else { STOPPED };
    signals::tidy(stopped);
    let bar = byte_bar("importing", bytes);
    store_all(space, folder, &files, &bar).context(stopped)?;

    let mut report = json!({"imported": new + changed, "new": new, "changed": changed, "unchanged": unchanged, "left_out": left_out, "bytes": bytes});
    let mut text = format!("imported {}, {}", count(new + changed, "file"), HumanBytes(bytes));
    if changed + unchanged > 0 {
        text += &format!(
            " ({} new, {} changed); {} unchanged",
            HumanCount(new),
            HumanCount(changed),
            HumanCount(unchanged)
        );
    }
    if let Some(plan) = plan {
        drop(bar);
        let outcome = plan.carry_out().context(stopped)?;
        let Outcome { ref new_ids, made, kept, .. } = outcome;
        text += &format!("; and {}, beside {} that the space still had", count(made, "other object"), HumanCount(kept));
        outcome.ensure_no_dead_links(&text)?;
        report["imported"] = (new + made).into();
        report["ids"] = json!(new_ids);
    }
    Ok((report, text))
}

/// Has several threads `work` on the `items`. After a failure they take no more.
pub fn share_among_threads<'a, T: Sync, R: Send>(
    items: &'a [T],
    work: impl Fn(&mut dyn Iterator<Item = &'a T>) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let next = AtomicUsize::new(0);
    let work = || {
        work(&mut std::iter::from_fn(|| items.get(next.fetch_add(1, Relaxed))))
            .inspect_err(|_| next.store(items.len(), Relaxed))
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS.min(items.len())).map(|_| scope.spawn(work)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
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
    let secrets = Secrets::of(&device);
    let is_secret = |path: &Path| {
        File::open(path).and_then(|file| secrets.are_in(&file, path)).with_context(|| format!("cannot read {path:?}"))
    };
    let mut walk = WalkDir::new(&folder).sort_by_file_name().into_iter();
    while let Some(entry) = walk.next() {
        let entry = entry?;
        let path = entry.path().strip_prefix(&folder)?;
        if entry.depth() > 0 && leftovers::is_temporary(entry.file_name()) {
            if entry.file_type().is_dir() {
                walk.skip_current_dir();
            }
            note(format_args!("left out {path:?}: it is unfinished work of an export"));
            left_out += 1;
        } else if entry.file_type().is_file() && is_secret(entry.path())? {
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

/// Takes out and counts the `files` to which an export has written objects of this space under their ids.
fn leave_out_copies(space: &Space, folder: &Path, files: &mut Vec<Found>, mode: Mode) -> Result<u64> {
    if !files.iter().any(|file| id_paths::has_id(&file.path)) {
        return Ok(0);
    }
    // The export may be that of a device which was further on.
    wait_for_types(space, |_| false)?;
    let (folder, mut left_out) = (folder.canonicalize()?, 0);
    for file in std::mem::take(files) {
        if let Some(id) = id_paths::copied_object(space, &folder.join(&file.path), mode == Mode::Update)? {
            note(format_args!(
                "left out {:?}: it is an export of {id:.8}, which `instep put --object` changes",
                file.path
            ));
            left_out += 1;
        } else {
            files.push(file);
        }
    }
    Ok(left_out)
}

/// Finds the objects that have the same type and path as one of `files`. Devices that import while apart can make
/// several. An export gives the name to the first in this same order, so that one alone counts.
fn match_earlier(earlier: &Holdings, folder: &Path, files: &mut [Found]) -> Result<()> {
    let places: HashMap<_, _> = files.iter().enumerate().map(|(index, file)| (file.path.clone(), index)).collect();
    earlier.each("comparing", |content| {
        let Some(&index) = FileLabel::path_of(content).and_then(|path| places.get(&path)) else { return Ok(()) };
        let file = &mut files[index];
        if file.ty == content.ty && file.earlier == Earlier::Nothing {
            let same = has_bytes_of(earlier.space, content, &folder.join(&file.path), file.size)?;
            file.earlier = if same { Earlier::Same } else { Earlier::Different(content.id) };
        }
        Ok(())
    })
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
    let work = |files: &mut dyn Iterator<Item = &Found>| {
        let mut batches = Batches::new(space, bar);
        for file in files {
            let mut tries = (0..TRIES).map(|_| store(space, folder, file, &mut batches, bar));
            let stored = tries.find(|stored| !stored.as_ref().is_err_and(|error| error.is::<Changed>()));
            stored.unwrap_or(Err(Changed.into())).with_context(|| format!("at {:?}", file.path))?;
        }
        batches.flush()
    };
    share_among_threads(files, work).map(drop)
}

fn store(space: &Space, folder: &Path, file: &Found, batches: &mut Batches, bar: &ProgressBar) -> Result<()> {
    let mut source = Steady::new(File::open(folder.join(&file.path))?)?;
    let label = serde_json::to_string(&FileLabel::new(&file.path))?;
    let object = if let Earlier::Different(object) = file.earlier { Some(object) } else { None };
    if source.size() > BATCHED_BYTES {
        let request = match object {
            Some(object) => space.request(Method::POST, &format!("/objects/{object}/changes")),
            None => space.request(Method::POST, "/objects").query("type", &file.ty).query("patch", label),
        };
        return space.upload(request.header(IMPORT_HEADER, 1), source, bar).map(drop);
    }
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes).map_err(|error| source.blame(error.into()))?;
    let (ty, patch) = object.is_none().then(|| (file.ty.to_string(), JsonText(label))).unzip();
    batches.add(BatchWrite { ty, object, patch, bytes: Some(Base64(bytes)), ..BatchWrite::default() }, file.size)
}
