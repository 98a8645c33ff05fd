//! The library's own calls, polled by the simulator, through faults and cancellations.

use std::time::Duration;

use instep_calls::{Content, Edits, Error, Topic, Write};
use instep_model::TreeId;
use instep_replica::{State, SyncToken};
use instep_sim::{Crash, Options, Tablet, World, ms, secs};

use crate::cluster;

/// Enough to be stored in several slices.
const LONG: usize = 400;

fn one_tablet(options: Options) -> (World, Tablet) {
    let (mut world, space, _) = cluster(options);
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    (world, tablet)
}

fn orders(count: usize) -> impl Iterator<Item = Write<'static>> {
    (0..count).map(|number| Write::create("order".parse().unwrap(), Content::json(&format!(r#"{{"n":{number}}}"#))))
}

fn count(world: &World, tablet: Tablet) -> usize {
    world.list(tablet).unwrap().iter().filter(|entry| !entry.ty.is_members()).count()
}

fn value(world: &World, tablet: Tablet, object: TreeId) -> String {
    world.replica(tablet).object(tablet.space, object).unwrap().value.to_string()
}

#[test]
fn a_put_outlasts_a_failed_fsync_and_a_power_cut_and_its_repeat_writes_nothing() {
    let (mut world, tablet) = one_tablet(Options::small(1));
    world.isolate(tablet);
    let library = world.library(tablet);
    world.disk(tablet).fail_syncs(1);
    let first =
        world.finish(library.call(library.space().put_row("order", "WO-1", r#"{"a":1}"#, Edits::Keep))).unwrap();
    world.crash(tablet, Crash::WorstPowerLoss);
    world.start(tablet);

    let library = world.library(tablet);
    let again =
        world.finish(library.call(library.space().put_row("order", "WO-1", r#"{"a":1}"#, Edits::Keep))).unwrap();
    assert!(again.is_unchanged && !first.is_unchanged);
    assert_eq!(again.written, first.written);
    world.reconnect(tablet);
    world.finish(library.call(library.space().wait_saved(&first.written, secs(60)))).unwrap();
    assert!(world.is_saved(first.written.change));
    world.settle();
}

#[test]
fn puts_of_one_name_take_turns_and_a_cancelled_one_leaves_the_line() {
    let (mut world, tablet) = one_tablet(Options::small(2));
    let library = world.library(tablet);
    let rows = [r#"{"a":1}"#, r#"{"b":2}"#, r#"{"c":3}"#];
    let mut puts = rows.map(|row| library.call(library.space().put_row("order", "WO-1", row, Edits::Keep)));
    for put in &mut puts {
        assert!(!world.has_ended(put));
    }
    let [first, second, mut third] = puts;
    world.cancel(second);
    assert!(!world.has_ended(&mut third));
    let first = world.finish(first).unwrap().written;
    let third = world.finish(third).unwrap().written;
    assert_eq!(third.parents[..], [first.change]);
    assert_eq!(value(&world, tablet, third.id), rows[2]);
    world.settle();
}

#[test]
fn a_long_write_is_whole_or_absent_wherever_the_power_is_cut() {
    let mut answers = Vec::new();
    for writes in 0.. {
        let (mut world, tablet) = one_tablet(Options::large(3));
        world.isolate(tablet);
        let (library, starts) = (world.library(tablet), world.starts(tablet));
        world.crash_after_writes(tablet, writes, Crash::PowerLoss, ms(10));
        let outcome = world.finish(library.call(library.space().batch(None, orders(LONG))));
        if outcome.is_ok() {
            world.crash_for(tablet, Crash::WorstPowerLoss, ms(10));
        }
        world.wait_until("it is back", secs(10), |world| world.starts(tablet) > starts && world.is_up(tablet));
        let kept = count(&world, tablet);
        match &outcome {
            Ok(_) => assert_eq!(kept, LONG),
            Err(Error::Unconfirmed(_)) => assert!(kept == 0 || kept == LONG, "{kept} after {writes} writes"),
            Err(error) => assert_eq!(kept, 0, "{error} after {writes} writes"),
        }
        world.settle();
        let Err(error) = outcome else { break };
        answers.push(error.code());
    }
    assert!(answers.contains(&"io") && answers.contains(&"unconfirmed"), "{answers:?}");
}

#[test]
fn a_cancelled_keyed_write_is_whole_or_absent_and_its_repeat_makes_it_once() {
    let mut found = Vec::new();
    for polls in 1.. {
        let (mut world, tablet) = one_tablet(Options::large(4));
        let library = world.library(tablet);
        let write = || library.call(library.space().batch(Some("import"), orders(LONG)));
        let (mut call, mut has_ended) = (write(), false);
        for _ in 0..polls {
            world.run_for(ms(1));
            has_ended = world.has_ended(&mut call);
        }
        if has_ended {
            break;
        }
        world.cancel(call);
        let kept = count(&world, tablet);
        assert!(kept == 0 || kept == LONG, "{kept} after {polls} polls");
        assert_eq!(world.finish(write()).unwrap().len(), LONG - kept);
        world.settle();
        assert_eq!(count(&world, tablet), LONG);
        found.push(kept);
    }
    assert!(found.contains(&0) && found.contains(&LONG), "{found:?}");
}

#[test]
fn a_fetch_has_all_that_was_saved_before_it_although_its_node_dies() {
    let (mut world, writer) = one_tablet(Options::small(5));
    let reader = world.join(writer.space, &[]);
    let order = world.create(writer, "order").object;
    world.sync(writer);
    world.sync(reader);
    let last = world.edit(writer, order);
    world.wait_saved(last);

    let library = world.library(reader);
    let mut fetch = library.call(library.space().fetch(order, secs(60)));
    assert!(!world.has_ended(&mut fetch));
    let instep_replica::Link::Connected(node) = world.status(reader).link else { panic!("it has just synced") };
    world.crash(world.nodes()[usize::from(node)], Crash::Kill);
    let fetched = world.finish(fetch).unwrap();
    assert_eq!((fetched.entry.state, &fetched.entry.held_heads[..]), (State::Present, &[last][..]));
    assert!(!fetched.unchecked);

    world.isolate(reader);
    assert!(world.finish(library.call(library.space().fetch(order, secs(3)))).unwrap().unchecked);
    assert_eq!(world.awaited(reader), []);
    world.settle();
}

#[test]
fn a_cancelled_sync_is_forgotten_at_once_and_holds_nothing_up() {
    let (mut world, tablet) = one_tablet(Options::small(6));
    let writer = world.join(tablet.space, &["order"]);
    world.isolate(tablet);
    let library = world.library(tablet);
    let mut sync = library.call(library.space().sync(Duration::MAX));
    assert_eq!(world.run_until(secs(5), |world| world.has_ended(&mut sync)), None);
    let [Topic::Synced(_, cancelled)] = world.awaited(tablet)[..] else { panic!("it waits for its sync") };
    world.cancel(sync);
    assert_eq!(world.awaited(tablet), []);

    world.reconnect(tablet);
    for _ in 0..2 {
        let order = world.create(writer, "order");
        world.wait_saved(order.change);
        world.finish(library.call(library.space().sync(secs(60)))).unwrap();
        assert!(world.heads(tablet, order.object).has(&order.change));
    }
    assert!(!world.has_synced(tablet, SyncToken(cancelled.0)), "the replica went on with it");
    world.settle();
}

#[test]
fn a_wait_ends_at_its_time_out_or_with_its_device() {
    let (mut world, tablet) = one_tablet(Options::small(7));
    world.isolate(tablet);
    let library = world.library(tablet);
    let written = world.finish(library.call(library.space().batch(None, orders(1)))).unwrap().remove(0);
    let began = world.now();
    let outcome = world.finish(library.call(library.space().wait_saved(&written, secs(2))));
    assert!(matches!(outcome, Err(Error::TimedOut)), "{outcome:?}");
    assert!((secs(2)..secs(3)).contains(&(world.now() - began)));
    assert_eq!(world.awaited(tablet), []);

    let mut endless = library.call(library.space().wait_saved(&written, Duration::MAX));
    assert!(!world.has_ended(&mut endless));
    world.crash(tablet, Crash::Kill);
    assert!(world.has_ended(&mut endless));
    assert!(matches!(world.finish(endless), Err(Error::Closed)));
    world.settle();
}
