//! A node whose limit on open files is far below what its callers would take.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use instep_model::{ClusterMap, NodeInfo};
use instep_net::{ClusterFolder, Endpoint, TcpDialer, generate_key};
use instep_server::testing::{reserve_port, wait_for};
use tempfile::TempDir;

const LIMIT: usize = 256;
const CALLERS: usize = 600;

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn run(folder: &TempDir, index: u16, limit: usize, http: SocketAddr) -> Command {
    let mut command = Command::new("sh");
    let options = format!("--cluster cluster.toml --key node-{index}.key --data {index} --http {http} --threads 2");
    command.args(["-c", &format!("ulimit -n {limit}; exec \"$0\" node run {options}"), env!("CARGO_BIN_EXE_instep")]);
    command.current_dir(folder);
    command
}

fn metric(http: SocketAddr, name: &str) -> Option<usize> {
    let (mut stream, mut text) = (TcpStream::connect(http).ok()?, String::new());
    stream.set_read_timeout(Some(Duration::from_secs(5))).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut text).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

#[test]
fn devices_are_turned_away_before_a_peer_is() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (folder, admin, keys) = (TempDir::new().unwrap(), generate_key(), [(); 3].map(|()| generate_key()));
    let [ports, https] = [(); 2].map(|()| [(); 3].map(|()| reserve_port()));
    let info = |index: u16| {
        let (id, address) = (keys[usize::from(index)].id(), ports[usize::from(index)].1.to_string());
        NodeInfo { index, id, address, zone: String::new() }
    };
    let map = ClusterMap::new(&admin, (0..3).map(info).collect()).unwrap();
    ClusterFolder(folder.path().into()).create(&map, &admin, &keys).unwrap();
    let http = https[0].1;
    let refusal = run(&folder, 0, 100, http).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("open files is 100; raise it to 256"), "{refusal:?}");

    let start =
        |index| Node(run(&folder, index, LIMIT, https[index as usize].1).stderr(Stdio::null()).spawn().unwrap());
    let _first = start(0);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    for _ in 0..CALLERS {
        let node = info(0);
        runtime.spawn(async move {
            let endpoint = Endpoint::new(&generate_key());
            loop {
                if let Ok(mut connection) = endpoint.connect(&TcpDialer, &node.address, node.id).await {
                    while connection.receive().await.is_ok() && connection.send(&[Default::default()]).await.is_ok() {}
                }
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
        });
    }
    wait_for("the node to be full", || metric(http, "instep_device_connections").filter(|devices| *devices >= 64));
    std::thread::sleep(Duration::from_secs(1));
    let _peers = [start(1), start(2)];
    for peer in [1, 2] {
        wait_for("a peer", || metric(http, &format!("instep_peer_connected{{peer=\"{peer}\"}}")).filter(|up| *up == 1));
    }
    assert!(metric(http, "instep_device_connections").unwrap() < LIMIT / 2);
}
