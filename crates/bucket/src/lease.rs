//! The lock of a backup in a bucket: an object that its holder keeps replacing.
//!
//! It makes a second writer give way, and tells a writer for how long its segments count. The backup's files stay sound without
//! it, since each opening fences the earlier ones out.

use std::{
    fmt, io,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use instep_backup::{BucketError, FileVersion};
use instep_disk::LOCK_FILE;
use tokio::{sync::Mutex, task::JoinHandle, time::sleep};

use crate::client::{Client, Found, RUNTIME, Result, Swapped, wait};

const RENEW_EVERY: Duration = Duration::from_secs(2);
/// A newcomer takes a lock that has not changed for this long. Its holder relies on it for a second less.
const TERM: Duration = Duration::from_secs(6);
const RELIED_ON: Duration = TERM.saturating_sub(Duration::from_secs(1));
const FREE: &str = "free";

#[derive(Clone)]
pub(crate) struct Lease(Arc<Shared>);

struct Shared {
    client: Client,
    /// Tells this process from all others.
    holder: String,
    /// It is held while the lock is replaced.
    written: Mutex<Written>,
    /// When the last successful request for that was made.
    renewed_at: std::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Written {
    version: FileVersion,
    /// Each content is new, since a version may be a hash of that.
    count: u64,
}

/// Renews the lease until it is dropped.
pub(crate) struct Holding {
    lease: Lease,
    renewing: JoinHandle<()>,
}

impl Lease {
    pub fn new(client: Client) -> Self {
        let holder = format!("{:032x}", rand::random::<u128>());
        Self(Arc::new(Shared { client, holder, written: Mutex::default(), renewed_at: None.into() }))
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] if another process is renewing it.
    pub fn take(&self) -> io::Result<Holding> {
        if !wait(self.clone().acquire())? {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let lease = self.clone();
        let renewing = RUNTIME.spawn(async move {
            loop {
                sleep(RENEW_EVERY).await;
                if lease.clone().renew().await.is_err() {
                    lease.0.client.outage.notify_waiters();
                }
            }
        });
        Ok(Holding { lease: self.clone(), renewing })
    }

    /// Fails if another process has taken it, or if that is not known.
    pub fn confirm(&self) -> Result<()> {
        let is_fresh = crate::locked(&self.0.renewed_at).is_some_and(|at| at.elapsed() < RELIED_ON);
        if is_fresh { Ok(()) } else { wait(self.clone().renew()) }
    }

    fn is_own(&self, found: &Found) -> bool {
        found.bytes.starts_with(self.0.holder.as_bytes())
    }

    async fn acquire(self) -> Result<bool> {
        let client = &self.0.client;
        let mut written = self.0.written.lock().await;
        let is_taken = |found: &Found| !found.bytes.starts_with(FREE.as_bytes()) && !self.is_own(found);
        let mut seen = client.clone().get(LOCK_FILE.into(), None).await?;
        let began = Instant::now();
        while let Some(found) = seen.as_ref().filter(|found| is_taken(found) && began.elapsed() < TERM) {
            sleep(RENEW_EVERY / 8).await;
            let later = client.clone().get(LOCK_FILE.into(), None).await?;
            if later.as_ref().is_some_and(|later| is_taken(later) && later.bytes != found.bytes) {
                return Ok(false);
            }
            seen = later;
        }
        written.version = seen.and_then(|found| found.version);
        let asked_at = Instant::now();
        if !self.replace(&mut written, &self.0.holder).await? {
            return Ok(false);
        }
        // Some servers ignore a condition that they do not know.
        let probe = client.clone().swap(LOCK_FILE.into(), FREE.into(), Some(format!("\"{:032x}\"", 0)));
        if matches!(probe.await?, Swapped::To(_)) || written.version.is_none() {
            let why =
                "the bucket's server ignores conditional writes, without which two writers could damage the backup";
            return Err(BucketError::Refused(why.into()));
        }
        *crate::locked(&self.0.renewed_at) = Some(asked_at);
        Ok(true)
    }

    async fn renew(self) -> Result<()> {
        let mut written = self.0.written.lock().await;
        let asked_at = Instant::now();
        if !self.replace(&mut written, &self.0.holder).await? {
            return Err(BucketError::TakenOver);
        }
        *crate::locked(&self.0.renewed_at) = Some(asked_at);
        Ok(())
    }

    /// Returns false if another process has written the lock since.
    async fn replace(&self, written: &mut Written, holder: &str) -> Result<bool> {
        loop {
            written.count += 1;
            let content = Bytes::from(format!("{holder} {}\n", written.count));
            match self.0.client.clone().swap(LOCK_FILE.into(), content, written.version.clone()).await? {
                Swapped::To(version) => {
                    written.version = version;
                    return Ok(true);
                }
                // A request that seemed to fail has arrived.
                Swapped::Not(Some(found)) if self.is_own(&found) && found.version != written.version => {
                    written.version = found.version;
                }
                Swapped::Not(_) => return Ok(false),
            }
        }
    }
}

impl Drop for Holding {
    /// Spares the next writer its wait, if the bucket answers.
    fn drop(&mut self) {
        self.renewing.abort();
        let lease = self.lease.clone();
        *crate::locked(&lease.0.renewed_at) = None;
        wait(async move {
            let freeing = async { lease.replace(&mut *lease.0.written.lock().await, FREE).await };
            _ = tokio::time::timeout(RENEW_EVERY, freeing).await;
        });
    }
}

impl fmt::Debug for Holding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the lease of {}", self.lease.0.holder)
    }
}
