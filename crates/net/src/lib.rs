//! Links between devices and nodes: TLS 1.3 with both ends authenticated by their Ed25519 keys, carrying
//! length-prefixed frames.
//!
//! A driver of a sans-IO state machine needs three things from here:
//!
//! 1. an [`Endpoint`], which holds its key and counts its bytes;
//! 2. for each connection, a [`Link`] to send frames with, and a task that reports [`LinkEvent`]s
//!    ([`Endpoint::open`] makes both);
//! 3. a [`Dialer`] for the byte stream beneath TLS, normally [`TcpDialer`].
//!
//! [`Client`] is for callers that keep no replica: it saves signed changes and manages spaces.

mod client;
mod dial;
mod error;
mod files;
mod frame;
mod hello;
#[cfg(feature = "http-server")]
mod http_server;
mod link;
mod meter;
mod ports;
mod shared;
mod stopwatch;
mod tls;
mod turnstile;
mod websocket;

pub use client::{Client, ClientError, Consent, Edited, FoundObject, Periods, Session, clock_ms};
pub use dial::{
    BadGateway, BadServerName, ByteStream, Dialer, Dialing, GATEWAY_PATH, Gateway, NameForServers, NetworkSettings,
    ProxyDialer, Rerouted, Stream, TcpDialer, Way, check_bbr, tune,
};
pub use error::LinkError;
pub use files::{
    ClusterFolder, FileError, fresh_random, generate_key, is_secret_file, read_cluster, read_key, read_network,
    write_cluster, write_key, write_network, write_token,
};
#[cfg(feature = "http-server")]
pub use http_server::serve_http;
pub use instep_tls::versions::Mismatch;
pub use instep_wire::Approach;
pub use link::{Connection, Link, LinkEvent, Outgoing};
pub use meter::Traffic;
pub use ports::LocalPorts;
pub use shared::SharedStream;
pub use stopwatch::Stopwatch;
pub use tls::Endpoint;
pub use turnstile::Turnstile;
