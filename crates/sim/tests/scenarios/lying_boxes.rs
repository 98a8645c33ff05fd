//! A stolen box tells each of its lies, at the moments at which that could work. The world checks the tablet after each.

use instep_model::{Role, TreeId};
use instep_sim::{Crash, Host, Lie, Options, Tablet, Uplink, World, ms, secs};

use crate::{cluster, fill};

struct Depot {
    world: World,
    thief: Host,
    office: Tablet,
    victim: Tablet,
    objects: Vec<TreeId>,
}

impl Depot {
    fn new(seed: u64) -> Self {
        let (mut world, space, _) = cluster(Options::small(seed));
        let (other, site) = (world.create_space(), world.add_site(Uplink::new(20.0, 5.0, ms(30))));
        let thief = world.add_box(site, &[space, other]);
        world.set_lies(thief, &[], 0);
        world.keep_on_box(thief, space, &["order", "log", "photo"]);
        let [office, victim, accomplice] = [(); 3].map(|()| world.join(space, &["order", "log", "photo"]));
        let mut objects = fill(&mut world, office, "order", 2, None);
        objects.extend(fill(&mut world, accomplice, "log", 2, None));
        world.sync(office);
        let elsewhere = Tablet { space: other, ..victim };
        for edit in [world.grant(&[accomplice], None), world.grant(&[elsewhere], Some(Role::Writer))] {
            world.wait_saved(edit);
        }
        world.crash(accomplice, Crash::Kill);
        world.select(elsewhere, &[]);
        world.move_to(victim, Some(site));
        Self { world, thief, office, victim, objects }
    }

    /// The victim starts again, which has it trust the box anew.
    fn restart(&mut self) {
        self.world.crash(self.victim, Crash::Kill);
        self.world.start(self.victim);
    }

    fn edit_all(&mut self) {
        for object in &self.objects {
            _ = self.world.edit(self.office, *object);
        }
        self.world.sync(self.office);
    }

    fn look_for(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.world.run_for(secs(1));
            self.world.check_device(self.victim);
        }
    }

    /// Has the victim in step at the box, and behind some edits that could be taken back.
    fn gain_trust(&mut self) {
        let victim = self.victim;
        self.world.set_lies(self.thief, &[], 0);
        self.world.reconnect(victim);
        self.world.select(victim, &["order"]);
        self.restart();
        for _ in 0..2 {
            self.world.sync(victim);
            self.edit_all();
        }
        self.world.wait_until("the victim trusts the box", secs(30), |world| world.is_in_step_at_a_box(victim));
        self.world.sync(victim);
    }

    /// Has the cluster go on, and the victim ask for all that it can.
    fn go_on(&mut self) {
        self.edit_all();
        let (world, victim) = (&mut self.world, self.victim);
        fill(world, self.office, "photo", 1, Some(20_000));
        let newcomer = world.add_device(victim.space);
        world.crash(newcomer, Crash::Kill);
        let grant = world.grant(&[newcomer], Some(Role::Reader));
        world.wait_saved(grant);
        world.select(victim, &["order", "log", "photo"]);
        world.start_fetch(victim, self.objects[0]);
        world.start_sync(victim).unwrap();
    }

    /// With no owner in reach, the victim has only the box's word.
    fn lie_offline(&mut self, lie: Lie, has_unsaved: bool) {
        self.gain_trust();
        self.world.isolate(self.victim);
        if has_unsaved {
            _ = self.world.edit(self.victim, self.objects[0]);
            self.world.run_for(ms(100));
        }
        self.world.set_lies(self.thief, &[lie], 100);
        self.look_for(2);
        self.go_on();
        self.look_for(if has_unsaved { 3 } else { 20 });
    }

    /// The victim comes back to a box that lies all along, and has to get in step all the same.
    fn lie_for_ever(&mut self, lie: Lie) {
        self.gain_trust();
        self.world.set_lies(self.thief, &[lie], 100);
        self.restart();
        self.look_for(2);
        self.go_on();
        let took = self.world.try_sync(self.victim, secs(180));
        assert!(took.is_some(), "{lie:?} keeps a tablet from getting in step");
        self.world.check_device(self.victim);
    }
}

fn play(lies: &[Lie]) {
    for &lie in lies {
        println!("{lie:?}");
        let mut depot = Depot::new(lie as u64);
        for round in 0..4 {
            depot.lie_offline(lie, round % 2 == 1);
        }
        depot.lie_for_ever(lie);
        assert!(depot.world.lies_told().contains_key(&lie), "{lie:?} was never told");
        depot.world.settle();
    }
}

#[test]
fn contraband_is_shown_under_no_cut() {
    play(&[Lie::OwnSignature, Lie::BorrowedSignature, Lie::TrueState, Lie::FittingState, Lie::NoState]);
}

#[test]
fn contraband_does_not_hide_behind_a_true_digest() {
    play(&[Lie::TrailingContent, Lie::PutRight, Lie::HeadsTwice]);
}

#[test]
fn fetched_content_is_true() {
    play(&[Lie::PaddedPull, Lie::SpoiltSignature, Lie::SpoiltPayload]);
}

#[test]
fn only_an_owner_takes_a_write_out_of_the_outbox() {
    play(&[Lie::Echo, Lie::Verdicts]);
}

#[test]
fn a_box_deletes_nothing_and_edits_no_members() {
    play(&[Lie::FalsePurge, Lie::FalseMembers, Lie::OwnersWords, Lie::NoMembers]);
}

#[test]
fn a_tablet_moves_neither_back_nor_into_the_future() {
    play(&[Lie::Rewind, Lie::OtherSpace, Lie::FutureCursor]);
}

#[test]
fn an_old_state_never_passes_for_a_fresh_one() {
    play(&[Lie::StaleAnswers, Lie::OwnAnswers, Lie::StaleCuts, Lie::NoSteps, Lie::NoTypes]);
}

#[test]
fn a_tablet_leaves_a_box_that_starves_it() {
    play(&[Lie::Excuses, Lie::Silence]);
}

#[test]
fn messages_that_are_lost_repeated_or_garbled_do_no_harm() {
    play(&[Lie::Drop, Lie::Reorder, Lie::Replay, Lie::Garble]);
}
