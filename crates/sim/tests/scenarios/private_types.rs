//! Types whose content only some members get. The world judges every frame, so these stories assert what else follows.

use instep_model::{Role, SpaceId, TreeId};
use instep_replica::{Error, SaveState, State};
use instep_sim::{Crash, Options, Tablet, Uplink, World, ms, secs};

use crate::{cluster, fill};

const PAY: &str = "private/pay";

struct Story {
    world: World,
    space: SpaceId,
    office: Tablet,
    /// It selects pay and orders, and writes only orders.
    tablet: Tablet,
    /// The last has a large payload.
    pay: Vec<TreeId>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (mut world, space, _) = cluster(Options { types: [PAY, "order", "log"], ..Options::small(seed) });
        let (office, tablet) = (world.join(space, &[PAY, "order"]), world.add_device(space));
        let pay = [fill(&mut world, office, PAY, 9, None), fill(&mut world, office, PAY, 1, Some(50_000))].concat();
        fill(&mut world, office, "order", 3, None);
        world.select(tablet, &[PAY, "order"]);
        let mut story = Self { world, space, office, tablet, pay };
        story.let_read(&[]);
        story
    }

    fn let_read(&mut self, types: &[&str]) {
        let grant = self.world.grant_rights(self.tablet, [&["order"], &[], types]);
        self.world.wait_saved(grant);
        self.world.sync(self.tablet);
    }

    fn edit_pay(&mut self) {
        self.world.edit(self.office, self.pay[0]);
        self.world.sync(self.office);
    }

    #[track_caller]
    fn assert_pay_is(&self, state: State) {
        let list = self.world.list(self.tablet).unwrap();
        let states = list.iter().filter(|entry| entry.ty.is_private()).map(|entry| entry.state);
        assert_eq!(Vec::from_iter(states), [state; 10]);
        assert_eq!(self.world.status(self.tablet).forbidden.contains(PAY), state == State::Skipped);
    }

    fn pin(&mut self, object: TreeId) -> Result<(), Error> {
        let space = self.space;
        self.world.call(self.tablet, |replica, now| replica.pin(space, object, true, now).map(drop))
    }
}

#[test]
fn a_tablet_has_stubs_of_what_it_may_not_read_and_its_sync_ends() {
    let mut story = Story::new(1);
    story.edit_pay();
    story.world.sync(story.tablet);
    story.assert_pay_is(State::Skipped);
    assert_eq!(story.world.heads(story.tablet, story.pay[0]), story.world.heads(story.office, story.pay[0]));
    assert!(matches!(story.pin(story.pay[0]), Err(Error::TypeNotReadable(_))));
    assert!(matches!(story.world.try_create(story.tablet, PAY, None), Err(Error::TypeNotPermitted(_))));
    assert_eq!(story.world.files_with(story.world.disk(story.tablet), &story.pay), [""; 0]);
    story.world.settle();
}

#[test]
fn content_comes_and_goes_with_the_grant_while_the_tablet_follows_a_ring() {
    let mut story = Story::new(2);
    for (types, state) in [(&[PAY][..], State::Present), (&[], State::Skipped)].repeat(2) {
        story.world.run_for(secs(5));
        let grant = story.world.grant_rights(story.tablet, [&["order"], &[], types]);
        story.world.wait_saved(grant);
        story.edit_pay();
        story.world.sync(story.tablet);
        story.assert_pay_is(state);
    }
    story.world.crash_for(story.tablet, Crash::Kill, ms(10));
    story.world.settle();
    story.assert_pay_is(State::Skipped);
}

#[test]
fn no_file_keeps_content_that_the_tablet_may_no_longer_read() {
    let mut story = Story::new(21);
    story.let_read(&[PAY]);
    story.edit_pay();
    story.world.sync(story.tablet);
    let (tablet, pay) = (story.tablet, story.pay.clone());
    assert!(!story.world.files_with(story.world.disk(tablet), &pay).is_empty());
    story.let_read(&[]);
    story.world.wait_until("it is wiped", secs(60), |world| world.files_with(world.disk(tablet), &pay).is_empty());
    story.world.settle();
}

#[test]
fn a_pin_goes_with_the_right_to_read() {
    let mut story = Story::new(3);
    story.world.select(story.tablet, &["order"]);
    story.let_read(&[PAY]);
    story.pin(story.pay[9]).unwrap();
    story.world.sync(story.tablet);
    story.let_read(&[]);
    story.let_read(&[PAY]);
    assert!(story.world.list(story.tablet).unwrap().iter().all(|entry| !entry.pinned));
    story.world.settle();
}

#[test]
fn a_write_from_before_the_tablet_heard_of_its_loss_is_kept_as_refused() {
    let Story { mut world, space, tablet, pay, .. } = Story::new(4);
    let grant = world.grant_types(tablet, &[PAY], &[]);
    world.wait_saved(grant);
    world.sync(tablet);
    world.isolate(tablet);
    let edit = world.edit(tablet, pay[0]);
    let grant = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(grant);
    world.settle();
    assert!(matches!(world.replica(tablet).save_state(space, edit), Ok(SaveState::Refused(_))));
}

#[test]
fn a_tablet_uses_a_box_only_while_that_may_read_all_that_it_selects() {
    let mut story = Story::new(5);
    let site = story.world.add_site(Uplink::new(20.0, 5.0, ms(30)));
    let (host, tablet) = (story.world.add_box(site, &[story.space]), story.tablet);
    story.world.move_to(tablet, Some(site));
    let at_the_box = |world: &mut World| world.is_in_step_at_a_box(tablet);
    story.world.wait_until("it is at the box", secs(120), at_the_box);

    story.let_read(&[PAY]);
    story.assert_pay_is(State::Present);
    story.world.run_for(secs(5));
    assert_eq!(story.world.run_until(secs(120), |world| world.source_of(tablet) == Some(host)), None);
    assert_eq!(story.world.files_with(story.world.disk(host), &story.pay), [""; 0]);

    story.world.grant_rights(Tablet { host, ..tablet }, [&[], &[], &[PAY]]);
    story.world.wait_until("it is back at the box", secs(300), at_the_box);
    story.edit_pay();
    story.world.sync(tablet);
    story.assert_pay_is(State::Present);

    story.let_read(&[]);
    story.edit_pay();
    story.world.wait_until("it is still at the box", secs(120), at_the_box);
    story.assert_pay_is(State::Skipped);
    story.world.settle();
}

#[test]
fn one_who_asks_for_everything_gets_nothing_private_from_nodes_or_a_box() {
    let mut story = Story::new(6);
    let (world, space) = (&mut story.world, story.space);
    let open = world.create_space();
    let site = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
    let (the_box, snoop) = (world.add_box(site, &[space, open]), world.add_snoop(&[space, open]));
    world.grant_rights(Tablet { host: the_box, space }, [&[], &[], &[PAY]]);
    world.keep_on_box(the_box, space, &[PAY]);
    world.move_to(snoop, Some(site));
    world.grant(&[Tablet { host: snoop, space }], Some(Role::Reader));
    // What it may read there must not pass for this space.
    world.grant_rights(Tablet { host: snoop, space: open }, [&[], &[], &[PAY]]);
    for _ in 0..60 {
        story.edit_pay();
        story.world.run_for(secs(2));
    }
    story.world.end_snooping();
    story.world.settle();
}

#[test]
fn a_private_type_begins_only_in_a_space_that_allows_that() {
    let (mut world, space, _) = cluster(Options::small(7));
    let office = world.add_device(space);
    let grant = world.grant(&[office], Some(Role::Writer));
    world.wait_saved(grant);
    world.isolate(office);
    world.select(office, &[PAY]);
    let early = world.try_create(office, PAY, None).unwrap().change;
    world.settle();
    assert!(matches!(world.replica(office).save_state(space, early), Ok(SaveState::Refused(_))));
    assert!(matches!(world.try_create(office, PAY, None), Err(Error::PrivateNotAllowed(_))));

    let mark = world.allow_private(space);
    world.wait_saved(mark);
    world.sync(office);
    let late = world.try_create(office, PAY, None).unwrap().change;
    world.wait_saved(late);
}

#[test]
fn private_work_comes_back_behind_the_mark_that_a_restore_has_lost() {
    let (mut world, space, _) = cluster(Options::small(8));
    let office = world.join(space, &[PAY]);
    world.sync(office);
    let backups = world.back_up_cluster();
    let mark = world.allow_private(space);
    world.wait_saved(mark);
    world.sync(office);
    let saved = world.try_create(office, PAY, None).unwrap().change;
    world.sync(office);
    world.isolate(office);
    let unsaved = world.try_create(office, PAY, None).unwrap().change;
    world.restore_cluster(&backups);
    world.run_for(secs(10));
    world.heal();
    let owners = world.owners(space);
    world.wait_until("all is back", secs(120), |world| {
        let has = |change| owners.iter().any(|owner| world.is_durable_on(change, *owner));
        assert!(has(mark) || !has(saved) && !has(unsaved), "private content is ahead of the mark");
        has(saved) && has(unsaved)
    });
    world.settle();
}
