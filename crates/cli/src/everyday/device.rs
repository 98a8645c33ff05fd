//! `instep device`: makes a device's folder, and runs it.

use std::{
    net::{TcpListener, ToSocketAddrs},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use instep_api::{ApiError, Code, bodies::DeviceInfo};
use instep_device::{Device, Error, Gateway, NameForServers, NetworkSettings};
use serde_json::json;
use ureq::http::Method;

use super::space::with_device;
use crate::{
    exit::bad_input,
    link::{Link, Request},
    output::{Format, print},
    signals::Meaning,
};

/// The commands about a device as a whole.
#[derive(Subcommand)]
pub enum DeviceCommand {
    /// Make a device's folder, with a new key, and print the device's id
    #[command(after_help = "Example:\n  instep device init tablet --cluster cluster/cluster.toml")]
    Init {
        /// A new or empty folder
        #[arg(env = "INSTEP_DEVICE")]
        dir: PathBuf,
        /// The cluster's public file
        #[arg(long, value_name = "FILE", env = "INSTEP_CLUSTER")]
        cluster: PathBuf,
        /// Fall back to WebSockets through this HTTPS address, which has the routes of `instep cluster routes`
        #[arg(long, value_name = "URL")]
        gateway: Option<Gateway>,
        /// Name this server in TLS, for a firewall or balancer that goes by that; {host} is each node's own host
        #[arg(long, value_name = "NAME")]
        server_name: Option<NameForServers>,
        #[command(flatten)]
        format: Format,
    },
    /// Sync, and serve the device's HTTP API, until interrupted; prints the API's URL once it answers
    #[command(after_help = "Example:\n  instep device run tablet --http 127.0.0.1:7480")]
    Run {
        /// The device's folder
        #[arg(env = "INSTEP_DEVICE")]
        dir: PathBuf,
        /// Where to listen: HOST:PORT, or a port on loopback. Port 0 is any free one
        #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
        http: String,
        /// Allow an address beyond loopback. The API is plain HTTP, so the network can then read the token and the data
        #[arg(long)]
        insecure_http: bool,
    },
    /// Print the device's id, which an admin grants access to
    #[command(after_help = "Example:\n  instep device id tablet --json    with the spaces that it has joined")]
    Id {
        /// The device's folder
        #[arg(env = "INSTEP_DEVICE")]
        dir: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Print the OpenAPI description of the device's HTTP API
    Openapi,
}

impl DeviceCommand {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init { dir, cluster, gateway, server_name, format } => {
                init_device(&dir, &cluster, &NetworkSettings { gateway, server_name }, format)
            }
            Self::Run { dir, http, insecure_http } => run(&dir, &http, insecure_http),
            Self::Id { dir, format } => with_device(&dir, Meaning::Interrupt, true, |client| {
                let device: DeviceInfo = client.call(Request::new(Method::GET, "device"))?;
                format.print(&device, device.id)
            }),
            Self::Openapi => print(instep_api::openapi()?),
        }
    }
}

/// Makes a device's folder, and prints its id.
pub fn init_device(dir: &Path, cluster: &Path, network: &NetworkSettings, format: Format) -> Result<()> {
    let id = Device::init_for_network(dir, cluster, network).map_err(|error| match error {
        Error::Exists(_) => Code::Invalid.because(error),
        _ => ApiError::from(error),
    });
    let id = id.with_context(|| format!("cannot make a device for {}", cluster.display()))?;
    format.print(&json!({"id": id}), id)
}

fn run(dir: &Path, http: &str, may_be_insecure: bool) -> Result<()> {
    let link = Link::new(dir, Meaning::Stop, false)?;
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files, which bounds the API's connections");
    }
    let cannot_listen = || format!("cannot listen on {http}; give --http a free HOST:PORT");
    let places = match http.trim_start_matches(':').parse::<u16>() {
        Ok(port) => ("127.0.0.1", port).to_socket_addrs(),
        Err(_) => http.to_socket_addrs(),
    };
    let places = Vec::from_iter(places.with_context(cannot_listen)?);
    if let Some(place) = places.iter().find(|place| !place.ip().to_canonical().is_loopback()) {
        let risk =
            format!("{place} is not loopback: the API is plain HTTP, so the network can read the token and data");
        ensure!(may_be_insecure, bad_input(format!("{risk}; --insecure-http serves it there all the same")));
        tracing::warn!("{risk}");
    }
    let listener = TcpListener::bind(&places[..]).with_context(cannot_listen)?;
    let address = listener.local_addr()?;
    link.run(listener, || {
        tracing::info!("serving {} on http://{address}", dir.display());
        // A service goes on whether or not anything reads its output.
        drop(print(format_args!("http://{address}")));
    })
}
