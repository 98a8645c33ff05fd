//! Writing to a space.

use instep_model::{SpaceId, TypeName};
use instep_replica::{Renewal, State, Status, Target};

use super::Space;
use crate::{
    Content, Device, Error, Host, Result, Upload, Write, Written,
    batch::{Batch, Closed},
    commits::Effect,
    device::wait_for_disk,
};

impl<'h, H: Host> Space<'h, H> {
    /// Makes all of the writes or none, and waits for one fsync.
    ///
    /// With a `key` it is safe to repeat. The last write must then start an object, and a known repeat writes and lists nothing.
    pub async fn batch<'a>(
        self,
        key: Option<&str>,
        writes: impl IntoIterator<Item = Write<'a>>,
    ) -> Result<Vec<Written>> {
        let batch = self.stage(key, writes).await?;
        self.commit(|replica, now| batch.commit(replica, now)).await
    }

    /// Starts an object, unless `key` has done so already. It then gives that first change again.
    pub async fn create_keyed(self, ty: TypeName, key: &str, content: Content<'_>) -> Result<Written> {
        let batch = self.stage(Some(key), [Write::create(ty, content)]).await?;
        self.commit(|replica, now| batch.commit_one(replica, now)).await
    }

    /// Makes a write without waiting for its fsync. Unless this fails, `on_durable` is told how that went.
    pub async fn submit(
        self,
        write: Write<'_>,
        on_durable: impl FnOnce(Result<&Written>) + Send + 'static,
    ) -> Result<Written> {
        let batch = self.stage(None, [write]).await?;
        self.host.update_for_app(self.id, |access, now| {
            let (commit, mut written) = batch.commit(access.replica, now)?;
            let told = written[0].clone();
            let then = Box::new(move |outcome: Result<()>| on_durable(outcome.map(|()| &told)));
            access.waiters.when_durable(access.replica, commit, Effect::Change, then);
            Ok(written.remove(0))
        })
    }

    /// Adds to an upload, or begins one. A failure uses it up.
    pub fn upload(self, so_far: Option<Upload>, bytes: &[u8]) -> Result<Upload> {
        self.host.ensure_writable()?;
        let mut upload = so_far.unwrap_or_else(|| Upload(self.host.stager().begin().into()));
        std::io::Write::write_all(&mut upload.0, bytes).map_err(instep_replica::Error::from)?;
        Ok(upload)
    }

    /// Does all for a batch but its commit.
    pub(crate) async fn stage<'a>(
        self,
        key: Option<&str>,
        writes: impl IntoIterator<Item = Write<'a>>,
    ) -> Result<Closed<'h, H>> {
        // Staging writes to the folder, which may be another opening's once this device has closed.
        self.host.ensure_writable()?;
        // That opening clears away this one's drafts, which is no fault of the disk.
        let closed = match self.stage_each(key, writes).await {
            Ok(batch) => batch.close().await,
            Err(error) => Err(error),
        };
        closed.map_err(|error| self.host.ensure_writable().err().unwrap_or(error))
    }

    async fn stage_each<'a>(
        self,
        key: Option<&str>,
        writes: impl IntoIterator<Item = Write<'a>>,
    ) -> Result<Batch<'h, H>> {
        let (mut batch, mut status, mut keyed) = (Batch::new(self), None, Vec::new());
        for write in writes {
            // Better to refuse now than after gigabytes have been copied.
            let streamed = match write.streams_to() {
                Some(Target::Create(ty)) => Some((ty.clone(), false)),
                Some(Target::Append { object, .. }) => {
                    let entry = self.host.read(|replica| replica.entry(self.id, *object))?;
                    Some((entry.ty, entry.state == State::Skipped))
                }
                Some(Target::After(_)) | None => None,
            };
            if let Some((ty, is_skipped)) = streamed {
                let look_up = || self.host.inspect(|access, now| Ok(access.replica.status(self.id, now)?));
                let known = status.take().map_or_else(look_up, Ok)?;
                let Status { selection, on_demand, .. } = status.insert(known);
                if is_skipped || !selection.contains(&ty) && !on_demand.contains(&ty) {
                    return Err(Error::TypeNotSelected(ty));
                }
            }
            if write.may_be_large() {
                batch.expect_large_payload()?;
            }
            let staged = write.stage(self.host.stager())?;
            if staged.contents.iter().any(instep_replica::Content::is_draft) {
                self.host.ensure_writable()?;
            }
            if key.is_some() {
                keyed.push(staged);
            } else {
                batch.push(staged).await?;
            }
        }
        if let Some(key) = key {
            batch.push_keyed(key, keyed).await?;
        }
        Ok(batch)
    }

    /// Offers all refused changes again. `renewal` says which objects get new ids, given the space and the wall clock.
    ///
    /// A long list moves in several commits, each of whole batches. If the call is dropped, the rest stay listed, for a repeat.
    pub async fn retry_refused(self, renewal: fn(SpaceId, u64) -> Renewal) -> Result<()> {
        let mut has_begun = false;
        let outcome = self.retry_in_slices(renewal(self.id, self.host.wall_clock_ms()), &mut has_begun).await;
        outcome.map_err(|error| match has_begun {
            true => Error::Unconfirmed(format!(
                "only some of the refused changes are queued again, so repeat this: {error}"
            )),
            false => error,
        })
    }

    async fn retry_in_slices(self, mut renewal: Renewal, has_begun: &mut bool) -> Result<()> {
        self.host.ensure_writable()?;
        while self.host.read(|replica| replica.find_misplaced(&mut renewal))? {
            if renewal.sign(self.host.stager())? {
                self.host.set(Some(self.id), |replica, now| replica.renew(&mut renewal, now)).await?;
                *has_begun = true;
            }
        }
        let mut retry = self.host.read(|replica| replica.begin_retry(self.id))?;
        loop {
            wait_for_disk(self.host).await?;
            self.host.set(Some(self.id), |replica, now| replica.retry_slice(&mut retry, now)).await?;
            *has_begun = true;
            if retry.is_done() {
                return Ok(());
            }
        }
    }
}
