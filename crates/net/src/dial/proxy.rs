//! Reaching a node through an HTTP proxy, by `CONNECT`. The proxy sees only ciphertext.

use std::io;
use std::net::IpAddr;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use http::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use instep_wire::{Approach, Backoff};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::{Dialer, Dialing, Stream, WAY_LEAD, Way, first_stream, race};
use crate::LinkError;

const REPLY_BYTES: usize = 16 << 10;
const REPLY_HEADERS: usize = 100;
/// The pauses after a refused login, which double. A few wrong logins in a row may lock the account.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(30), Duration::from_secs(900));

/// Dials through an HTTP proxy, and directly if that does not apply, fails or is slow.
pub struct ProxyDialer {
    url: String,
    exempt: String,
    experience: Mutex<Experience>,
}

#[derive(Default)]
struct Experience {
    /// Why the proxy has failed, until a link comes up through it.
    failure: Option<String>,
    /// Until when no login is tried, and how long that pause is.
    pause: Option<(Instant, Duration)>,
    /// Whether the last link came up without it.
    is_bypassed: bool,
}

impl Dialer for ProxyDialer {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        first_stream(self.ways(address, Approach::Usual))
    }

    fn ways<'a>(&'a self, address: &'a str, approach: Approach) -> Vec<Way<'a>> {
        let mut direct = Way::direct(address, approach);
        let proxied = match self.for_address(address) {
            Ok(None) => return vec![direct],
            Ok(Some(proxy)) => self.way_through(proxy, address, approach),
            Err(error) => {
                self.experience().failure = Some(error.to_string());
                Way::from(Box::pin(async { Err(error) }) as Dialing)
            }
        };
        direct.ended = Box::new(|outcome| {
            self.experience().is_bypassed = outcome.is_ok();
            outcome.map_err(|error| error.on_way("directly"))
        });
        if self.experience().is_bypassed { vec![direct, proxied] } else { vec![proxied, direct] }
    }

    fn obstacle(&self) -> Option<String> {
        let experience = self.experience();
        experience.failure.clone().filter(|_| !experience.is_bypassed)
    }

    fn copes_with_loss(&self) -> bool {
        super::check_bbr().is_ok()
    }
}

impl ProxyDialer {
    /// `url` and `exempt` are written as in `HTTPS_PROXY` and `NO_PROXY`.
    pub fn new(url: &str, exempt: &str) -> Self {
        Self { url: with_login_escaped(url), exempt: exempt.into(), experience: Mutex::default() }
    }

    /// The one that those variables describe.
    pub(super) fn of_process() -> &'static Self {
        static PROXY: LazyLock<ProxyDialer> = LazyLock::new(|| {
            let read = |name: &str| {
                let values = [name.to_owned(), name.to_lowercase()].map(std::env::var).into_iter().flatten();
                values.map(|value| value.trim().to_owned()).find(|value| !value.is_empty()).unwrap_or_default()
            };
            ProxyDialer::new(&read("HTTPS_PROXY"), &read("NO_PROXY"))
        });
        &PROXY
    }

    fn experience(&self) -> MutexGuard<'_, Experience> {
        self.experience.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn way_through<'a>(&'a self, proxy: Intercept, address: &'a str, approach: Approach) -> Way<'a> {
        let at = format!("{}:{}", proxy.uri().host().unwrap_or_default(), proxy.uri().port_u16().unwrap_or(80));
        let name = format!("through the proxy {at} (HTTPS_PROXY)");
        let silence = format!("{name}: no answer");
        let stream = Box::pin(async move {
            if self.experience().pause.is_some_and(|(until, _)| Instant::now() < until) {
                return Err(refused_login());
            }
            self.experience().failure.get_or_insert(silence);
            let stream = tunnel(&at, &proxy, address, approach).await;
            self.experience().note_login(stream.as_ref().map(drop));
            Ok(Box::new(stream?) as Stream)
        });
        let ended = Box::new(move |outcome: super::Outcome| {
            let (outcome, mut experience) = (outcome.map_err(|error| error.on_way(&name)), self.experience());
            experience.failure = outcome.as_ref().err().map(LinkError::cause);
            experience.is_bypassed &= outcome.is_err();
            outcome
        });
        Way { stream, ended, wait: WAY_LEAD }
    }

    fn for_address(&self, address: &str) -> io::Result<Option<Intercept>> {
        let Some(node) = format!("https://{address}").parse::<Uri>().ok().filter(|_| !self.url.is_empty()) else {
            return Ok(None);
        };
        let find = |exempt: &str| Matcher::builder().https(self.url.as_str()).no(exempt).build_lossy().intercept(&node);
        // The URL stays out of the message, since it may hold a password.
        if find("").is_none_or(|proxy| proxy.uri().scheme_str() != Some("http")) {
            return Err(io::Error::other("HTTPS_PROXY is not of the form http://[USER:PASSWORD@]HOST[:PORT]"));
        }
        let is_exempt = self.exempt.split(',').map(str::trim).any(|entry| entry == "*" || entry == address);
        // To a proxy on another machine, a loopback address would mean that machine.
        Ok(find(&self.exempt).filter(|proxy| !is_exempt && (!is_loopback(&node) || is_loopback(proxy.uri()))))
    }
}

/// People write a password as it is. The URL's parser would cut it short at an `@`, or take a `/` for the host's end.
fn with_login_escaped(url: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b':').remove(b'%');
    let Some((start, host)) = url.rsplit_once('@') else { return url.into() };
    let (scheme, login) = start.split_at(start.find("://").map_or(0, |at| at + "://".len()));
    format!("{scheme}{}@{host}", utf8_percent_encode(login, ESCAPED))
}

impl Experience {
    fn note_login(&mut self, outcome: Result<(), &io::Error>) {
        let now = Instant::now();
        match outcome {
            Ok(()) => self.pause = None,
            Err(error)
                if error.kind() == refused_login().kind() && self.pause.is_none_or(|(until, _)| now >= until) =>
            {
                let pause = self.pause.map_or(PAUSES.first, |(_, last)| PAUSES.following(last));
                self.pause = Some((now + pause, pause));
            }
            Err(_) => {}
        }
    }
}

fn refused_login() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it answers 407, so it wants another user and password")
}

fn is_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

async fn tunnel(at: &str, proxy: &Intercept, address: &str, approach: Approach) -> io::Result<TcpStream> {
    let credentials = proxy.basic_auth().and_then(|value| value.to_str().ok());
    let credentials = credentials.map(|value| format!("Proxy-Authorization: {value}\r\n")).unwrap_or_default();
    let mut stream = race::connect(at, approach).await?;
    stream.write_all(format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{credentials}\r\n").as_bytes()).await?;
    read_consent(&mut stream).await.map(|()| stream)
}

/// A node says nothing until it is greeted, so nothing of the tunnel is read along with the reply.
async fn read_consent(stream: &mut TcpStream) -> io::Result<()> {
    // Interim replies may come first. They count towards the limit, so there is an end to them.
    let (mut bytes, mut start) = (Vec::with_capacity(1024), 0);
    loop {
        let mut headers = [httparse::EMPTY_HEADER; REPLY_HEADERS];
        let mut reply = httparse::Response::new(&mut headers);
        let parsed = reply.parse(&bytes[start..]);
        let parsed = parsed.map_err(|error| io::Error::other(format!("its reply is not HTTP: {error}")))?;
        let (httparse::Status::Complete(len), Some(code)) = (parsed, reply.code) else {
            if bytes.len() >= REPLY_BYTES || stream.read_buf(&mut bytes).await? == 0 {
                return Err(io::Error::other("it gave no complete reply"));
            }
            continue;
        };
        match code {
            // After 101 the connection speaks something else.
            100 | 102..200 => start += len,
            200..300 => return Ok(()),
            407 => return Err(refused_login()),
            _ => return Err(io::Error::other(format!("it answers {code} {}", reply.reason.unwrap_or("")))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::task::JoinHandle;

    use super::*;

    /// A server on loopback that gives `reply` to one request, in two halves. It ends with all that it was sent.
    async fn answering(reply: &'static str) -> (String, JoinHandle<String>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let serve = async move {
            let (mut stream, mut heard) = (listener.accept().await.unwrap().0, Vec::new());
            while !heard.ends_with(b"\r\n\r\n") && stream.read_buf(&mut heard).await.unwrap() > 0 {}
            for half in reply.as_bytes().chunks(reply.len() / 2 + 1) {
                let _ = stream.write_all(half).await;
                tokio::task::yield_now().await;
            }
            let _ = stream.read_to_end(&mut heard).await;
            String::from_utf8(heard).unwrap()
        };
        (address, tokio::spawn(serve))
    }

    /// An address on loopback that refuses, for as long as the socket is kept.
    fn refusing() -> (String, tokio::net::TcpSocket) {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        (socket.local_addr().unwrap().to_string(), socket)
    }

    #[tokio::test]
    async fn a_tunnel_is_asked_for_with_the_password_and_then_carries_bytes() {
        let ((at, heard), (node, _kept)) = (answering("HTTP/1.1 200 OK\r\nVia: x\r\n\r\n").await, refusing());
        let proxy = ProxyDialer::new(&format!("http://crew:p%40ss@{at}/"), "");
        proxy.dial(&node).await.unwrap().write_all(b"hello").await.unwrap();
        let request = format!("CONNECT {node} HTTP/1.1\r\nHost: {node}\r\nProxy-Authorization: Basic Y3JldzpwQHNz\r\n");
        assert_eq!(heard.await.unwrap(), request + "\r\nhello");
    }

    #[tokio::test]
    async fn interim_replies_before_the_consent_are_passed_over() {
        let reply = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nVia: x\r\n\r\nHTTP/1.1 200 OK\r\n\r\n";
        let ((at, heard), (node, _kept)) = (answering(reply).await, refusing());
        ProxyDialer::new(&at, "").dial(&node).await.unwrap().write_all(b"hello").await.unwrap();
        assert!(heard.await.unwrap().ends_with("hello"));
    }

    #[tokio::test]
    async fn a_password_is_sent_whole_whatever_is_in_it() {
        for (password, login) in [("t@mper", "Y3Jldzp0QG1wZXI="), ("a/b#c?d:e", "Y3JldzphL2IjYz9kOmU=")] {
            let ((at, heard), (node, _kept)) = (answering("HTTP/1.1 200 OK\r\n\r\n").await, refusing());
            drop(ProxyDialer::new(&format!("http://crew:{password}@{at}"), "").dial(&node).await.unwrap());
            assert!(heard.await.unwrap().contains(&format!("Basic {login}\r\n")), "{password}");
        }
    }

    #[tokio::test]
    async fn a_proxy_that_will_not_is_named_without_its_password_and_a_near_node_is_still_reached() {
        let replies =
            [("HTTP/1.1 407 No\r\n\r\n", "407"), ("HTTP/1.0 403 No\r\n\r\n", "403 No"), ("SSH-2.0", "not HTTP")];
        for (reply, cause) in replies {
            let ((at, _), (node, _kept)) = (answering(reply).await, refusing());
            let proxy = ProxyDialer::new(&format!("crew:secret@{at}"), "");
            let error = proxy.dial(&node).await.err().unwrap().to_string();
            assert!(error.contains(&at) && error.contains(cause) && !error.contains("secret"), "{error}");
        }
        let ((at, _), (node, heard)) = (answering("HTTP/1.1 403 No\r\n\r\n").await, answering("").await);
        ProxyDialer::new(&at, "").dial(&node).await.unwrap().write_all(b"hello").await.unwrap();
        assert_eq!(heard.await.unwrap(), "hello");
    }

    #[test]
    fn exempt_hosts_and_loopback_go_without_the_proxy() {
        let applies = |url: &str, exempt: &str, address| {
            ProxyDialer::new(url, exempt).for_address(address).map(|proxy| proxy.is_some()).ok()
        };
        let (far, exempt) = ("http://proxy.test:3128", "depot.test, 10.0.0.0/8,yard.test:7000");
        for address in ["depot.test:1", "a.depot.test:1", "10.1.2.3:1", "yard.test:7000", "127.0.0.1:1", "[::1]:1"] {
            assert_eq!(applies(far, exempt, address), Some(false), "{address}");
        }
        for address in ["nodepot.test:1", "yard.test:7001", "192.0.2.1:1", "[2001:db8::1]:1"] {
            assert_eq!(
                [exempt, "*"].map(|exempt| applies(far, exempt, address)),
                [Some(true), Some(false)],
                "{address}"
            );
        }
        assert_eq!(["", "socks5://a", "a b"].map(|url| applies(url, "", "a.test:1")), [Some(false), None, None]);
    }
}
