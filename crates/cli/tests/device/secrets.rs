//! Keys and tokens reach neither the space nor another user of the machine.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    os::unix::fs::{MetadataExt, PermissionsExt},
    sync::{Arc, Mutex},
    thread,
};

use instep_model::DeviceId;

use crate::fixture::{Cluster, Process, pass};

#[test]
fn a_secret_is_not_stored_however_it_comes() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let key = |path: &str| instep_net::read_key(&cluster.path(path)).unwrap();
    let (admin, token) = (key("cluster/admin.key"), fs::read_to_string(cluster.path("tablet/token")).unwrap());
    let [old_admin, old_device] = [&admin, &key("tablet/device.key")].map(|key| DeviceId(*key.seed()).to_string());
    let mut forms = Vec::new();
    for secret in [admin.reveal(), token, old_admin, old_device] {
        let noted = format!("\u{feff}# keep safe\r\n{secret}\r\n");
        forms.push(noted.encode_utf16().flat_map(u16::to_le_bytes).collect());
        forms.push(secret.encode_utf16().flat_map(u16::to_be_bytes).collect());
        forms.extend([noted, format!(r#"{{"key": "{secret}"}}"#), secret].map(String::into_bytes));
    }
    fs::create_dir(cluster.path("files")).unwrap();
    for (number, form) in forms.iter().enumerate() {
        device.pipe("put - --type note", form).fails(2, "is a secret");
        fs::write(cluster.path(&format!("files/{number}.txt")), form).unwrap();
    }
    assert_eq!(device.run("import files --always-new --json").json()["left_out"], forms.len());
    let record = format!(r#"{{"key": "{}"}}"#, admin.reveal());
    device.pipe("import --records - --type note", record).fails(2, "line 1 has a secret");
    assert_eq!(device.run("ls").text(), "");
    device.pipe("put - --type note", "Keys begin with instep-secret-key-.").text();
}

#[test]
fn who_poses_as_the_host_is_sent_no_request_and_is_not_believed() {
    let cluster = Cluster::offline();
    let (device, api) = (cluster.device("tablet", "--all"), cluster.path("tablet/api"));
    // As 0.7.0 left it.
    fs::set_permissions(&api, fs::Permissions::from_mode(0o755)).unwrap();
    device.run("ls").text();
    assert_eq!(api.metadata().unwrap().mode() & 0o777, 0o700);

    let (stranger, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), api.join("address"));
    let stale = fs::read_to_string(&address).unwrap();
    let port = stale.split_whitespace().find(|word| word.starts_with("127.")).unwrap();
    fs::write(&address, stale.replace(port, &stranger.local_addr().unwrap().to_string())).unwrap();
    let lock = File::open(&address).unwrap();
    lock.lock().unwrap();
    let heard = Arc::new(Mutex::new(Vec::new()));
    let noted = heard.clone();
    thread::spawn(move || {
        for connection in stranger.incoming().map(Result::unwrap) {
            for line in BufReader::new(&connection).lines().map_while(Result::ok) {
                if line.is_empty() {
                    let answer = "HTTP/1.1 200 OK\r\ninstep-proof: 00\r\ncontent-length: 0\r\n\r\n";
                    (&connection).write_all(answer.as_bytes()).unwrap();
                }
                noted.lock().unwrap().push(line);
            }
        }
    });
    device.pipe("put - --type order", "{}").fails(1, "is not the device's host");
    let heard = heard.lock().unwrap().join("\n");
    assert!(!heard.is_empty() && !heard.contains("Bearer") && !heard.contains("/v1"), "{heard}");
}

#[test]
fn the_pass_for_one_host_is_no_good_for_the_next() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let mut first = device.serve();
    let address = fs::read_to_string(cluster.path("tablet/api/address")).unwrap();
    let old_pass = pass(&first.token, address.split_whitespace().nth(1).unwrap());
    first.token.clone_from(&old_pass);
    first.call("GET").json(200);
    drop(first);

    let mut next = device.serve();
    next.token = old_pass;
    next.call("GET").fails(401, "unauthorized");
}

#[test]
fn the_api_is_not_served_beyond_loopback_unasked() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    for address in ["0.0.0.0:0", "[::]:0"] {
        device.run(&format!("device run --http {address}")).fails(2, "--insecure-http");
    }
    let mut run = Process::start(&mut device.command("device run --http localhost:0 --log warn"));
    assert!(run.lines().next().unwrap().unwrap().starts_with("http://"));
}
