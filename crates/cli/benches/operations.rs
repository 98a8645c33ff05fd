//! Times each operation through the command line and through HTTP, against three node processes, and checks every
//! answer. It prints one Markdown table for each size of space, and two for large payloads.
//!
//!     cargo bench -p instep --bench operations -- --objects 1000 --objects 1000000 --payload-mib 4096

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/device/fixture.rs"]
mod fixture;

use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Read, Write},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use fixture::{Api, Cluster, Device, JSON, Process, noise, noise_bytes, peak_memory};
use rustix::process::Signal;
use serde_json::{Value, json};

#[derive(Parser)]
struct Options {
    /// The records in a space; may be repeated
    #[arg(long, default_values_t = [1000, 100_000])]
    objects: Vec<usize>,
    /// The files to import
    #[arg(long, default_value_t = 10_000)]
    files: u64,
    /// The changes in the long history
    #[arg(long, default_value_t = 20_000)]
    history: usize,
    /// The size of a payload that stays on one device; 0 leaves it out, as for --objects
    #[arg(long, default_value_t = 512)]
    payload_mib: u64,
    /// The size of a payload that goes through the cluster to a second device; 0 leaves it out
    #[arg(long, default_value_t = 256)]
    synced_mib: u64,
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() {
    let options = Options::parse();
    for &objects in options.objects.iter().filter(|&&objects| objects > 0) {
        heading(&format!("{objects} records"));
        space(&options, objects);
    }
    if options.payload_mib > 0 {
        heading(&format!("a payload of {} MiB", options.payload_mib));
        local_payload(options.payload_mib << 20);
    }
    if options.synced_mib > 0 {
        heading(&format!("a synced payload of {} MiB", options.synced_mib));
        synced_payload(options.synced_mib << 20);
    }
}

fn heading(title: &str) {
    println!("\n| {title} | runs | median | slowest | peak memory |\n|---|---:|---:|---:|---:|");
}

fn row(name: &str, mut times: Vec<Duration>, memory: Option<u64>) {
    times.sort();
    let memory = memory.map_or(String::new(), |bytes| format!("{:.0} MB", bytes as f64 / 1e6));
    println!(
        "| {name} | {} | {:.2?} | {:.2?} | {memory} |",
        times.len(),
        times[times.len() / 2],
        times[times.len() - 1]
    );
}

/// Times `runs` calls of `operation`, which is given the run's number.
fn time(name: &str, runs: usize, mut operation: impl FnMut(usize)) {
    let timed = |run| {
        let started = Instant::now();
        operation(run);
        started.elapsed()
    };
    row(name, (0..runs).map(timed).collect(), None);
}

/// Times one long command, sampling its memory, and returns the number of lines that it printed and the last.
fn time_command(device: &Device, arguments: &str) -> (usize, String) {
    let started = Instant::now();
    let mut child = device.command(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut out, mut memory) = (child.stdout.take().unwrap(), None);
    let text = thread::scope(|scope| {
        let reader = scope.spawn(move || io::read_to_string(&mut out).unwrap());
        while !reader.is_finished() {
            memory = memory.max(peak_memory(&child));
            thread::sleep(Duration::from_millis(1));
        }
        reader.join().unwrap()
    });
    let ended = child.wait_with_output().unwrap();
    assert!(ended.status.success(), "{arguments}: {}", String::from_utf8_lossy(&ended.stderr));
    let name: Vec<_> = arguments.split(' ').map(|word| if word.len() == 64 { "O" } else { word }).collect();
    row(&format!("`{}`", name.join(" ")), vec![started.elapsed()], memory);
    (text.lines().count(), text.lines().last().unwrap_or_default().into())
}

fn reported(device: &Device, arguments: &str, field: &str) -> Value {
    time_command(device, &format!("{arguments} --json")).1.parse::<Value>().unwrap()[field].take()
}

/// How many items the pages of a list have in all.
fn count_pages(api: &Api, path: &str, field: &str) -> usize {
    let (mut count, mut after) = (0, Some(String::new()));
    while let Some(next) = after {
        let page = api.call(&format!("GET {path}&after={next}")).json(200);
        count += page[field].as_array().unwrap().len();
        after = page["next"].as_str().map(Into::into);
    }
    count
}

fn write_inputs(cluster: &Cluster, records: usize, files: u64) {
    let mut out = BufWriter::new(File::create(cluster.path("in.jsonl")).unwrap());
    for number in 0..records {
        writeln!(out, "{}", json!({"number": number, "title": "Inspect the bogie and its axle boxes", "done": false}))
            .unwrap();
    }
    out.flush().unwrap();
    for number in 0..files {
        let folder = cluster.path(&format!("in/{}", number / 100));
        fs::create_dir_all(&folder).unwrap();
        // From 256 bytes to 64 KiB, evenly by order of magnitude.
        fs::write(folder.join(format!("{number}.pdf")), noise_bytes(&number.to_string(), 256 << (number % 9))).unwrap();
    }
}

fn space(options: &Options, records: usize) {
    let cluster = Cluster::start();
    write_inputs(&cluster, records, options.files);
    let office = cluster.device("office", "--all");
    assert_eq!(reported(&office, "import --records in.jsonl --type order", "imported"), records);
    assert_eq!(reported(&office, "sync", "unsaved"), 0);
    assert_eq!(reported(&office, "import in", "imported"), options.files);
    assert_eq!(reported(&office, "sync", "unsaved"), 0);
    assert_eq!(reported(&office, "import in", "unchanged"), options.files);
    let long = long_history(&office, options.history);

    let tablet = cluster.device("tablet", "--all");
    assert_eq!(reported(&tablet, "sync", "present"), records as u64 + options.files + 1);
    let ids = tablet.run("ls --type order").text();
    let ids: Vec<_> = ids.lines().map(|line| &line[..64]).step_by(records.div_ceil(1000)).collect();
    let short_commands = |how: &str| {
        let get = |run: usize, digits: usize| tablet.run(&format!("get {}", &ids[run % ids.len()][..digits])).json();
        time(&format!("`get O`, {how}"), 30, |run| assert_eq!(get(run, 64)["done"], false));
        time(&format!("`get PREFIX`, {how}"), 30, |run| assert_eq!(get(run, 12)["done"], false));
        time(&format!("`put`, {how}"), 30, |_| assert_eq!(tablet.pipe("put - --type note", "{}").text().len(), 64));
        time(&format!("`put --wait`, {how}"), 30, |_| drop(tablet.pipe("put - --type note --wait", "{}").text()));
        time(&format!("`sync`, {how}"), 10, |_| assert_eq!(tablet.sync()["in_step"], true));
        time(&format!("`status`, {how}"), 10, |_| assert_eq!(tablet.run("status --json").json()["in_step"], true));
    };
    short_commands("opening the device");
    assert_eq!(time_command(&tablet, "ls --type order").0, records);
    assert_eq!(time_command(&tablet, &format!("log {long}")).0, options.history + 1);
    assert_eq!(reported(&tablet, "export --records out.jsonl --type order", "exported"), records);
    assert_eq!(reported(&tablet, "export out --type pdf", "exported"), options.files);
    assert_eq!(reported(&tablet, "verify", "sound"), true);

    time("`device run` until it answers, then killed", 5, |_| drop(tablet.serve().call("GET").json(200)));
    let mut api = tablet.serve();
    short_commands("beside `device run`");
    http(&api, &ids, records, &long, options.history);
    assert_eq!(api.process.stop(Signal::TERM), Some(0));
    assert_eq!(reported(&tablet, "select note", "skipped"), records as u64 + options.files + 1);
}

/// Makes an object with `changes` changes in a row, and returns its id.
fn long_history(device: &Device, changes: usize) -> String {
    let api = device.serve();
    let (id, _) = api.patch("/objects?type=log", r#"{"reading": 0}"#);
    let writes: Vec<_> = (1..changes).map(|reading| json!({"object": id, "patch": {"reading": reading}})).collect();
    let batches: Vec<_> = writes.chunks(1000).map(|writes| json!({"writes": writes}).to_string()).collect();
    time("HTTP batch of 1,000 changes to one object", batches.len(), |run| {
        drop(api.send("POST /batch", JSON, &batches[run]).bytes(200))
    });
    api.call("POST /sync?timeout_ms=600000").json(200);
    id
}

fn http(api: &Api, ids: &[&str], records: usize, long: &str, history: usize) {
    let get = |id: &str| api.call(&format!("GET /objects/{id}")).json(200)["value"].take();
    time("HTTP get", 2000, |run| assert_eq!(get(ids[run % ids.len()])["done"], false));
    time("HTTP status", 300, |_| assert_eq!(api.call("GET").json(200)["index_complete"], true));
    time("HTTP put", 500, |_| drop(api.patch("/objects?type=note", "{}")));
    time("HTTP put, until saved", 300, |_| drop(api.patch("/objects?type=note&wait=saved", "{}")));
    time("HTTP list of all records", 3, |_| assert_eq!(count_pages(api, "/objects?type=order", "objects"), records));
    time("HTTP list of the pending (none)", 30, |_| {
        assert_eq!(count_pages(api, "/objects?state=pending", "objects"), 0)
    });
    let changes = format!("/objects/{long}/changes?");
    time("HTTP history of the long object", 5, |_| assert_eq!(count_pages(api, &changes, "changes"), history + 1));
    time("HTTP get of the long object", 30, |_| assert_eq!(get(long)["reading"], history - 1));
    time("HTTP change of the long object", 100, |_| drop(api.patch(&format!("/objects/{long}/changes"), "{}")));
}

/// Writes `scan.bin`, and returns its hash.
fn write_scan(cluster: &Cluster, size: u64) -> blake3::Hash {
    let mut file = File::create(cluster.path("scan.bin")).unwrap();
    io::copy(&mut BufReader::with_capacity(1 << 20, noise("scan", size)), &mut file).unwrap();
    hash(File::open(cluster.path("scan.bin")).unwrap())
}

fn hash(bytes: impl Read) -> blake3::Hash {
    blake3::Hasher::new().update_reader(bytes).unwrap().finalize()
}

/// Needs room for two copies of the payload.
fn local_payload(size: u64) {
    let cluster = Cluster::offline();
    let expected = write_scan(&cluster, size);
    let scan = || File::open(cluster.path("scan.bin")).unwrap();
    time("for comparison, a copy of the file with fsync", 1, |_| {
        let mut copy = File::create(cluster.path("copy.bin")).unwrap();
        io::copy(&mut scan(), &mut copy).and_then(|_| copy.sync_all()).unwrap();
    });
    fs::remove_file(cluster.path("copy.bin")).unwrap();

    let office = cluster.device("office", "--all");
    time_command(&office, "status");
    let id = time_command(&office, "put scan.bin --type scan").1;
    fs::remove_file(cluster.path("scan.bin")).unwrap();
    time_command(&office, &format!("get {id} --output scan.bin"));
    assert_eq!(hash(scan()), expected);
    assert_eq!(reported(&office, "verify", "sound"), true);
    fs::remove_dir_all(cluster.path("office")).unwrap();

    let api = cluster.device("tablet", "--all").serve();
    let timed = |name, operation: &mut dyn FnMut()| {
        let started = Instant::now();
        operation();
        row(name, vec![started.elapsed()], peak_memory(&api.process.0));
    };
    let mut written = Value::Null;
    timed("HTTP put of a few bytes", &mut || drop(api.patch("/objects?type=note", "{}")));
    timed("HTTP put", &mut || written = api.send("POST /objects?type=scan", &[], scan()).json(200));
    let [id, change] = ["id", "change"].map(|field| written[field].as_str().unwrap());
    let get = || api.call(&format!("GET /objects/{id}/changes/{change}")).0.into_body().into_reader();
    timed("HTTP get", &mut || assert_eq!(hash(get()), expected));
}

/// Needs room for five copies of the payload.
fn synced_payload(size: u64) {
    let cluster = Cluster::start();
    let expected = write_scan(&cluster, size);
    let (office, tablet) = (cluster.device("office", "--all"), cluster.device("tablet", "--all"));
    let id = time_command(&office, "put scan.bin --type scan --wait --timeout 1h").1;
    fs::remove_file(cluster.path("scan.bin")).and(fs::remove_dir_all(cluster.path("office"))).unwrap();
    assert_eq!(reported(&tablet, "sync", "present"), 1);
    let mut get = Process::start(&mut tablet.command(&format!("get {id}")));
    assert_eq!(hash(get.0.stdout.take().unwrap()), expected);
    assert_eq!(reported(&tablet, "select --none", "skipped"), 1);
}
