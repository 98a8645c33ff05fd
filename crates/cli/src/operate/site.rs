//! `instep site`: setting up the box that serves a site's devices, admitting it to spaces, and running it.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use instep_device::NetworkSettings;
use instep_model::{DeviceId, Extension, Grant, Role, Selection, Site, SpaceId, TypeName};
use instep_net::{Client, Consent, read_cluster};
use instep_server::{OpenFiles, SiteOptions, SiteServer};

use super::device_list::{self, DeviceList};
use super::grants;
use super::node::{bind, end_of_stdin};
use super::signals::StopSignals;
use super::space::{Access, in_space, space_id};
use crate::everyday::init_device;
use crate::exit::bad_input;
use crate::output::{Format, count, note};
use crate::ownership::why_read_only;

const PORT: u16 = 7420;

#[derive(Subcommand)]
pub enum Command {
    /// Make a box's folder, with a new key, and print the box's id
    #[command(after_help = "Example:\n  instep site init /var/lib/instep-site --cluster cluster.toml")]
    Init {
        /// A new or empty folder
        dir: PathBuf,
        /// The cluster's public file
        #[arg(long, value_name = "FILE", env = "INSTEP_CLUSTER")]
        cluster: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Let a box read spaces, and tell their devices where it is; a repeat replaces its addresses there
    #[command(after_help = "`instep space revoke` and `instep cluster revoke` take a box out, like any device.\n\n\
        Example:\n  instep site admit \"$BOX\" --space north --address 10.0.0.2 --name \"North depot\" \\\n      \
        --cluster cluster.toml --admin admin.key")]
    Admit(Admit),
    /// Serve the site's devices until interrupted
    #[command(after_help = "Example:\n  instep site run /var/lib/instep-site --http 127.0.0.1:7520")]
    Run(Run),
}

#[derive(Args)]
pub struct Admit {
    /// The box's id, as `instep site init` prints it
    #[arg(value_name = "BOX")]
    id: String,
    /// A space's name, or its whole id; may be repeated
    #[arg(long = "space", value_name = "SPACE", required = true)]
    spaces: Vec<String>,
    /// Where the site's devices reach the box, on their own network; may be repeated. The port is 7420 unless given
    #[arg(long = "address", value_name = "HOST[:PORT]", required = true, value_parser = parse_address)]
    addresses: Vec<String>,
    /// A name for people, which all members can read
    #[arg(long, value_name = "LABEL")]
    name: Option<String>,
    /// Also let it into spaces that have revoked it
    #[arg(long)]
    reinstate: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Args)]
pub struct Run {
    /// The box's folder
    dir: PathBuf,
    /// Where devices connect
    #[arg(long, value_name = "ADDR", default_value_t = format!("0.0.0.0:{PORT}"))]
    listen: String,
    /// Serve health checks, metrics and the status page here, without authentication
    #[arg(long, value_name = "ADDR")]
    http: Option<String>,
    /// Hold this space before any device asks for it, by its name or whole id; may be repeated
    #[arg(long = "space", value_name = "SPACE")]
    spaces: Vec<String>,
    /// Hold the content of these types in each --space. The box adds those that its devices select
    #[arg(long, value_name = "TYPE,...", value_delimiter = ',', requires = "spaces")]
    types: Vec<TypeName>,
    /// Take on no further types or spaces once the folder has this size [default: four fifths of the room on the disk]
    #[arg(long, value_name = "N", help_heading = "Tuning")]
    disk_mib: Option<u32>,
    /// Stop serving a space once the cluster has been out of reach for this long [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, help_heading = "Tuning")]
    offline_limit: Option<Duration>,
    /// Stop when standard input ends, so that the box never outlives the process that started it
    #[arg(long, help_heading = "Tuning")]
    stop_with_stdin: bool,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Init { dir, cluster, format } => init_device(&dir, &cluster, &NetworkSettings::default(), format),
        Command::Admit(admit) => admit.run().await,
        Command::Run(run) => run.run().await,
    }
}

fn parse_address(text: &str) -> Result<String> {
    let address = match text.trim_start_matches('[').trim_end_matches(']').parse() {
        Ok(ip) => std::net::SocketAddr::new(ip, PORT).to_string(),
        Err(_) if text.contains(':') => text.into(),
        Err(_) => format!("{text}:{PORT}"),
    };
    let host = address.rsplit_once(':').map_or("", |(host, _)| host);
    let ip = host.trim_start_matches('[').trim_end_matches(']').parse::<IpAddr>();
    let is_name = host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
    ensure!(Site::is_address(&address) && (ip.is_ok() || is_name), "expected HOST or HOST:PORT");
    ensure!(
        !ip.is_ok_and(|ip| ip.is_unspecified()),
        "no device can dial that; give the box's address on the site's network"
    );
    Ok(address)
}

impl Admit {
    async fn run(self) -> Result<()> {
        let Self { id, spaces, addresses, name, reinstate, access } = self;
        ensure!(
            addresses.len() <= Site::ADDRESSES,
            bad_input(format!("a box has at most {} addresses", Site::ADDRESSES))
        );
        let client = &access.client()?;
        let mut list = DeviceList::of_one(&id, &client.map())?;
        let site = Site { device: list.devices[0], addresses };
        if let Some(name) = name {
            device_list::ensure_fit_label(&name)?;
            list.labels = vec![(site.device, name.trim().into())];
        }
        let mut readings = Vec::new();
        for space in &spaces {
            readings.push(grant_to_read(client, space, site.device).await?);
        }
        for (space, grant) in spaces.iter().zip(&readings) {
            let consent = Consent { reinstate, widen: false };
            let admitted = async {
                grants::give(&access, client, space, &list, grant, consent).await?;
                mark(client, space, &site).await
            };
            let earlier = if *space == spaces[0] { "" } else { ", but is in the spaces named before it" };
            admitted.await.with_context(|| format!("the box is not admitted to {space:?}{earlier}"))?;
        }
        note(format_args!("admitted to {}, at {}", count(spaces.len() as u64, "space"), site.addresses.join(", ")));
        Ok(())
    }
}

/// A box keeps the private types that it may read. The id of a tablet, given by mistake, must not cost that its right to write.
async fn grant_to_read(client: &Client, space: &str, device: DeviceId) -> Result<Grant> {
    let members = client.members_among(space_id(client, space), &[device]).await.map_err(in_space(space))?;
    ensure!(
        members.role(&device) <= Some(Role::Reader),
        bad_input(format!(
            "nothing was changed: that device can write in {space:?}, and a box only reads; `instep site init` makes a box's key"
        ))
    );
    Ok(members.grant(&device).unwrap_or(Grant::Role(Role::Reader)))
}

async fn mark(client: &Client, space: &str, site: &Site) -> Result<()> {
    let id = space_id(client, space);
    let is_marked = async || Ok::<_, anyhow::Error>(client.members(id).await?.site(&site.device) == Some(site));
    if !is_marked().await? {
        let marked = client.extend(id, &Extension::Site(site.clone())).await;
        marked
            .context("it is a reader there, but its addresses are not saved; that takes instep 0.11.0 on all nodes")?;
        ensure!(is_marked().await?, "its earlier addresses were given at a later time than this machine's clock shows");
    }
    Ok(())
}

impl Run {
    async fn run(self) -> Result<()> {
        crate::allocator::keep_nothing_freed();
        crate::allocator::become_node();
        let mut signals = StopSignals::catch()?;
        let server = SiteServer::start(self.options()?);
        let server = server.with_context(|| format!("cannot run a box in {}", self.dir.display()))?;
        tokio::select! {
            _ = signals.arrived() => {}
            () = end_of_stdin(), if self.stop_with_stdin => {}
            () = server.stopped() => {}
        };
        server.stop()?;
        tracing::info!("stopped");
        Ok(())
    }

    fn options(&self) -> Result<SiteOptions> {
        let cluster = self.dir.join("cluster.toml");
        let advice = "`instep site init DIR --cluster FILE` makes one";
        ensure!(cluster.exists(), bad_input(format!("{} is not a box's folder; {advice}", self.dir.display())));
        if let Some(why) = why_read_only(&self.dir) {
            return Err(bad_input(format!("the folder {why}")));
        }
        let map = read_cluster(&cluster)?;
        let listener = bind(&self.listen)
            .with_context(|| format!("cannot listen on {} (--listen sets another address)", self.listen))?;
        let mut options = SiteOptions::new(&self.dir, listener);
        let serve = |address: &String| bind(address).with_context(|| format!("cannot serve HTTP on {address}"));
        options.http = self.http.as_ref().map(serve).transpose()?;
        let limit = rlimit::Resource::NOFILE.get_soft().context("cannot read the limit on open files")?;
        let files = OpenFiles::share(limit.try_into().unwrap_or(usize::MAX), 0)
            .map_err(|least| bad_input(format!("the limit on open files is {limit}; raise it to {least} or more")))?;
        options.callers = files.callers;
        let types = Selection::from_iter(self.types.iter().cloned());
        let id = |space: &String| space.parse().unwrap_or_else(|_| SpaceId::named(&map.admin, space));
        options.keep = self.spaces.iter().map(|space| (id(space), types.clone())).collect();
        options.config.disk_budget_bytes = self.disk_mib.map(|mib| u64::from(mib) << 20);
        options.config.offline_limit = self.offline_limit.unwrap_or(options.config.offline_limit);
        Ok(options)
    }
}

#[test]
fn an_address_gets_the_usual_port_and_has_to_be_one_that_can_be_dialled() {
    let fit = [("10.0.0.2", "10.0.0.2:7420"), ("box.lan:9", "box.lan:9"), ("fd00::2", "[fd00::2]:7420")];
    for (given, address) in fit.into_iter().chain([("[fd00::2]", "[fd00::2]:7420"), ("[fd00::2]:9", "[fd00::2]:9")]) {
        assert_eq!(parse_address(given).unwrap(), address);
    }
    for given in ["", ":9", "0.0.0.0", "[::]:9", "box:0", "box:70000", "a b", "a,b", "https://box:9"] {
        assert!(parse_address(given).is_err(), "{given}");
    }
}
