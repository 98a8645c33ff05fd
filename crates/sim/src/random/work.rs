//! What the apps do in a random run.

use instep_model::{Heads, Selection, TreeId};
use instep_replica::{Pace, Target};
use rand::{Rng, seq::IteratorRandom};

use super::{Run, names::SIGN_OFF};
use crate::{
    Tablet,
    app::{Body, Chosen, type_name},
};

pub(crate) const TYPES: [&str; 3] = ["order", "photo", "log"];

impl Run {
    pub(super) fn types(&self) -> [&'static str; 3] {
        self.world.options.types
    }

    pub(crate) fn work(&mut self) {
        let tablet = self.pick(&self.tablets.clone());
        self.work_at(tablet);
    }

    pub(super) fn work_at(&mut self, tablet: Tablet) {
        if !self.world.is_up(tablet) {
            return;
        }
        if self.world.apps.get(&tablet).is_none_or(|app| app.selection().is_none()) {
            return if self.chance(25) {
                self.select(tablet)
            };
        }
        // Calls may fail here, for a full disk or an object that is not held. A failed call must then change nothing.
        match (self.world.random.random_range(0..100), self.some_object(tablet)) {
            (0..8, _) => self.select(tablet),
            (8..18, _) => drop(self.world.start_sync(tablet)),
            (18, Some(object)) => {
                self.world.check_device(tablet);
                if let Some(read_on) = self.world.begin_read(tablet, object) {
                    self.later(read_on);
                }
            }
            (18..21, _) => self.world.check_device(tablet),
            (21..23, _) => self.look_at_a_node(tablet),
            (23..26, Some(object)) => {
                let pinned = self.chance(70);
                let result = self.world.call(tablet, |replica, now| replica.pin(tablet.space, object, pinned, now));
                self.world.trace(tablet.host, format_args!("PIN {object:?} {pinned}: {result:?}"));
            }
            (26..28 | 46..50, Some(object)) => self.fetch(tablet, object),
            (28..30, _) => self.world.call(tablet, |replica, now| replica.wake(now)),
            (30..36, object) if self.bursts > 0 => self.burst(tablet, object),
            (36..46, _) => self.batch(tablet),
            (97.., _) => {
                let pace = self.pick(&[Pace::Live, Pace::Live, Pace::Thrifty, Pace::Thrifty, Pace::Paused]);
                drop(self.world.set_pace(tablet, pace));
            }
            (30..70, Some(object)) => self.edit(tablet, object),
            _ => {
                let (ty, body) = (type_name(self.pick(&self.types())), self.some_body());
                if !self.world.record.changes.len().is_multiple_of(5) {
                    drop(self.world.write(tablet, Target::Create(ty), body));
                } else {
                    self.overlap(tablet, vec![(Target::Create(ty), body)], Vec::new());
                }
            }
        }
    }

    /// Begins a write that is finished later. Half the time the app's next call is one that may remove its payloads.
    fn overlap(&mut self, tablet: Tablet, long: Vec<(Target, Body)>, rest: Vec<(Target, Body)>) {
        let Ok(begun) = self.world.begin_write(tablet, long, rest) else { return };
        self.later(|world| world.finish_write(begun));
        let selection = self.world.apps[&tablet].chosen().cloned();
        if let Some(selection) = selection.filter(|_| self.chance(50) && self.world.is_up(tablet)) {
            self.select(tablet);
            let pause = self.up_to(&[0, 10, 200]);
            self.world.run_for(pause);
            if self.chance(70) && self.world.is_up(tablet) {
                drop(self.world.try_choose(tablet, selection));
            }
        }
    }

    fn burst(&mut self, tablet: Tablet, object: Option<TreeId>) {
        self.bursts -= 1;
        let object = object.filter(|_| self.chance(30));
        for _ in 0..self.world.random.random_range(20..100) {
            match object {
                // A planned crash can come at any write.
                _ if !self.world.is_up(tablet) => return,
                Some(object) => self.edit(tablet, object),
                None => drop(self.world.try_create(tablet, self.types()[0], None)),
            }
        }
    }

    /// Mostly short. One in ten is long enough to go in parts, and to outlast a node's turn.
    fn batch(&mut self, tablet: Tablet) {
        let (mut writes, most) = (Vec::new(), if self.chance(10) { 200 } else { 5 });
        for at in 0..self.world.random.random_range(2..=most) {
            let (ty, object) =
                (type_name(self.pick(&self.types())), (at < 3).then(|| self.some_object(tablet)).flatten());
            let target = match object.filter(|_| self.chance(50)) {
                Some(object) => Target::Append { object, parents: None },
                None if !writes.is_empty() && self.chance(70) => Target::After(writes.len() - 1),
                None if self.world.apps[&tablet].may_create(&ty) => Target::Create(ty),
                None => continue,
            };
            writes.push((target, (at < 5 && self.chance(20)).then(|| self.pick(&[10, 15_000, 20_000, 200_000]))));
        }
        if writes.is_empty() {
            return;
        } else if !self.chance(25) {
            return drop(self.world.write_batch(tablet, writes));
        }
        let created = writes.iter().filter(|(target, _)| matches!(target, Target::Create(_)));
        let long =
            created.take(self.pick(&[0, 1, 100])).map(|(target, _)| (target.clone(), self.some_body())).collect();
        let rest = writes.into_iter().map(|(target, bytes)| (target, self.world.invent(bytes))).collect();
        self.overlap(tablet, long, rest);
    }

    fn look_at_a_node(&mut self, tablet: Tablet) {
        let node = self.pick(&self.world.owners(tablet.space));
        if self.world.is_up(node) {
            let index = self.world.node_index(node, tablet.space);
            assert!(
                index.is_ok() || self.world.machines[node.0].is_corrupted(),
                "a node cannot scan its index: {index:?}"
            );
        }
    }

    pub(super) fn select(&mut self, tablet: Tablet) {
        let named = self.is_mixed.then_some(SIGN_OFF);
        let types = self.types().into_iter().chain(named).filter(|_| self.chance(65)).map(type_name).collect();
        let types = if self.chance(15) { Selection::All } else { types };
        let on_demand =
            self.types().into_iter().map(type_name).filter(|ty| !types.contains(ty) && self.chance(60)).collect();
        drop(self.world.try_choose(tablet, Chosen { types, on_demand }));
    }

    /// Half of them follow a cut, so that the device is behind and looks the object up.
    fn fetch(&mut self, tablet: Tablet, object: TreeId) {
        if self.chance(50) {
            self.world.drop_connections(tablet, None);
        }
        self.world.start_fetch(tablet, object);
    }

    /// Half the time the object with the most changes, so that edits collide.
    pub(crate) fn some_object(&mut self, tablet: Tablet) -> Option<TreeId> {
        let hot = self.chance(50);
        let trees =
            self.world.record.trees.iter().filter(|(_, tree)| tree.space == tablet.space && !tree.ty.is_members());
        let tree =
            if hot { trees.max_by_key(|(_, tree)| tree.changes.len()) } else { trees.choose(&mut self.world.random) };
        tree.map(|(id, _)| *id)
    }

    fn some_body(&mut self) -> Body {
        let size = match self.world.random.random_range(0..100) {
            0..10 if self.large_payloads => Some(self.pick(&[16_384, 16_385, 20_000, 20_000, 131_072, 270_000])),
            10..20 => Some(self.world.random.random_range(0..2000)),
            _ => None,
        };
        self.world.invent(size)
    }

    fn edit(&mut self, tablet: Tablet, object: TreeId) {
        let earlier = self.pick(&self.world.record.trees[&object].changes.clone());
        let parents = self.chance(10).then(|| Heads::one(earlier));
        let body = if self.chance(3) { Body::Tombstone } else { self.some_body() };
        if self.chance(10) && self.bursts == 0 {
            return self.overlap(tablet, Vec::new(), vec![(Target::Append { object, parents }, body)]);
        }
        drop(self.world.write(tablet, Target::Append { object, parents }, body));
    }
}
