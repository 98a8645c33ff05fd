//! A device's end of a link, for a driver that moves the bytes itself: the handshake, the hellos, and frames with their lengths.

use std::{
    io::{self, Read, Write},
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

use bytes::{Buf, Bytes, BytesMut};
use instep_model::DeviceId;
use instep_wire::{
    Hello, Protocol,
    limits::{FRAME_BYTES, HELLO_BYTES},
};
use rustls::{ClientConfig, ClientConnection};

use crate::{
    peer_of,
    versions::{self, Mismatch},
};

/// What has come of some bytes from the node, in this order.
#[derive(Debug)]
pub enum Arrival {
    /// It holds the key that was expected, and frames can be sent.
    Connected,
    /// It has said what it can do.
    Hello(Hello),
    /// One message.
    Frame(Bytes),
}

/// Why a tunnel is of no more use.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    /// The other end holds this key, and not the one that was expected.
    #[error("it holds another key, {0}")]
    OtherKey(DeviceId),
    /// One end is too old for the other.
    #[error(transparent)]
    Version(#[from] Mismatch),
    /// The other end does not keep to the protocol, or has closed it.
    #[error(transparent)]
    Protocol(#[from] io::Error),
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Handshake,
    Hello,
    Frames,
}

/// One call to a node.
pub struct Tunnel {
    tls: ClientConnection,
    peer: DeviceId,
    stage: Stage,
    /// The start of a frame.
    unframed: BytesMut,
}

impl Tunnel {
    /// Begins a call to the holder of the key `peer`, with the settings of [`for_calling`](crate::for_calling).
    pub fn new(config: Arc<ClientConfig>, peer: DeviceId) -> io::Result<Self> {
        let unnamed = IpAddr::from(Ipv4Addr::UNSPECIFIED).into();
        let mut tls = ClientConnection::new(config, unnamed).map_err(io::Error::other)?;
        tls.set_buffer_limit(None);
        Ok(Self { tls, peer, stage: Stage::Handshake, unframed: BytesMut::new() })
    }

    /// The bytes to send. Ask at the start, and after each other call.
    pub fn take_output(&mut self) -> Vec<u8> {
        let mut output = Vec::new();
        while self.tls.wants_write() && self.tls.write_tls(&mut output).is_ok() {}
        output
    }

    /// Queues a frame. It fails before [`Arrival::Connected`].
    pub fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        if self.stage == Stage::Handshake {
            return Err(io::ErrorKind::NotConnected.into());
        }
        let len = u32::try_from(frame.len()).map_err(io::Error::other)?;
        self.tls.writer().write_all(&[&len.to_le_bytes(), frame].concat())
    }

    /// Takes in bytes from the node.
    pub fn receive(&mut self, mut bytes: &[u8], mut arrive: impl FnMut(Arrival)) -> Result<(), Broken> {
        while !bytes.is_empty() {
            if self.tls.read_tls(&mut bytes)? == 0 {
                return Err(io::Error::other("closed by the other end").into());
            }
            let state = self.tls.process_new_packets().map_err(|error| match Mismatch::behind(&error) {
                Some(mismatch) => Broken::Version(mismatch),
                None => io::Error::other(error).into(),
            })?;
            let start = self.unframed.len();
            self.unframed.resize(start + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.unframed[start..])?;
            if self.stage == Stage::Handshake && !self.tls.is_handshaking() {
                self.greet()?;
                arrive(Arrival::Connected);
            }
            while let Some(frame) = self.next_frame()? {
                arrive(match std::mem::replace(&mut self.stage, Stage::Frames) {
                    Stage::Frames => Arrival::Frame(frame),
                    Stage::Handshake | Stage::Hello => {
                        let hello = versions::read_hello(&frame)?;
                        Arrival::Hello(hello.ok_or_else(|| io::Error::other("the other end began with no hello"))?)
                    }
                });
            }
        }
        Ok(())
    }

    fn greet(&mut self) -> Result<(), Broken> {
        match peer_of(&self.tls).filter(|_| self.tls.alpn_protocol().is_some()) {
            Some(found) if found == self.peer => self.stage = Stage::Hello,
            Some(found) => return Err(Broken::OtherKey(found)),
            None => return Err(io::Error::other("the other end is no instep node").into()),
        }
        Ok(self.send(&instep_wire::encode(&Hello::of(Protocol::Device)))?)
    }

    /// It has an allocation of its own, so that keeping it keeps nothing else alive.
    fn next_frame(&mut self) -> io::Result<Option<Bytes>> {
        let limit = match self.stage {
            Stage::Handshake => return Ok(None),
            Stage::Hello => HELLO_BYTES,
            Stage::Frames => FRAME_BYTES,
        };
        let Some((prefix, rest)) = self.unframed.split_first_chunk() else { return Ok(None) };
        let len = u32::from_le_bytes(*prefix) as usize;
        if len > limit {
            return Err(io::Error::other(format!("a frame of {len} bytes is over the limit of {limit}")));
        }
        let frame = rest.get(..len).map(Bytes::copy_from_slice);
        if frame.is_some() {
            self.unframed.advance(size_of::<u32>() + len);
        }
        Ok(frame)
    }
}

#[cfg(test)]
mod tests {
    use instep_model::SecretKey;
    use rustls::ServerConnection;

    use super::*;
    use crate::{for_answering, for_calling};

    /// Calls a node that sends these frames, which reach the device a few bytes at a time.
    fn call(expected: u8, frames: &[&[u8]]) -> (Vec<Arrival>, Result<(), Broken>) {
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let mut tunnel = Tunnel::new(for_calling(&key(1), Protocol::Device).into(), key(expected).id()).unwrap();
        assert!(tunnel.send(b"too early").is_err());
        let mut node = ServerConnection::new(for_answering(&key(2)).into()).unwrap();
        node.set_buffer_limit(None);
        for frame in frames {
            node.writer().write_all(&[&(frame.len() as u32).to_le_bytes(), *frame].concat()).unwrap();
        }
        let mut arrivals = Vec::new();
        let mut exchange = || {
            let (output, mut answer) = (tunnel.take_output(), Vec::new());
            node.read_tls(&mut &output[..])?;
            node.process_new_packets().unwrap();
            while node.wants_write() {
                node.write_tls(&mut answer)?;
            }
            answer.chunks(7).try_for_each(|bytes| tunnel.receive(bytes, |arrival| arrivals.push(arrival)))
        };
        let outcome = exchange().and_then(|()| exchange());
        (arrivals, outcome)
    }

    #[test]
    fn frames_pass_only_after_the_right_key_and_a_hello() {
        let (hello, long) = (instep_wire::encode(&Hello::of(Protocol::Device)), vec![9; 40_000]);
        let (arrivals, outcome) = call(2, &[&hello, &long, b""]);
        outcome.unwrap();
        use Arrival::{Connected, Frame};
        assert!(
            matches!(&arrivals[..], [Connected, Arrival::Hello(_), Frame(a), Frame(b)] if *a == long && b.is_empty())
        );

        assert!(matches!(call(3, &[&hello]), (arrivals, Err(Broken::OtherKey(_))) if arrivals.is_empty()));
        for first in [&b""[..], &long] {
            assert!(matches!(call(2, &[first]), (arrivals, Err(Broken::Protocol(_))) if arrivals.len() == 1));
        }
    }
}
