//! Shaped, cuttable links: a rate and a delay each way, a bounded queue, and silence while cut.
//!
//! A connection is a real TCP socket with an in-memory pipe in front. Bytes are charged to the link in its own time,
//! not the timer's, so a late wake-up delays what is queued without lowering the rate.

mod alarm;
mod ends;
mod gate;
mod lane;
mod trace;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use instep_net::{Dialer, Dialing, Stream};
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use self::alarm::Alarm;
use self::ends::{Inlet, OnEnd, Outlet, receive_buffer};
pub use self::gate::{Gate, passable};
pub use self::lane::Radio;
use self::lane::{Lanes, Way};
pub use self::trace::{Tap, Trace, Tracer, Visit};
use crate::site::{BOX_ADDRESS, Site};

/// How much link time is moved in one piece.
const PIECE: Duration = Duration::from_millis(10);
/// The same for a link in a crowd, whose state has left the processor's cache by the time of its next piece.
const COARSE_PIECE: Duration = Duration::from_millis(40);
/// How far the link may be booked ahead: enough to keep it busy over a late wake-up.
const BOOK_AHEAD: Duration = Duration::from_millis(20);
/// The queue in front of the link, as a router or a modem would have.
const QUEUE: Duration = Duration::from_millis(50);
const LEAST_PIECE_BYTES: usize = 1_460;
const MOST_PIECE_BYTES: usize = 64 << 10;
/// The largest piece at a site. Real and light devices share a radio piece by piece, so theirs must be alike.
const SITE_PIECE_BYTES: usize = 16 << 10;
/// What a device at a site can write ahead of its link. Its queue has to form in the socket, as on a real tablet.
const SITE_WRITE_BYTES: usize = 4 << 10;
/// How long a piece may wait for the runner on its way to a site's socket without lowering the rate.
const SITE_SLACK: Duration = Duration::from_millis(4);
const LEAST_QUEUE_BYTES: usize = 16 << 10;
/// Below two loopback segments TCP stalls.
const LEAST_SOCKET_BYTES: usize = 96 << 10;
const MOST_QUEUE_BYTES: usize = 1 << 20;
/// The receive window of a link with no rate of its own: Linux's largest by default.
const MOST_WINDOW_BYTES: usize = 6 << 20;

/// A link's delay and rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    /// Half the round trip.
    pub one_way: Duration,
    /// The rate each way, if it is limited.
    pub bytes_per_s: Option<f64>,
}

impl Shape {
    /// The shape with this round trip and rate, as workloads give them.
    pub fn of(rtt_ms: f64, mbit_s: Option<f64>) -> Self {
        Self {
            one_way: Duration::from_secs_f64(rtt_ms / 2_000.0),
            bytes_per_s: mbit_s.map(|mbit_s| mbit_s * 125_000.0),
        }
    }

    /// This link and `next` in a row.
    pub fn then(self, next: Self) -> Self {
        let bytes_per_s = self.bytes_per_s.into_iter().chain(next.bytes_per_s).reduce(f64::min);
        Self { one_way: self.one_way + next.one_way, bytes_per_s }
    }

    /// Whether it has a delay or a rate.
    pub fn is_shaped(&self) -> bool {
        self.bytes_per_s.is_some() || !self.one_way.is_zero()
    }

    fn bytes_in(&self, time: Duration, least: usize, most: usize) -> usize {
        self.bytes_per_s.map_or(most, |rate| ((rate * time.as_secs_f64()) as usize).clamp(least, most))
    }

    /// The bytes that may wait in front of the link.
    fn queue_bytes(&self) -> usize {
        self.bytes_in(QUEUE, LEAST_QUEUE_BYTES, MOST_QUEUE_BYTES)
    }
}

/// One device's link, shared by all its connections.
pub struct Link {
    shape: Shape,
    shaping: AtomicBool,
    exact: bool,
    /// The link time in a piece, and the most bytes.
    piece: (Duration, usize),
    lanes: Lanes,
    /// The bytes delivered, by [`Way`]. They go on counting on the device's next link.
    delivered: Arc<[AtomicU64; 2]>,
    access: Option<Access>,
}

/// How a link leads into a site.
pub struct Access {
    /// The site, in which the link's sockets are made.
    pub site: Arc<Site>,
    /// The radio that it shares, if that has a rate.
    pub radio: Option<Arc<Radio>>,
}

/// Who hears what becomes of one connection.
#[derive(Default)]
pub struct Watchers {
    /// Told if the device reads the end of the stream.
    pub on_end: Option<OnEnd>,
    /// Told of all that arrives.
    pub tap: Option<Tap>,
}

impl Link {
    /// A link with no limit on its rate until [`Link::start_shaping`]. It has its delay from the start, since a device
    /// sizes its windows by the quickest answer that a connection has given.
    pub fn new(shape: Shape) -> Self {
        Self {
            shape,
            shaping: AtomicBool::new(false),
            exact: false,
            piece: (PIECE, MOST_PIECE_BYTES),
            lanes: Lanes::new(),
            delivered: Arc::default(),
            access: None,
        }
    }

    /// [`Link::new`], for a device whose waits are samples: arrivals are not put off to a whole millisecond.
    pub fn exact(shape: Shape) -> Self {
        Self { exact: true, ..Self::new(shape) }
    }

    /// [`Link::new`], for a device that only makes load. A piece arrives when its last byte would, so a transfer ends
    /// no later for the larger pieces.
    pub fn coarse(shape: Shape) -> Self {
        Self { piece: (COARSE_PIECE, 2 * MOST_PIECE_BYTES), ..Self::new(shape) }
    }

    /// The link that the same device has at another place.
    pub fn elsewhere(&self, shape: Shape, access: Option<Access>) -> Self {
        let shaping = self.shaping.load(Relaxed).into();
        Self { shape, shaping, lanes: Lanes::new(), delivered: self.delivered.clone(), access, ..*self }
    }

    /// Its delay and rate.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// Applies the rate from now on, to open connections too.
    pub fn start_shaping(&self) {
        self.shaping.store(true, Relaxed);
    }

    /// The bytes delivered so far, both ways.
    pub fn bytes(&self) -> u64 {
        self.received_bytes() + self.delivered[Way::Up as usize].load(Relaxed)
    }

    /// Those of them that went to the device.
    pub fn received_bytes(&self) -> u64 {
        self.delivered[Way::Down as usize].load(Relaxed)
    }

    /// Opens a TCP connection over the link and through `gates`, which takes a round trip.
    pub async fn connect(
        self: &Arc<Self>,
        address: &str,
        gates: Vec<Arc<Gate>>,
        watchers: Option<Watchers>,
    ) -> io::Result<Stream> {
        let gates: Arc<[_]> = gates.into();
        passable(&gates).await;
        sleep(self.present_shape().one_way * 2).await;
        passable(&gates).await;
        let socket = match &self.access {
            Some(access) => access.site.connect(address, &gates).await?,
            None => TcpStream::connect(address).await?,
        };
        instep_net::tune(&socket)?;
        // The socket's buffer is the queue in front of the link. Behind an uplink, it is also TCP's window for that,
        // and the kernel sizes it. A box's connections share a radio's queue, so each has little.
        if self.access.is_none() && self.shape.bytes_per_s.is_some() {
            SockRef::from(&socket).set_recv_buffer_size(self.shape.queue_bytes().max(LEAST_SOCKET_BYTES))?;
        } else if socket.peer_addr()?.ip() == BOX_ADDRESS && self.with_radio().bytes_per_s.is_some() {
            SockRef::from(&socket).set_recv_buffer_size(LEAST_SOCKET_BYTES)?;
        }
        Ok(self.attach(socket.into_split(), gates, watchers.unwrap_or_default()))
    }

    /// Starts to carry a connection to `far`, and returns the device's end of it.
    fn attach(self: &Arc<Self>, far: (impl Inlet, impl Outlet), gates: Arc<[Arc<Gate>]>, watchers: Watchers) -> Stream {
        let queue_bytes = self.with_radio().queue_bytes();
        let (sending, from_device) =
            tokio::io::duplex(if self.access.is_some() { SITE_WRITE_BYTES } else { queue_bytes });
        let (to_device, mut arrivals) = receive_buffer(queue_bytes);
        arrivals.on_end = watchers.on_end;
        self.carry_halves((from_device, to_device), far, gates, watchers.tap);
        Box::new(tokio::io::join(arrivals, sending))
    }

    /// Starts to carry one connection, until both directions have ended or the near end is gone.
    pub fn carry(self: &Arc<Self>, near: TcpStream, far: TcpStream, gates: Vec<Arc<Gate>>) {
        self.carry_halves(near.into_split(), far.into_split(), gates.into(), None);
    }

    /// Each direction is a task, so that a piece going one way does not poll the other.
    fn carry_halves(
        self: &Arc<Self>,
        (from_near, to_near): (impl Inlet, impl Outlet),
        (from_far, to_far): (impl Inlet, impl Outlet),
        gates: Arc<[Arc<Gate>]>,
        tap: Option<Tap>,
    ) {
        let (link, up_gates) = (self.clone(), gates.clone());
        // When the far end stops reading, what it has already sent must still arrive, and then its end.
        let up = tokio::spawn(async move { link.pipe(from_near, to_far, Way::Up, &up_gates, None).await });
        let link = self.clone();
        tokio::spawn(async move {
            if link.pipe(from_far, to_near, Way::Down, &gates, tap).await.is_err() {
                up.abort();
            }
        });
    }

    fn present_shape(&self) -> Shape {
        if self.shaping.load(Relaxed) { self.shape } else { Shape { bytes_per_s: None, ..self.shape } }
    }

    fn radio(&self) -> Option<&Radio> {
        self.access.as_ref()?.radio.as_deref()
    }

    /// Its delay and rate as far as the socket, if nobody else uses its radio.
    fn with_radio(&self) -> Shape {
        self.radio().map_or(self.shape, |radio| self.shape.then(radio.shape()))
    }

    /// The most bytes of one connection that are between the device and the socket.
    fn window_bytes(&self, way: Way) -> usize {
        match (&self.access, way) {
            (Some(access), Way::Up) => {
                let time = 2 * (self.shape.one_way + SITE_SLACK);
                self.with_radio().then(access.site.up()).bytes_in(time, 2 * SITE_WRITE_BYTES, MOST_WINDOW_BYTES)
            }
            _ => self.with_radio().bytes_in(4 * (self.shape.one_way + BOOK_AHEAD), 4 * self.piece.1, MOST_WINDOW_BYTES),
        }
    }

    fn piece_bytes(&self, way: Way) -> usize {
        match (&self.access, way) {
            (Some(_), Way::Up) => self.with_radio().bytes_in(PIECE, LEAST_PIECE_BYTES, SITE_WRITE_BYTES),
            (Some(_), Way::Down) => self.with_radio().bytes_in(PIECE, LEAST_PIECE_BYTES, SITE_PIECE_BYTES),
            (None, _) => self.present_shape().bytes_in(self.piece.0, LEAST_PIECE_BYTES, self.piece.1),
        }
    }

    /// Books a piece on the link and its radio, and says when it has left both.
    fn book(&self, way: Way, bytes: usize, queued: bool) -> Instant {
        let left = self.lanes.book(way, bytes, self.present_shape().bytes_per_s, queued);
        let radio = self.radio().filter(|_| self.shaping.load(Relaxed));
        radio.map_or(left, |radio| left.max(radio.book(way, bytes, queued)))
    }

    async fn pipe(
        &self,
        mut from: impl Inlet,
        mut to: impl Outlet,
        way: Way,
        gates: &[Arc<Gate>],
        tap: Option<Tap>,
    ) -> io::Result<()> {
        let window = Semaphore::new(self.window_bytes(way));
        // Bounded by `window`.
        let (send, mut in_flight) = mpsc::unbounded_channel::<(Instant, Bytes, _)>();
        let take = async {
            let send = send;
            let (mut buffer, mut queued) = (BytesMut::new(), false);
            loop {
                let piece_bytes = self.piece_bytes(way);
                if buffer.capacity() < piece_bytes / 2 {
                    buffer = BytesMut::with_capacity(piece_bytes);
                }
                let (mut piece, asked) = ((&mut buffer).limit(piece_bytes), Instant::now());
                // A reset travels like an end of stream.
                let read = from.read_buf(&mut piece).await.unwrap_or(0);
                passable(gates).await;
                let room = window.acquire_many(read as u32).await;
                // Any wait for data, a gate or the receiver means that the link was idle.
                queued &= asked.elapsed() < Duration::from_millis(1);
                let left = self.book(way, read, queued);
                if send.send((left + self.shape.one_way, buffer.split().freeze(), room)).is_err() || read == 0 {
                    return Ok(());
                }
                if left > Instant::now() + BOOK_AHEAD {
                    sleep_until(left - BOOK_AHEAD).await;
                    queued = true;
                }
            }
        };
        let give = async {
            let mut alarm = Alarm::new(self.exact);
            while let Some((arrival, piece, _room)) = in_flight.recv().await {
                alarm.wait_until(arrival).await?;
                passable(gates).await;
                let bytes = piece.len() as u64;
                to.deliver(piece).await?;
                self.delivered[way as usize].fetch_add(bytes, Relaxed);
                if let Some(tap) = &tap {
                    tap.arrived(bytes);
                    if let Some(access) = self.access.as_ref().filter(|_| tap.is_to_box()) {
                        access.site.bytes_from_box.fetch_add(bytes, Relaxed);
                    }
                }
            }
            tap.iter().for_each(Tap::hung_up);
            to.close().await
        };
        tokio::try_join!(take, give).map(drop)
    }
}

/// Dials over a link that is never cut.
pub struct Ungated(pub Arc<Link>);

impl Dialer for Ungated {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(self.0.connect(address, Vec::new(), None))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, duplex, split};
    use tokio::time::timeout;

    use super::*;

    const SHAPE: Shape = Shape { one_way: Duration::from_millis(30), bytes_per_s: Some(2_500_000.0) };

    fn shaped() -> Arc<Link> {
        let link = Arc::new(Link::new(SHAPE));
        link.start_shaping();
        link
    }

    fn connect(link: &Arc<Link>, gate: &Arc<Gate>) -> (Stream, Stream) {
        let (far, node) = duplex(SHAPE.queue_bytes());
        (link.attach(split(far), [gate.clone()].into(), Watchers::default()), Box::new(node))
    }

    async fn transfer(mut from: impl AsyncWrite + Unpin, mut to: impl AsyncRead + Unpin, bytes: usize) {
        let (sent, mut received) = (Vec::from_iter((0..bytes).map(|at| (at % 251) as u8)), vec![0; bytes]);
        tokio::try_join!(from.write_all(&sent), to.read_exact(&mut received)).unwrap();
        assert_eq!(sent, received);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_rate_and_directions_do_not() {
        let (link, gate) = (shaped(), Arc::default());
        let [a, b, c] = [(); 3].map(|()| connect(&link, &gate));
        let began = Instant::now();
        tokio::join!(transfer(a.1, a.0, 2_500_000), transfer(b.1, b.0, 2_500_000), transfer(c.0, c.1, 5_000_000));
        assert!((2_030..2_035).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
        assert_eq!(link.bytes(), 10_000_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_over_a_coarse_link_ends_at_the_same_time() {
        let link = Arc::new(Link::coarse(SHAPE));
        link.start_shaping();
        let ((device, node), began) = (connect(&link, &Arc::default()), Instant::now());
        transfer(node, device, 5_000_000).await;
        assert!((2_030..2_035).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn late_timers_do_not_lower_the_rate() {
        let ((device, near), (far, node)) = (duplex(8 << 20), duplex(8 << 20));
        shaped().carry_halves(split(near), split(far), Arc::default(), None);
        let began = Instant::now();
        let stalls = async {
            for _ in 0..10 {
                sleep(Duration::from_millis(100)).await;
                tokio::time::advance(Duration::from_millis(60)).await;
            }
        };
        tokio::join!(transfer(node, device, 5_000_000), stalls);
        assert!((2_030..2_035).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_cut_link_is_silent_even_about_a_close_and_then_delivers() {
        let gate = Arc::new(Gate::default());
        let (mut device, mut node) = connect(&shaped(), &gate);
        gate.cut();
        node.write_all(b"late").await.unwrap();
        drop(node);
        let mut received = Vec::new();
        assert!(timeout(Duration::from_secs(60), device.read_to_end(&mut received)).await.is_err());
        assert!(received.is_empty());
        gate.mend();
        device.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"late");
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_end_that_the_device_reads_is_told() {
        for device_leaves in [false, true] {
            let ((far, node), (tell, told)) = (duplex(64), tokio::sync::oneshot::channel());
            let watchers = Watchers { on_end: Some(Box::new(|| tell.send(()).unwrap())), tap: None };
            let device = shaped().attach(split(far), Arc::default(), watchers);
            drop(node);
            if let Some(mut device) = Some(device).filter(|_| !device_leaves) {
                assert_eq!(device.read(&mut [0]).await.unwrap(), 0);
            }
            assert_eq!(told.await.is_err(), device_leaves);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_is_held_back_when_nobody_reads() {
        let (_device, mut node) = connect(&shaped(), &Arc::default());
        assert!(timeout(Duration::from_secs(60), node.write_all(&vec![0; 1 << 20])).await.is_err());
    }
}
