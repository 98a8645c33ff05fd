//! A queue in front of a writer that may block, such as a pipe that nobody reads. Lines that do not fit are dropped.

use std::{
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

const ROOM_BYTES: usize = 4 << 20;
/// How long a process that ends waits for its last lines to be read.
const LAST_WAIT: Duration = Duration::from_secs(1);

/// Each `write` is one line, and is kept or dropped whole.
#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl Queue {
    /// Starts a thread that passes lines on to `out`. It calls `tell` with the number of those that were dropped.
    pub fn start(mut out: impl Write + Send + 'static, tell: fn(u64)) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let shared = queue.clone();
        let pass_on = move || {
            loop {
                let waited = shared.changed.wait_while(shared.state(), |state| state.lines.is_empty());
                let busy = State { is_writing: true, ..State::default() };
                let State { lines, dropped, .. } =
                    std::mem::replace(&mut *waited.unwrap_or_else(PoisonError::into_inner), busy);
                if dropped > 0 {
                    tell(dropped);
                }
                // Several processes may share the pipe, and only a short write stays in one piece.
                let _ = lines.split_inclusive(|byte| *byte == b'\n').try_for_each(|line| out.write_all(line));
                shared.state().is_writing = false;
                shared.changed.notify_all();
            }
        };
        thread::Builder::new().name("instep-log".into()).spawn(pass_on)?;
        Ok(queue)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits a little for all to be written, and says whether it was.
    pub fn drain(&self) -> bool {
        let is_busy = |state: &mut State| state.is_writing || !state.lines.is_empty();
        self.changed.wait_timeout_while(self.state(), LAST_WAIT, is_busy).is_ok_and(|(_, wait)| !wait.timed_out())
    }
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state();
        match state.lines.len() < ROOM_BYTES {
            true => state.lines.extend_from_slice(line),
            false => state.dropped += 1,
        }
        self.changed.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_pipe_that_nobody_reads_costs_lines_and_they_are_counted() {
    use std::{
        io::BufRead,
        sync::atomic::{AtomicU64, Ordering::SeqCst},
    };

    static DROPPED: AtomicU64 = AtomicU64::new(0);
    let (reader, writer) = io::pipe().unwrap();
    let queue = Queue::start(writer, |lines| _ = DROPPED.fetch_add(lines, SeqCst)).unwrap();
    for number in 0..100_000 {
        (&*queue).write_all(format!("{number:0200}\n").as_bytes()).unwrap();
    }
    assert!(!queue.drain());
    let mut numbers = io::BufReader::new(reader).lines().map(|line| line.unwrap().parse::<u64>().unwrap());
    let mut read = Vec::new();
    while read.len() as u64 + DROPPED.load(SeqCst) < 100_000 {
        read.extend(numbers.next());
    }
    assert!(read.is_sorted() && DROPPED.load(SeqCst) > 50_000);
}
