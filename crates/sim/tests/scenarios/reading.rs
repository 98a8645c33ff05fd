//! Pulls and look-ups, which an owner reads from its log in jobs.

use instep_model::{ChangeId, TreeId};
use instep_replica::State;
use instep_sim::{Host, Options, Tablet, World, secs};
use instep_wire::ToDevice;

use crate::{cluster, fill, link};

pub const READ: &str = "read what a device lacks";

/// A tablet that skips photos, on an owner whose jobs do not get to read.
struct Story {
    world: World,
    owner: Host,
    office: Tablet,
    tablet: Tablet,
    photo: TreeId,
}

impl Story {
    fn new() -> Self {
        let (mut world, space, [owner, ..]) = cluster(Options::large(1));
        let (office, tablet) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
        let photo = world.create(office, "photo").object;
        for device in [office, tablet] {
            world.reach_only(device, owner);
            world.drop_connections(device, None);
            world.sync(device);
        }
        world.hold_jobs(owner, Some(READ));
        Self { world, owner, office, tablet, photo }
    }

    fn pin(&mut self) {
        let Self { owner, tablet, photo, .. } = *self;
        self.world.call(tablet, |replica, now| replica.pin(tablet.space, photo, true, now)).unwrap();
        self.world.wait_until("a job is to read it", secs(1), |world| world.held_jobs(owner) > 0);
    }

    fn revoke(&mut self) -> ChangeId {
        self.world.grant(&[self.tablet], None)
    }

    fn let_it_read(&mut self) {
        self.world.run_held_jobs(self.owner);
        self.world.hold_jobs(self.owner, None);
        self.world.run_for(secs(1));
    }

    fn state(&self) -> State {
        self.world.replica(self.tablet).entry(self.tablet.space, self.photo).unwrap().state
    }
}

#[test]
fn a_slow_pull_holds_up_no_save_and_an_edit_that_overtakes_it_comes_too() {
    let mut story = Story::new();
    story.pin();
    let (tablet, photo, edit) = (story.tablet, story.photo, story.world.edit(story.office, story.photo));
    story.world.wait_until("the heads move", secs(2), |world| world.heads(tablet, photo).has(&edit));
    assert_eq!(story.state(), State::Pending);
    story.let_it_read();
    assert_eq!(story.state(), State::Present);
    story.world.settle();
}

/// Its link is full, so its session gets no turn in which to end.
#[test]
fn a_look_up_that_is_read_across_a_revocation_is_not_sent() {
    let mut story = Story::new();
    story.world.set_link(story.tablet, link(4.0, 60));
    story.world.crash(story.tablet, instep_sim::Crash::Kill);
    fill(&mut story.world, story.office, "order", 300, Some(10_000));
    story.world.start(story.tablet);
    story.world.run_for(secs(2));
    story.pin();
    story.world.intercept(story.tablet, |message| assert!(!matches!(message, ToDevice::LookedUp { .. })));
    let revocation = story.revoke();
    story.world.wait_saved(revocation);
    story.let_it_read();
}

#[test]
fn listing_idle_spaces_again_reads_nothing_from_the_log() {
    let mut world = World::new(Options { recent_bytes: Some(0), ..Options::large(1) });
    let space = world.create_space();
    let owner = world.owners(space)[0];
    // The end of the log stays in memory.
    for _ in 0..100 {
        world.create_space();
    }
    world.run_for(secs(25));
    let before = world.disk(owner).reads();
    let names = || Vec::from_iter(world.node(owner).spaces().into_iter().filter_map(|space| space.name));
    let [first, second] = [(); 2].map(|()| (names(), world.disk(owner).reads()));
    assert!(first.0.len() == 101 && first.1 > before, "{} names, {before} to {} reads", first.0.len(), first.1);
    assert_eq!(second, first);
}
