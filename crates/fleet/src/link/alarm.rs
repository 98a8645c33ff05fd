//! Waiting for a piece's arrival. A wait may end late, and never ends early.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep_until};

/// The runtime's timer, which counts whole milliseconds and rounds up, or else one of the kernel's, which costs a file
/// descriptor, and a system call for each wait.
pub(super) struct Alarm(Option<AsyncFd<OwnedFd>>);

impl Alarm {
    pub fn new(exact: bool) -> Self {
        let of_kernel = || {
            let timer =
                timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC).ok()?;
            #[allow(deprecated, reason = "it is unsound only for a type that does not own its descriptor")]
            AsyncFd::with_interest(timer, Interest::READABLE).ok()
        };
        Self(exact.then(of_kernel).flatten())
    }

    pub async fn wait_until(&mut self, at: Instant) -> io::Result<()> {
        while let Some(left) = at.checked_duration_since(Instant::now()).filter(|left| !left.is_zero()) {
            match &self.0 {
                Some(timer) => {
                    let it_value = left.try_into().map_err(io::Error::other)?;
                    let once = Itimerspec { it_interval: Default::default(), it_value };
                    // Setting it forgets the last expiry, so it need not be read.
                    timerfd_settime(timer, TimerfdTimerFlags::empty(), &once)?;
                    timer.readable().await?.clear_ready();
                }
                None => sleep_until(at).await,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn the_kernels_timer_can_be_set_again_and_is_never_early() {
        let mut alarm = Alarm::new(true);
        assert!(alarm.0.is_some());
        for micros in [0, 1, 3_000, 50, 1_500] {
            let at = Instant::now() + Duration::from_micros(micros);
            alarm.wait_until(at).await.unwrap();
            assert!(Instant::now() >= at);
        }
    }
}
