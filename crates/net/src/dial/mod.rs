//! The byte stream beneath TLS, and how to get one.

mod gateway;
mod https;
mod lookup;
mod proxy;
mod race;
mod settings;
mod socket;

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::time::Duration;

use instep_wire::Approach;
use rustls::pki_types::DnsName;
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::gateway::{BadGateway, GATEWAY_PATH, Gateway};
pub use self::proxy::ProxyDialer;
pub use self::settings::{BadServerName, NameForServers, NetworkSettings};
pub use self::socket::{check_bbr, tune};
use crate::LinkError;

/// How long a way has to itself. A proxy may be meant for the internet, and unable to reach nodes that are near.
const WAY_LEAD: Duration = Duration::from_secs(2);

/// Any ordered, reliable stream of bytes.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// A stream that carries TLS records.
pub type Stream = Box<dyn ByteStream>;

/// A dial in progress.
pub type Dialing<'a> = Pin<Box<dyn Future<Output = io::Result<Stream>> + Send + 'a>>;

/// Opens streams. It sees only ciphertext, so it is the place to shape, proxy or cut a link.
pub trait Dialer: Send + Sync + 'static {
    /// Connects to `address`, which is `HOST:PORT` as written in the cluster map.
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a>;

    /// The ways to `address`, best first. Links are made with these, and the first on which TLS comes up is taken.
    fn ways<'a>(&'a self, address: &'a str, _approach: Approach) -> Vec<Way<'a>> {
        vec![self.dial(address).into()]
    }

    /// What to call the node at `address` in TLS's first message. Keys name the ends, so by default that has no name.
    fn server_name(&self, _address: &str) -> Option<DnsName<'static>> {
        None
    }

    /// What is known to be wrong with one of its ways, to explain a dial that gets no answer.
    fn obstacle(&self) -> Option<String> {
        None
    }

    /// Whether one stream keeps its rate when packets are lost. If not, a device uploads over several.
    fn copes_with_loss(&self) -> bool {
        true
    }
}

/// One way to a node.
pub struct Way<'a> {
    stream: Dialing<'a>,
    /// Is told whether TLS came up, and may say which way a failure was on.
    ended: Box<dyn FnOnce(Outcome) -> Outcome + Send + 'a>,
    /// How long the way before it has to itself.
    wait: Duration,
}

type Outcome = Result<(), LinkError>;

impl<'a> From<Dialing<'a>> for Way<'a> {
    fn from(stream: Dialing<'a>) -> Self {
        Self { stream, ended: Box::new(|outcome| outcome), wait: WAY_LEAD }
    }
}

impl<'a> Way<'a> {
    fn direct(address: &'a str, approach: Approach) -> Self {
        Self::from(Box::pin(async move { Ok(Box::new(race::connect(address, approach).await?) as Stream) }) as Dialing)
    }
}

/// What `greet` makes of the first way on which it succeeds.
pub(crate) async fn first_greeted<T, F: Future<Output = Result<T, LinkError>>>(
    ways: Vec<Way<'_>>,
    greet: impl Fn(Stream) -> F,
) -> Result<T, LinkError> {
    let greet = &greet;
    let mut attempts = Vec::new();
    for Way { stream, ended, wait } in ways {
        attempts.push((wait, async move {
            match async { greet(stream.await.map_err(LinkError::Dial)?).await }.await {
                Ok(greeted) => ended(Ok(())).map(|()| greeted),
                Err(error) => Err(ended(Err(error)).err().unwrap_or(LinkError::ClosedLocally)),
            }
        }));
    }
    let join = |earlier, later| match (earlier, later) {
        (known @ LinkError::Version(_), _) | (_, known @ LinkError::Version(_)) => known,
        (earlier, later) => LinkError::Dial(io::Error::other(format!("{}; {}", earlier.cause(), later.cause()))),
    };
    race::first_of(attempts, join).await.map_err(|error| error.unwrap_or(LinkError::TimedOut))
}

/// The first of the `ways` that gives a stream.
fn first_stream(ways: Vec<Way<'_>>) -> Dialing<'_> {
    let first = first_greeted(ways, |stream| std::future::ready(Ok(stream)));
    Box::pin(async { first.await.map_err(|error| io::Error::other(error.cause())) })
}

/// Dials TCP, to all of a name's addresses in a race, and through the proxy in `HTTPS_PROXY` unless `NO_PROXY` has the host.
#[derive(Debug, Clone, Copy, Default)]
pub struct TcpDialer;

impl Dialer for TcpDialer {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        ProxyDialer::of_process().dial(address)
    }

    fn ways<'a>(&'a self, address: &'a str, approach: Approach) -> Vec<Way<'a>> {
        ProxyDialer::of_process().ways(address, approach)
    }

    fn obstacle(&self) -> Option<String> {
        ProxyDialer::of_process().obstacle()
    }

    fn copes_with_loss(&self) -> bool {
        check_bbr().is_ok()
    }
}

/// Dials TCP as a node does: never through `HTTPS_PROXY`, and to some addresses of the cluster map by way of others.
#[derive(Debug, Clone, Default)]
pub struct Rerouted(pub HashMap<String, String>);

impl Rerouted {
    fn way<'a>(&'a self, address: &'a str, approach: Approach) -> Way<'a> {
        Way::direct(self.0.get(address).map_or(address, String::as_str), approach)
    }
}

impl Dialer for Rerouted {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        self.way(address, Approach::Usual).stream
    }

    fn ways<'a>(&'a self, address: &'a str, approach: Approach) -> Vec<Way<'a>> {
        vec![self.way(address, approach)]
    }

    fn copes_with_loss(&self) -> bool {
        check_bbr().is_ok()
    }
}
