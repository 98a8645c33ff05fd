//! Signed records of every form, in every place, and the three ways to offer them.

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, Extension, Heads, Kind, Mark, MemberEdit, OperationId, Payload, PayloadHash, RetentionRule, Role,
    Root, TypeName, Unsigned,
};
use instep_wire::{BatchName, Offered, Record, ToNode, decode};
use rand::Rng;

use super::Babbler;
use crate::network::key;

pub fn encoded(records: &[Record]) -> Bytes {
    let mut bytes = Vec::new();
    for record in records {
        record.encode(&mut bytes);
    }
    bytes.into()
}

impl Babbler {
    pub fn type_name(&mut self) -> TypeName {
        match self.below(6) {
            0 => TypeName::members(),
            1 => self.saved_record().ty.in_period(self.number()),
            2 => "photo".parse().unwrap(),
            _ => self.saved_record().ty,
        }
    }

    pub fn batch(&mut self) -> Vec<Record> {
        let changes = if self.one_in(3) { 2 + self.below(3) } else { 1 };
        let mut batch = Vec::new();
        while batch.len() < changes {
            let parent = batch.last().cloned().filter(|_| self.one_in(2)).unwrap_or_else(|| self.saved_record());
            batch.extend(match self.below(10) {
                0 => batch.last().cloned(),
                1 => self.purge(&parent),
                2..5 => self.first_change(),
                _ => self.child(&parent),
            });
        }
        batch
    }

    pub fn offer(&mut self, records: &[Record]) -> ToNode {
        let (space, bytes) = (self.space, encoded(records));
        let standing = self.one_in(10).then(|| decode(&self.random.random::<[u8; 4]>()).unwrap());
        let last = records.last().unwrap().change.id();
        let batch = BatchName { last, changes: self.mostly(records.len()), bytes: self.mostly(bytes.len()) };
        let after = self.mostly(0);
        match self.below(4) {
            0 => ToNode::OfferPart { space, standing, batch, after, records: bytes },
            1 => ToNode::OfferPiece {
                space,
                standing,
                batch,
                after,
                from: self.mostly(0),
                bytes,
                is_last: !self.one_in(5),
            },
            _ => {
                let mut all = Vec::new();
                Offered::begin_batch(&mut all, records.len());
                all.extend(bytes);
                ToNode::Offer { space, standing, records: all.into() }
            }
        }
    }

    fn mostly(&mut self, right: usize) -> u32 {
        if self.one_in(10) { self.number() as u32 } else { right as u32 }
    }

    fn purge(&mut self, first: &Record) -> Option<Record> {
        let change = Change::purge(&self.sender, &first.root(self.space)?).ok()?;
        Some(Record { ty: first.ty.clone(), nonce: None, change })
    }

    fn first_change(&mut self) -> Option<Record> {
        let mut root = Root { space: self.space, ty: self.type_name(), author: self.sender.id(), nonce: [0; 16] };
        root.nonce[0] = self.number() as u8;
        let mut unsigned = self.unplaced_change();
        if self.one_in(4) && root.ty.as_str() != "photo" {
            let name = format!("WO-{}", self.below(5)).parse().unwrap();
            root = Root::named(self.space, root.ty, &name);
            unsigned.mark = Some(Mark::Name(name));
        }
        unsigned.tree = root.id();
        unsigned.parents = Heads::one(root.id().as_change());
        Some(Record { ty: root.ty, nonce: Some(root.nonce), change: unsigned.sign(&self.sender).ok()? })
    }

    fn child(&mut self, parent: &Record) -> Option<Record> {
        let mut parents = Heads::one(parent.change.id());
        match self.below(10) {
            0 => parents.insert(ChangeId(self.random.random())),
            1 => parents.insert(self.saved_record().change.id()),
            2 => parents.insert(*parent.change.parents.first()?),
            _ => {}
        }
        let ty = if self.one_in(10) { self.type_name() } else { parent.ty.clone() };
        let unsigned = Unsigned { tree: parent.change.tree(), parents, ..self.unplaced_change() };
        Some(Record { ty, nonce: None, change: unsigned.sign(&self.sender).ok()? })
    }

    fn unplaced_change(&mut self) -> Unsigned {
        let edit = MemberEdit::Set { generation: self.number(), role: Some(Role::Reader), devices: vec![key(9).id()] };
        let (kind, payload) = match self.below(10) {
            0 => (Kind::Tombstone, Payload::Inline(Bytes::new())),
            1 => (Kind::Opaque, Payload::Large { len: self.number(), hash: PayloadHash(self.random.random()) }),
            2 => (Kind::Opaque, edit.payload()),
            3 => (Kind::Extension, Payload::Inline(self.noise())),
            4 | 5 => (Kind::Extension, self.extension().payload()),
            _ => (Kind::Patch, Payload::Inline(self.noise())),
        };
        let operation = self.number().try_into().ok().map(OperationId);
        let mark = operation.filter(|_| self.one_in(3)).map([Mark::Operation, Mark::Put][self.below(2)]);
        Unsigned { tree: Default::default(), parents: Heads::default(), time_ms: self.number(), kind, mark, payload }
    }

    fn extension(&mut self) -> Extension {
        let ty = self.type_name();
        match self.below(7) {
            0 => Extension::DeleteSpace,
            1 => Extension::Label(self.several(|it| (key(9).id(), "\0".repeat(it.below(500))))),
            2 | 3 => Extension::Expire { ty, now_ms: self.number(), cutoff_ms: self.one_in(2).then(|| self.number()) },
            4 => Extension::Seal { ty, now_ms: self.number(), end_ms: self.number(), digests: Vec::new() },
            _ => {
                let rule = RetentionRule { keep_ms: self.number(), since_ms: self.number(), even_if_edited: false };
                Extension::Retain { ty, rule: self.one_in(2).then_some(rule), replaces: Vec::new() }
            }
        }
    }
}
