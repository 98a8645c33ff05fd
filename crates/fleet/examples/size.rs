//! Many of everything, against real nodes: an idle device in 500 spaces, a join of 4,000 types, and a grant among 40,000
//! members who were granted one by one. It runs with a limit of 256 open files, as tablets do.
//!
//! ```text
//! cargo build --release && cargo run --release -p instep-fleet --example size [-- --scale 0.1]
//! ```

mod site;

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use instep_device::{Content, Device, DeviceId, Kind, Role, Selection, Space, Write};
use instep_fleet::link::Shape;
use instep_model::{Change, Heads, MemberEdit, Root};
use instep_net::{ClusterFolder, generate_key, read_key};
use instep_wire::Record;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use site::Site;

const PATIENCE: Duration = Duration::from_secs(600);
const IDLE: Duration = Duration::from_secs(20);

#[derive(Parser)]
struct Options {
    /// Multiplies the numbers of spaces, types and members
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Where the data goes meanwhile [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let Options { scale, dir } = Options::parse();
    ensure!(scale > 0.0 && scale <= 1.0, "--scale must be more than 0, and 1 at most");
    let scaled = |count: f64| (count * scale).ceil() as usize;
    let site = Site::start(dir)?;
    setrlimit(Resource::Nofile, Rlimit { current: Some(256), ..getrlimit(Resource::Nofile) })?;
    spaces(&site, scaled(500.0))?;
    members(&site, scaled(40_000.0))?;
    types(&site, scaled(4000.0))
}

fn create(space: &Space, types: impl Iterator<Item = String>) -> Result<()> {
    let writes = types.map(|ty| Ok(Write::create(ty.parse()?, Content::new(Kind::Patch, r#"{"done":false}"#))));
    Ok(space.batch(writes.collect::<Result<Vec<_>>>()?).map(drop)?)
}

fn cpu() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

/// What this process uses while it does nothing.
fn idle() -> Result<String> {
    std::thread::sleep(IDLE / 4);
    let before = cpu()?;
    std::thread::sleep(IDLE);
    let percent = 100.0 * (cpu()? - before).div_duration_f64(IDLE);
    Ok(format!("{percent:.2}% of a core, {} open files", std::fs::read_dir("/dev/fd")?.count()))
}

fn spaces(site: &Site, count: usize) -> Result<()> {
    let (admin, folder) = (&site.cluster.admin, site.folder.path().join("roamer"));
    let id = Device::init_with(&folder, &site.cluster.map_in_force(), &generate_key())?;
    let (device, mut spaces) = (Device::open(folder)?, Vec::new());
    for number in 0..count {
        let space = site.runtime.block_on(admin.create_space(&format!("depot {number}")))?;
        site.runtime.block_on(admin.set_role(space, &[id], Some(Role::Writer)))?;
        let space = device.join(space, Selection::All)?;
        create(&space, ["order", "defect"].map(String::from).into_iter())?;
        spaces.push(space);
    }
    spaces.iter().try_for_each(|space| space.sync(PATIENCE))?;
    println!("idle in {count} spaces: {}", idle()?);
    ensure!(spaces.iter().all(|space| space.status().is_ok_and(|status| status.in_step)), "a space is not in step");
    Ok(device.close()?)
}

fn members(site: &Site, count: usize) -> Result<()> {
    let (admin, files) = (&site.cluster.admin, ClusterFolder(site.folder.path().join("cluster")));
    let key = read_key(&files.admin_key())?;
    let root = Root::members(site.space, key.id());
    let creation = MemberEdit::Create { name: "yard".into() }.payload();
    let creation = Change::sign(&key, root.id(), Heads::one(root.id().as_change()), 0, Kind::Opaque, creation)?;
    let (mut parents, mut records) = (Heads::one(creation.id()), Vec::new());
    for generation in 1..=count as u64 {
        let edit = MemberEdit::Set { generation, role: Some(Role::Reader), devices: vec![DeviceId(rand::random())] };
        let change = Change::sign(&key, root.id(), parents, 0, Kind::Opaque, edit.payload())?;
        parents = Heads::one(change.id());
        records.push(Record { ty: root.ty.clone(), nonce: None, change });
    }
    site.runtime.block_on(admin.offer(site.space, &records))?;
    let began = Instant::now();
    let (tablet, _) = site.device("member", Selection::All, Shape::default())?;
    tablet.sync(PATIENCE)?;
    println!("a join among {count} members: {:.2?}", began.elapsed());

    let program =
        std::env::current_exe()?.ancestors().nth(2).context("examples lie beside the programs")?.join("instep");
    let newcomer = generate_key().id().to_string();
    for verb in [&["grant", "--role", "reader"][..], &["revoke"]].repeat(3) {
        let (mut command, began) = (Command::new(&program), Instant::now());
        command.arg("space").args(verb).args(["yard", &newcomer]);
        let output =
            command.env("INSTEP_CLUSTER", files.cluster_file()).env("INSTEP_ADMIN", files.admin_key()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let saved = began.elapsed();
        tablet.sync(PATIENCE)?;
        println!("{} among them: {saved:.0?}, and on a device after {:.0?}", verb[0], began.elapsed());
    }
    println!("idle among them: {}", idle()?);
    Ok(())
}

fn types(site: &Site, count: usize) -> Result<()> {
    let (admin, space) = (&site.cluster.admin, site.runtime.block_on(site.cluster.admin.create_space("catalogue"))?);
    let folders = ["office", "tablet"].map(|name| site.folder.path().join(name));
    for folder in &folders {
        let id = Device::init_with(folder, &site.cluster.map_in_force(), &generate_key())?;
        site.runtime.block_on(admin.set_role(space, &[id], Some(Role::Writer)))?;
    }
    for (what, folder) in [("writing", &folders[0]), ("joining", &folders[1]), ("reopening", &folders[1])] {
        let (began, cpu_before) = (Instant::now(), cpu()?);
        let space = Device::open(folder)?.join(space, Selection::All)?;
        if what == "writing" {
            create(&space, (0..count).map(|number| format!("type{number}")))?;
        }
        space.sync(PATIENCE)?;
        println!("{what} {count} types: {:.2?}, {:.2?} of CPU", began.elapsed(), cpu()? - cpu_before);
        ensure!(space.status()?.present == count as u64, "objects are missing");
        if what == "reopening" {
            println!("idle with them: {}", idle()?);
        }
    }
    Ok(())
}
