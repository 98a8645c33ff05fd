//! Address translation, by which sites reach nodes on other machines. Those have no route to a site's own address.

use std::io::Write;
use std::net::{Ipv4Addr, ToSocketAddrs, UdpSocket};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

const FORWARDING: &str = "/proc/sys/net/ipv4/ip_forward";
/// How often, and how far apart, the rules are looked for.
const LOOKS: usize = 500;
const LOOK_PAUSE: Duration = Duration::from_millis(20);

/// Rules that give the sites' packets this machine's address.
///
/// They belong to a process of `nft`, and the kernel removes them when that ends. It ends with its input, and so with
/// the runner, even if that is killed.
pub(super) struct Nat(Child);

impl Nat {
    /// Whether a node at one of `addresses` is on another machine.
    pub fn is_needed_for(addresses: &[String]) -> Result<bool> {
        let mut is_needed = false;
        for address in addresses {
            let mut found = address.to_socket_addrs().with_context(|| format!("cannot find the node at {address}"))?;
            let found = found.find(|found| found.is_ipv4());
            let found =
                found.with_context(|| format!("sites need nodes with IPv4 addresses, and {address} has none"))?;
            // Only an address of this machine can be bound.
            is_needed |= UdpSocket::bind((found.ip(), 0)).is_err();
        }
        Ok(is_needed)
    }

    /// Starts translating for the sites that have these addresses.
    pub fn start(sites: &[Ipv4Addr]) -> Result<Self> {
        // The runner could not undo this setting after a kill, so it leaves it to whoever owns the machine.
        ensure!(
            std::fs::read_to_string(FORWARDING)?.trim() == "1",
            "sites can reach nodes on other machines only if this one forwards packets: run `sysctl net.ipv4.ip_forward=1`"
        );
        let table = format!("instep_fleet_{}", std::process::id());
        let sources = Vec::from_iter(sites.iter().map(Ipv4Addr::to_string)).join(", ");
        let chain = format!("type nat hook postrouting priority srcnat; ip saddr {{ {sources} }} masquerade;");
        let mut command = Command::new("nft");
        let child = command.arg("--interactive").stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
        let mut nat = Self(child.context("sites in a split run need the program `nft`, of nftables")?);
        let input = nat.0.stdin.as_mut().context("`nft` has no input")?;
        writeln!(input, "table ip {table} {{ flags owner; chain sites {{ {chain} }}; }}")?;
        for _ in 0..LOOKS {
            if Command::new("nft").args(["list", "chain", "ip", &table, "sites"]).output()?.status.success() {
                return Ok(nat);
            }
            std::thread::sleep(LOOK_PAUSE);
        }
        bail!("`nft` did not set up NAT for the sites: it needs version 0.9.9 and Linux 5.12, with NAT")
    }
}

impl Drop for Nat {
    fn drop(&mut self) {
        // Waiting closes its input first. It fails only if the process has ended already.
        let _ = self.0.wait();
    }
}
