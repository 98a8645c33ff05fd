//! Finding a name's addresses, with one lookup at a time for each name.
//!
//! The system's lookup blocks and cannot be cancelled, and it hangs for tens of seconds while a name server is out of
//! reach. One for each dial would take every thread of the runtime's pool, which also runs the fsyncs.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::watch;

/// After this long a dial goes on with the addresses that were last found. Keys name the ends, so an old one is harmless.
const PATIENCE: Duration = Duration::from_secs(1);

type Answer = Result<Vec<SocketAddr>, (io::ErrorKind, String)>;

#[derive(Default)]
struct Name {
    running: Option<watch::Receiver<Option<Answer>>>,
    last_found: Option<Vec<SocketAddr>>,
}

/// They come from cluster maps and the settings, so they are few.
static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

fn with_name<T>(address: &str, work: impl FnOnce(&mut Name) -> T) -> T {
    work(NAMES.lock().unwrap_or_else(PoisonError::into_inner).entry(address.into()).or_default())
}

/// The addresses of `HOST:PORT`.
pub(super) async fn addresses(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => look_up(address, |address| address.to_socket_addrs().map(Iterator::collect)).await,
    }
}

async fn look_up(
    address: &str,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let (mut running, last_found) = with_name(address, |name| {
        let running = name.running.take().map_or_else(|| begin(address.into(), ask), Ok)?;
        io::Result::Ok((name.running.insert(running).clone(), name.last_found.clone()))
    })?;
    tokio::select! {
        biased;
        answer = running.wait_for(Option::is_some) => {
            let answer = answer.ok().and_then(|answer| answer.clone());
            answer.ok_or(io::ErrorKind::Interrupted)?.map_err(|(kind, text)| io::Error::new(kind, text))
        }
        () = tokio::time::sleep(PATIENCE), if last_found.is_some() => Ok(last_found.unwrap_or_default()),
    }
}

/// The thread is nobody's to join, so a hanging lookup does not hold up the end of the process.
fn begin(
    address: String,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<watch::Receiver<Option<Answer>>> {
    let (answered, running) = watch::channel(None);
    std::thread::Builder::new().name("instep-lookup".into()).spawn(move || {
        let answer = ask(&address).map_err(|error| (error.kind(), error.to_string()));
        with_name(&address, |name| {
            (name.running, name.last_found) = (None, answer.clone().ok().or(name.last_found.take()));
        });
        answered.send_replace(Some(answer));
    })?;
    Ok(running)
}

#[tokio::test]
async fn dials_share_a_hanging_lookup_and_go_on_with_the_addresses_last_found() {
    let (name, found) = ("hanging.test:1", vec![SocketAddr::from(([127, 0, 0, 1], 1))]);
    let first = found.clone();
    assert_eq!(look_up(name, |_| Ok(first)).await.unwrap(), found);
    tokio::time::pause();
    let (_release, hang) = std::sync::mpsc::channel::<()>();
    assert_eq!(
        look_up(name, move |_| hang.recv().map(|()| Vec::new()).map_err(io::Error::other)).await.unwrap(),
        found
    );
    let (ask, asked) = std::sync::mpsc::channel();
    assert_eq!(
        look_up(name, move |_| ask.send(()).map(|()| Vec::new()).map_err(io::Error::other)).await.unwrap(),
        found
    );
    assert!(asked.recv().is_err(), "a second lookup has begun");
}
