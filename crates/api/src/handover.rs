//! What lets commands pass from one host of a device to the next, with no write lost, doubled or shown to a stranger.
//!
//! A command's write asks for `100 Continue`, and has a body. So until it has sent all of that, the command knows that
//! nothing was written, and can go to the next host. A host that stops takes no more such writes and ends those under
//! way. It does not wait for a command that has stopped sending, which may be suspended.

use std::{
    io,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderValue, header::CONTENT_LENGTH},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::Code;

/// The header of a write that a host finishes before it stops. It is also in the answer if the host has not begun it.
pub const WRITE_HEADER: &str = "instep-write";
/// That header's value for a write without a body. The one that it sends only confirms it.
pub const CONFIRMED_WRITE: &str = "confirmed";
/// The header of a request that only asks for the [`proof`], which is in the same header of the answer. It needs no token.
pub const PROOF_HEADER: &str = "instep-proof";

/// How long a host that is stopping waits for more of a body.
const LAST_PAUSE: Duration = Duration::from_secs(2);
const CONFIRMATION_BYTES: usize = 16;

/// What only the host with this `pass` can answer to a `challenge`.
pub fn proof(pass: &str, challenge: &[u8]) -> String {
    let key = blake3::derive_key("instep host proof 1", pass.as_bytes());
    blake3::keyed_hash(&key, challenge).to_string()
}

pub async fn prove(State(pass): State<Arc<str>>, request: Request, next: Next) -> Response {
    match request.headers().get(PROOF_HEADER) {
        Some(challenge) => [(PROOF_HEADER, proof(&pass, challenge.as_bytes()))].into_response(),
        None => next.run(request).await,
    }
}

/// The commands' writes that are under way.
#[derive(Clone, Default)]
pub struct Writes {
    /// The lock makes one step of the look at `ending` and the count.
    under_way: Arc<Mutex<TaskTracker>>,
    ending: CancellationToken,
}

impl Writes {
    /// Takes no more, and says whether all have ended.
    pub fn end(&self) -> bool {
        let under_way = self.under_way.lock().unwrap_or_else(PoisonError::into_inner);
        self.ending.cancel();
        under_way.is_empty()
    }

    fn begin(&self) -> Option<impl Send + use<>> {
        let under_way = self.under_way.lock().unwrap_or_else(PoisonError::into_inner);
        (!self.ending.is_cancelled()).then(|| under_way.token())
    }
}

pub async fn admit(State(writes): State<Writes>, request: Request, next: Next) -> Response {
    let Some(is_confirmed) = request.headers().get(WRITE_HEADER).map(|value| value == CONFIRMED_WRITE) else {
        return next.run(request).await;
    };
    let not_begun =
        || ([(WRITE_HEADER, "not begun")], Code::Unavailable.because("the host is stopping")).into_response();
    let Some(_under_way) = writes.begin() else { return not_begun() };
    let (mut head, body) = request.into_parts();
    let given_up = CancellationToken::new();
    let mut body = cut_if_paused(body, writes.ending, given_up.clone());
    if is_confirmed {
        if !axum::body::to_bytes(body, CONFIRMATION_BYTES).await.is_ok_and(|bytes| !bytes.is_empty()) {
            return not_begun();
        }
        head.headers.insert(CONTENT_LENGTH, HeaderValue::from(0));
        body = Body::empty();
    }
    let answer = next.run(Request::from_parts(head, body)).await;
    if given_up.is_cancelled() && !answer.status().is_success() { not_begun() } else { answer }
}

/// The same body, which fails if it pauses once writes are `ending`.
fn cut_if_paused(body: Body, ending: CancellationToken, given_up: CancellationToken) -> Body {
    Body::from_stream(stream::unfold(Some(body.into_data_stream()), move |pieces| {
        let (ending, given_up) = (ending.clone(), given_up.clone());
        async move {
            let mut pieces = pieces?;
            let last_pause = async {
                ending.cancelled().await;
                tokio::time::sleep(LAST_PAUSE).await;
            };
            tokio::select! {
                biased;
                piece = pieces.next() => Some((piece?.map_err(io::Error::other), Some(pieces))),
                () = last_pause => {
                    given_up.cancel();
                    Some((Err(io::ErrorKind::TimedOut.into()), None))
                }
            }
        }
    }))
}
