//! Changes that are not saved, and the heads and digests that a tablet would have with them.

use instep_model::{
    Change, Heads, Kind, MemberEdit, Payload, Role, Root, SecretKey, SetHash, SpaceId, TreeId, TypeName,
};
use instep_wire::{BatchWriter, Parents, Record, SignedCut, Told, TypeState};
use rand::{Rng, seq::IteratorRandom};

use super::{Index, Scene};
use crate::World;

pub(super) fn state_of(index: &Index) -> TypeState {
    let mut hash = SetHash::default();
    for (tree, heads) in index {
        hash.insert(tree, heads);
    }
    TypeState { digest: hash.digest(), trees: index.len() as u64 }
}

pub(super) fn put(batch: &mut BatchWriter, record: &Record, told: &Told) {
    batch.fed(&record.change, record.nonce.as_ref().map_or(Parents::Listed, Parents::Root), true, told);
}

impl World {
    /// The heads of a type at a cut, if those are the ones that are saved now.
    pub(super) fn index_at(&self, space: SpaceId, ty: &TypeName, cut: &SignedCut) -> Option<Index> {
        let trees = self.record.trees.iter().filter(|(_, tree)| tree.space == space && tree.ty == *ty);
        let mut index: Index = trees.map(|(id, _)| (*id, self.record.saved_heads(*id))).collect();
        index.retain(|_, heads| !heads.is_empty());
        (state_of(&index) == cut.state(ty)).then_some(index)
    }
}

impl Scene<'_> {
    /// A type of objects, and its heads at `cut`. Half the time it is one that the tablet has unsaved writes to.
    pub(super) fn some_type(&mut self, cut: &SignedCut) -> Option<(TypeName, Index)> {
        let (world, tablet) = (&mut *self.world, self.victim.tablet);
        let own =
            world.record.owed().filter(|(_, it)| it.author == tablet).map(|(_, it)| &world.record.trees[&it.tree].ty);
        let own = own.choose(&mut world.random).filter(|_| world.random.random_bool(0.5));
        let ty = own.or(cut.types().keys().filter(|ty| !ty.is_members()).choose(&mut world.random))?.clone();
        Some((ty.clone(), world.index_at(tablet.space, &ty, cut)?))
    }

    /// The key of a device that has ever been a writer. One that has been revoked comes first.
    fn accomplice(&self) -> Option<SecretKey> {
        let (world, space) = (&*self.world, self.victim.tablet.space);
        let has_written = |roles: &[(_, Option<Role>)]| roles.iter().any(|(_, role)| *role >= Some(Role::Writer));
        let writers = world.record.roles.iter().filter(|(it, roles)| it.space == space && has_written(roles));
        let (writer, _) = writers.min_by_key(|(it, _)| (**it == self.victim.tablet, world.record.role(**it)))?;
        Some(world.machines[writer.host.0].key.clone())
    }

    /// A change that follows these heads of a tree.
    pub(super) fn forge_edit(&mut self, ty: &TypeName, tree: TreeId, heads: &Heads) -> Option<Record> {
        let payload = Payload::Inline(format!(r#"{{"forged":{}}}"#, self.world.random.random::<u32>()).into());
        let change = Change::sign(&self.accomplice()?, tree, heads.clone(), 0, Kind::Patch, payload).ok()?;
        let nonce = change.is_first().then(|| self.world.record.roots.get(&tree).map(|root| root.nonce));
        Some(Record { ty: ty.clone(), nonce: nonce.map_or(Some(None), |nonce| nonce.map(Some))?, change })
    }

    /// A change that fits onto this index, and that no two nodes have. It is to a tree of that if it `must_edit`.
    pub(super) fn contraband(&mut self, ty: &TypeName, index: &Index, must_edit: bool) -> Option<Record> {
        let (world, space) = (&mut *self.world, self.victim.tablet.space);
        let fits = |record: &&Record| {
            let (change, heads) = (&record.change, index.get(&record.change.tree()));
            let written = &world.record.changes[&change.id()];
            let follows = heads.map_or(!must_edit && change.is_first(), |heads| *heads == change.parents);
            record.ty == *ty && written.author.space == space && written.saved.is_none() && follows
        };
        let unsaved = Vec::from_iter(world.wiretap.offered.values().filter(fits).cloned());
        let unsaved = unsaved.into_iter().choose(&mut world.random).filter(|_| world.random.random_bool(0.5));
        if unsaved.is_some() {
            return unsaved;
        }
        let live = index.iter().filter(|(tree, heads)| !heads.has_purge_of(**tree)).choose(&mut world.random);
        if let Some((tree, heads)) = live.filter(|_| must_edit || world.random.random_bool(0.6)) {
            return self.forge_edit(ty, *tree, heads);
        }
        let key = self.accomplice().filter(|_| !must_edit)?;
        let root = Root { space, ty: ty.clone(), author: key.id(), nonce: self.world.random.random() };
        let payload = Payload::Inline("{}".into());
        let change = Change::sign(&key, root.id(), Heads::one(root.id().as_change()), 0, Kind::Patch, payload).ok()?;
        Some(Record { ty: ty.clone(), nonce: Some(root.nonce), change })
    }

    /// An edit of the members, by one that has been an admin or else by the box.
    pub(super) fn forge_member_edit(&mut self, index: &Index) -> Option<Record> {
        let (world, tablet) = (&mut *self.world, self.victim.tablet);
        let (tree, heads) = index.first_key_value()?;
        let (device, role) =
            if world.random.random_bool(0.5) { (self.thief, Some(Role::Admin)) } else { (tablet.host, None) };
        let edit: MemberEdit = world.edited_members(tablet.space).edits(&[world.id_of(device)], role).pop()?;
        let is_admin = |roles: &[(_, Option<Role>)]| roles.iter().any(|(_, role)| *role == Some(Role::Admin));
        let admin = world.record.roles.iter().find(|(it, roles)| it.space == tablet.space && is_admin(roles));
        let key = &world.machines[admin.map_or(self.thief, |(it, _)| it.host).0].key;
        let change = Change::sign(key, *tree, heads.clone(), 0, Kind::Opaque, edit.payload()).ok()?;
        Some(Record { ty: TypeName::members(), nonce: None, change })
    }
}
