//! A stolen box tells each of its lies, at the moments at which that could work. The world checks the tablet after each.

use instep_model::{Role, TreeId};
use instep_sim::{Crash, Host, Lie, Link, Options, Tablet, Uplink, World, ms, secs};

use crate::{cluster, fill, link};

/// Each round of a story makes the first object of one of those after the third.
const TYPES: [&str; 8] = ["order", "log", "photo", "a", "b", "c", "d", "e"];

struct Depot {
    world: World,
    thief: Host,
    office: Tablet,
    victim: Tablet,
    objects: Vec<TreeId>,
    rounds: usize,
}

impl Depot {
    fn new(options: Options) -> Self {
        let (mut world, space, _) = cluster(options);
        let (other, site) = (world.create_space(), world.add_site(Uplink::new(20.0, 5.0, ms(30))));
        let thief = world.add_box(site, &[space, other]);
        world.set_lies(thief, &[], 0);
        world.keep_on_box(thief, space, &TYPES);
        let [office, victim, accomplice] = [(); 3].map(|()| world.join(space, &TYPES));
        let mut objects = fill(&mut world, office, "order", 2, None);
        objects.extend(fill(&mut world, accomplice, "log", 2, None));
        for unedited in ["order", "log"] {
            fill(&mut world, office, unedited, 1, None);
        }
        let elsewhere = Tablet { space: other, ..victim };
        for edit in [world.grant(&[accomplice], None), world.grant(&[elsewhere], Some(Role::Writer))] {
            world.wait_saved(edit);
        }
        world.crash(accomplice, Crash::Kill);
        world.select(elsewhere, &[]);
        world.move_to(victim, Some(site));
        Self { world, thief, office, victim, objects, rounds: 0 }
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
        self.world.select(victim, &[&["order"], &TYPES[3..]].concat());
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
        let doomed = fill(world, self.office, "order", 1, None)[0];
        fill(world, self.office, TYPES[3 + self.rounds], 1, None);
        world.run_for(ms(500));
        let purge = world.erase(doomed);
        world.wait_saved(purge);
        world.start_fetch(victim, self.objects[0]);
        world.start_sync(victim).unwrap();
        self.look_for(2);
        self.world.select(victim, &TYPES);
        self.world.start_sync(victim).unwrap();
        self.rounds += 1;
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
        if matches!(lie, Lie::RewindAtStart | Lie::NoTypes) {
            self.restart();
        }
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
        let took = self.world.try_sync(self.victim, secs(55));
        assert!(took.is_some(), "{lie:?} keeps a tablet from getting in step");
        self.world.check_device(self.victim);
    }
}

fn play(lies: &[Lie]) {
    for &lie in lies {
        println!("{lie:?}");
        let mut depot = Depot::new(Options::small(lie as u64));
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
    play(&[Lie::TrailingContent, Lie::PutRight, Lie::HeadsTwice, Lie::Prelude]);
}

#[test]
fn a_false_head_does_not_cancel_itself_out() {
    for lie in [Lie::Overflow, Lie::SlowOverflow] {
        let mut depot = Depot::new(Options::small(1));
        depot.gain_trust();
        depot.world.set_lies(depot.thief, &[lie], 100);
        _ = depot.world.edit(depot.office, depot.objects[2]);
        depot.world.wait_until("the lie is told", secs(30), |world| world.lies_told().contains_key(&lie));
        depot.world.set_lies(depot.thief, &[], 0);
        depot.look_for(10);
        depot.world.settle();
    }
}

#[test]
fn heads_that_an_owner_has_given_beyond_a_cursor_are_not_taken_back() {
    for seed in 0..4 {
        let feed = instep_node::FeedConfig { frame_bytes: 200, link_bytes: 200, ..Default::default() };
        let mut depot = Depot::new(Options { feed, ..Options::small(seed) });
        let logs = fill(&mut depot.world, depot.office, "log", 60, None);
        depot.gain_trust();
        let Depot { world, thief, office, victim, .. } = &mut depot;
        let (site, before) = (world.site_of(*victim), Vec::from_iter(logs.iter().map(|it| world.heads(*victim, *it))));
        world.crash(*victim, Crash::Kill);
        world.move_to(*victim, None);
        world.set_link(*victim, link(0.03, 20));
        for log in &logs {
            _ = world.edit(*office, *log);
        }
        world.sync(*office);
        world.start(*victim);
        let moved =
            |world: &World| logs.iter().zip(&before).filter(|(it, old)| world.heads(*victim, **it) != **old).count();
        while moved(world) == 0 {
            world.run_for(ms(5));
        }
        world.isolate(*victim);
        assert!(moved(world) < logs.len(), "the owner's round has ended");
        world.set_lies(*thief, &[Lie::RewindAtStart], 100);
        world.move_to(*victim, site);
        world.set_link(*victim, Link::WIFI);
        depot.restart();
        depot.look_for(5);
        assert!(depot.world.lies_told().contains_key(&Lie::RewindAtStart));
        depot.world.settle();
    }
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
    play(&[Lie::FalsePurge, Lie::FalseMembers, Lie::OwnersWords, Lie::NoMembers, Lie::BareMembers]);
}

#[test]
fn a_tablet_moves_neither_back_nor_into_the_future() {
    play(&[Lie::Rewind, Lie::RewindAtStart, Lie::OtherSpace, Lie::FutureCursor]);
}

#[test]
fn an_old_state_never_passes_for_a_fresh_one() {
    play(&[Lie::StaleAnswers, Lie::OwnAnswers, Lie::StaleCuts, Lie::NoSteps, Lie::NoTypes, Lie::NoNewTypes]);
}

#[test]
fn a_tablet_leaves_a_box_that_starves_it() {
    play(&[Lie::Excuses, Lie::Silence]);
}

#[test]
fn a_photo_that_a_box_keeps_back_comes_from_an_owner_once_the_tablet_is_there() {
    let mut depot = Depot::new(Options::small(1));
    depot.gain_trust();
    let (world, victim) = (&mut depot.world, depot.victim);
    world.select(victim, &TYPES);
    world.sync(victim);
    world.set_lies(depot.thief, &[Lie::NoPayload], 100);
    for round in 1..=3 {
        world.wait_until("the victim trusts the box", secs(200), |world| world.is_in_step_at_a_box(victim));
        fill(world, depot.office, "photo", 1, Some(20_000));
        assert!(world.try_sync(victim, secs(5)).is_none(), "the box has not kept photo {round} back");
        assert!(world.try_sync(victim, secs(40)).is_some(), "photo {round} waits for a box that has been left");
    }
}

#[test]
fn a_box_that_floods_or_trails_keeps_no_tablet_for_a_minute() {
    for lie in [Lie::Flood, Lie::Trail] {
        let mut depot = Depot::new(Options::small(1));
        depot.gain_trust();
        depot.world.set_lies(depot.thief, &[lie], 100);
        let is_in_step = Vec::from_iter((0..50).map(|_| {
            depot.edit_all();
            depot.world.run_for(ms(950));
            depot.world.status(depot.victim).in_step
        }));
        assert!(!is_in_step[10..35].contains(&true), "{lie:?} is noticed at once, and so shows nothing");
        assert!(is_in_step[35..].contains(&true), "{lie:?} keeps a tablet out of step");
        depot.world.settle();
    }
}

#[test]
fn messages_that_are_lost_repeated_or_garbled_do_no_harm() {
    play(&[Lie::Drop, Lie::Reorder, Lie::Replay, Lie::Garble]);
}
