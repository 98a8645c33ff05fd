//! `instep import FOLDER --objects`: making the objects again that an export has written under their ids.
//!
//! Each is made whole in one batch, with its name or its [`Origin`]. So the space itself says what has been brought back,
//! whichever device or export that was from, and every run does just what is left.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    fs::File,
    io::{self, Cursor, Read},
};

use anyhow::{Context, Result, ensure};
use instep_api::{
    Code, IMPORT_HEADER, JsonText,
    bodies::{Batch, BatchWrite, BatchWritten, BroughtBack, Content, Descent, KnownBy, Object, Written},
};
use instep_device::TreeId;
use instep_model::{Json, Origin, Root, merge_patch, patch_between};
use ureq::http::Method;

use super::{
    Steady,
    exported::Exported,
    holdings::Holdings,
    import_files::share_among_threads,
    relinking::{NewIds, Relinker, Stray, with_new_ids},
};
use crate::{
    everyday::Space,
    exit::{code_of, failure},
    link::{Payload, Request},
    output::{count, note, object_bar},
};

/// What the files of one object have in common, whichever export they are from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Identity {
    /// The id that follows from its name.
    Named(TreeId),
    Origin(Origin),
}

/// One object to have in the space.
struct Wanted<'a> {
    identity: Identity,
    /// Its newest files.
    files: &'a Exported,
    /// The ids under which the folder has it.
    old_ids: Vec<TreeId>,
    /// The ids that earlier imports have given it, of objects that are deleted or erased.
    dead_ids: Vec<TreeId>,
    /// Its id in the space, once it is there.
    live: Option<TreeId>,
}

/// What the space has of the export's types.
#[derive(Default)]
struct Held {
    live: HashSet<TreeId>,
    dead: HashSet<TreeId>,
    descents: HashMap<TreeId, Descent>,
    by_origin: HashMap<Origin, Vec<TreeId>>,
    erased_by_origin: HashMap<Origin, Vec<TreeId>>,
}

impl Held {
    fn read(holdings: &Holdings, objects: &[Exported]) -> Result<Self> {
        let mut held = Self::default();
        holdings.each_even_if_deleted("comparing", |content| {
            let origin = content.descent.map_or(Origin::of(content.id), |descent| descent.origin);
            held.by_origin.entry(origin).or_default().push(content.id);
            if let Some(origin) = content.erased_origin {
                held.erased_by_origin.entry(origin).or_default().push(content.id);
            }
            held.descents.extend(content.descent.map(|descent| (content.id, descent)));
            if content.deleted { &mut held.dead } else { &mut held.live }.insert(content.id);
            Ok(())
        })?;
        // Without an `.about` file the type is a guess, so the space may have the object under another.
        for Exported { id, .. } in objects.iter().filter(|it| it.descent.is_none() && !held.dead.contains(&it.id)) {
            if !held.live.contains(id) && is_live(holdings.space, *id)? {
                held.live.insert(*id);
            }
        }
        Ok(held)
    }
}

fn is_live(space: &Space, id: TreeId) -> Result<bool> {
    match space.client.call::<Content>(space.get(&format!("/objects/{id}/content"))) {
        Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::Erased)) => Ok(false),
        content => Ok(!content?.deleted),
    }
}

/// Unlike [`is_live`], it needs no content: an object that the device skips counts as live.
fn is_dead(space: &Space, id: TreeId) -> Result<bool> {
    match space.client.call::<Object>(space.get(&format!("/objects/{id}"))) {
        Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::Erased)) => Ok(true),
        object => Ok(object?.deleted),
    }
}

/// What an import is to do.
pub struct Plan<'a> {
    space: &'a Space,
    wanted: Vec<Wanted<'a>>,
    /// Those of the export's ids that are live, and so are never replaced.
    kept: HashSet<TreeId>,
}

/// What an import has come to.
pub struct Outcome {
    /// For each old id whose object has been brought back, now or earlier.
    pub new_ids: NewIds,
    /// How many objects those are,
    pub made: u64,
    /// and how many the space has under their old ids.
    pub kept: u64,
    /// The objects that name a dead one where the export names one that has been brought back.
    pub dead_links: Vec<(TreeId, Stray)>,
}

impl Outcome {
    /// Lists the dead links, and fails if there are any. `done` says what has been imported all the same.
    pub fn ensure_no_dead_links(&self, done: &str) -> Result<()> {
        for (object, Stray { found, lacking }) in &self.dead_links {
            let lacking = Vec::from_iter(lacking.iter().map(TreeId::to_string)).join(" or ");
            note(format_args!("{object} names {found}, which is gone, where the export names what is now {lacking}"));
        }
        ensure!(
            self.dead_links.is_empty(),
            "{done}, but {} could not be mended, since an app may have written that id; edit the objects above",
            count(self.dead_links.len() as u64, "link")
        );
        Ok(())
    }
}

impl<'a> Plan<'a> {
    /// Writes nothing. It fails if one of the `objects` cannot be brought back.
    pub fn new(space: &'a Space, holdings: &Holdings, objects: &'a [Exported]) -> Result<Self> {
        let held = Held::read(holdings, objects)?;
        let descent_of = |object: &Exported| object.descent.unwrap_or_else(|| held.descents.get(&object.id).copied());
        let identity_of = |object: &Exported| match &object.name {
            Some(name) => Identity::Named(Root::named(space.id, object.ty.clone(), name).id()),
            None => Identity::Origin(descent_of(object).map_or(Origin::of(object.id), |descent| descent.origin)),
        };
        let mut newest_first = Vec::from_iter(objects.iter().map(|object| (identity_of(object), object)));
        newest_first.sort_by_key(|(identity, object)| {
            Reverse((*identity == Identity::Named(object.id), descent_of(object).map(|descent| descent.time_ms)))
        });
        let (mut wanted, mut places) = (Vec::<Wanted>::new(), HashMap::new());
        for (identity, files) in newest_first {
            let place = *places.entry(identity).or_insert(wanted.len());
            match wanted.get_mut(place) {
                Some(newer) => newer.supersede(files),
                None => Wanted::new(identity, files, &held).map(|it| wanted.push(it)),
            }
            .with_context(|| files.at())?;
        }
        let kept = objects.iter().map(|object| object.id).filter(|id| held.live.contains(id)).collect();
        Ok(Self { space, wanted, kept })
    }

    /// Makes the objects that the space lacks, and mends the links of those that have been brought back.
    pub fn carry_out(mut self) -> Result<Outcome> {
        let (space, mut new_ids, mut made) = (self.space, NewIds::new(), HashSet::new());
        for wanted in &self.wanted {
            let named = if let Identity::Named(id) = wanted.identity { Some(id) } else { None };
            if let Some(id) = wanted.live.or(named) {
                new_ids.extend(wanted.replacements(id, &self.kept));
            }
        }
        let waves = self.waves();
        let bar = object_bar("importing", waves.iter().map(|wave| wave.len() as u64).sum());
        for wave in waves {
            let make = |&place: &usize| {
                let wanted = &self.wanted[place];
                let id = wanted.make(space, &new_ids).with_context(|| wanted.files.at())?;
                bar.inc(1);
                Ok((place, id))
            };
            let ids = share_among_threads(&wave, |places| places.map(make).collect::<Result<Vec<_>>>())?;
            for (place, id) in ids.into_iter().flatten() {
                self.wanted[place].live = Some(id);
                new_ids.extend(self.wanted[place].replacements(id, &self.kept));
                made.insert(id);
            }
        }
        let mut all = new_ids.clone();
        all.extend(self.wanted.iter().flat_map(|it| it.dead_ids.iter().filter_map(|dead| Some((*dead, it.live?)))));
        let dead_links = share_among_threads(&self.wanted, |some| {
            let mut dead_links = Vec::new();
            for wanted in some {
                dead_links.extend(wanted.relink(space, &new_ids, &all).with_context(|| wanted.files.at())?);
            }
            Ok(dead_links)
        })?;
        let dead_links = dead_links.into_iter().flatten().collect();
        let kept = self.wanted.iter().filter(|it| it.live.is_some_and(|id| self.kept.contains(&id))).count() as u64;
        new_ids.extend(self.wanted.iter().map(|it| (it.files.id, it.files.id)).filter(|(id, _)| made.contains(id)));
        Ok(Outcome { new_ids, made: self.wanted.len() as u64 - kept, kept, dead_links })
    }

    /// The places of the objects to make, each after those whose new ids it needs. That fails only for a cycle of objects
    /// without names, which are relinked afterwards.
    fn waves(&self) -> Vec<Vec<usize>> {
        let missing = (0..self.wanted.len()).filter(|place| self.wanted[*place].live.is_none());
        let (named, unnamed): (Vec<_>, Vec<_>) = missing.partition(|place| self.wanted[*place].files.name.is_some());
        let places = unnamed.iter().flat_map(|place| self.wanted[*place].old_ids.iter().map(|id| (*id, *place)));
        let (places, mut waiting) = (HashMap::<_, _>::from_iter(places), BTreeMap::new());
        let mut followers = HashMap::<_, Vec<_>>::new();
        for &place in &unnamed {
            let needed = HashSet::<_>::from_iter(self.wanted[place].files.links.iter().filter_map(|id| places.get(id)));
            waiting.insert(place, needed.len());
            needed.into_iter().for_each(|other| followers.entry(*other).or_default().push(place));
        }
        let mut wave = Vec::from_iter(waiting.extract_if(.., |_, needs| *needs == 0).map(|(place, _)| place));
        let mut waves = Vec::new();
        while !wave.is_empty() {
            let mut next = Vec::new();
            for follower in wave.iter().filter_map(|place| followers.get(place)).flatten() {
                waiting.entry(*follower).and_modify(|needs| *needs -= 1);
                if waiting.get(follower) == Some(&0) {
                    next.extend(waiting.remove(follower).map(|_| *follower));
                }
            }
            waves.push(std::mem::replace(&mut wave, next));
        }
        waves.extend([waiting.into_keys().collect(), named]);
        waves
    }
}

fn post(space: &Space, path: &str) -> Request {
    space.request(Method::POST, path).header(IMPORT_HEADER, 1)
}

/// The value of an object that has only this patch.
fn value_of(text: &str) -> Result<Json> {
    let mut value = Json::Null;
    merge_patch(&mut value, text.parse()?);
    Ok(value)
}

impl<'a> Wanted<'a> {
    fn new(identity: Identity, files: &'a Exported, held: &Held) -> Result<Self> {
        let (ids, erased) = match identity {
            Identity::Named(id) => {
                let message = "the object with its name is deleted or erased; write another name in its .name file";
                ensure!(!held.dead.contains(&id), failure(Code::Invalid, message));
                (vec![id], None)
            }
            Identity::Origin(origin) => {
                let ids = [&[files.id][..], held.by_origin.get(&origin).map_or(&[], |it| it)].concat();
                (ids, held.erased_by_origin.get(&origin))
            }
        };
        let live = ids.iter().copied().find(|id| held.live.contains(id));
        let deleted = ids.into_iter().filter(|id| held.dead.contains(id) && held.descents.contains_key(id));
        let dead_ids = deleted.chain(erased.into_iter().flatten().copied()).collect();
        Ok(Self { identity, files, old_ids: vec![files.id], dead_ids, live })
    }

    /// Takes in the `older` files that the folder has of the same object.
    fn supersede(&mut self, older: &Exported) -> Result<()> {
        let newer = self.files.id;
        let is_rival = matches!(self.identity, Identity::Named(id) if id != newer);
        let message = format!("{newer:.8} has the same name; take one of them out, or write another in its .name file");
        ensure!(!is_rival, failure(Code::Invalid, message));
        note(format_args!("left out {}/{}: {newer:.8} has taken its place", older.ty, older.id));
        self.old_ids.push(older.id);
        Ok(())
    }

    fn replacements(&self, new: TreeId, kept: &HashSet<TreeId>) -> impl Iterator<Item = (TreeId, TreeId)> {
        self.old_ids.iter().filter(move |old| **old != new && !kept.contains(old)).map(move |old| (*old, new))
    }

    fn make(&self, space: &Space, new_ids: &NewIds) -> Result<TreeId> {
        let json = self.files.json()?;
        let relinked = json.as_ref().map(|text| with_new_ids(text, new_ids));
        let (known_by, patches) = match (self.identity, &self.files.name, self.files.row()?.or(json), relinked) {
            (Identity::Origin(origin), _, _, relinked) => (KnownBy::Origin(origin), Vec::from_iter(relinked)),
            // Its source will put its own row again, and that must undo neither the edits nor the new ids.
            (_, Some(name), Some(row), Some(relinked)) => {
                let edit = patch_between(&value_of(&row)?, &value_of(&relinked)?).map(|edit| edit.to_string());
                (KnownBy::Name(name.to_string()), [row].into_iter().chain(edit).collect())
            }
            _ => unreachable!("a named object has a name, and has been checked for JSON"),
        };
        let bytes = self.files.bytes.as_ref().map(|file| Steady::new(File::open(file)?)).transpose()?;
        let object = BroughtBack { ty: self.files.ty.to_string(), known_by, patches, has_bytes: bytes.is_some() };
        let mut body = Body { line: Cursor::new((serde_json::to_string(&object)? + "\n").into()), bytes };
        match (space.client.write::<Written>(post(space, "/brought-back"), &mut body), body.bytes) {
            (Err(error), Some(bytes)) => Err(bytes.blame(error)),
            (written, _) => Ok(written?.id),
        }
    }

    /// Gives the dead links that it cannot mend.
    fn relink(&self, space: &Space, exported: &NewIds, all: &NewIds) -> Result<Vec<(TreeId, Stray)>> {
        let Some(id) = self.live else { return Ok(Vec::new()) };
        let has_own_id = self.old_ids.contains(&id);
        // Only a named object can have been brought back under its own id.
        if has_own_id && self.files.name.is_none() || !self.files.links.iter().any(|link| exported.contains_key(link)) {
            return Ok(Vec::new());
        }
        let now: Object = space.client.call(space.get(&format!("/objects/{id}")))?;
        let Some(text) = self.files.json()?.filter(|_| !now.deleted) else { return Ok(Vec::new()) };
        let (value, exported_value) = (now.value.0.parse()?, value_of(&text)?);
        let relinker = Relinker { exported, all, has_own_id };
        let relinked = relinker.relinked(&value, &exported_value);
        if let Some(patch) = patch_between(&value, &relinked).map(|patch| JsonText(patch.to_string())) {
            let parents = Some(now.held_heads);
            let edit = BatchWrite { object: Some(id), parents, patch: Some(patch), ..BatchWrite::default() };
            space.client.write_json::<BatchWritten>(post(space, "/batch"), &Batch { writes: vec![edit] })?;
        }
        let mut dead_links = Vec::new();
        for stray in relinker.strays(&relinked, &exported_value) {
            if is_dead(space, stray.found)? {
                dead_links.push((id, stray));
            }
        }
        Ok(dead_links)
    }
}

/// An object on its way to the device.
struct Body {
    line: Cursor<Vec<u8>>,
    bytes: Option<Steady>,
}

impl Read for Body {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match (self.line.read(buffer)?, &mut self.bytes) {
            (0, Some(bytes)) => bytes.read(buffer),
            (count, _) => Ok(count),
        }
    }
}

impl Payload for Body {
    fn size(&self) -> u64 {
        self.line.size() + self.bytes.as_ref().map_or(0, Steady::size)
    }

    fn start_over(&mut self) -> Result<()> {
        self.bytes.as_mut().map(Steady::start_over).transpose()?;
        self.line.start_over()
    }
}
