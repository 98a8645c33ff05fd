//! A real box between real nodes and real devices, over loopback sockets.

use std::{
    cell::Cell,
    fs,
    io::Read,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use instep_device::{Content, Device, Options, Role, Selection, Space, SpaceId, TreeId, Write, types};
use instep_model::{DeviceId, Extension, Site};
use instep_net::{Dialer, Dialing, LocalPorts, TcpDialer};
use instep_server::{
    SiteConfig, SiteOptions, SiteServer, SiteStatus, listen,
    testing::{TestCluster, block_on, reserve_port, wait_for},
};
use instep_site::Condition;
use serde_json::json;
use tempfile::TempDir;

/// Only a failing test waits this long.
const WAIT: Duration = Duration::from_secs(30);

/// The network of a device from which the box's address is out of reach.
struct Elsewhere(String);

impl Dialer for Elsewhere {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        if address == self.0 {
            Box::pin(async { Err(std::io::Error::other("no route")) })
        } else {
            TcpDialer.dial(address)
        }
    }
}

/// A cluster with one space, an office that writes there, and a box.
struct Depot {
    server: Option<SiteServer>,
    office: Space,
    cluster: TestCluster,
    space: SpaceId,
    box_id: DeviceId,
    port: (LocalPorts, SocketAddr),
    folders: TempDir,
    /// Whether a tablet has turned to the cluster in a check.
    has_been_left: Cell<bool>,
}

impl Depot {
    fn new() -> Self {
        let (cluster, folders, port) = (TestCluster::start(3), TempDir::new().unwrap(), reserve_port());
        let space = cluster.create_space("north");
        let init = |name| Device::init(folders.path().join(name), cluster.folder().cluster_file()).unwrap();
        cluster.grant(space, &[init("office")], Role::Writer);
        let elsewhere = Options { dialer: Some(Arc::new(Elsewhere(port.1.to_string()))), ..Options::default() };
        let office =
            Device::open_with(folders.path().join("office"), elsewhere).unwrap().join(space, Selection::All).unwrap();
        let (box_id, has_been_left) = (init("box"), Cell::new(false));
        let depot = Self { server: None, office, box_id, cluster, space, port, folders, has_been_left };
        depot.admit_box(space);
        depot
    }

    fn admit_box(&self, space: SpaceId) {
        self.cluster.grant(space, &[self.box_id], Role::Reader);
        let site = Extension::Site(Site { device: self.box_id, addresses: vec![self.port.1.to_string()] });
        block_on(self.cluster.client().extend(space, &site)).unwrap();
    }

    fn folder(&self, name: &str) -> PathBuf {
        self.folders.path().join(name)
    }

    /// Starts the box, with slices so short that most cuts take several.
    fn start_box(&mut self, adjust: impl FnOnce(&mut SiteOptions)) {
        self.server = None;
        let mut options = SiteOptions::new(self.folder("box"), listen(&self.port.1.to_string()).unwrap());
        options.config = SiteConfig { slice_items: 64, ..SiteConfig::default() };
        options.http = Some(listen("127.0.0.1:0").unwrap());
        adjust(&mut options);
        self.server = Some(SiteServer::start(options).unwrap());
    }

    /// Starts it with some types, and waits until it has them.
    fn fill_box(&mut self, selection: Selection) {
        let space = self.space;
        self.start_box(|options| options.keep = vec![(space, selection)]);
        self.wait_for_box("to be ready", SiteStatus::is_ready);
    }

    fn status(&self) -> SiteStatus {
        self.server.as_ref().unwrap().status().unwrap()
    }

    fn wait_for_box(&self, what: &str, is_so: impl Fn(&SiteStatus) -> bool) {
        wait_for(&format!("the box {what}"), || is_so(&self.status()).then_some(()));
    }

    /// Opens a tablet, which is made a writer at the first call.
    fn tablet(&self, name: &str, selection: Selection) -> Tablet {
        if !self.folder(name).exists() {
            let id = Device::init(self.folder(name), self.cluster.folder().cluster_file()).unwrap();
            self.cluster.grant(self.space, &[id], Role::Writer);
        }
        let options = Options { beat: Some(Duration::from_millis(200)), ..Options::default() };
        let device = Device::open_with(self.folder(name), options).unwrap();
        let space = device.join(self.space, selection).unwrap();
        Tablet(device, space)
    }

    /// Has the office save so many new objects of each of two types, and edit some of the `earlier` ones. Gives the new ones.
    fn write(&self, count: usize, earlier: &[TreeId]) -> Vec<TreeId> {
        let content = |n| Content::json(&json!({ "n": n }));
        let create = |n: usize| Write::create(["order", "log"][n % 2].parse().unwrap(), content(n));
        let created = self.office.batch((0..2 * count).map(create)).unwrap();
        self.office.wait_saved(created.last().unwrap(), WAIT).unwrap();
        for (n, object) in earlier.iter().step_by(7).enumerate() {
            self.office.change(*object, content(n + count)).unwrap();
        }
        wait_for("the office's writes to be saved", || (self.office.status().unwrap().unsaved == 0).then_some(()));
        created.iter().map(|written| written.id).collect()
    }

    /// Checks that a tablet comes to have all that is saved, and has it from the box.
    ///
    /// A tablet rightly leaves a box that a busy machine has held up. That may happen once in a test, and the check is then
    /// made again. A tablet that takes its box for false stays away for an hour.
    fn check(&self, tablet: &Tablet) {
        wait_for("the tablet to be at the box", || is_at_box(tablet).then_some(()));
        tablet.sync(WAIT).unwrap();
        let status = tablet.status().unwrap();
        assert_eq!((status.digest, status.pending), (self.cluster.agreed_digest(self.space), 0));
        if !is_at_box(tablet) {
            assert!(!self.has_been_left.replace(true), "{:?}", tablet.site());
            self.check(tablet);
        }
        assert!(self.status().spaces.iter().all(|space| space.rebuilds == 0), "{:?}", self.status());
    }

    /// The answer, if that is no error.
    fn get(&self, path: &str) -> Option<String> {
        let address = self.server.as_ref().unwrap().http_address().unwrap();
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        agent.get(format!("http://{address}{path}")).call().ok()?.body_mut().read_to_string().ok()
    }

    fn fetched_bytes(&self) -> u64 {
        serde_json::from_str::<serde_json::Value>(&self.get("/v1/status").unwrap()).unwrap()["fetched_bytes"]
            .as_u64()
            .unwrap()
    }
}

impl Drop for Depot {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the box: {:#?}", self.server.as_ref().and_then(SiteServer::status));
        }
    }
}

struct Tablet(Device, Space);

impl std::ops::Deref for Tablet {
    type Target = Space;

    fn deref(&self) -> &Space {
        &self.1
    }
}

impl Tablet {
    fn site(&self) -> Option<(bool, Option<String>)> {
        let status = self.0.lend_replica(|replica, now| replica.status(self.id(), now)).unwrap().unwrap();
        status.site.map(|site| (site.is_in_use, site.obstacle))
    }
}

fn is_at_box(tablet: &Tablet) -> bool {
    tablet.site().is_some_and(|(is_in_use, _)| is_in_use)
}

fn orders() -> Selection {
    types(["order"]).unwrap()
}

/// Whether any file in a folder has these bytes.
fn has_bytes(folder: &Path, bytes: &[u8]) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).any(|path| match fs::read(&path) {
        Ok(file) => file.windows(bytes.len()).any(|window| window == bytes),
        Err(_) => has_bytes(&path, bytes),
    })
}

#[test]
fn a_tablet_joins_stays_in_step_and_returns_through_a_box_that_restarts() {
    let mut depot = Depot::new();
    let first = depot.write(1500, &[]);
    depot.fill_box(orders());
    let all = depot.fetched_bytes();
    let tablet = depot.tablet("tablet", orders());
    depot.check(&tablet);
    let second = depot.write(20, &first[..100]);
    depot.check(&tablet);
    drop(tablet);

    depot.write(300, &first);
    depot.check(&depot.tablet("other", orders()));
    depot.server = None;
    depot.write(10, &second);
    depot.start_box(|_| {});
    let tablet = depot.tablet("tablet", orders());
    depot.check(&tablet);
    assert!(depot.fetched_bytes() < all / 4, "{} of {all}", depot.fetched_bytes());
    assert!(tablet.status().unwrap().bytes_received < all / 2, "it is sent what it had");
    wait_for("the metric", || depot.get("/metrics").filter(|metrics| metrics.contains("instep_site_ready 1")));
}

#[test]
fn a_box_fetches_the_spaces_and_types_that_its_tablets_bring() {
    let mut depot = Depot::new();
    let objects = depot.write(400, &[]);
    let photo = Vec::from_iter((0..300_000u32).flat_map(|n| n.wrapping_mul(n).to_le_bytes()));
    let written = depot.office.create("photo", Content::bytes(photo.clone())).unwrap();
    depot.office.wait_saved(&written, WAIT).unwrap();
    depot.start_box(|_| {});
    let tablet = depot.tablet("tablet", orders());
    depot.check(&tablet);

    let wider = types(["order", "log", "photo"]).unwrap();
    tablet.select(wider.clone()).unwrap();
    depot.wait_for_box("to widen", |status| status.spaces[0].served.covers(&wider));
    depot.write(5, &objects);
    depot.check(&tablet);
    let mut bytes = Vec::new();
    tablet.bytes(written.id).unwrap().unwrap().read_to_end(&mut bytes).unwrap();
    assert!(bytes == photo);
    let later = depot.office.create("photo", Content::bytes(photo[1..].to_vec())).unwrap();
    depot.office.wait_saved(&later, WAIT).unwrap();
    depot.check(&tablet);
}

#[test]
fn a_type_that_a_box_comes_to_carry_is_not_sent_again_to_those_who_skip_it() {
    let mut depot = Depot::new();
    let objects = depot.write(3000, &[]);
    depot.fill_box(orders());
    let (staying, returning) = (depot.tablet("staying", orders()), depot.tablet("returning", Selection::All));
    depot.check(&staying);
    let joined = staying.status().unwrap().bytes_received;
    depot.wait_for_box("to be asked for all types", |status| status.spaces[0].wanted == Selection::All);
    returning.sync(WAIT).unwrap();
    drop(returning);
    // Objects change while their histories are attached.
    wait_for("the box to carry all types", || {
        depot.write(1, &objects[1..30]);
        (depot.status().spaces[0].served == Selection::All).then_some(())
    });
    depot.check(&staying);
    let further = staying.status().unwrap().bytes_received - joined;
    assert!(further < 3000 * 32, "{further}");

    depot.start_box(|_| {});
    depot.check(&depot.tablet("returning", Selection::All));
    depot.check(&depot.tablet("joining", types(["log"]).unwrap()));
}

#[test]
fn a_box_that_restarts_without_its_uplink_serves_what_it_has_until_that_is_too_old() {
    let mut depot = Depot::new();
    let objects = depot.write(200, &[]);
    depot.fill_box(orders());
    let tablet = depot.tablet("tablet", orders());
    depot.check(&tablet);
    drop(tablet);
    depot.write(100, &objects);
    depot.check(&depot.tablet("other", orders()));
    let digest = depot.cluster.agreed_digest(depot.space);
    (0..3).for_each(|node| depot.cluster.stop(node));

    depot.start_box(|_| {});
    let tablet = depot.tablet("tablet", orders());
    wait_for("the tablet to have what the box has", || (tablet.digest().unwrap() == digest).then_some(()));
    assert!(!tablet.status().unwrap().in_step);

    depot.start_box(|options| options.config.offline_limit = Duration::from_secs(1));
    depot.wait_for_box("to stop serving", |status| status.spaces[0].condition == Condition::Stale);
    wait_for("the tablet to be turned away", || (depot.status().spaces[0].devices == 0).then_some(()));
    assert_eq!(depot.status().spaces[0].served, types([""; 0]).unwrap());
}

#[test]
fn erased_content_leaves_a_box_and_a_revoked_box_serves_nothing() {
    let mut depot = Depot::new();
    depot.write(50, &[]);
    let secret = Vec::from_iter((0..64u64).flat_map(|n| (n + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()));
    let written = depot.office.create("order", Content::bytes(secret.clone())).unwrap();
    depot.office.wait_saved(&written, WAIT).unwrap();
    depot.fill_box(orders());
    let tablet = depot.tablet("tablet", orders());
    depot.check(&tablet);
    let (folder, served) = (depot.folder("box"), depot.folder("box").join("served"));
    assert!(has_bytes(&served, &secret[..32]));

    depot.cluster.erase(depot.space, &[written.id]);
    depot.check(&tablet);
    wait_for("the content to leave the disk", || (!has_bytes(&folder, &secret[..32])).then_some(()));
    depot.check(&depot.tablet("other", orders()));

    depot.cluster.revoke(depot.space, &[depot.box_id]);
    depot.wait_for_box("to be shut out", |status| status.spaces[0].condition == Condition::Denied);
    wait_for("its served copy to go", || (!has_bytes(&served, b"instep")).then_some(()));
    depot.write(1, &[]);
    tablet.sync(WAIT).unwrap();
    assert!(!is_at_box(&tablet) && tablet.digest().unwrap() == depot.cluster.agreed_digest(depot.space));
}

#[test]
fn a_box_makes_a_damaged_copy_again_from_its_own_replica() {
    let mut depot = Depot::new();
    depot.write(1000, &[]);
    depot.fill_box(orders());
    let all = depot.fetched_bytes();
    depot.write(1, &[]);
    depot.check(&depot.tablet("first", orders()));
    depot.server = None;
    let log = fs::read_dir(depot.folder("box").join(format!("served/{}/0/store/log", depot.space))).unwrap();
    let file = log.map(|entry| entry.unwrap().path()).max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[20_000..20_100].fill(0x55);
    fs::write(&file, bytes).unwrap();

    depot.start_box(|_| {});
    depot.wait_for_box("to mend its copy", |status| status.spaces[0].rebuilds == 1 && status.is_ready());
    assert!(depot.fetched_bytes() < all / 4, "{} of {all}", depot.fetched_bytes());
    depot.start_box(|_| {});
    depot.check(&depot.tablet("second", orders()));
}

#[test]
fn a_box_is_not_ready_until_the_space_that_it_is_to_keep_has_admitted_it() {
    let mut depot = Depot::new();
    let (north, south) = (depot.space, depot.cluster.create_space("south"));
    depot.start_box(|options| options.keep = vec![(north, orders()), (south, orders())]);
    depot.wait_for_box("to be shut out of one", |status| status.to_string() == "spaces: 1 in step, 1 denied");
    assert!(!depot.status().is_ready());
    depot.admit_box(south);
    depot.wait_for_box("to be let in", |status| status.is_ready() && status.spaces.len() == 2);
}

#[test]
fn a_box_gives_up_the_type_that_does_not_fit_and_says_so() {
    let mut depot = Depot::new();
    depot.write(50, &[]);
    depot.fill_box(orders());
    depot.wait_for_box("to be measured", |status| status.disk_bytes > 0);
    let budget = depot.status().disk_bytes + (8 << 20);
    depot.start_box(|options| options.config.disk_budget_bytes = Some(budget));
    let tablet = depot.tablet("tablet", orders());
    depot.check(&tablet);

    let video = depot.office.create("video", Content::bytes(vec![7; 24 << 20])).unwrap();
    depot.office.wait_saved(&video, WAIT).unwrap();
    let greedy = depot.tablet("greedy", types(["order", "video"]).unwrap());
    depot.wait_for_box("to give up", |status| status.spaces[0].refused == types(["video"]).unwrap());
    depot.wait_for_box("to free its disk", |status| status.disk_bytes <= budget && status.is_ready());
    // It makes its copy again at its next cut, and is not ready meanwhile.
    assert!(wait_for("the box to say that it is ready", || depot.get("/readyz")).contains("disk budget"));
    greedy.sync(WAIT).unwrap();
    assert_eq!(greedy.status().unwrap().pending, 0);
    wait_for("the first tablet to be at the box", || is_at_box(&tablet).then_some(()));

    // The removal spares a payload that is just being filed or served.
    let videos = |name| depot.folder(name).join(format!("payloads/{}/766964656f", depot.space));
    let file = fs::read_dir(videos("office")).unwrap().next().unwrap().unwrap();
    let spared = videos("box").join(file.file_name());
    // The box's own copy may be there still, and it may remove the folder at any moment.
    let plant = || fs::create_dir_all(videos("box")).and_then(|()| fs::hard_link(file.path(), &spared));
    wait_for("room for a spared payload", || plant().ok());
    wait_for("the spared payload to go", || (!spared.exists()).then_some(()));
    assert_eq!(depot.status().spaces[0].refused, types(["video"]).unwrap());
}

#[test]
fn a_tablet_finds_its_van_among_many_with_one_address_without_trying_each() {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use instep_device::{Dialer, Dialing, TcpDialer};

    struct Counting(String, AtomicUsize);

    impl Dialer for Counting {
        fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
            self.1.fetch_add(usize::from(address == self.0), Relaxed);
            TcpDialer.dial(address)
        }
    }

    let mut depot = Depot::new();
    let (address, vans) =
        (depot.port.1.to_string(), (0..40).map(|van| DeviceId(std::array::from_fn(|at| van * u8::from(at == 31)))));
    let vans = Vec::from_iter(vans);
    depot.cluster.grant(depot.space, &vans, Role::Reader);
    let sites =
        Vec::from_iter(vans.iter().map(|&device| Extension::Site(Site { device, addresses: vec![address.clone()] })));
    block_on(depot.cluster.client().extend_by_all(depot.space, &sites)).unwrap();
    depot.fill_box(orders());
    let id = Device::init(depot.folder("tablet"), depot.cluster.folder().cluster_file()).unwrap();
    depot.cluster.grant(depot.space, &[id], Role::Reader);

    let dials = Arc::new(Counting(address, AtomicUsize::new(0)));
    let device =
        Device::open_with(depot.folder("tablet"), Options { dialer: Some(dials.clone()), ..Options::default() })
            .unwrap();
    let space = device.join(depot.space, orders()).unwrap();
    depot.check(&Tablet(device, space));
    // A busy machine may make it give up a dial, and try again.
    assert!(dials.1.load(Relaxed) < vans.len() / 2, "{} dials", dials.1.load(Relaxed));
}

#[test]
fn a_tablets_folder_is_not_taken_for_a_box() {
    let depot = Depot::new();
    depot.tablet("tablet", orders()).0.close().unwrap();
    let started = SiteServer::start(SiteOptions::new(depot.folder("tablet"), listen("127.0.0.1:0").unwrap()));
    assert!(matches!(started, Err(instep_server::SiteError::NotABox)));
}
