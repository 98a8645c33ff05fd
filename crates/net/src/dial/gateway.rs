//! Reaching nodes through one HTTPS address, which passes a WebSocket on to the node that its path names.

use std::sync::{Arc, LazyLock};
use std::{fmt, io, str::FromStr};

use http::Uri;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsConnector;

use super::{Dialer, Dialing, Stream, Way, https, race};
use crate::meter::Metered;
use crate::websocket;

/// What the path of a node's WebSocket has before the node's address.
pub const GATEWAY_PATH: &str = "/instep/";

/// A gateway's URL: `https://HOST[:PORT][/PATH]`, or the same with `http://`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Gateway {
    /// `None` without HTTPS.
    name: Option<ServerName<'static>>,
    /// The host, and the port if the URL has one.
    authority: String,
    /// `HOST:PORT`
    address: String,
    /// It has no slash at its end.
    path: String,
}

/// A text is no gateway's URL. It is not quoted, since it may hold a password.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a gateway's URL has the form https://HOST[:PORT][/PATH], with no login and no query")]
pub struct BadGateway;

impl FromStr for Gateway {
    type Err = BadGateway;

    fn from_str(text: &str) -> Result<Self, BadGateway> {
        let url: Uri = text.trim().parse().map_err(|_| BadGateway)?;
        let is_secure = match url.scheme_str() {
            Some("https") => true,
            Some("http") => false,
            _ => return Err(BadGateway),
        };
        let (authority, host) = url.authority().zip(url.host()).ok_or(BadGateway)?;
        let port = match authority.as_str().strip_prefix(host) {
            Some("") if is_secure => 443,
            Some("") => 80,
            Some(_) => authority.port_u16().filter(|port| *port != 0).ok_or(BadGateway)?,
            None => return Err(BadGateway),
        };
        if url.query().is_some() || authority.as_str().contains('@') {
            return Err(BadGateway);
        }
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(|_| BadGateway)?;
        Ok(Self {
            name: is_secure.then_some(name),
            authority: authority.to_string(),
            address: format!("{host}:{port}"),
            path: url.path().trim_end_matches('/').into(),
        })
    }
}

impl TryFrom<String> for Gateway {
    type Error = BadGateway;

    fn try_from(text: String) -> Result<Self, BadGateway> {
        text.parse()
    }
}

impl From<Gateway> for String {
    fn from(gateway: Gateway) -> Self {
        gateway.to_string()
    }
}

impl fmt::Display for Gateway {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = if self.name.is_some() { "https" } else { "http" };
        write!(f, "{scheme}://{}{}", self.authority, self.path)
    }
}

impl Gateway {
    fn url_of(&self, node: &str) -> io::Result<Uri> {
        const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b':');
        let scheme = if self.name.is_some() { "wss" } else { "ws" };
        let node = utf8_percent_encode(node, ESCAPED);
        format!("{scheme}://{}{}{GATEWAY_PATH}{node}", self.authority, self.path).parse().map_err(io::Error::other)
    }

    async fn tunnel(&self, dialer: &dyn Dialer, node: &str) -> io::Result<Stream> {
        static HTTPS: LazyLock<TlsConnector> = LazyLock::new(https::connector);
        let mut stream = dialer.dial(&self.address).await?;
        if let Some(name) = &self.name {
            let socket = Metered::new(stream, Arc::default()).without_sigpipe();
            stream = Box::new(HTTPS.connect(name.clone(), socket).await?);
        }
        websocket::request(stream, self.url_of(node)?).await
    }

    /// The way to a `node` through this gateway, which `dialer` reaches.
    ///
    /// It starts soon after the first way, since a network may drop that one's packets in silence. It takes three round trips
    /// more, so it wins only then. That is as it should be: the gateway's congestion control may cope worse with loss.
    pub(super) fn way<'a>(&'a self, dialer: &'a dyn Dialer, node: &'a str) -> Way<'a> {
        let stream: Dialing = Box::pin(self.tunnel(dialer, node));
        let ended = move |outcome: super::Outcome| {
            outcome.map_err(|error| error.on_way(&format!("through the gateway {self}")))
        };
        Way { stream, ended: Box::new(ended), wait: race::ADDRESS_LEAD }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_gives_the_address_to_dial_and_a_path_for_each_node() {
        for (text, address, url) in [
            ("https://gate.test", "gate.test:443", "wss://gate.test/instep/a.test:7400"),
            (" HTTPS://gate.test:8443/sync/\r\n", "gate.test:8443", "wss://gate.test:8443/sync/instep/a.test:7400"),
            ("http://[::1]/", "[::1]:80", "ws://[::1]/instep/a.test:7400"),
        ] {
            let gateway: Gateway = text.parse().unwrap();
            assert_eq!((&*gateway.address, gateway.url_of("a.test:7400").unwrap().to_string()), (address, url.into()));
            assert_eq!(gateway.to_string().parse(), Ok(gateway));
        }
        let gateway: Gateway = "https://gate.test".parse().unwrap();
        assert_eq!(gateway.url_of("[::1]:7400/../?").unwrap().path(), "/instep/%5B::1%5D:7400%2F..%2F%3F");
    }

    #[test]
    fn anything_else_is_refused() {
        let texts =
            ["", "gate.test", "ftp://gate.test", "https://", "https://a:b@gate.test", "https://gate.test/?key=1"];
        for text in texts.into_iter().chain(["https://gate.test:0", "https://gate.test:70000", "https://a b"]) {
            assert_eq!(text.parse::<Gateway>(), Err(BadGateway), "{text}");
        }
    }
}
