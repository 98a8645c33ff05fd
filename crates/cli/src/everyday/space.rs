//! Finds the device and the space that a command means, and wraps the requests that several commands make.

use std::{
    panic::resume_unwind,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Result;
use clap::Args;
use instep_api::{
    Code,
    bodies::{Changes, Conflicted, Contents, DeviceInfo, Entries, Refusals, Resolved, Status, Types, UnsavedChanges},
};
use instep_device::{ChangeId, SpaceId, TreeId};
use instep_net::Stopwatch;
use serde::de::DeserializeOwned;
use ureq::http::Method;

use super::Action;
use crate::{
    exit::{code_of, failure},
    link::{Client, Link, Request, wait_saying},
    output::{note, plain},
    signals::Meaning,
};

/// How long a command waits for the last write of an import.
const IMPORT_PATIENCE: Duration = Duration::from_secs(30);
/// A name that is a short run of hex digits, such as `db`, is not taken for the start of an id.
pub const SHORTEST_SPACE_PREFIX: usize = 4;
/// A device cannot tell which names exist. With this many digits, one matches an id by chance once in four billion.
const SHORTEST_UNLIKELY_NAME: usize = 8;

/// The options that say what a command works on.
#[derive(Args)]
#[command(next_help_heading = "Where")]
pub struct Target {
    /// The device's folder
    #[arg(long, short, env = "INSTEP_DEVICE", value_name = "DIR")]
    device: PathBuf,
    /// The space's name, id or id prefix [default: the one that the device has joined]
    #[arg(long, short, env = "INSTEP_SPACE")]
    space: Option<String>,
}

impl Target {
    /// Does `work` on the space, and then closes the device if this process had it open.
    pub fn with<A: Action>(&self, watches: bool, work: impl FnOnce(&Space) -> Result<()>) -> Result<()> {
        self.with_device::<A>(watches, |client| work(&self.find(client, A::JOINS)?))
    }

    /// The same for work on all of its spaces.
    pub fn with_device<A: Action>(&self, watches: bool, work: impl FnOnce(&Client) -> Result<()>) -> Result<()> {
        let signal = if watches { Meaning::Stop } else { A::SIGNAL };
        with_device(&self.device, signal, A::OFFLINE && !watches, work)
    }

    fn find(&self, client: &Client, may_join: bool) -> Result<Space> {
        let DeviceInfo { spaces, .. } = client.call(Request::new(Method::GET, "device"))?;
        let space = |id| Space { client: client.clone(), id, joined: spaces.contains(&id), given: self.space.clone() };
        let several = |among: &[SpaceId]| {
            let names = among.iter().map(|&id| match space(id).status().ok().and_then(|status| status.name) {
                Some(name) => format!("\n  {}", plain(&name)),
                None => format!("\n  {id} (never reached; if mistyped, `instep leave` in it forgets it)"),
            });
            let names: String = names.collect();
            failure(Code::Invalid, format!("say which space with --space or INSTEP_SPACE:{names}"))
        };
        let Some(given) = self.space.as_deref().filter(|given| !given.is_empty()) else {
            return match spaces[..] {
                [only] => Ok(space(only)),
                [] => Err(failure(
                    Code::Invalid,
                    "the device has no space yet; `instep select --all --space NAME` joins one",
                )),
                _ => match spaces.iter().copied().filter(|&id| !space(id).is_set_aside()).collect::<Vec<_>>()[..] {
                    [only] => Ok(space(only)),
                    [] => Err(several(&spaces)),
                    ref in_use => Err(several(in_use)),
                },
            };
        };
        if let Ok(id) = given.parse() {
            return Ok(space(id));
        }
        let named: Resolved = client.call(Request::new(Method::GET, "space-id").query("name", given))?;
        let named = space(named.id.parse()?);
        let prefixed: Vec<_> = spaces.iter().copied().filter(|id| id.to_string().starts_with(given)).collect();
        match prefixed[..] {
            _ if named.joined || given.len() < SHORTEST_SPACE_PREFIX => Ok(named),
            [] => Ok(named),
            [only] if may_join && given.len() < SHORTEST_UNLIKELY_NAME => Err(failure(
                Code::Invalid,
                format!(
                    "{given} is how the id of a joined space starts, and may be the name of another; give an id:\n  \
                     {only} (joined)\n  {} (named {given})",
                    named.id
                ),
            )),
            [only] => Ok(space(only)),
            _ => Err(several(&prefixed)),
        }
    }
}

/// Does `work` on the device in `dir`, and then closes it if this process had it open.
pub fn with_device(
    dir: &Path,
    signal: Meaning,
    is_offline: bool,
    work: impl FnOnce(&Client) -> Result<()>,
) -> Result<()> {
    let link = Link::new(dir, signal, is_offline)?;
    let outcome = work(&Client::new(link.clone()));
    outcome.and(link.close())
}

/// One space on one device.
#[derive(Clone)]
pub struct Space {
    /// Makes the requests.
    pub client: Client,
    /// Whether the device had joined the space when the command began.
    pub joined: bool,
    /// Its id.
    pub id: SpaceId,
    given: Option<String>,
}

impl Space {
    /// Fails unless the device has joined the space.
    pub fn ensure_joined(&self) -> Result<()> {
        let name = self.given.as_deref().unwrap_or_default();
        let message = format!("the device has not joined the space {name}; `instep select --all --space {name}` does");
        if self.joined { Ok(()) } else { Err(failure(Code::NotFound, message)) }
    }

    /// Whether the device has never reached the space, selects nothing in it, and has written nothing there.
    fn is_set_aside(&self) -> bool {
        self.status().is_ok_and(|status| {
            status.name.is_none()
                && status.unsaved == 0
                && status.on_demand.is_empty()
                && matches!(&status.types, Types::Only(types) if types.is_empty())
        })
    }

    /// A request for a route of the space. `rest` is empty, or starts with a slash.
    pub fn request(&self, method: Method, rest: &str) -> Request {
        Request::new(method, &format!("spaces/{}{rest}", self.id))
    }

    /// A `GET` request for a route of the space.
    pub fn get(&self, rest: &str) -> Request {
        self.request(Method::GET, rest)
    }

    /// A request for a change's payload.
    pub fn payload(&self, object: TreeId, change: ChangeId) -> Request {
        self.get(&format!("/objects/{object}/changes/{change}"))
    }

    /// The digest, the counts and the progress.
    pub fn status(&self) -> Result<Status> {
        self.client.call(self.get(""))
    }

    /// [`Space::status`], once the device has ended the writes that imports have sent it. `None` if that takes so long
    /// that its disk probably hangs.
    pub fn status_after_imports(&self) -> Result<Option<Status>> {
        let began = Stopwatch::start();
        wait_saying("waiting for the device to store a write of an import", || {
            match self.client.call(self.get("").header(instep_api::IMPORT_HEADER, 1)) {
                Err(error) if code_of(&error) == Some(Code::TimedOut) => {
                    Ok((began.elapsed() >= IMPORT_PATIENCE).then_some(None))
                }
                status => Ok(Some(Some(status?))),
            }
        })
    }

    /// The object whose id is, or starts with, `text`.
    pub fn object(&self, text: &str) -> Result<TreeId> {
        if let Ok(id) = text.parse() {
            return Ok(id);
        }
        let resolved: Resolved = self.client.call(self.get("/object-id").query("prefix", text.to_lowercase()))?;
        Ok(resolved.id.parse()?)
    }

    /// Shows `each` every page of a list, while the next is being fetched.
    pub fn each_page<P: Page>(&self, first: Request, mut each: impl FnMut(P) -> Result<()>) -> Result<()> {
        let mut page: P = self.client.call(first.clone())?;
        while let Some(after) = page.next() {
            page = thread::scope(|scope| {
                let next = scope.spawn(|| self.client.call(first.clone().query("after", after)));
                each(page).and(next.join().unwrap_or_else(|panic| resume_unwind(panic)))
            })?;
        }
        each(page)
    }

    /// Says what it takes for this command's writes to reach the cluster, if nothing is running that sends them.
    pub fn note_if_queued(&self) {
        if !self.client.link.is_run() {
            note("stored on this device; `instep sync` sends it to the cluster");
        }
    }
}

/// Part of one of the API's lists.
pub trait Page: DeserializeOwned + Send {
    /// What to pass as `after` for the rest.
    fn next(&self) -> Option<String>;
}

macro_rules! pages {
    ($($page:ty),*) => {$(
        impl Page for $page {
            fn next(&self) -> Option<String> {
                self.next.as_ref().map(ToString::to_string)
            }
        }
    )*};
}

pages!(Changes, Conflicted, Contents, Entries, Refusals, UnsavedChanges);

/// Parses a `--timeout`: seconds, or a number with a unit.
pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds
        .or_else(|| humantime::parse_duration(text).ok())
        .ok_or_else(|| "expected a time such as 30, 500ms or 2m".into())
}
