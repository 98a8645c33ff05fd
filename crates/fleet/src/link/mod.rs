//! Shaped, cuttable links: a rate and a delay each way, a bounded queue, and silence while cut.
//!
//! A connection is a real TCP socket with an in-memory pipe in front. Bytes are charged to the link in its own time,
//! not the timer's, so a late wake-up delays what is queued without lowering the rate.

mod alarm;
mod ends;
mod gate;
mod trace;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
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
pub use self::trace::{Tap, Trace, Tracer, Visit};

/// How much link time is moved in one piece.
const PIECE: Duration = Duration::from_millis(10);
/// The same for a link in a crowd, whose state has left the processor's cache by the time of its next piece.
const COARSE_PIECE: Duration = Duration::from_millis(40);
/// How far the link may be booked ahead: enough to keep it busy over a late wake-up.
const BOOK_AHEAD: Duration = Duration::from_millis(20);
/// The most link time that is made up after a late wake-up.
const MOST_MADE_UP: Duration = Duration::from_millis(200);
/// The queue in front of the link, as a router or a modem would have.
const QUEUE: Duration = Duration::from_millis(50);
const LEAST_PIECE_BYTES: usize = 1_460;
const MOST_PIECE_BYTES: usize = 64 << 10;
const LEAST_QUEUE_BYTES: usize = 16 << 10;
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
    fn bytes_in(&self, time: Duration, least: usize, most: usize) -> usize {
        self.bytes_per_s.map_or(most, |rate| ((rate * time.as_secs_f64()) as usize).clamp(least, most))
    }

    /// The bytes that may wait in front of the link.
    fn queue_bytes(&self) -> usize {
        self.bytes_in(QUEUE, LEAST_QUEUE_BYTES, MOST_QUEUE_BYTES)
    }
}

/// One device's link, shared by all its connections.
#[derive(Debug)]
pub struct Link {
    shape: Shape,
    shaping: AtomicBool,
    exact: bool,
    /// The link time in a piece, and the most bytes.
    piece: (Duration, usize),
    down: Lane,
    up: Lane,
}

/// Who hears what becomes of one connection.
#[derive(Default)]
pub struct Watchers {
    /// Told if the device reads the end of the stream.
    pub on_end: Option<OnEnd>,
    /// Told of all that arrives.
    pub tap: Option<Tap>,
}

/// One direction of a link.
#[derive(Debug)]
struct Lane {
    booked_until: Mutex<Instant>,
    delivered: AtomicU64,
}

impl Lane {
    fn new() -> Self {
        Self { booked_until: Mutex::new(Instant::now()), delivered: AtomicU64::new(0) }
    }

    /// Books `bytes`, and says when the last of them has left. If they were `queued`, they follow straight on the bytes
    /// before them, even if the timer was late to fetch them.
    fn book(&self, bytes: usize, bytes_per_s: Option<f64>, queued: bool) -> Instant {
        let now = Instant::now();
        let Some(rate) = bytes_per_s else { return now };
        let mut booked_until = self.booked_until.lock().expect("no panic while booking");
        let earliest = now.checked_sub(MOST_MADE_UP).filter(|_| queued).unwrap_or(now);
        *booked_until = earliest.max(*booked_until) + Duration::from_secs_f64(bytes as f64 / rate);
        *booked_until
    }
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
            down: Lane::new(),
            up: Lane::new(),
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
        self.down.delivered.load(Relaxed) + self.up.delivered.load(Relaxed)
    }

    /// Those of them that went to the device.
    pub fn received_bytes(&self) -> u64 {
        self.down.delivered.load(Relaxed)
    }

    /// Opens a TCP connection over the link and through `gates`, which takes a round trip.
    pub async fn connect(
        self: &Arc<Self>,
        address: &str,
        gates: Vec<Arc<Gate>>,
        watchers: Option<Watchers>,
    ) -> io::Result<Stream> {
        passable(&gates).await;
        sleep(self.present_shape().one_way * 2).await;
        passable(&gates).await;
        let socket = TcpStream::connect(address).await?;
        instep_net::tune(&socket)?;
        if self.shape.bytes_per_s.is_some() {
            // The socket's buffer is the queue in front of the link. Below two loopback segments TCP stalls.
            SockRef::from(&socket).set_recv_buffer_size(self.shape.queue_bytes().max(96 << 10))?;
        }
        Ok(self.attach(socket.into_split(), gates, watchers.unwrap_or_default()))
    }

    /// Starts to carry a connection to `far`, and returns the device's end of it.
    fn attach(self: &Arc<Self>, far: (impl Inlet, impl Outlet), gates: Vec<Arc<Gate>>, watchers: Watchers) -> Stream {
        let (sending, from_device) = tokio::io::duplex(self.shape.queue_bytes());
        let (to_device, mut arrivals) = receive_buffer(self.shape.queue_bytes());
        arrivals.on_end = watchers.on_end;
        self.carry_halves((from_device, to_device), far, gates, watchers.tap);
        Box::new(tokio::io::join(arrivals, sending))
    }

    /// Starts to carry one connection, until both directions have ended or the near end is gone.
    pub fn carry(self: &Arc<Self>, near: TcpStream, far: TcpStream, gates: Vec<Arc<Gate>>) {
        self.carry_halves(near.into_split(), far.into_split(), gates, None);
    }

    /// Each direction is a task, so that a piece going one way does not poll the other.
    fn carry_halves(
        self: &Arc<Self>,
        (from_near, to_near): (impl Inlet, impl Outlet),
        (from_far, to_far): (impl Inlet, impl Outlet),
        gates: Vec<Arc<Gate>>,
        tap: Option<Tap>,
    ) {
        let (link, up_gates) = (self.clone(), gates.clone());
        // When the far end stops reading, what it has already sent must still arrive, and then its end.
        let up = tokio::spawn(async move { link.pipe(from_near, to_far, &link.up, &up_gates, None).await });
        let link = self.clone();
        tokio::spawn(async move {
            if link.pipe(from_far, to_near, &link.down, &gates, tap).await.is_err() {
                up.abort();
            }
        });
    }

    fn present_shape(&self) -> Shape {
        if self.shaping.load(Relaxed) { self.shape } else { Shape { bytes_per_s: None, ..self.shape } }
    }

    async fn pipe(
        &self,
        mut from: impl Inlet,
        mut to: impl Outlet,
        lane: &Lane,
        gates: &[Arc<Gate>],
        tap: Option<Tap>,
    ) -> io::Result<()> {
        let window = self.shape.bytes_in(4 * (self.shape.one_way + BOOK_AHEAD), 4 * self.piece.1, MOST_WINDOW_BYTES);
        let window = Semaphore::new(window);
        // Bounded by `window`.
        let (send, mut in_flight) = mpsc::unbounded_channel::<(Instant, Bytes, _)>();
        let take = async {
            let send = send;
            let (mut buffer, mut queued) = (BytesMut::new(), false);
            loop {
                let piece_bytes = self.present_shape().bytes_in(self.piece.0, LEAST_PIECE_BYTES, self.piece.1);
                if buffer.capacity() < piece_bytes / 2 {
                    buffer = BytesMut::with_capacity(piece_bytes);
                }
                let (mut piece, asked) = ((&mut buffer).limit(piece_bytes), Instant::now());
                // A reset travels like an end of stream.
                let read = from.read_buf(&mut piece).await.unwrap_or(0);
                passable(gates).await;
                let room = window.acquire_many(read as u32).await;
                let shape = self.present_shape();
                // Any wait for data, a gate or the receiver means that the link was idle.
                queued &= asked.elapsed() < Duration::from_millis(1);
                let left = lane.book(read, shape.bytes_per_s, queued);
                if send.send((left + shape.one_way, buffer.split().freeze(), room)).is_err() || read == 0 {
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
                lane.delivered.fetch_add(bytes, Relaxed);
                if let Some(tap) = &tap {
                    tap.arrived(bytes);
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
        (link.attach(split(far), vec![gate.clone()], Watchers::default()), Box::new(node))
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
        shaped().carry_halves(split(near), split(far), Vec::new(), None);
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
            let device = shaped().attach(split(far), Vec::new(), watchers);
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
