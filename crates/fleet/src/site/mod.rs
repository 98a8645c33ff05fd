//! Sites: places whose devices share an uplink that carries real packets.
//!
//! Each is a network namespace, in which its devices' sockets are made. Its only way out is a TUN device, and the
//! [`Uplink`] joins that to another in the runner's own namespace. All of it goes with the runner's process.

mod lane;
mod namespace;
mod nat;
mod uplink;

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tun_rs::{DeviceBuilder, SyncDevice};

pub use self::lane::Counts;
use self::lane::Settings;
use self::namespace::set_option;
pub use self::namespace::{Namespace, ip, leave_machines_network};
use self::nat::Nat;
pub use self::uplink::{BothWays, Uplink};
use crate::link::{Gate, Radio, Shape};
use crate::plan::{Part, Plan, Stream};

/// Where a process inside a site can listen, to be reached by that site's devices without the uplink.
pub const BOX_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 1);
/// The sites' own addresses count from here. Both are in the range that is kept for benchmarks.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// The kernel adds the lowest free number, so that sites of several processes get different addresses.
const DEVICE_PREFIX: &str = "instep";
/// The packets that a device holds while the uplink's thread is away. The uplink's own queue comes after.
const DEVICE_QUEUE_PACKETS: u32 = 20_000;

/// One site.
pub struct Site {
    /// Its network.
    pub network: Namespace,
    /// Its link to the cluster.
    pub uplink: Uplink,
    /// What its devices have received from [`BOX_ADDRESS`].
    pub bytes_from_box: AtomicU64,
    /// What it is known by outside.
    address: Ipv4Addr,
    /// The uplink's delay, and its rate towards the cluster.
    up: Shape,
    /// None, if they are unshaped.
    radios: Vec<Arc<Radio>>,
}

impl Site {
    /// Makes the site with this index. Its uplink leads to the namespace of this thread.
    pub fn start(plan: &Plan, site: usize) -> Result<Self> {
        let table = plan.site_table(site);
        let network = Namespace::new()?;
        let outside = open_device()?;
        let name = outside.name()?;
        let number: u16 = name.trim_start_matches(DEVICE_PREFIX).parse().context("a TUN device has no number")?;
        let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + u32::from(number));
        set_option(&name, "forwarding", 1)?;
        ip(&format!("route add {address} dev {name}"))?;
        let inside = network.inside(|| {
            let inside = open_device()?;
            let name = inside.name()?;
            // Nodes may listen on the loopback address outside, so the site must not have that itself.
            ip(&format!(
                "link set lo up\naddress flush dev lo\naddress add {BOX_ADDRESS} dev lo\n\
                 address add {address} dev {name}\nroute add default dev {name}"
            ))?;
            anyhow::Ok(inside)
        })??;
        let settings =
            |shape| Settings { shape, queue: Duration::from_secs_f64(table.queue_ms / 1_000.0), loss: table.loss };
        let settings = BothWays { down: settings(table.down()), up: settings(table.up()) };
        let rng = |way: usize| plan.rng(Stream::Loss, (2 * site + way) as u64);
        let uplink = Uplink::start(outside, inside, settings, BothWays { down: rng(0), up: rng(1) })?;
        let radios = (0..table.radios).filter_map(|_| table.radio().bytes_per_s).map(Radio::new).map(Arc::new);
        Ok(Self {
            network,
            uplink,
            bytes_from_box: AtomicU64::new(0),
            address,
            up: table.up(),
            radios: radios.collect(),
        })
    }

    /// The uplink's delay, and its rate towards the cluster.
    pub fn up(&self) -> Shape {
        self.up
    }

    /// One of its radios, if those have a rate.
    pub fn radio(&self, radio: usize) -> Option<Arc<Radio>> {
        self.radios.get(radio).cloned()
    }

    /// For how long each of those has been busy towards the devices since the last call.
    pub fn take_radios_busy(&self) -> Vec<Duration> {
        self.radios.iter().map(|radio| radio.take_busy()).collect()
    }

    /// Opens a connection from inside. No packet of it passes the uplink while one of `gates` is shut.
    pub async fn connect(&self, address: &str, gates: &Arc<[Arc<Gate>]>) -> io::Result<TcpStream> {
        let found = lookup_host(address).await?.find(SocketAddr::is_ipv4).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = self.network.inside(TcpSocket::new_v4)??;
        socket.bind((self.address, 0).into())?;
        self.uplink.silence_with(socket.local_addr()?.port(), gates);
        socket.connect(found).await
    }
}

/// A new TUN device in this thread's namespace, which lasts while it is open.
fn open_device() -> Result<SyncDevice> {
    let builder = DeviceBuilder::new().name(format!("{DEVICE_PREFIX}%d")).mtu(uplink::MTU as u16).enable(false);
    let device = builder.build_sync().context("a run with sites needs root, and TUN devices from /dev/net/tun")?;
    device.set_nonblocking(true)?;
    let name = device.name()?;
    set_option(&name, "route_localnet", 1)?;
    // IPv6 would send packets of its own. This fails if the kernel has none.
    let _ = std::fs::write(format!("/proc/sys/net/ipv6/conf/{name}/disable_ipv6"), "1");
    ip(&format!("link set {name} txqueuelen {DEVICE_QUEUE_PACKETS} up"))?;
    Ok(device)
}

/// The sites that one part plays.
pub struct Sites {
    sites: BTreeMap<usize, Arc<Site>>,
    _nat: Option<Nat>,
}

impl Sites {
    /// Makes them, with a way to the nodes at `addresses`.
    pub fn start(plan: &Plan, part: Part, addresses: &[String]) -> Result<Self> {
        let mut sites = BTreeMap::new();
        for site in (0..plan.sites.len()).filter(|&site| part.has(plan.sites[site].lot)) {
            sites.insert(site, Arc::new(Site::start(plan, site)?));
        }
        let own_addresses: Vec<_> = sites.values().map(|site| site.address).collect();
        let needs_nat = !sites.is_empty() && Nat::is_needed_for(addresses)?;
        Ok(Self { sites, _nat: needs_nat.then(|| Nat::start(&own_addresses)).transpose()? })
    }

    /// The site with this index, if this part plays it.
    pub fn get(&self, site: usize) -> Option<&Arc<Site>> {
        self.sites.get(&site)
    }

    /// Each of them, with its index.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &Arc<Site>)> {
        self.sites.iter().map(|(index, site)| (*index, site))
    }
}
