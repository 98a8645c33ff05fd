//! An answer is about what was asked, and an error hides nothing that the call has done.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use instep_device::{Content, Device, Error, Event, Observer, Options, Role, Write, Written};

use crate::site::*;

#[test]
fn a_retry_that_stops_half_way_says_so_and_can_be_repeated() {
    let site = Site::start();
    let (device, space) = site.open_with("tablet", only(["note"]), offline());
    // Three slices of a retry.
    for _ in 0..10 {
        space.batch((0..1000).map(|_| Write::create("note".parse().unwrap(), Content::bytes(noise(900))))).unwrap();
    }
    site.cluster.grant(site.space, &[device.id()], Role::Reader);
    device.close().unwrap();
    let (device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    assert_eq!(space.status().unwrap().refused, 10_000);
    site.cluster.grant(site.space, &[device.id()], Role::Writer);
    space.sync(WAIT).unwrap();
    device.close().unwrap();

    // An observer's panic closes the device, here between the first slice and the second.
    let is_retrying = Arc::new(AtomicBool::new(false));
    let observer: Observer = Arc::new({
        let is_retrying = is_retrying.clone();
        move |_, event| {
            assert!(!(is_retrying.load(SeqCst) && matches!(event, Event::Changed { .. })), "a fault in the app")
        }
    });
    let (device, space) = site.open_with("tablet", only(["note"]), Options { observer: Some(observer), ..offline() });
    is_retrying.store(true, SeqCst);
    let outcome = space.retry_refused();
    device.close().unwrap_err();

    let (_, space) = site.open("tablet", only(["note"]));
    assert!((1..10_000).contains(&space.status().unwrap().refused));
    assert!(matches!(&outcome, Err(Error::Unconfirmed(text)) if text.contains("only some")), "{outcome:?}");
    space.retry_refused().unwrap();
    space.sync(WAIT).unwrap();
    let status = space.status().unwrap();
    assert_eq!((status.refused, status.unsaved, status.present), (0, 0, 10_000));
}

#[test]
fn a_change_is_not_found_under_another_object_or_space() {
    let site = Site::start();
    let other = site.cluster.create_space("south");
    let check = |device: &Device, [first, second]: &[Written; 2]| {
        let space = device.space(site.space).unwrap();
        let outcome = space.wait_saved(&Written { id: first.id, ..second.clone() }, Duration::ZERO);
        assert!(matches!(outcome, Err(Error::NotFound(_))), "{outcome:?}");
        let outcome = device.join(other, only(["note"])).unwrap().wait_saved(second, Duration::ZERO);
        assert!(matches!(outcome, Err(Error::NotFound(_) | Error::NotHeld(_))), "{outcome:?}");
    };
    let (device, space) = site.open_with("tablet", only(["note"]), offline());
    let saved = create_many(&space, "note", 2).try_into().unwrap();
    device.close().unwrap();

    let (device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    check(&device, &saved);
    for written in &saved {
        space.wait_saved(written, Duration::ZERO).unwrap();
    }
    device.close().unwrap();

    let (device, space) = site.open_with("tablet", only(["note"]), offline());
    let unsaved = create_many(&space, "note", 2).try_into().unwrap();
    check(&device, &unsaved);
    site.cluster.grant(site.space, &[device.id()], Role::Reader);
    device.close().unwrap();

    let (device, space) = site.open("tablet", only(["note"]));
    assert!(matches!(space.wait_saved(&unsaved[1], WAIT), Err(Error::Refused(_))));
    check(&device, &unsaved);
}
