//! A cluster and devices made with the `instep` binary alone, in a temporary folder.

use std::{
    io::{BufRead, BufReader, Lines, Write},
    path::PathBuf,
    process::{Child, ChildStdout, Command, Stdio},
    thread,
};

use instep_server::testing::reserve_port;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use ureq::{Agent, AsSendBody, Body, http};

/// The name of the space that every cluster has.
pub const SPACE: &str = "depot";

/// A process that is killed if it is still running when dropped.
pub struct Process(pub Child);

impl Process {
    /// Starts `command`, with pipes for its input and output.
    pub fn start(command: &mut Command) -> Self {
        Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("instep starts"))
    }

    pub fn lines(&mut self) -> Lines<BufReader<ChildStdout>> {
        BufReader::new(self.0.stdout.take().expect("the output is taken once")).lines()
    }

    /// Sends a signal, and returns the exit code.
    pub fn stop(&mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).expect("the process is there");
        self.0.wait().expect("it ends").code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

/// How a command ended.
#[derive(Debug)]
pub struct Outcome {
    pub code: Option<i32>,
    pub out: Vec<u8>,
    pub notes: String,
}

impl Outcome {
    /// Runs `command` to its end.
    pub fn of(command: &mut Command, input: &[u8]) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        let output = thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input));
            child.wait_with_output().unwrap()
        });
        Self { code: output.status.code(), out: output.stdout, notes: String::from_utf8_lossy(&output.stderr).into() }
    }

    /// The output of a command that must have succeeded.
    #[track_caller]
    pub fn bytes(self) -> Vec<u8> {
        assert_eq!(self.code, Some(0), "{}", self.notes);
        self.out
    }

    #[track_caller]
    pub fn text(self) -> String {
        String::from_utf8(self.bytes()).unwrap().trim_end().into()
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_slice(&self.bytes()).unwrap()
    }

    /// Checks that the command failed with `code`, printed no result, and said `cause`.
    #[track_caller]
    pub fn fails(self, code: i32, cause: &str) {
        assert!(self.code == Some(code) && self.out.is_empty() && self.notes.contains(cause), "{self:?}");
    }
}

/// Three nodes with one space.
pub struct Cluster {
    pub space: String,
    pub nodes: Vec<Process>,
    /// The nodes' HTTP addresses.
    pub pages: Vec<String>,
    _ports: Box<dyn Send + Sync>,
    folder: TempDir,
}

impl Cluster {
    /// Makes the cluster's files, and starts nothing.
    pub fn offline() -> Self {
        let (sockets, addresses): (Vec<_>, Vec<_>) = (0..6).map(|_| reserve_port()).unzip();
        let pages = addresses[3..].iter().map(ToString::to_string).collect();
        let folder = TempDir::new().unwrap();
        let cluster = Self { space: String::new(), nodes: Vec::new(), pages, _ports: Box::new(sockets), folder };
        let nodes: String = addresses[..3].iter().map(|address| format!(" --node {address}")).collect();
        cluster.run(&format!("cluster init cluster{nodes}")).text();
        cluster
    }

    /// Starts the nodes, and creates the space.
    pub fn start() -> Self {
        let mut cluster = Self::offline();
        for (index, page) in cluster.pages.iter().enumerate() {
            let files = format!("--cluster cluster/cluster.toml --key cluster/node-{index}.key --data node-{index}");
            let mut node = cluster.command(&format!("node run {files} --http {page} --stop-with-stdin --log error"));
            cluster.nodes.push(Process::start(&mut node));
        }
        cluster.space = cluster.admin(&format!("create {SPACE}"));
        cluster
    }

    /// A path in the folder that commands run in.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// An `instep` command, whose arguments are split at spaces.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_instep"));
        command.env_clear().current_dir(self.folder.path()).args(arguments.split_whitespace());
        command
    }

    pub fn run(&self, arguments: &str) -> Outcome {
        Outcome::of(&mut self.command(arguments), b"")
    }

    /// Runs an `instep space` command.
    #[track_caller]
    pub fn admin(&self, arguments: &str) -> String {
        self.run(&format!("space {arguments} --cluster cluster/cluster.toml --admin cluster/admin.key")).text()
    }

    /// Makes a device that has joined the space with `selection`. If the nodes are up, it is a writer.
    pub fn device(&self, name: &str, selection: &str) -> Device<'_> {
        let id = self.run(&format!("device init {name} --cluster cluster/cluster.toml")).text();
        if !self.nodes.is_empty() {
            self.admin(&format!("grant {} {id} --role writer", self.space));
        }
        let mut device = Device { cluster: self, name: name.into(), id, space: String::new() };
        let status = device.run(&format!("select {selection} --space {SPACE} --json")).json();
        device.space = status["id"].as_str().unwrap().into();
        device
    }

    /// The digest that each node reports.
    pub fn digests(&self) -> Vec<Value> {
        let digest = |page| {
            let answer = agent().get(format!("http://{page}/v1/spaces/{}", self.space)).call().unwrap();
            Answer(answer).json(200)["digest"].take()
        };
        self.pages.iter().map(digest).collect()
    }
}

/// A device's folder.
pub struct Device<'a> {
    cluster: &'a Cluster,
    name: String,
    pub id: String,
    pub space: String,
}

impl Device<'_> {
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = self.cluster.command(arguments);
        command.env("INSTEP_DEVICE", &self.name);
        command
    }

    pub fn run(&self, arguments: &str) -> Outcome {
        self.pipe(arguments, "")
    }

    pub fn pipe(&self, arguments: &str, input: impl AsRef<[u8]>) -> Outcome {
        Outcome::of(&mut self.command(arguments), input.as_ref())
    }

    #[track_caller]
    pub fn sync(&self) -> Value {
        self.run("sync --json").json()
    }

    /// Starts `device run`.
    pub fn serve(&self) -> Api {
        let mut process = Process::start(&mut self.command(&format!("device run {} --log warn", self.name)));
        let url = process.lines().next().expect("`device run` prints its URL").unwrap();
        let token = std::fs::read_to_string(self.cluster.path(&self.name).join("token")).unwrap();
        Api { process, url, token, space: self.space.clone(), agent: agent() }
    }
}

/// What commands show to the host that has announced `salt`.
pub fn pass(token: &str, salt: &str) -> String {
    let secret = format!("{salt}{}", token.trim());
    blake3::Hash::from(blake3::derive_key("instep command pass 1", secret.as_bytes())).to_string()
}

fn agent() -> Agent {
    Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent()
}

/// A device's running HTTP API.
pub struct Api {
    pub process: Process,
    pub url: String,
    pub token: String,
    space: String,
    agent: Agent,
}

/// The header of a merge patch.
pub const JSON: &[(&str, &str)] = &[("content-type", "application/json")];

impl Api {
    /// Makes a request such as `GET /objects`. A path that does not start with `/v1` follows the space's.
    pub fn send(&self, line: &str, headers: &[(&str, &str)], body: impl AsSendBody) -> Answer {
        let (method, path) = line.split_once(' ').unwrap_or((line, ""));
        let space = if path.starts_with("/v1") { String::new() } else { format!("/v1/spaces/{}", self.space) };
        let request = http::Request::builder().method(method).uri(format!("{}{space}{path}", self.url));
        let request = request.header("authorization", format!("Bearer {}", self.token));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        Answer(self.agent.run(request.body(body).unwrap()).unwrap())
    }

    pub fn call(&self, line: &str) -> Answer {
        self.send(line, &[], ())
    }

    /// Posts a merge patch that must be taken, and returns the object's id and the change's.
    #[track_caller]
    pub fn patch(&self, path: &str, patch: &str) -> (String, String) {
        let written = self.send(&format!("POST {path}"), JSON, patch).json(200);
        (written["id"].as_str().unwrap().into(), written["change"].as_str().unwrap().into())
    }
}

/// An HTTP response.
pub struct Answer(pub http::Response<Body>);

impl Answer {
    #[track_caller]
    pub fn bytes(self, status: u16) -> Vec<u8> {
        let (head, body) = self.0.into_parts();
        let bytes = body.into_with_config().read_to_vec().unwrap();
        assert_eq!(head.status, status, "{}", String::from_utf8_lossy(&bytes[..bytes.len().min(500)]));
        bytes
    }

    #[track_caller]
    pub fn json(self, status: u16) -> Value {
        serde_json::from_slice(&self.bytes(status)).unwrap()
    }

    #[track_caller]
    pub fn fails(self, status: u16, code: &str) {
        let error = self.json(status);
        assert!(error["error"] == code && error["message"].as_str().is_some_and(|text| !text.is_empty()), "{error}");
    }
}

/// `count` bytes that do not repeat, and differ for each `seed`.
pub fn noise(seed: &str, count: u64) -> impl std::io::Read + use<> {
    std::io::Read::take(blake3::Hasher::new().update(seed.as_bytes()).finalize_xof(), count)
}

/// [`noise`], in memory.
pub fn noise_bytes(seed: &str, count: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    std::io::copy(&mut noise(seed, count), &mut bytes).unwrap();
    bytes
}

/// The most memory that a running process has had, in bytes. Only Linux tells.
pub fn peak_memory(process: &Child) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.id())).ok()?;
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
    Some(kilobytes.parse::<u64>().ok()? << 10)
}
