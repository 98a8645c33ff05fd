//! Dialling and answering, up to a connection whose other end has proved its key. `instep-tls` has the settings of TLS.

use std::io;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use instep_model::{ClusterMap, DeviceId, SecretKey};
use instep_tls::versions;
use instep_wire::limits::{FRAME_BYTES, LONGEST_DIAL};
use instep_wire::{Approach, Hello, Protocol, ToDevice, ToNode};
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use rustls::{ClientConfig, ServerConfig};
use tokio::time::Instant;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::dial::first_greeted;
use crate::meter::Metered;
use crate::{Connection, Dialer, LinkError, SharedStream, Stream, Traffic, hello, websocket};

/// How long a key that was not expected gets to show its map, beyond what the link has shown that it takes.
const MAP_PATIENCE: Duration = Duration::from_secs(1);

/// One key's end of any number of links. Clones share their byte counters.
#[derive(Clone)]
pub struct Endpoint {
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    traffic: Arc<Traffic>,
    approach: Approach,
    seeks_nodes: bool,
    /// Sent in place of this release's.
    hello: Option<bytes::Bytes>,
}

impl Endpoint {
    /// An endpoint that proves it holds `key`, and dials as a device.
    pub fn new(key: &SecretKey) -> Self {
        Self::dialling_in(Protocol::Device, key)
    }

    /// The same, for dials in this protocol. It answers in either.
    pub fn dialling_in(protocol: Protocol, key: &SecretKey) -> Self {
        let (client, server) = (instep_tls::for_calling(key, protocol), instep_tls::for_answering(key));
        let (traffic, approach) = Default::default();
        Self {
            connector: Arc::new(client).into(),
            server: Arc::new(server),
            traffic,
            approach,
            seeks_nodes: true,
            hello: None,
        }
    }

    /// A clone that sends this frame in place of its [`Hello`], for tests that play another release.
    pub fn with_hello(&self, frame: bytes::Bytes) -> Self {
        Self { hello: Some(frame), ..self.clone() }
    }

    /// A clone that makes its dials in this manner.
    pub fn with_approach(&self, approach: Approach) -> Self {
        Self { approach, ..self.clone() }
    }

    /// The same for dialling a site's box. Another key at its address is another box, which has no map to ask for.
    pub fn for_a_box(self) -> Self {
        Self { seeks_nodes: false, ..self }
    }

    /// The bytes that this endpoint has moved.
    pub fn traffic(&self) -> &Arc<Traffic> {
        &self.traffic
    }

    /// Dials `address`, and fails unless the other end holds the key `peer`.
    pub async fn connect(&self, dialer: &dyn Dialer, address: &str, peer: DeviceId) -> Result<Connection, LinkError> {
        self.connect_telling(dialer, address, peer, &AtomicBool::default()).await
    }

    /// [`Endpoint::connect`], which sets `is_answered` once a stream is up and only the handshake is left.
    pub async fn connect_telling(
        &self,
        dialer: &dyn Dialer,
        address: &str,
        peer: DeviceId,
        is_answered: &AtomicBool,
    ) -> Result<Connection, LinkError> {
        let again_offering = async |names| {
            let mut config = ClientConfig::clone(self.connector.config());
            config.alpn_protocols = names;
            self.connect_with(&Arc::new(config).into(), dialer, address, peer, is_answered).await
        };
        match self.connect_with(&self.connector, dialer, address, peer, is_answered).await {
            // A node tells a peer nothing before it knows its release. A device saves that round trip.
            Ok(connection) if connection.protocol == Protocol::Node => in_time(self.exchange_hellos(connection)).await,
            Ok(connection) => in_time(self.say_hello(connection)).await,
            // Any TLS server may have sent that alert. Only a node takes some version, and has the key.
            Err(LinkError::Version(mismatch)) => Err(match again_offering(versions::names_of_any_release()).await {
                Ok(_) => LinkError::Version(mismatch),
                Err(LinkError::Version(_)) => hello::stranger(),
                Err(error) => error,
            }),
            // A node shows its map only to those who call as devices.
            Err(error @ LinkError::OtherKey { protocol: Protocol::Node, .. }) => {
                Err(again_offering(versions::names(Protocol::Device)).await.err().unwrap_or(error))
            }
            Err(error) => Err(error),
        }
    }

    async fn connect_with(
        &self,
        connector: &TlsConnector,
        dialer: &dyn Dialer,
        address: &str,
        peer: DeviceId,
        is_answered: &AtomicBool,
    ) -> Result<Connection, LinkError> {
        let (began, other_node) = (Instant::now(), OnceLock::new());
        let greet = |stream| async {
            is_answered.store(true, Relaxed);
            // An address in place of a host name keeps any name out of the clear-text hello.
            let unnamed = ServerName::from(std::net::IpAddr::from(Ipv4Addr::UNSPECIFIED));
            let name = dialer.server_name(address).map_or(unnamed, ServerName::DnsName);
            let stream = connector.connect(name, Metered::new(stream, self.traffic.clone()).without_sigpipe()).await;
            let connection = established(stream.map_err(hello::explain)?.into())?;
            if connection.peer != peer {
                let mismatch = format!("{address} holds the key {}, not {peer}", connection.peer);
                let (protocol, found) = (connection.protocol, connection.peer);
                let patience = MAP_PATIENCE + 2 * began.elapsed();
                if protocol == Protocol::Device
                    && self.seeks_nodes
                    && let Ok(Some(map)) = tokio::time::timeout(patience, self.map_of(connection)).await
                {
                    other_node.get_or_init(|| map);
                }
                return Err(LinkError::OtherKey { protocol, found, mismatch });
            }
            Ok(connection)
        };
        let outcome = in_time(first_greeted(dialer.ways(address, self.approach), greet)).await;
        match (outcome, other_node.into_inner()) {
            (Err(_), Some(map)) => Err(LinkError::OtherNode(map)),
            (Err(LinkError::TimedOut), _) => Err(LinkError::unanswered(dialer).unwrap_or(LinkError::TimedOut)),
            (outcome, _) => outcome,
        }
    }

    /// Asks an unexpected key for a signed map that has it. It is told nothing else.
    async fn map_of(&self, connection: Connection) -> Option<Box<ClusterMap>> {
        let mut connection = self.say_hello(connection).await.ok()?;
        connection.send(&[instep_wire::encode(&ToNode::WantMap)]).await.ok()?;
        loop {
            if let Ok(ToDevice::Map(map)) = instep_wire::decode(&connection.receive().await.ok()?) {
                let is_its_own = map.node_with_id(&connection.peer).is_some() && map.is_signed_by(&map.admin);
                return is_its_own.then(|| map.into());
            }
        }
    }

    /// Answers a caller, on the bare stream or inside a WebSocket. Any key may connect: what it may then do is for the protocol to decide.
    pub async fn accept(&self, stream: Stream) -> Result<Connection, LinkError> {
        let mut stream = Metered::new(stream, self.traffic.clone());
        in_time(async {
            let first_byte = stream.peek().await?;
            // Those of its two versions.
            if matches!(first_byte, Some(b'P' | b'\r')) {
                let why = "it begins like the PROXY protocol, which a proxy before a node must not send";
                return Err(LinkError::Handshake(io::Error::new(io::ErrorKind::Unsupported, why)));
            }
            let is_websocket = first_byte == Some(websocket::FIRST_BYTE);
            if is_websocket {
                let tunnel = websocket::accept(Box::new(stream)).await.map_err(LinkError::Handshake)?;
                // Its bytes have been counted on the socket.
                stream = Metered::new(tunnel, Arc::default());
            }
            let begun = LazyConfigAcceptor::new(Acceptor::default(), stream).await.map_err(LinkError::Handshake)?;
            if let Some(mismatch) = begun.client_hello().alpn().and_then(versions::mismatch) {
                return Err(hello::refuse(begun.io, mismatch).await);
            }
            let stream = begun.into_stream(self.server.clone()).await.map_err(LinkError::Handshake)?;
            let connection = established(stream.into())?;
            if is_websocket && connection.protocol != Protocol::Device {
                return Err(LinkError::Handshake(io::Error::other("a WebSocket carries only the protocol of devices")));
            }
            // The caller's hello follows the end of its handshake at once.
            self.exchange_hellos(connection).await
        })
        .await
    }

    async fn exchange_hellos(&self, connection: Connection) -> Result<Connection, LinkError> {
        let mut connection = self.say_hello(connection).await?;
        connection.hello().await?;
        Ok(connection)
    }

    async fn say_hello(&self, mut connection: Connection) -> Result<Connection, LinkError> {
        let hello = self.hello.clone().unwrap_or_else(|| instep_wire::encode(&Hello::of(connection.protocol)));
        connection.send(&[hello]).await?;
        Ok(connection)
    }
}

async fn in_time(handshake: impl Future<Output = Result<Connection, LinkError>>) -> Result<Connection, LinkError> {
    // Boxed, so that the handshake's large state is not part of every link's task for as long as it lives.
    tokio::time::timeout(LONGEST_DIAL, Box::pin(handshake)).await.map_err(|_| LinkError::TimedOut)?
}

fn established(stream: TlsStream<Metered>) -> Result<Connection, LinkError> {
    let Some((protocol, _)) = stream.get_ref().1.alpn_protocol().and_then(versions::parse) else {
        return Err(LinkError::Handshake(io::Error::other("the other end names no version of instep's protocol")));
    };
    let peer = instep_tls::peer_of(stream.get_ref().1);
    let peer = peer.ok_or_else(|| LinkError::Handshake(io::Error::other("no key shown")))?;
    let stream = SharedStream::new(stream);
    Ok(Connection { stream, peer, protocol, hello: None, frame_bytes_max: FRAME_BYTES, turnstile: None })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Mismatch, generate_key};

    /// How the handshake ends for a caller and for a node, with these protocols in place of this program's.
    async fn meet(caller: Option<&[&str]>, node: Option<&[&str]>) -> [Result<(), LinkError>; 2] {
        let names = |names: &[&str]| names.iter().map(|name| name.as_bytes().to_vec()).collect::<Vec<_>>();
        let endpoint = Endpoint::new(&generate_key());
        let (mut client, mut server) = ((**endpoint.connector.config()).clone(), (*endpoint.server).clone());
        client.alpn_protocols = caller.map_or(client.alpn_protocols, names);
        server.alpn_protocols = node.map_or(server.alpn_protocols, names);
        let (near, far) = tokio::io::duplex(8192);
        let connecting = async {
            let name = std::net::IpAddr::from(Ipv4Addr::UNSPECIFIED).into();
            let near = Metered::new(Box::new(near), Arc::default());
            let stream = TlsConnector::from(Arc::new(client)).connect(name, near).await.map_err(hello::explain)?;
            endpoint.say_hello(established(stream.into())?).await
        };
        let accepting = async {
            match node {
                None => endpoint.accept(Box::new(far)).await.map(drop),
                // As any TLS server answers.
                Some(_) => tokio_rustls::TlsAcceptor::from(Arc::new(server))
                    .accept(far)
                    .await
                    .map(drop)
                    .map_err(LinkError::Handshake),
            }
        };
        let (called, answered) = tokio::join!(connecting, accepting);
        [called.map(drop), answered]
    }

    #[tokio::test]
    async fn two_ends_take_a_version_that_both_speak_or_learn_which_is_behind() {
        use {LinkError::Version, Mismatch::*};
        assert!(matches!(meet(Some(&["instep/6", "instep/5"]), None).await, [Ok(()), Ok(())]));
        assert!(matches!(meet(Some(&["instep-node/2", "instep-node/1"]), None).await, [Ok(()), Ok(())]));
        assert!(matches!(meet(Some(&["instep/4"]), None).await, [Err(Version(Newer)), Err(Version(Older))]));
        for later in ["instep/6", "instep-node/2"] {
            assert!(matches!(meet(Some(&[later]), None).await, [Err(Version(Older)), Err(Version(Newer))]));
        }
        assert!(matches!(meet(None, Some(&["instep/4"])).await, [Err(Version(Older)), Err(_)]));
        for stranger in [&[][..], &["h2"]] {
            assert!(matches!(meet(Some(stranger), None).await, [_, Err(LinkError::Handshake(_))]));
        }
    }

    /// A TLS server that answers every call, with this one application protocol.
    struct Speaking(Endpoint, &'static str);

    impl Dialer for Speaking {
        fn dial<'a>(&'a self, _: &'a str) -> crate::Dialing<'a> {
            let ((near, far), mut server) = (tokio::io::duplex(8192), (*self.0.server).clone());
            server.alpn_protocols = vec![self.1.into()];
            tokio::spawn(tokio_rustls::TlsAcceptor::from(Arc::new(server)).accept(far));
            Box::pin(async { Ok(Box::new(near) as Stream) })
        }
    }

    #[tokio::test]
    async fn only_a_node_is_taken_for_another_version_of_instep() {
        let key = generate_key();
        for caller in versions::PROTOCOLS.map(|protocol| Endpoint::dialling_in(protocol, &generate_key())) {
            for (name, cause) in [("instep/4", "too old"), ("instep/1", "too old"), ("h2", "no instep node")] {
                let error = caller.connect(&Speaking(Endpoint::new(&key), name), "a:1", key.id()).await.err().unwrap();
                assert!(error.to_string().contains(cause), "{name}: {error}");
            }
        }
    }
}
