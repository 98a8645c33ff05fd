//! Frames on a byte stream: a length (`u32`, little-endian), then that many bytes.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use instep_wire::Frame;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::LinkError;

/// An announced length reserves no more than this: beyond it, memory follows the bytes that really arrive.
const RESERVE_BYTES_MAX: usize = 256 << 10;

/// Reads one frame into an allocation of its own, so that keeping a frame keeps nothing else alive.
pub(crate) async fn read(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<Bytes, LinkError> {
    read_rationed(stream, limit, |_| std::future::ready(())).await.map(|(frame, ())| frame)
}

/// [`read`], which waits for `room` once it knows the frame's length, and gives that back with the frame.
pub(crate) async fn read_rationed<R: Future>(
    stream: &mut (impl AsyncRead + Unpin),
    limit: usize,
    room: impl FnOnce(usize) -> R,
) -> Result<(Bytes, R::Output), LinkError> {
    let bytes = stream.read_u32_le().await? as usize;
    if bytes > limit {
        return Err(LinkError::FrameTooLarge { bytes, limit });
    }
    let (room, mut frame) = (room(bytes).await, Vec::new());
    while frame.len() < bytes {
        let missing = bytes - frame.len();
        if frame.len() == frame.capacity() {
            frame.reserve_exact(missing.min(RESERVE_BYTES_MAX.max(frame.len())));
        }
        if stream.read_buf(&mut (&mut frame).limit(missing)).await? == 0 {
            return Err(LinkError::ClosedByPeer);
        }
    }
    Ok((frame.into(), room))
}

/// Writes `frames` as one gathered write, so that small ones share a TLS record and a system call, and flushes.
pub(crate) async fn write(stream: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> Result<(), LinkError> {
    let lengths = frames.iter().map(length_prefix).collect::<Result<Vec<_>, _>>()?;
    let parts = lengths.iter().zip(frames).flat_map(|(length, frame)| [&length[..]].into_iter().chain(frame.parts()));
    let mut slices: Vec<_> = parts.filter(|part| !part.is_empty()).map(IoSlice::new).collect();
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        match stream.write_vectored(unwritten).await? {
            0 => return Err(io::Error::from(io::ErrorKind::WriteZero).into()),
            written => IoSlice::advance_slices(&mut unwritten, written),
        }
    }
    Ok(stream.flush().await?)
}

fn length_prefix(frame: &Frame) -> Result<[u8; 4], LinkError> {
    let too_large = |_| LinkError::FrameTooLarge { bytes: frame.len(), limit: u32::MAX as usize };
    Ok(u32::try_from(frame.len()).map_err(too_large)?.to_le_bytes())
}
