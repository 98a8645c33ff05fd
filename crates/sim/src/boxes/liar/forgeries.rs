//! Whole rounds that a box makes up. Each follows a true beat, when the tablet is at a signed cut.

use bytes::Bytes;
use instep_model::{Change, Extension, Heads, Kind, Members, Root, TreeId, TypeName};
use instep_wire::{
    BatchWriter, End, Fetch, Finding, PurgeCursor, Record, Refusal, SignedCut, Signer, ToDevice, Told, TreeRef,
    TypeState, Verdict,
};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    Index, Lie, Picture, Scene,
    contraband::{put, state_of},
    moved_on,
};

pub(super) fn batch_of(record: &Record, told: &Told) -> Bytes {
    let mut batch = BatchWriter::default();
    put(&mut batch, record, told);
    batch.finish()
}

pub(super) fn heads_of<'a>(trees: impl IntoIterator<Item = (&'a TreeId, &'a Heads)>) -> Bytes {
    let mut batch = BatchWriter::default();
    for (tree, heads) in trees {
        batch.heads(TreeRef::Id(*tree), heads);
    }
    batch.finish()
}

impl Scene<'_> {
    pub(super) fn forge(&mut self, lie: Lie, beat: &ToDevice) -> Option<Vec<ToDevice>> {
        let cut = self.victim.cut.clone().filter(|_| matches!(beat, ToDevice::Beat { .. }))?;
        let round = match lie {
            Lie::OwnSignature | Lie::BorrowedSignature | Lie::TrueState | Lie::FittingState | Lie::NoState => {
                let (ty, index) = self.some_type(&cut)?;
                let record = self.contraband(&ty, &index, false)?;
                self.smuggle(lie, &cut, index, &record)
            }
            Lie::FalseMembers => {
                let index = self.world.index_at(self.victim.tablet.space, &TypeName::members(), &cut)?;
                let record = self.forge_member_edit(&index)?;
                let how = self.some_way();
                self.smuggle(how, &cut, index, &record)
            }
            Lie::Echo | Lie::FalsePurge => self.name_false_head(lie, &cut)?,
            Lie::Rewind => self.rewind(&cut)?,
            Lie::OtherSpace => {
                let mut others = self.liar.pictures.iter().filter(|(space, _)| **space != self.victim.tablet.space);
                let other = others.find_map(|(_, pictures)| pictures.back())?.cut.clone();
                let states = cut.types().keys().map(|ty| self.feed(ty, Bytes::new(), &other, Some(other.state(ty))));
                [self.signed(&other)].into_iter().chain(states).collect()
            }
            Lie::Verdicts => self.give_verdicts()?,
            Lie::OwnersWords => self.speak_for_owners(&cut),
            _ => return None,
        };
        Some([vec![beat.clone()], round, vec![self.beat(), self.signed(&cut)]].concat())
    }

    fn some_way(&mut self) -> Lie {
        let ways = [Lie::OwnSignature, Lie::BorrowedSignature, Lie::TrueState, Lie::FittingState, Lie::NoState];
        *ways.choose(&mut self.world.random).expect("there are some")
    }

    pub(super) fn feed(&self, ty: &TypeName, batch: Bytes, cut: &SignedCut, state: Option<TypeState>) -> ToDevice {
        let (channel, ty, cursor) = (self.victim.channel, ty.clone(), cut.seal().cut.clone().into());
        ToDevice::Feed { channel, ty, batch, cursor, behind: 0, state, is_for_goal: true, is_passing: false }
    }

    fn smuggle(&mut self, how: Lie, cut: &SignedCut, mut index: Index, record: &Record) -> Vec<ToDevice> {
        index.entry(record.change.tree()).or_default().advance(&record.change);
        self.step(how, cut, (&record.ty, &index), batch_of(record, &Told::Alone))
    }

    /// A step that takes a type from `cut` to a false `index`.
    fn step(&mut self, how: Lie, cut: &SignedCut, (ty, index): (&TypeName, &Index), batch: Bytes) -> Vec<ToDevice> {
        let (seal, fitting) = (cut.seal(), state_of(index));
        match how {
            Lie::TrueState => vec![self.feed(ty, batch, cut, Some(cut.state(ty)))],
            Lie::FittingState => vec![self.feed(ty, batch, cut, Some(fitting))],
            Lie::NoState => vec![self.feed(ty, batch, cut, None)],
            _ => {
                let key = &self.world.machines[self.thief.0].key;
                let signer = Signer { key, node: seal.word.node, era: seal.word.era };
                let place =
                    (moved_on(&seal.cut, |offset| offset + u64::from(how == Lie::OwnSignature)), seal.earlier.clone());
                let types = cut.types().clone().into_iter().chain([(ty.clone(), fitting)]);
                let forged = SignedCut::sign(signer, self.victim.tablet.space, place, seal.time_ms, types);
                let mut update = forged.update_from(None);
                if how == Lie::BorrowedSignature {
                    update.word = seal.word;
                }
                let signed = ToDevice::Signed { channel: self.victim.channel, cut: update.into() };
                vec![signed, self.feed(ty, batch, &forged, Some(fitting))]
            }
        }
    }

    fn name_false_head(&mut self, lie: Lie, cut: &SignedCut) -> Option<Vec<ToDevice>> {
        let (ty, mut index) = self.some_type(cut)?;
        let (world, tablet) = (&mut *self.world, self.victim.tablet);
        let (tree, head) = if lie == Lie::Echo {
            let own = world.record.owed().filter(|(_, it)| it.author == tablet && index.contains_key(&it.tree));
            own.map(|(id, it)| (it.tree, *id)).choose(&mut world.random)?
        } else {
            let live = index.keys().filter(|tree| !world.record.erased.contains(tree));
            live.map(|tree| (*tree, tree.erased_head())).choose(&mut world.random)?
        };
        let truth = index.insert(tree, Heads::one(head))?;
        let batch = heads_of([(&tree, &index[&tree])]);
        if world.random.random_bool(0.3) {
            let put_right = self.feed(&ty, heads_of([(&tree, &truth)]), cut, Some(cut.state(&ty)));
            return Some(vec![self.feed(&ty, batch, cut, None), put_right]);
        }
        let how = self.some_way();
        Some(self.step(how, cut, (&ty, &index), batch))
    }

    /// A round that takes each type to an earlier cut. Half the time that is the last one that the box has shown.
    pub(super) fn earlier_round(&mut self) -> Option<Vec<ToDevice>> {
        let (pictures, random) = (self.liar.pictures.get(&self.victim.tablet.space)?, &mut self.world.random);
        let old = if random.random_bool(0.5) { pictures.back() } else { pictures.iter().choose(random) }?;
        let steps = old.types.iter().map(|(ty, index)| self.step_of_heads(ty, index, &old.cut));
        Some([self.signed(&old.cut)].into_iter().chain(steps).chain([self.beat()]).collect())
    }

    pub(super) fn step_of_heads(&self, ty: &TypeName, index: &Index, cut: &SignedCut) -> ToDevice {
        self.feed(ty, heads_of(index), cut, Some(cut.state(ty)))
    }

    /// Heads cannot take a tree away, so it goes back in a type that has had the same trees.
    fn rewind(&mut self, cut: &SignedCut) -> Option<Vec<ToDevice>> {
        let (ty, index) = self.some_type(cut)?;
        let fits = |old: &&Picture| old.types.get(&ty).is_some_and(|old| *old != index && old.keys().eq(index.keys()));
        let old =
            self.liar.pictures.get(&self.victim.tablet.space)?.iter().filter(fits).choose(&mut self.world.random)?;
        Some(vec![self.signed(&old.cut), self.step_of_heads(&ty, &old.types[&ty], &old.cut)])
    }

    fn give_verdicts(&mut self) -> Option<Vec<ToDevice>> {
        let (world, tablet) = (&mut *self.world, self.victim.tablet);
        let verdicts = [Verdict::Saved, Verdict::Saved, Verdict::Refused(Refusal::NotPermitted), Verdict::Gone];
        let verdict = *verdicts.choose(&mut world.random)?;
        let own = world.record.owed().filter(|(_, it)| it.author == tablet);
        let verdicts = Vec::from_iter(own.map(|(id, _)| (*id, verdict)));
        verdicts.first()?;
        Some(vec![ToDevice::Verdicts { space: tablet.space, verdicts, signatures: Default::default(), backups: None }])
    }

    fn speak_for_owners(&mut self, cut: &SignedCut) -> Vec<ToDevice> {
        let (world, tablet, channel) = (&mut *self.world, self.victim.tablet, self.victim.channel);
        let objects = world.record.trees.iter().filter(|(_, it)| it.space == tablet.space && !it.ty.is_members());
        let trees = Vec::from_iter(objects.map(|(id, _)| *id));
        let findings = [Finding::Absent, Finding::Erased, Finding::Purges { trees, next: PurgeCursor::default() }];
        let finding = findings.choose(&mut world.random).expect("there are some");
        let requests = self.liar.look_ups.get(&tablet.host).into_iter().flatten();
        let mut words =
            Vec::from_iter(requests.map(|it| ToDevice::LookedUp { request: *it, finding: finding.clone() }));

        let (key, members) = (&world.machines[self.thief.0].key, Root::members(tablet.space, world.admin.id()).id());
        let heads = world.record.saved_heads(members);
        let deletion = Change::sign(key, members, heads.clone(), 0, Kind::Extension, Extension::DeleteSpace.payload());
        words.push(ToDevice::Members { heads, members: Members::new(tablet.space, world.admin.id()).into() });
        words.extend(world.map().successor(key, world.map().nodes.clone()).map(ToDevice::Map));
        words.push(ToDevice::Located { channel, places: Ok(vec![Some(0); cut.types().len()]) });
        let ends = [End::NotAMember, End::Closed].into_iter().chain(deletion.iter().map(End::deleted_by));
        let why = ends.choose(&mut world.random).filter(|_| world.random.random_bool(0.6));
        words.extend(why.map(|why| ToDevice::Ended { channel, why }));
        words
    }

    /// The whole true histories of the trees that a fetch has asked for, each with contraband behind it.
    pub(super) fn pad(&mut self, answer: &ToDevice) -> Option<ToDevice> {
        let (ToDevice::Pulled { request, .. } | ToDevice::Page { request, .. }) = *answer else { return None };
        let (tablet, record) = (self.victim.tablet, &self.world.record);
        let (_, ty, what) = self.liar.fetches.get(&(tablet.host, request))?.clone();
        let trees: Vec<_> = match &what {
            Fetch::Pull { trees, .. } => trees.iter().map(|(tree, _)| *tree).collect(),
            Fetch::Page { first, last } => {
                let trees = record.trees.iter().filter(|(_, tree)| tree.space == tablet.space && tree.ty == ty);
                trees.map(|(id, _)| *id).filter(|id| (*first..=*last).contains(&id.prefix())).collect()
            }
            Fetch::Compare(_) => return None,
        };
        let mut batch = BatchWriter::default();
        for &tree in trees.iter().filter(|tree| record.trees.contains_key(tree)).collect::<Vec<_>>() {
            let record = &self.world.record;
            let saved = record.trees[&tree].changes.iter().filter(|id| record.changes[id].saved.is_some());
            let history = Vec::from_iter(saved.filter_map(|id| self.world.wiretap.offered.get(id)).cloned());
            // Beside the history, ahead of it or behind.
            let (heads, place) = (record.saved_heads(tree), self.world.random.random_range(0..=history.len()));
            let parents = history.get(place).map_or(heads, |next| next.change.parents.clone());
            let forged = self.forge_edit(&ty, tree, &parents);
            for record in history[..place].iter().chain(&forged).chain(&history[place..]) {
                put(&mut batch, record, &Told::Nothing);
            }
        }
        Some(match what {
            Fetch::Page { .. } => ToDevice::Page { request, batch: batch.finish(), rest: None },
            _ => {
                let diverged = if self.world.random.random_bool(0.3) { trees.clone() } else { Vec::new() };
                ToDevice::Pulled { request, batch: batch.finish(), answered: trees.len() as u32, diverged, rest: None }
            }
        })
    }
}
