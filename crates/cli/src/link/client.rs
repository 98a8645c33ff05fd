//! HTTP requests to whichever process is the host. If the host goes away, a read is repeated, and so is a write
//! whose body had not been sent to its end.

use std::{
    io::{self, Cursor, Read, Write},
    net::SocketAddr,
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use instep_api::{ApiError, CONFIRMED_WRITE, Code, OFFLINE_HEADER, VERSION, VERSION_HEADER, WRITE_HEADER};
use instep_net::Stopwatch;
use serde::{Serialize, de::DeserializeOwned};
use ureq::{
    Agent, AsSendBody, Body, SendBody,
    http::{self, Method, Response},
    unversioned::{
        resolver::DefaultResolver,
        transport::{Connector, TcpConnector},
    },
};

use super::{Link, RESTART, folder::Address, proof::Proof, wait_saying};
use crate::signals;

/// How often in a row a request is made again, and the pause before each.
const RETRIES: u32 = 50;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const BUFFER_BYTES: usize = 256 << 10;

/// A request, apart from its body.
#[derive(Clone)]
pub struct Request {
    method: Method,
    target: String,
    headers: Vec<(&'static str, String)>,
    /// Whether a device that has been opened offline may stay so for it.
    is_local: bool,
}

impl Request {
    /// A request for `path`, which follows `/v1/`.
    pub fn new(method: Method, path: &str) -> Self {
        let is_local = method == Method::GET;
        Self { method, target: format!("/v1/{path}?"), headers: Vec::new(), is_local }
    }

    /// Says that it needs no cluster, although it is no `GET`.
    pub fn local(self) -> Self {
        Self { is_local: true, ..self }
    }

    /// Adds a query parameter.
    pub fn query(mut self, name: &str, value: impl ToString) -> Self {
        let start = self.target.find('?').map_or(0, |mark| mark + 1);
        form_urlencoded::Serializer::for_suffix(&mut self.target, start).append_pair(name, &value.to_string());
        self
    }

    /// Adds a query parameter, if it has a value.
    pub fn query_if(self, name: &str, value: Option<impl ToString>) -> Self {
        value.into_iter().fold(self, |request, value| request.query(name, value))
    }

    /// Adds a header.
    pub fn header(mut self, name: &'static str, value: impl ToString) -> Self {
        self.headers.push((name, value.to_string()));
        self
    }
}

/// Why a request got no answer to pass on.
enum Failure {
    /// The host went away.
    Lost(String),
    /// The host is stopping, and has written nothing.
    NotBegun,
    /// Making the request again would not help.
    Final(anyhow::Error),
}

impl Failure {
    fn of_write(self) -> anyhow::Error {
        match self {
            Self::Lost(why) => CutOff(why).into(),
            Self::NotBegun => anyhow!("the device's host is stopping, and has written nothing"),
            Self::Final(error) => error,
        }
    }
}

/// How often in a row one host has failed to answer a request.
#[derive(Default)]
struct Losses {
    host: Option<SocketAddr>,
    count: u32,
}

impl Losses {
    /// Pauses before the next try, or fails if there is to be none.
    fn note(&mut self, address: &Address, why: &str) -> Result<()> {
        self.count = if self.host.replace(address.socket) == Some(address.socket) { self.count + 1 } else { 0 };
        ensure!(self.count < RETRIES, "no answer from the device at {}: {why}", address.socket);
        thread::sleep(RETRY_PAUSE);
        Ok(())
    }
}

/// The host went away during a write.
#[derive(Debug, thiserror::Error)]
#[error("the write was cut off, and may or may not have been made ({0})")]
pub struct CutOff(String);

/// The body of a write.
pub trait Payload: Read {
    /// Its length.
    fn size(&self) -> u64;

    /// Goes back to its start.
    fn start_over(&mut self) -> Result<()>;
}

impl Payload for Cursor<Vec<u8>> {
    fn size(&self) -> u64 {
        self.get_ref().len() as u64
    }

    fn start_over(&mut self) -> Result<()> {
        self.set_position(0);
        Ok(())
    }
}

/// Makes requests of one device.
#[derive(Clone)]
pub struct Client {
    /// The device.
    pub link: Arc<Link>,
    /// The connections to the last host.
    connections: Arc<Mutex<Option<(Address, Agent)>>>,
}

impl Client {
    /// A client with no connection yet.
    pub fn new(link: Arc<Link>) -> Self {
        Self { link, connections: Arc::default() }
    }

    fn agent(&self, address: &Address) -> Agent {
        let mut connections = self.connections.lock().unwrap_or_else(PoisonError::into_inner);
        connections.take_if(|(last, _)| last != address);
        connections.get_or_insert_with(|| (address.clone(), agent_for(address))).1.clone()
    }

    /// Makes a request that is safe to repeat.
    pub fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.retry(|address| parse(self.send(address, &request, ())?))
    }

    /// [`Client::call`], with a JSON body.
    pub fn call_json<T: DeserializeOwned>(&self, request: Request, body: &impl Serialize) -> Result<T> {
        let request = request.header("content-type", "application/json");
        let body = serde_json::to_vec(body)?;
        self.retry(|address| parse(self.send(address, &request, &body)?))
    }

    /// [`Client::call_json`], for an answer that is not JSON.
    pub fn bytes_for(&self, request: Request, body: &impl Serialize) -> Result<Vec<u8>> {
        let (request, body) = (request.header("content-type", "application/json"), serde_json::to_vec(body)?);
        self.retry(|address| {
            let mut bytes = Vec::new();
            self.send(address, &request, &body)?.into_body().into_reader().read_to_end(&mut bytes).map_err(lost)?;
            Ok(bytes)
        })
    }

    /// Opens the answer to a request that is safe to repeat.
    pub fn open(&self, request: Request) -> Result<impl Read + use<>> {
        self.retry(|address| self.send(address, &request, ())).map(|answer| answer.into_body().into_reader())
    }

    /// Makes a request that must happen at most once.
    pub fn write<T: DeserializeOwned>(&self, request: Request, payload: &mut dyn Payload) -> Result<T> {
        parse(self.once(request, payload)?).map_err(Failure::of_write)
    }

    /// [`Client::write`], with no body either way.
    pub fn remove(&self, request: Request) -> Result<()> {
        self.once(request, &mut Cursor::new(Vec::new())).map(drop)
    }

    /// [`Client::write`], with a JSON body.
    pub fn write_json<T: DeserializeOwned>(&self, request: Request, body: &impl Serialize) -> Result<T> {
        self.write(request.header("content-type", "application/json"), &mut Cursor::new(serde_json::to_vec(body)?))
    }

    fn once(&self, request: Request, payload: &mut dyn Payload) -> Result<Response<Body>> {
        let mut confirmation = Cursor::new(b"yes".to_vec());
        let (kind, payload): (_, &mut dyn Payload) =
            if payload.size() == 0 { (CONFIRMED_WRITE, &mut confirmation) } else { ("1", payload) };
        let size = payload.size();
        let request =
            request.header(WRITE_HEADER, kind).header("expect", "100-continue").header("content-length", size);
        let mut losses = Losses::default();
        wait_saying("waiting for the device's host to end the writes of other commands", || {
            let address = self.link.address_for_write()?;
            let sending = Stopwatch::start();
            let mut unsent = (&mut *payload).take(size);
            let answer = self.send(&address, &request, SendBody::from_reader(&mut unsent));
            let may_be_made = unsent.limit() == 0;
            match answer {
                Ok(answer) => return Ok(Some(answer)),
                Err(Failure::NotBegun) => thread::sleep(RETRY_PAUSE),
                Err(Failure::Lost(why)) if !may_be_made => losses.note(&address, &why)?,
                // The host has tired of waiting for the rest.
                Err(Failure::Final(_)) if !may_be_made && sending.has_slept() => {}
                Err(failure) => return Err(failure.of_write()),
            }
            payload.start_over().map(|()| None)
        })
    }

    /// Copies a payload to `out`. If the host changes on the way, the rest comes from the next.
    pub fn download(&self, request: Request, out: &mut impl Write) -> Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let mut copied = 0;
        self.retry(|address| {
            let rest = request.clone();
            let rest = if copied == 0 { rest } else { rest.header("range", format!("bytes={copied}-")) };
            let mut payload = self.send(address, &rest, ())?.into_body().into_reader();
            loop {
                signals::check().map_err(Failure::Final)?;
                let count = payload.read(&mut buffer).map_err(lost)?;
                if count == 0 {
                    return Ok(());
                }
                out.write_all(&buffer[..count]).map_err(|error| Failure::Final(error.into()))?;
                copied += count as u64;
            }
        })
    }

    fn retry<T>(&self, mut attempt: impl FnMut(&Address) -> Result<T, Failure>) -> Result<T> {
        let mut losses = Losses::default();
        loop {
            let address = self.link.address()?;
            match attempt(&address) {
                Ok(answer) => return Ok(answer),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Lost(why)) => losses.note(&address, &why)?,
                Err(Failure::NotBegun) => losses.note(&address, "it is stopping")?,
            }
        }
    }

    fn send(&self, address: &Address, request: &Request, body: impl AsSendBody) -> Result<Response<Body>, Failure> {
        let mut head = http::Request::builder()
            .method(&request.method)
            .uri(format!("http://{}{}", address.socket, request.target))
            .header("authorization", format!("Bearer {}", address.pass));
        if self.link.is_offline && request.is_local {
            head = head.header(OFFLINE_HEADER, "1");
        }
        for (name, value) in &request.headers {
            head = head.header(*name, value);
        }
        let request = head.body(body).map_err(|error| Failure::Final(error.into()))?;
        let response = self.agent(address).run(request).map_err(lost)?;
        if response.status().is_success() {
            return Ok(response);
        }
        if response.headers().contains_key(WRITE_HEADER) {
            return Err(Failure::NotBegun);
        }
        let mismatch = other_version(&response);
        let error: ApiError = parse(response)?;
        Err(match (error.error, mismatch) {
            // The next host may listen at the same address, and takes another pass.
            (Code::Unavailable | Code::Unauthorized, _) => lost(error),
            // These are what a route or a parameter that the host lacks comes to.
            (Code::Invalid | Code::NotFound | Code::MethodNotAllowed, Some(mismatch)) => {
                Failure::Final(error.error.because(format!("{error}; {mismatch}")).into())
            }
            _ => Failure::Final(error.into()),
        })
    }
}

/// It never uses a proxy, which would learn the pass.
fn agent_for(host: &Address) -> Agent {
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
    // Only a host that has begun a write is sent its body.
    let config = config.timeout_await_100(None);
    let config =
        config.max_idle_connections_per_host(10).input_buffer_size(BUFFER_BYTES).output_buffer_size(BUFFER_BYTES);
    let connector = ().chain(TcpConnector::default()).chain(Proof { pass: host.pass.clone() });
    Agent::with_parts(config.build(), connector, DefaultResolver::default())
}

fn lost(why: impl ToString) -> Failure {
    Failure::Lost(why.to_string())
}

/// What to tell the user if the host is another version than this command.
fn other_version(answer: &Response<Body>) -> Option<String> {
    let host = answer.headers().get(VERSION_HEADER)?.to_str().ok()?;
    (host != VERSION).then(|| format!("this is instep {VERSION}, but the device is served by {host}: {RESTART}"))
}

fn parse<T: DeserializeOwned>(answer: Response<Body>) -> Result<T, Failure> {
    let mismatch = other_version(&answer);
    let text = io::read_to_string(answer.into_body().into_reader()).map_err(lost)?;
    instep_api::from_json(&text).map_err(|error| {
        Failure::Final(anyhow!(mismatch.unwrap_or_else(|| format!("the device's answer makes no sense: {error}"))))
    })
}
