//! Moves bodies between connections and the blocking library, a piece at a time.

use std::{
    io::{self, Read},
    sync::{Arc, Mutex, PoisonError},
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::Request,
    http::header::EXPECT,
    middleware::Next,
    response::Response,
};
use bytes::{Buf, Bytes};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use instep_model::limits::PAYLOAD_BYTES;
use serde::de::DeserializeOwned;
use tokio::{runtime::Handle, time::timeout};

use crate::{ApiError, Code, error::Result, limits, server::blocking, text::as_utf8};

/// How much of a payload is read at once.
pub const PIECE_BYTES: u64 = 512 << 10;

/// A request's body, for a thread that may block.
pub struct Upload {
    pieces: BodyDataStream,
    piece: Bytes,
    runtime: Handle,
    limit: u64,
    received: u64,
    /// Why the body could not be read. The library sees only that its reader failed.
    pub failure: Option<ApiError>,
}

impl Upload {
    /// Accepts a body of up to `limit` bytes. One that is declared larger is refused before any of it is read.
    pub fn new(body: Body, declared: Option<u64>, limit: u64) -> Result<Self> {
        if declared.is_some_and(|declared| declared > limit) {
            return Err(too_large(limit));
        }
        let (pieces, runtime) = (body.into_data_stream(), Handle::current());
        Ok(Self { pieces, piece: Bytes::new(), runtime, limit, received: 0, failure: None })
    }

    /// Reads the whole body as JSON, whatever its content type.
    pub fn json<T: DeserializeOwned>(mut self) -> Result<T> {
        let mut text = Vec::new();
        while let Some(piece) = self.next_piece()? {
            text.extend_from_slice(&piece);
        }
        let text =
            io::read_to_string(as_utf8(&text[..])).map_err(|_| Code::Invalid.because("the body is not UTF-8"))?;
        crate::from_json(&text).map_err(|error| Code::Invalid.because(format!("the body is wrong: {error}")))
    }

    fn next_piece(&mut self) -> Result<Option<Bytes>> {
        let piece = self.runtime.block_on(async { timeout(limits::BODY_PAUSE, self.pieces.try_next()).await });
        let piece = piece
            .map_err(|_| Code::Invalid.because("the body stopped arriving"))?
            .map_err(|error| Code::Invalid.because(format!("the body was cut short: {error}")))?;
        self.received += piece.as_ref().map_or(0, |piece| piece.len() as u64);
        if self.received > self.limit { Err(too_large(self.limit)) } else { Ok(piece) }
    }
}

fn too_large(limit: u64) -> ApiError {
    Code::TooLarge.because(format!("the body is over the limit of {limit} bytes"))
}

impl Read for Upload {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() {
            match self.next_piece() {
                Ok(Some(piece)) => self.piece = piece,
                Ok(None) => return Ok(0),
                Err(failure) => return Err(io::Error::other(self.failure.insert(failure).message.clone())),
            }
        }
        let count = self.piece.len().min(buffer.len());
        self.piece.copy_to_slice(&mut buffer[..count]);
        Ok(count)
    }
}

/// Reads the next piece of the `left` bytes that `source` has yet to give.
pub fn read_piece(source: &mut impl Read, left: u64) -> Result<Vec<u8>> {
    let mut piece = vec![0; left.min(PIECE_BYTES) as usize];
    source.read_exact(&mut piece)?;
    Ok(piece)
}

/// An answer's body of `length` bytes. The first piece is read at once, so that most failures still get a status.
/// A later failure breaks the connection. No thread waits for a slow client.
pub fn download(mut source: impl Read + Send + 'static, length: u64) -> Result<Body> {
    let first = read_piece(&mut source, length)?;
    let left = length - first.len() as u64;
    if left == 0 {
        return Ok(first.into());
    }
    let rest = stream::try_unfold((source, left), |(mut source, left)| async move {
        if left == 0 {
            return Ok(None);
        }
        let read = move || {
            let piece = read_piece(&mut source, left)?;
            let left = left - piece.len() as u64;
            Ok(Some((piece, (source, left))))
        };
        blocking(read).await
    });
    Ok(Body::from_stream(stream::iter([Ok(first)]).chain(rest)))
}

/// Reads what a request still has to send once it has its answer. Otherwise the connection breaks: in place of the
/// answer for a client that reads none until it has sent all, and under the next request for one that keeps it open.
/// The answer leaves meanwhile, so a client that does read it can stop sending.
pub async fn drain_unread_body(request: Request, next: Next) -> Response {
    if request.body().is_end_stream() {
        return next.run(request).await;
    }
    let (parts, body) = request.into_parts();
    // With `Expect`, the client sends nothing until the first read has told it to.
    let is_coming = !parts.headers.contains_key(EXPECT);
    let shared = Arc::new(Mutex::new((body.into_data_stream().fuse(), is_coming)));
    let share = || {
        let shared = shared.clone();
        stream::poll_fn(move |context| {
            let (pieces, is_coming) = &mut *shared.lock().unwrap_or_else(PoisonError::into_inner);
            *is_coming = true;
            pieces.poll_next_unpin(context)
        })
    };
    let response = next.run(Request::from_parts(parts, Body::from_stream(share()))).await;
    let (pieces, is_coming) = &*shared.lock().unwrap_or_else(PoisonError::into_inner);
    if *is_coming && !pieces.is_done() {
        tokio::spawn(drain(share()));
    }
    response
}

/// Reads on for as long as the largest body could.
async fn drain<E>(mut pieces: impl Stream<Item = std::result::Result<Bytes, E>> + Unpin) {
    let mut bytes = 0;
    while bytes <= PAYLOAD_BYTES
        && let Ok(Some(Ok(piece))) = timeout(limits::BODY_PAUSE, pieces.next()).await
    {
        bytes += piece.len() as u64;
    }
}
