//! Closing, crashing, and being called from awkward places.

use std::{
    fs,
    sync::{Arc, OnceLock, RwLock, mpsc},
    thread,
    time::Duration,
};

use instep_device::{Derived, Device, Dialer, Dialing, Error, Event, Options, Space, Write, verify};

use crate::site::*;

#[test]
fn every_write_that_was_reported_durable_survives_an_abort() {
    let (folder, device, space) = alone();
    let (tell, told) = mpsc::channel();
    for n in 0..300 {
        let tell = tell.clone();
        let write = Write::create("note".parse().unwrap(), numbered(n));
        space.submit(write, move |outcome| tell.send((n, outcome.ok().cloned())).unwrap()).unwrap();
    }
    let first = told.recv().unwrap();
    device.abort();
    let outcomes: Vec<_> = [first].into_iter().chain(told.try_iter()).collect();
    assert!(outcomes.iter().map(|(n, _)| *n).eq(0..300), "each write is told of once, in order");
    assert!(outcomes[0].1.is_some());

    assert_eq!(verify(&folder).unwrap().problems, [""; 0]);
    let (_, space) = reopen(&folder);
    for (n, written) in outcomes.into_iter().filter_map(|(n, written)| Some((n, written?))) {
        assert_eq!(space.get(written.id).unwrap().value["n"], n);
    }
}

#[test]
fn a_read_only_device_does_not_wait_for_the_cluster() {
    let (folder, device, space) = alone();
    let note = space.submit(Write::create("note".parse().unwrap(), numbered(1)), |_| ()).unwrap();
    device.close().unwrap();
    let device = Device::open_with(&folder, Options { read_only: true, ..Options::default() }).unwrap();
    let (space, limit) = (device.space(device.space_id("north")).unwrap(), Duration::from_secs(5));
    assert!(matches!(space.wait_saved(&note, limit), Err(Error::ReadOnly)));
    assert!(matches!(space.sync(limit), Err(Error::ReadOnly)));
}

#[test]
fn closing_finishes_submitted_writes_and_ends_every_wait() {
    let (folder, device, space) = alone();
    let (tell, told) = mpsc::channel();
    let write = Write::create("note".parse().unwrap(), numbered(1));
    let note = space.submit(write, move |outcome| tell.send(outcome.is_ok()).unwrap()).unwrap();
    thread::scope(|scope| {
        let waits = [scope.spawn(|| space.sync(Duration::MAX)), scope.spawn(|| space.wait_saved(&note, Duration::MAX))];
        device.close().unwrap();
        for wait in waits {
            assert!(matches!(wait.join().unwrap(), Err(Error::Closed)));
        }
    });

    assert_eq!(told.try_recv(), Ok(true));
    assert!(matches!(space.get(note.id), Err(Error::Closed)));
    device.close().unwrap();
    assert_eq!(reopen(&folder).1.get(note.id).unwrap().value["n"], 1);
}

/// Hangs on the runtime's blocking threads, as name lookups do on a network that drops them.
struct HungResolver {
    answers: Arc<RwLock<()>>,
    asked: mpsc::Sender<()>,
}

impl Dialer for HungResolver {
    fn dial<'a>(&'a self, _: &'a str) -> Dialing<'a> {
        for _ in 0..32 {
            let answers = self.answers.clone();
            tokio::task::spawn_blocking(move || drop(answers.read()));
        }
        let _ = self.asked.send(());
        Box::pin(std::future::pending())
    }
}

#[test]
fn name_lookups_that_hang_hold_up_neither_writes_nor_closing() {
    let (folder, device, space) = alone();
    device.close().unwrap();
    let (answers, (asked, dialled)) = (Arc::new(RwLock::new(())), mpsc::channel());
    let _silence = answers.write().unwrap();
    let dialer = Arc::new(HungResolver { answers: answers.clone(), asked });
    let device = Device::open_with(&folder, Options { dialer: Some(dialer), ..Options::default() }).unwrap();
    dialled.recv_timeout(WAIT).unwrap();

    let (tell, told) = mpsc::channel();
    thread::spawn(move || {
        device.space(space.id()).unwrap().create("note", numbered(1)).unwrap();
        tell.send(device.close().is_ok())
    });
    assert_eq!(told.recv_timeout(WAIT), Ok(true));
}

#[tokio::test]
async fn a_device_works_and_drops_inside_an_async_runtime() {
    let site = Site::start();
    let (_, space) = site.open("tablet", only(["note"]));
    let note = space.create("note", numbered(1)).unwrap();
    space.wait_saved(&note, WAIT).unwrap();
    drop(space);
    assert_eq!(verify(site.folder("tablet")).unwrap().problems, [""; 0]);
}

#[test]
fn a_callback_may_own_the_last_handle() {
    let (folder, device, space) = alone();
    let write = Write::create("note".parse().unwrap(), numbered(1));
    let note = space.submit(write, move |_| drop(device)).unwrap();
    drop(space);
    let device = instep_server::testing::wait_for("the lock", || Device::open_with(&folder, offline()).ok());
    assert_eq!(device.space(device.space_id("north")).unwrap().get(note.id).unwrap().value["n"], 1);
}

#[test]
fn a_panic_in_the_observer_stops_the_device_and_leaves_nobody_waiting() {
    let (folder, device, space) = alone();
    device.close().unwrap();
    let observer = Arc::new(|_, event: &Event| assert!(!matches!(event, Event::Changed { .. }), "a fault in the app"));
    let device = Device::open_with(&folder, Options { observer: Some(observer), ..offline() }).unwrap();
    let space = device.space(space.id()).unwrap();
    let _ = space.create("note", numbered(1));

    assert!(matches!(space.sync(WAIT), Err(Error::Closed)));
    assert!(device.close().is_err());
    assert_eq!(reopen(&folder).1.status().unwrap().unsaved, 1);
}

#[test]
fn exactly_the_writes_that_succeed_are_kept_after_an_abort_or_a_callbacks_panic() {
    for panics in [false, true] {
        let (folder, device, space) = alone();
        let (tell, told) = mpsc::channel();
        let submit = |n| {
            let tell = tell.clone();
            space.submit(Write::create("note".parse().unwrap(), numbered(n)), move |outcome| {
                tell.send((n, outcome.is_ok())).unwrap();
                assert!(!panics || n != 100, "a fault in the app");
            })
        };
        let written = Vec::from_iter((0..300).map_while(|n| submit(n).ok()));
        if panics {
            assert!(told.iter().any(|(n, _)| n == 100) && device.close().is_err());
        } else {
            device.abort();
        }
        let (_, space) = reopen(&folder);
        let outcomes = Vec::from_iter(told.try_iter());
        assert_eq!(outcomes.len(), written.len() - if panics { 101 } else { 0 });
        for (n, is_ok) in outcomes {
            assert_eq!(space.get(written[n].id).is_ok(), is_ok, "write {n}");
        }
    }
}

#[test]
fn closing_tells_of_a_callbacks_panic_that_comes_after_it_began() {
    let (_folder, device, space) = alone();
    let ((tell, is_called), (let_go, may_panic)) = (mpsc::channel(), mpsc::channel::<()>());
    let callback = move |_: Result<&_, _>| {
        tell.send(()).unwrap();
        let _ = may_panic.recv();
        panic!("a fault in the app");
    };
    space.submit(Write::create("note".parse().unwrap(), numbered(1)), callback).unwrap();
    is_called.recv().unwrap();
    std::thread::scope(|scope| {
        let closing = scope.spawn(|| device.close());
        // This call takes no lock, and fails once closing has begun.
        let has_begun = || matches!(space.create("note", instep_device::Content::json("{")), Err(Error::Closed));
        while !has_begun() {
            std::thread::yield_now();
        }
        drop(let_go);
        assert!(closing.join().unwrap().is_err());
    });
}

/// Stands for tables whose wipe takes until they are closed.
struct SlowWipe {
    began: mpsc::Sender<()>,
    closed: OnceLock<()>,
}

impl Derived for SlowWipe {
    fn close(&self) {
        self.closed.get_or_init(|| ());
    }

    fn rest(&self) -> bool {
        true
    }

    fn wipe(&self, _: &Space) -> Result<(), Error> {
        self.began.send(()).ok();
        self.closed.wait();
        Err(Error::Closed)
    }
}

#[test]
fn dropping_the_last_handle_unlocks_the_folder_during_a_wipe() {
    let site = Site::start();
    let (device, space) = site.open("tablet", only(["note"]));
    let note = space.create("note", numbered(1)).unwrap();
    space.sync(WAIT).unwrap();
    let (began, has_begun) = mpsc::channel();
    let open = |folder| {
        fs::create_dir_all(folder).unwrap();
        SlowWipe { began, closed: OnceLock::new() }
    };
    space.derived(open).unwrap();
    site.cluster.erase(site.space, &[note.id]);
    has_begun.recv_timeout(WAIT).unwrap();

    drop((device, space));
    let (_, space) = site.open_with("tablet", only(["note"]), offline());
    assert!(matches!(space.get(note.id), Err(Error::Erased(_))));
}
