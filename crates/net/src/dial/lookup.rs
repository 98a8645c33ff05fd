//! Finding a name's addresses, with one lookup at a time for each name.
//!
//! The system's lookup blocks and cannot be cancelled, and it hangs for tens of seconds while a name server is out of
//! reach. One for each dial would take every thread of the runtime's pool, which also runs the fsyncs.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use tokio::sync::watch;

/// After this long, or after a failure, a dial goes on with the addresses that were last found. Keys name the ends, so an old one is harmless.
const PATIENCE: Duration = Duration::from_secs(1);

type Answer = Result<Vec<SocketAddr>, (io::ErrorKind, String)>;

#[derive(Default)]
struct Name {
    running: Option<watch::Receiver<Option<Answer>>>,
    last_found: Option<Vec<SocketAddr>>,
}

/// The names of one process. They come from cluster maps and the settings, so they are few.
struct Names {
    /// 0 until a process has taken them.
    process: AtomicU32,
    by_address: Mutex<BTreeMap<String, Name>>,
    /// A fork has none of its parent's threads, so it would wait for ever for a lookup or a lock of theirs.
    of_fork: OnceLock<Box<Names>>,
}

impl Names {
    const fn new() -> Self {
        Self { process: AtomicU32::new(0), by_address: Mutex::new(BTreeMap::new()), of_fork: OnceLock::new() }
    }

    fn of(process: u32) -> &'static Self {
        static FIRST: Names = Names::new();
        let mut names = &FIRST;
        while names.process.compare_exchange(0, process, Relaxed, Relaxed).is_err_and(|owner| owner != process) {
            names = names.of_fork.get_or_init(|| Box::new(Self::new()));
        }
        names
    }

    fn with<T>(&self, address: &str, work: impl FnOnce(&mut Name) -> T) -> T {
        work(self.by_address.lock().unwrap_or_else(PoisonError::into_inner).entry(address.into()).or_default())
    }
}

/// The addresses of `HOST:PORT`.
pub(super) async fn addresses(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => {
            let names = Names::of(std::process::id());
            look_up(names, address, |address| address.to_socket_addrs().map(Iterator::collect)).await
        }
    }
}

async fn look_up(
    names: &'static Names,
    address: &str,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let (mut running, last_found) = names.with(address, |name| {
        let running = name.running.take().map_or_else(|| begin(names, address.into(), ask), Ok)?;
        io::Result::Ok((name.running.insert(running).clone(), name.last_found.clone()))
    })?;
    tokio::select! {
        biased;
        answer = running.wait_for(Option::is_some) => {
            let answer = answer.ok().and_then(|answer| answer.clone());
            let answer = answer.ok_or(io::ErrorKind::Interrupted)?;
            answer.or_else(|(kind, text)| last_found.ok_or_else(|| io::Error::new(kind, text)))
        }
        () = tokio::time::sleep(PATIENCE), if last_found.is_some() => Ok(last_found.unwrap_or_default()),
    }
}

/// The thread is nobody's to join, so a hanging lookup does not hold up the end of the process.
fn begin(
    names: &'static Names,
    address: String,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<watch::Receiver<Option<Answer>>> {
    let (answered, running) = watch::channel(None);
    std::thread::Builder::new().name("instep-lookup".into()).spawn(move || {
        let answer = ask(&address).map_err(|error| (error.kind(), error.to_string()));
        names.with(&address, |name| {
            name.running = None;
            name.last_found = answer.clone().ok().or(name.last_found.take());
        });
        answered.send_replace(Some(answer));
    })?;
    Ok(running)
}

#[tokio::test]
async fn dials_share_a_hanging_lookup_and_go_on_with_the_addresses_last_found() {
    let (name, found) = ("hanging.test:1", vec![SocketAddr::from(([127, 0, 0, 1], 1))]);
    let (names, first) = (Names::of(std::process::id()), found.clone());
    assert_eq!(look_up(names, name, |_| Ok(first)).await.unwrap(), found);
    tokio::time::pause();
    let (_release, hang) = std::sync::mpsc::channel::<()>();
    assert_eq!(
        look_up(names, name, move |_| hang.recv().map(|()| Vec::new()).map_err(io::Error::other)).await.unwrap(),
        found
    );
    let (ask, asked) = std::sync::mpsc::channel();
    assert_eq!(
        look_up(names, name, move |_| ask.send(()).map(|()| Vec::new()).map_err(io::Error::other)).await.unwrap(),
        found
    );
    assert!(asked.recv().is_err(), "a second lookup has begun");
}

#[tokio::test]
async fn a_failed_lookup_gives_the_addresses_last_found_if_there_are_any() {
    let (name, found) = ("failing.test:1", vec![SocketAddr::from(([127, 0, 0, 1], 1))]);
    let (names, first, fail) = (Names::of(std::process::id()), found.clone(), |_: &str| Err(io::Error::other("no")));
    assert!(look_up(names, name, fail).await.is_err());
    assert_eq!(look_up(names, name, |_| Ok(first)).await.unwrap(), found);
    assert_eq!(look_up(names, name, fail).await.unwrap(), found);
}

#[tokio::test]
async fn a_fork_waits_neither_for_its_parents_lookup_nor_for_its_lock() {
    // No real process has these numbers.
    let (parent, fork) = (u32::MAX - 1, u32::MAX);
    let (name, found) = ("forked.test:1", vec![SocketAddr::from(([127, 0, 0, 1], 1))]);
    let (_release, hang) = std::sync::mpsc::channel::<()>();
    let hanging = look_up(Names::of(parent), name, move |_| hang.recv().map(|()| Vec::new()).map_err(io::Error::other));
    assert!(tokio::time::timeout(Duration::ZERO, hanging).await.is_err());
    let held = Names::of(parent).by_address.lock().unwrap();
    assert!(Names::of(fork).by_address.try_lock().is_ok());
    drop(held);
    let answer = found.clone();
    assert_eq!(look_up(Names::of(fork), name, |_| Ok(answer)).await.unwrap(), found);
}
