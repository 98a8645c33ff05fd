//! HTTP requests to whichever process is the host. Reads are repeated if the host goes away; writes never are.

use std::{
    io::{self, Read, Write},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use instep_api::{ApiError, Code, OFFLINE_HEADER, VERSION, VERSION_HEADER};
use serde::{Serialize, de::DeserializeOwned};
use ureq::{
    Agent, AsSendBody, Body,
    http::{self, Method, Response},
};

use super::{Link, RESTART, folder::Address};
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
}

impl Request {
    /// A request for `path`, which follows `/v1/`.
    pub fn new(method: Method, path: &str) -> Self {
        Self { method, target: format!("/v1/{path}?"), headers: Vec::new() }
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
    /// Making the request again would not help.
    Final(anyhow::Error),
}

/// The host went away during a write.
#[derive(Debug, thiserror::Error)]
#[error("the write was cut off, and may or may not have been made ({0})")]
pub struct CutOff(String);

/// Makes requests of one device.
#[derive(Clone)]
pub struct Client {
    /// The device.
    pub link: Arc<Link>,
    agent: Agent,
}

impl Client {
    /// A client that never uses a proxy, which would learn the pass.
    pub fn new(link: Arc<Link>) -> Self {
        let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
        // A host that refuses a payload unread breaks the connection of whoever sends it unasked, and that hides the answer.
        let config = config.timeout_await_100(None);
        let config =
            config.max_idle_connections_per_host(10).input_buffer_size(BUFFER_BYTES).output_buffer_size(BUFFER_BYTES);
        Self { link, agent: config.build().new_agent() }
    }

    /// Makes a request that is safe to repeat.
    pub fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.retry(|address| parse(self.send(address, &request, ())?))
    }

    /// Opens the answer to a request that is safe to repeat.
    pub fn open(&self, request: Request) -> Result<impl Read + use<>> {
        self.retry(|address| self.send(address, &request, ())).map(|answer| answer.into_body().into_reader())
    }

    /// Makes a request that must happen at most once.
    pub fn write<T: DeserializeOwned>(&self, request: Request, body: impl AsSendBody) -> Result<T> {
        self.once(|address| parse(self.send(address, &request, body)?))
    }

    /// [`Client::write`], with no body either way.
    pub fn remove(&self, request: Request) -> Result<()> {
        self.once(|address| self.send(address, &request, ()).map(drop))
    }

    fn once<T>(&self, attempt: impl FnOnce(&Address) -> Result<T, Failure>) -> Result<T> {
        let (address, _writing) = self.link.address_for_write()?;
        attempt(&address).map_err(|failure| match failure {
            Failure::Final(error) => error,
            Failure::Lost(why) => CutOff(why).into(),
        })
    }

    /// [`Client::write`], with a JSON body.
    pub fn write_json<T: DeserializeOwned>(&self, request: Request, body: &impl Serialize) -> Result<T> {
        self.write(request.header("content-type", "application/json"), serde_json::to_vec(body)?)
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
        let (mut failures, mut last_host) = (0, None);
        loop {
            let address = self.link.address()?;
            failures = if last_host.replace(address.socket) == Some(address.socket) { failures + 1 } else { 0 };
            match attempt(&address) {
                Ok(answer) => return Ok(answer),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Lost(why)) if failures == RETRIES => {
                    bail!("no answer from the device at {}: {why}", address.socket)
                }
                Err(Failure::Lost(_)) => thread::sleep(RETRY_PAUSE),
            }
        }
    }

    fn send(&self, address: &Address, request: &Request, body: impl AsSendBody) -> Result<Response<Body>, Failure> {
        let mut head = http::Request::builder()
            .method(&request.method)
            .uri(format!("http://{}{}", address.socket, request.target))
            .header("authorization", format!("Bearer {}", address.pass));
        if self.link.is_offline && request.method == Method::GET {
            head = head.header(OFFLINE_HEADER, "1");
        }
        for (name, value) in &request.headers {
            head = head.header(*name, value);
        }
        let request = head.body(body).map_err(|error| Failure::Final(error.into()))?;
        let response = self.agent.run(request).map_err(lost)?;
        if response.status().is_success() {
            return Ok(response);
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
