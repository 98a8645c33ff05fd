//! Which of the runner's threads get the processors of a machine that is full.

use rustix::process::setpriority_process;
use rustix::thread::gettid;

/// Each with its niceness.
#[derive(Clone, Copy)]
pub enum Priority {
    First = -10,
    Last = 19,
}

impl Priority {
    /// Gives it to this thread and those that it starts, if the system allows that.
    pub fn take(self) {
        setpriority_process(Some(gettid()), self as i32).ok();
    }
}
