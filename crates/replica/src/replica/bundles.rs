//! The calls that share unsaved writes with colleagues, and read theirs.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
};

use instep_model::{ChangeId, Kind, Payload, SpaceId, TreeId, TypeName};
use instep_wire::{
    Channel, ConnId, Now, Record, ToNode,
    bundle::{self, BUNDLE_BYTES, Mail, STATEMENT_BYTES, STATEMENT_CHANGES, Statement},
};

use super::Replica;
use crate::{
    ChangeState, Error, Event, Exchange, PayloadReader, Result,
    core::Core,
    outbox::{Local, read_record},
    pouch::{Pouch, is_saved},
    stage::Source,
};

/// The statement of some of the device's own changes.
fn statement_of(core: &Core, local: &Local, records: &[Record]) -> Result<Vec<u8>> {
    let mut bytes = Statement::sign(&core.config.key, local.id(), records);
    let large = || records.iter().filter(|it| matches!(it.change.payload, Payload::Large { .. }));
    let len = bytes.len() as u64 + large().map(|it| it.change.payload.len()).sum::<u64>();
    if records.len() > STATEMENT_CHANGES || len > STATEMENT_BYTES as u64 {
        return Err(Error::TooLarge(format!(
            "the batch that writes the object {} cannot be shared: it has over {STATEMENT_CHANGES} changes or {} MiB",
            records[0].change.tree(),
            STATEMENT_BYTES >> 20
        )));
    }
    for record in large() {
        bytes.extend(local.open_payload(core, &record.ty, &record.change)?.into_bytes()?);
    }
    Ok(bytes)
}

fn too_large() -> Error {
    Error::TooLarge(format!("a bundle has at most {} MiB", BUNDLE_BYTES >> 20))
}

impl Replica {
    /// A space's pouch, with nothing in it that should have gone.
    pub(super) fn swept_pouch(&mut self, space: SpaceId, now: Now) -> Result<(&mut Pouch, &Core, &Local)> {
        self.stir(now);
        let local = self.spaces.get(&space).ok_or(Error::NotJoined(space))?.local();
        let pouch = self.pouches.entry(space).or_insert_with(|| Pouch::new(&self.core, space));
        pouch.sweep(&self.core, local)?;
        Ok((pouch, &self.core, local))
    }

    /// A bundle of the device's durable, unsaved writes of these types. The site's box gets them too, whenever one is in reach.
    pub fn share(&mut self, space: SpaceId, types: &BTreeSet<TypeName>, now: Now) -> Result<Vec<u8>> {
        if let Some(ty) = types.iter().find(|ty| ty.is_private() || ty.is_members()) {
            return Err(Error::Invalid(format!("the type {ty:?} is not for every member, so it cannot be shared")));
        }
        let (pouch, core, local) = self.swept_pouch(space, now)?;
        let has_writes = |ty: &TypeName| local.outbox().trees.values().any(|it| it.ty.plain() == *ty);
        if let Some(ty) =
            types.iter().find(|ty| !local.trees().selects(ty) && !local.trees().is_on_demand(ty) && !has_writes(ty))
        {
            return Err(Error::TypeNotSelected(ty.clone()));
        }
        let (outbox, mut batches) = (local.outbox(), BTreeMap::<_, Vec<_>>::new());
        for &seq in outbox.unsaved.iter().filter(|seq| types.contains(outbox.type_of(**seq).plain_str())) {
            let last = outbox.last_of(seq);
            if outbox.commit_of(last).is_some_and(|commit| commit <= core.store.synced()) {
                batches.entry(last).or_default().push(seq);
            }
        }
        let (mut statements, mut len) = (Vec::new(), 0);
        for seqs in batches.values() {
            let mut records =
                seqs.iter().map(|seq| read_record(&core.store, space, *seq)).collect::<Result<Vec<_>>>()?;
            // After a restore, the outbox has others' changes too.
            records.retain(|it| it.change.author == core.config.key.id() && it.change.kind != Kind::Extension);
            statements.extend((!records.is_empty()).then(|| statement_of(core, local, &records)).transpose()?);
            len += statements.last().filter(|_| !records.is_empty()).map_or(0, Vec::len);
            if len > BUNDLE_BYTES {
                return Err(too_large());
            }
        }
        let bundle =
            Some(bundle::join(space, &statements)).filter(|it| it.len() <= BUNDLE_BYTES).ok_or_else(too_large)?;
        let mut new = Vec::new();
        for bytes in statements.iter().filter(|bytes| !pouch.has(&Statement::id_of(bytes))) {
            new.push((Statement::read_head(bytes, space).map_err(|_| Error::Damaged)?, &bytes[..]));
        }
        pouch.add_all(core, &new)?;
        Ok(bundle)
    }

    /// Takes in a colleague's bundle, or none of it. Returns how many of its changes were new, and are not yet saved.
    pub fn receive(&mut self, space: SpaceId, bundle: &[u8], now: Now) -> Result<u64> {
        if bundle.len() > BUNDLE_BYTES {
            return Err(too_large());
        }
        let refuse =
            |why: &str| Error::Invalid(format!("the bundle is damaged or forged, or not for this space: {why}"));
        let statements = bundle::split(bundle, space).map_err(|why| refuse(why.0))?;
        let (pouch, core, local) = self.swept_pouch(space, now)?;
        pouch.take(core, local, statements)
    }

    /// The payload of a change that a colleague has shared.
    pub fn proposed_payload(&mut self, space: SpaceId, change: ChangeId, now: Now) -> Result<PayloadReader> {
        let (pouch, core, _) = self.swept_pouch(space, now)?;
        let found = pouch.kept.iter().find(|(_, kept)| kept.changes.iter().any(|it| it.id == change));
        let (number, id) = found.map(|(number, kept)| (*number, kept.id)).ok_or(Error::NotFound("proposed change"))?;
        let read = pouch.statement(&id).and_then(|statement| {
            let (record, at) = statement.changes().find(|(it, _)| it.change.id() == change).ok_or(Error::Damaged)?;
            Ok((record.change.kind, pouch.payload(&id, &record.change, at)?))
        });
        let (kind, bytes) = read.map_err(|_| {
            pouch.remove(core, number);
            Error::NotHeld("the shared copy was damaged, and has been dropped")
        })?;
        Ok(PayloadReader { kind, size: bytes.len() as u64, source: Source::Inline(io::Cursor::new(bytes)) })
    }

    /// What the device knows of these changes, each of an object.
    pub fn change_states(
        &mut self,
        space: SpaceId,
        changes: &[(TreeId, ChangeId)],
        now: Now,
    ) -> Result<Vec<ChangeState>> {
        let (pouch, core, local) = self.swept_pouch(space, now)?;
        let shared = HashSet::<_>::from_iter(pouch.kept.values().flat_map(|it| &it.changes).map(|it| (it.tree, it.id)));
        let state = |&(object, change): &(TreeId, ChangeId)| {
            let own = local.outbox().find(&change).map(|(_, queued)| queued.tree);
            let ty = match local.locate(core, object) {
                Ok((ty, _)) => Some(ty).filter(|_| own.is_none_or(|tree| tree == object)),
                Err(Error::NotFound(_) | Error::NotHeld(_)) => None,
                Err(error) => return Err(error),
            };
            Ok(match ty {
                Some(ty) if is_saved(core, local, &ty, object, change)? => ChangeState::Saved,
                _ if own == Some(object) || shared.contains(&(object, change)) => ChangeState::Proposed,
                _ => ChangeState::Unknown,
            })
        };
        changes.iter().map(state).collect()
    }

    /// The spaces of which it has shared writes.
    pub fn spaces_with_mail(&self) -> impl Iterator<Item = SpaceId> {
        self.pouches.iter().filter(|(_, pouch)| !pouch.kept.is_empty()).map(|(space, _)| *space)
    }

    /// A box's step in its exchange with one device: it takes what it has `heard`, and gives what it says.
    pub fn exchange(&mut self, space: SpaceId, end: &mut Exchange, heard: Option<Mail>) -> Vec<Mail> {
        let Some(local) = self.spaces.get(&space).map(|space| space.local()) else { return Vec::new() };
        let pouch = self.pouches.entry(space).or_insert_with(|| Pouch::new(&self.core, space));
        pouch.exchange(&self.core, local, end, heard)
    }

    /// A device's step in its exchange with the box at which it follows a space.
    pub(super) fn exchange_with_box(&mut self, id: SpaceId, heard: Option<((ConnId, Channel), Mail)>) {
        let Some(space) = self.spaces.get(&id) else { return };
        let stream = space.stream();
        let Some(line @ (conn, channel)) = stream.line_at_box() else {
            return;
        };
        let heard = heard.filter(|(from, _)| *from == line).map(|(_, mail)| mail);
        // The box answers only a device that it has let in.
        if heard.is_none() && stream.following().is_none() {
            return;
        }
        let pouch = self.pouches.entry(id).or_insert_with(|| Pouch::new(&self.core, id));
        let mut end = pouch.exchange.take().filter(|(of, _)| *of == line).map(|(_, end)| end).unwrap_or_default();
        let said = pouch.exchange(&self.core, space.local(), &mut end, heard);
        pouch.exchange = Some((line, end));
        for mail in said {
            self.core.send(conn, &ToNode::Mail { channel, mail });
        }
    }

    /// Drops what has to go, passes on what is new, and tells the app.
    pub(super) fn tend_pouches(&mut self) {
        for id in Vec::from_iter(self.pouches.keys().copied()) {
            self.exchange_with_box(id, None);
            match self.pouches.get_mut(&id).zip(self.spaces.get_mut(&id)) {
                Some((pouch, space)) => {
                    pouch.sweep_if_due(&mut self.core, space.local());
                    pouch.pursue_question(&mut self.core, |core, change| {
                        if !space.awaits_save_checks() {
                            self.agenda.stir(id);
                        }
                        space.ask_about_shared(core, &change.ty, change.tree, change.id)
                    });
                    if std::mem::take(&mut pouch.has_news) {
                        self.core.tell(Event::Proposals { space: id });
                    }
                }
                None => {
                    if let Some(pouch) = self.pouches.remove(&id) {
                        pouch.remove_all();
                    }
                }
            }
        }
    }
}
