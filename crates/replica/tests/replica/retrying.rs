//! The refused list: its order, and retrying it.

use instep_model::{ChangeId, Role, TreeId};
use instep_replica::{Link, Refused, SaveState, Target};
use instep_sim::{Crash, World, ms, secs};

use crate::{
    Depot,
    damaged_batches::{commit_bodies, flip_both},
};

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
            store.put_meta(&key, &[&[value[0] & 0x3f], &value[21..]].concat()).unwrap();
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

#[test]
fn a_batch_that_has_lost_any_one_change_stays_refused_with_what_follows_it() {
    for (gone, loss) in (0..3).flat_map(|gone| [Loss::Discard, Loss::Damage].map(|loss| (gone, loss))) {
        retry_after_losing(gone, loss, false);
        if (gone, loss) != (0, Loss::Damage) {
            retry_after_losing(gone, loss, true);
        }
    }
}

#[test]
fn a_batch_that_lost_a_change_to_a_discard_under_0_7_0_stays_refused() {
    for gone in 0..3 {
        retry_after_losing(gone, Loss::EarlierDiscard, true);
    }
}

#[test]
fn a_batch_of_0_7_0_whose_first_change_is_lost_to_damage_stays_refused() {
    retry_after_losing(0, Loss::Damage, true);
}

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Discard,
    /// By 0.7.0.
    EarlierDiscard,
    Damage,
}

fn retry_after_losing(gone: usize, loss: Loss, is_of_0_7_0: bool) {
    let mut depot = Depot::new(3);
    let (crew, space) = (depot.crew, depot.space);
    let (batch, follower, whole) = depot.be_refused(|Depot { world, .. }| {
        let mut write = || world.write_batch(crew, vec![(Target::Create(crate::ty("order")), None); 3]).unwrap();
        let (batch, whole) = (write(), write());
        let follower = world.edit(crew, batch[(gone + 1) % 3].object);
        (batch, follower, whole)
    });
    depot.world.call(crew, |replica, _| {
        let store = replica.store_mut();
        for (key, value) in store.scan_meta(b"r", b"r").map(Result::unwrap).collect::<Vec<_>>() {
            if loss != Loss::Discard && key.ends_with(&batch[gone].change.0) {
                store.remove_meta(&key).unwrap();
                if loss == Loss::EarlierDiscard {
                    let number = u64::from_be_bytes(*value[1..].first_chunk().unwrap());
                    store.put_meta(&[b"d", &key[1..]].concat(), &instep_wire::encode(&number)).unwrap();
                }
            } else if is_of_0_7_0 {
                store.put_meta(&key, &[&[value[0] & !0x40], &value[1..17], &value[21..]].concat()).unwrap();
            }
        }
        store.commit_durably().unwrap();
    });
    depot.restart_crew();
    if loss == Loss::Discard {
        depot.world.call(crew, |replica, _| replica.discard_refused(space, batch[gone].change)).unwrap();
        depot.restart_crew();
    }
    depot.set_role(Some(Role::Writer));
    depot.retry();
    let rest = batch.iter().map(|it| it.change).filter(|id| *id != batch[gone].change);
    // Without a stored length, nothing shows that the other batch is whole.
    let unproven = whole.iter().map(|it| it.change).filter(|_| is_of_0_7_0);
    assert_eq!(
        depot.refused_ids(),
        Vec::from_iter(rest.chain(unproven).chain([follower])),
        "a part of a batch is saved"
    );
    assert!(whole.iter().all(|it| depot.world.is_saved(it.change) != is_of_0_7_0));
}

#[test]
fn a_write_is_not_called_refused_before_that_is_durable() {
    let mut depot = Depot::new(5);
    let (crew, space) = (depot.crew, depot.space);
    depot.world.isolate(crew);
    let written = depot.world.create(crew, "order");
    depot.set_role(None);
    depot.world.set_disk_stalled(crew, true);
    depot.come_back();
    depot.world.wait_until("it is refused", secs(10), |world| world.status(crew).refused == 1);
    let state = |depot: &Depot| depot.world.replica(crew).save_state(space, written.change).unwrap();
    assert_eq!(state(&depot), SaveState::Unsaved);
    depot.world.set_disk_stalled(crew, false);
    depot.world.run_for(secs(1));
    assert!(matches!(state(&depot), SaveState::Refused(_)));
}

#[test]
fn no_commit_that_is_damaged_in_both_copies_puts_a_refused_write_back_in_the_outbox() {
    let mut depot = Depot::new(5);
    depot.be_refused(|depot| depot.world.create(depot.crew, "order"));
    let Depot { mut world, crew, .. } = depot;
    world.run_for(secs(2));
    world.isolate(crew);
    // Damage before a durable commit cannot pass for a torn one.
    world.select(crew, &["order", "photo"]);
    world.run_for(secs(2));
    world.crash(crew, Crash::Kill);
    world.note_corruption(crew.host);
    let (disk, sound) = (world.disk(crew).clone(), world.disk(crew).snapshot());
    let (path, bodies) = commit_bodies(&disk);
    for body in bodies {
        disk.rewind(&sound);
        flip_both(&disk, &path, body);
        world.start(crew);
        assert_eq!(world.status(crew).unsaved, 0, "the refused write is back");
        world.crash(crew, Crash::Kill);
    }
}

#[test]
fn a_long_run_of_followers_is_retried_in_commits_of_bounded_size() {
    const MOST_BYTES: u64 = 6 << 20;
    let mut depot = Depot::new(4);
    let (crew, space) = (depot.crew, depot.space);
    depot.world.set_link(crew, instep_sim::Link::LAN);
    let order = depot.publish("order", 1, 10)[0];
    depot.world.sync(crew);
    depot.world.isolate(crew);
    for _ in 0..1000 {
        depot.world.patch(crew, order, None, format!("{:?}", "x".repeat(16_000)));
    }
    depot.set_role(None);
    depot.come_back();
    depot.world.wait_until("all are refused", secs(30), |world| world.status(crew).refused == 1000);

    depot.set_role(Some(Role::Writer));
    let mut retry = depot.world.replica(crew).begin_retry(space).unwrap();
    while !retry.is_done() {
        let bytes = depot.world.call(crew, |replica, now| {
            let before = replica.make_durable(now);
            replica.retry_slice(&mut retry, now).unwrap().0 - before.0
        });
        assert!(bytes < MOST_BYTES, "{bytes}");
    }
    depot.world.settle();
    assert_eq!(depot.refused(), []);
}

#[test]
fn a_verdict_outlasts_a_kill_before_the_feed_has_shown_its_change() {
    let Depot { mut world, space, crew, .. } = Depot::new(6);
    world.isolate(crew);
    let photo = world.try_create(crew, "order", Some(100_000)).unwrap();
    // With its disk nearly full, a device applies nothing that the feed brings.
    world.set_free_bytes(crew, Some(8000));
    world.run_for(secs(2));
    world.heal();
    let state = |world: &instep_sim::World| world.replica(crew).save_state(space, photo.change).unwrap();
    world.wait_until("it is told saved", secs(30), |world| state(world) == SaveState::Saved);
    world.isolate(crew);
    world.crash(crew, Crash::Kill);
    world.start(crew);
    assert_eq!((state(&world), world.status(crew).unsaved), (SaveState::Saved, 0));
    world.settle();
    assert_eq!(world.call(crew, |replica, _| replica.store_mut().scan_meta(b"v", b"v").count()), 0);
}

#[test]
fn a_change_of_which_no_record_is_left_is_saved_only_if_its_object_shows_it() {
    let mut depot = Depot::new(7);
    let (crew, space) = (depot.crew, depot.space);
    let saved = depot.world.create(crew, "order");
    let discarded = depot.be_refused(|depot| depot.world.edit(crew, saved.object));
    depot.world.call(crew, |replica, _| replica.discard_refused(space, discarded)).unwrap();
    depot.set_role(Some(Role::Writer));
    depot.world.call(crew, |replica, now| replica.leave(space, now)).unwrap();
    depot.world.call(crew, |replica, now| replica.select(space, [].into_iter().collect(), now)).unwrap();
    depot.world.wait_until("it has the heads", secs(5), |world| world.status(crew).in_step);
    let replica = depot.world.replica(crew);
    assert_eq!(replica.save_state(space, discarded).unwrap(), SaveState::Unknown);
    assert_eq!(replica.check_shown(space, saved.object, discarded).unwrap_err().code(), "not_held");
    replica.check_shown(space, saved.object, saved.change).unwrap();
}

#[test]
fn a_device_with_a_full_disk_hears_that_it_is_a_member_again() {
    let mut depot = Depot::new(0);
    let crew = depot.crew;
    let is_denied = |world: &mut World| matches!(world.status(crew).link, Link::Denied(_));
    depot.set_role(None);
    depot.world.wait_until("it is shut out", secs(10), is_denied);
    depot.world.set_free_bytes(crew, Some(0));
    depot.world.run_for(secs(5));
    assert!(depot.world.status(crew).storage_full);
    depot.set_role(Some(Role::Writer));
    depot.come_back();
    depot.world.wait_until("it is no longer called revoked", secs(60), |world| !is_denied(world));
    depot.world.set_free_bytes(crew, None);
    depot.world.settle();
}

#[test]
fn and_that_it_is_revoked() {
    // The second is more than the inbox takes, so the node runs out of credit.
    for (batches, changes) in [(1, 1), (20, 5000)] {
        let mut depot = Depot::new(0);
        let crew = depot.crew;
        depot.world.set_free_bytes(crew, Some(0));
        depot.world.run_for(secs(5));
        for _ in 0..batches {
            let batch = vec![(Target::Create(crate::ty("order")), Some(10)); changes];
            depot.world.write_batch(depot.office, batch).unwrap();
            depot.world.sync(depot.office);
        }
        depot.world.run_for(secs(5));
        depot.set_role(None);
        depot.world.wait_until("it is shut out", secs(60), |world| matches!(world.status(crew).link, Link::Denied(_)));
    }
}
