//! The refused list: its order, and retrying it.

use instep_model::{ChangeId, Role, TreeId};
use instep_replica::{Refused, Target};
use instep_sim::{Crash, ms, secs};

use crate::Depot;

impl Depot {
    /// Has the crew make `writes` offline, and be revoked before it comes back.
    pub fn be_refused<T>(&mut self, writes: impl FnOnce(&mut Self) -> T) -> T {
        self.world.sync(self.crew);
        self.world.isolate(self.crew);
        let written = writes(self);
        self.set_role(None);
        self.come_back();
        self.world.sync(self.crew);
        written
    }

    pub fn set_role(&mut self, role: Option<Role>) {
        let change = self.world.grant(&[self.crew], role);
        self.world.wait_saved(change);
    }

    /// The whole list, read in short pages.
    fn refused(&self) -> Vec<Refused> {
        let page = |after| self.world.replica(self.crew).refused(self.space, after, 7).unwrap();
        std::iter::successors(Some(page(None)), |last| last.next.map(Some).map(page)).flat_map(|it| it.items).collect()
    }

    fn refused_ids(&self) -> Vec<ChangeId> {
        self.refused().iter().map(|refused| refused.id).collect()
    }

    fn retry(&mut self) {
        self.world.call(self.crew, |replica, now| replica.retry_refused(self.space, now)).unwrap();
        self.world.wait_until("all is decided", secs(10), |world| world.status(self.crew).unsaved == 0);
    }

    fn restart_crew(&mut self) {
        self.world.run_for(ms(100));
        self.world.crash(self.crew, Crash::PowerLoss);
        self.world.start(self.crew);
    }

    fn edit_thrice(&mut self, orders: &[TreeId]) -> Vec<ChangeId> {
        let edit = |order: &TreeId| {
            self.world.run_for(ms(1));
            self.world.edit(self.crew, *order)
        };
        orders.iter().cycle().take(3 * orders.len()).map(edit).collect()
    }
}

#[test]
fn the_list_is_in_the_order_of_writing_and_a_retry_saves_it_as_written() {
    let mut depot = Depot::new(0);
    let orders = depot.publish("order", 100, 10);
    let written = depot.be_refused(|depot| depot.edit_thrice(&orders));
    depot.restart_crew();
    let listed = depot.refused();
    assert_eq!(depot.refused_ids(), written);
    assert!(listed.is_sorted_by_key(|refused| refused.time_ms) && listed[0].ty.as_str() == "order");
    assert!(listed[100..].iter().zip(&written).all(|(refused, parent)| refused.parents.has(parent)));

    depot.retry();
    assert_eq!(depot.refused_ids(), written, "it is still revoked");
    depot.set_role(Some(Role::Writer));
    depot.retry();
    depot.world.settle();
    assert_eq!(depot.refused(), []);
    assert!(orders.iter().zip(&written[200..]).all(|(order, last)| depot.world.heads(depot.office, *order).has(last)));
}

#[test]
fn a_list_that_0_5_0_stored_has_parents_first_and_can_be_retried() {
    let mut depot = Depot::new(1);
    let orders = depot.publish("order", 10, 10);
    let written = depot.be_refused(|depot| depot.edit_thrice(&orders));
    depot.world.call(depot.crew, |replica, _| {
        let store = replica.store_mut();
        for (key, value) in store.scan_meta(b"r", b"r").map(Result::unwrap).collect::<Vec<_>>() {
            store.put_meta(&key, &[&[value[0] & 0x7f], &value[17..]].concat()).unwrap();
        }
        store.commit_durably().unwrap();
    });
    depot.restart_crew();
    assert_eq!(depot.refused_ids(), written);
    depot.set_role(Some(Role::Writer));
    depot.retry();
    assert!(written.iter().all(|change| depot.world.is_saved(*change)));
}

#[test]
fn what_follows_a_discarded_change_stays_refused_with_its_batch_and_paging_goes_on_after_it() {
    let mut depot = Depot::new(2);
    let (crew, space) = (depot.crew, depot.space);
    let (before, draft, batch, apart) = depot.be_refused(|Depot { world, .. }| {
        let (before, draft) = (world.create(crew, "order"), world.create(crew, "order"));
        let edit = Target::Append { object: draft.object, parents: None };
        let batch = world.write_batch(crew, vec![(Target::Create(crate::ty("order")), None), (edit, None)]).unwrap();
        (before, draft, batch, world.try_create(crew, "order", Some(100_000)).unwrap())
    });
    depot.world.call(crew, |replica, _| replica.discard_refused(space, draft.change)).unwrap();
    assert_eq!(depot.world.replica(crew).refused(space, Some(draft.change), 1).unwrap().items[0].id, batch[0].change);
    depot.set_role(Some(Role::Writer));
    depot.retry();
    assert_eq!(depot.refused_ids(), [batch[0].change, batch[1].change]);
    assert!(depot.world.is_saved(before.change) && depot.world.is_saved(apart.change));
}
