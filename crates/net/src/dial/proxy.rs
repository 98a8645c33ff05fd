//! Reaching a node through an HTTP proxy, by `CONNECT`. The proxy sees only ciphertext.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use http::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::race::{connect, first_of};

/// How long the proxy has to itself. It may be meant for the internet, and unable to reach nodes that are near.
const PROXY_LEAD: Duration = Duration::from_secs(2);
const REPLY_BYTES: usize = 16 << 10;
const REPLY_HEADERS: usize = 100;

/// The values of `HTTPS_PROXY` and `NO_PROXY`.
#[derive(Default)]
pub(super) struct Proxy {
    url: String,
    exempt: String,
}

impl Proxy {
    pub fn from_env() -> Self {
        let read = |name: &str| {
            let values = [name.to_owned(), name.to_lowercase()].into_iter().filter_map(|name| std::env::var(name).ok());
            values.map(|value| value.trim().to_owned()).find(|value| !value.is_empty()).unwrap_or_default()
        };
        Self { url: read("HTTPS_PROXY"), exempt: read("NO_PROXY") }
    }

    /// Connects to `address` through the proxy if that applies, and directly if it does not, fails or is slow.
    pub async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let Some(proxy) = self.for_address(address).transpose() else { return connect(address).await };
        let ways = [Some(proxy), None].map(|proxy| async move {
            match proxy {
                Some(proxy) => tunnel(&proxy?, address).await,
                None => {
                    connect(address).await.map_err(|error| io::Error::new(error.kind(), format!("directly: {error}")))
                }
            }
        });
        first_of(ways, PROXY_LEAD).await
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

fn is_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

async fn tunnel(proxy: &Intercept, address: &str) -> io::Result<TcpStream> {
    let at = format!("{}:{}", proxy.uri().host().unwrap_or_default(), proxy.uri().port_u16().unwrap_or(80));
    let credentials = proxy.basic_auth().and_then(|value| value.to_str().ok());
    let credentials = credentials.map(|value| format!("Proxy-Authorization: {value}\r\n")).unwrap_or_default();
    let request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{credentials}\r\n");
    let tunnel = async {
        let mut stream = connect(&at).await?;
        stream.write_all(request.as_bytes()).await?;
        read_consent(&mut stream).await.map(|()| stream)
    };
    tunnel.await.map_err(|error| io::Error::other(format!("through the proxy {at} (HTTPS_PROXY): {error}")))
}

/// A node says nothing until it is greeted, so nothing of the tunnel is read along with the reply.
async fn read_consent(stream: &mut TcpStream) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(1024);
    while bytes.len() < REPLY_BYTES && stream.read_buf(&mut bytes).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; REPLY_HEADERS];
        let mut reply = httparse::Response::new(&mut headers);
        let parsed =
            reply.parse(&bytes).map_err(|error| io::Error::other(format!("its reply is not HTTP: {error}")))?;
        match reply.code.filter(|_| parsed.is_complete()) {
            None => {}
            Some(200..300) => return Ok(()),
            Some(407) => return Err(io::Error::other("it answers 407, so it wants another user and password")),
            Some(code) => return Err(io::Error::other(format!("it answers {code} {}", reply.reason.unwrap_or("")))),
        }
    }
    Err(io::Error::other("it gave no complete reply"))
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
        let proxy = Proxy { url: format!("http://crew:p%40ss@{at}/"), ..Proxy::default() };
        proxy.connect(&node).await.unwrap().write_all(b"hello").await.unwrap();
        let request = format!("CONNECT {node} HTTP/1.1\r\nHost: {node}\r\nProxy-Authorization: Basic Y3JldzpwQHNz\r\n");
        assert_eq!(heard.await.unwrap(), request + "\r\nhello");
    }

    #[tokio::test]
    async fn a_proxy_that_will_not_is_named_without_its_password_and_a_near_node_is_still_reached() {
        let replies =
            [("HTTP/1.1 407 No\r\n\r\n", "407"), ("HTTP/1.0 403 No\r\n\r\n", "403 No"), ("SSH-2.0", "not HTTP")];
        for (reply, cause) in replies {
            let ((at, _), (node, _kept)) = (answering(reply).await, refusing());
            let proxy = Proxy { url: format!("crew:secret@{at}"), ..Proxy::default() };
            let error = proxy.connect(&node).await.unwrap_err().to_string();
            assert!(error.contains(&at) && error.contains(cause) && !error.contains("secret"), "{error}");
        }
        let ((at, _), (node, _)) = (answering("HTTP/1.1 403 No\r\n\r\n").await, answering("").await);
        let stream = Proxy { url: at, ..Proxy::default() }.connect(&node).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap().to_string(), node);
    }

    #[test]
    fn exempt_hosts_and_loopback_go_without_the_proxy() {
        let applies = |url: &str, exempt: &str, address| {
            Proxy { url: url.into(), exempt: exempt.into() }.for_address(address).map(|proxy| proxy.is_some()).ok()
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
