//! Writing an object of any length from memory: a short one with one request, and a long one in parts.
//!
//! A bucket keeps the parts of an upload that was never ended, out of sight of any listing. They may hold data that is later erased.
//! So each such upload is noted in `uploads/` before its first part, and the next writer aborts those that are still there.

use std::io;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesOrdered};
use instep_backup::{BucketError, FileDraft};
use object_store::{
    PutPayload,
    multipart::{MultipartStore, PartId},
};
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
};

use crate::client::{Answer, Client, RUNTIME, Result, failure, wait};

/// Some servers need all parts but the last to be equally long.
const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 6;
const NOTES: &str = "uploads";

struct Part {
    bytes: PutPayload,
    is_last: bool,
}

/// Dropping it before its end leaves no object.
pub(crate) struct Upload {
    gathered: Vec<Bytes>,
    gathered_bytes: usize,
    /// Its user bounds this, by [`Self::unsent_bytes`].
    parts: mpsc::UnboundedSender<Part>,
    queued_bytes: u64,
    /// It closes when the task ends.
    sent_bytes: watch::Receiver<u64>,
    task: JoinHandle<Result<()>>,
}

impl Upload {
    pub fn begin(client: Client, path: String) -> Self {
        let (parts, queue) = mpsc::unbounded_channel();
        let (progress, sent_bytes) = watch::channel(0);
        let task = RUNTIME.spawn(Sender { client, path, queue, progress }.run());
        Self { gathered: Vec::new(), gathered_bytes: 0, parts, queued_bytes: 0, sent_bytes, task }
    }

    pub fn push(&mut self, mut bytes: Bytes) {
        while !bytes.is_empty() {
            if self.gathered_bytes == PART_BYTES {
                self.queue(false);
            }
            let fitting = bytes.split_to(bytes.len().min(PART_BYTES - self.gathered_bytes));
            self.gathered_bytes += fitting.len();
            self.gathered.push(fitting);
        }
    }

    pub fn end(&mut self) {
        self.queue(true);
    }

    fn queue(&mut self, is_last: bool) {
        self.queued_bytes += std::mem::take(&mut self.gathered_bytes) as u64;
        // If the task has failed, its outcome says why.
        _ = self.parts.send(Part { bytes: self.gathered.drain(..).collect(), is_last });
    }

    /// What is on its way, without the part that is still being gathered.
    pub fn unsent_bytes(&self) -> u64 {
        if self.task.is_finished() { 0 } else { self.queued_bytes - *self.sent_bytes.borrow() }
    }

    /// `None` while it is under way. It gives its outcome once.
    pub fn outcome(&mut self) -> Option<Result<()>> {
        (&mut self.task).now_or_never().map(|outcome| outcome.expect("a request does not panic"))
    }
}

impl FileDraft for Upload {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.push(Bytes::copy_from_slice(bytes));
        let least_sent = self.queued_bytes.saturating_sub((PARTS_AT_ONCE * PART_BYTES) as u64);
        if *self.sent_bytes.borrow() < least_sent {
            let mut sent_bytes = self.sent_bytes.clone();
            if wait(async move { sent_bytes.wait_for(|sent| *sent >= least_sent).await.is_err() }) {
                let task = std::mem::replace(&mut self.task, RUNTIME.spawn(async { Err(abandoned()) }));
                wait(task).expect("a request does not panic")?;
            }
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> io::Result<()> {
        self.end();
        Ok(wait(self.task).expect("a request does not panic")?)
    }
}

fn abandoned() -> BucketError {
    BucketError::Unreachable("an upload was given up".into())
}

struct Sender {
    client: Client,
    path: String,
    queue: mpsc::UnboundedReceiver<Part>,
    progress: watch::Sender<u64>,
}

impl Sender {
    async fn run(mut self) -> Result<()> {
        let first = self.queue.recv().await.ok_or_else(abandoned)?;
        if first.is_last {
            return self.client.put(self.path, first.bytes).await;
        }
        let client = self.client.clone();
        let id = client.quick.create_multipart(&client.key(&self.path)).await.map_err(failure)?;
        let note = format!("{NOTES}/{:032x}", rand::random::<u128>());
        client.clone().put(note.clone(), format!("{}\n{id}", self.path).into()).await?;
        if let Err(error) = self.send_parts(&id, first).await {
            RUNTIME.spawn(abort(client, note));
            return Err(error);
        }
        client.delete(vec![note]).await
    }

    async fn send_parts(&mut self, id: &str, first: Part) -> Result<()> {
        let (client, key) = (&self.client, self.client.key(&self.path));
        // A task for each, so that several cores sign them.
        let send = |number: usize, bytes: PutPayload| {
            let (client, key, id, len) = (client.clone(), key.clone(), id.to_owned(), bytes.content_length());
            RUNTIME.spawn(async move {
                let sent = client.write(len, |store| async move { store.put_part(&key, &id, number, bytes).await });
                Ok::<_, BucketError>((sent.await?.map_err(failure)?, len))
            })
        };
        let (mut sending, mut sent) = (FuturesOrdered::from_iter([send(0, first.bytes)]), Vec::<PartId>::new());
        let mut has_all = false;
        while !has_all || !sending.is_empty() {
            tokio::select! {
                part = self.queue.recv(), if !has_all && sending.len() < PARTS_AT_ONCE => {
                    let part = part.ok_or_else(abandoned)?;
                    has_all = part.is_last;
                    sending.push_back(send(sent.len() + sending.len(), part.bytes));
                }
                Some(outcome) = sending.next() => {
                    let (part, len) = outcome.expect("a request does not panic")?;
                    sent.push(part);
                    // The last counts as unsent until the object is there.
                    if !has_all || !sending.is_empty() {
                        self.progress.send_modify(|bytes| *bytes += len as u64);
                    }
                }
            }
        }
        // A server may take long to join the parts.
        let (key, id) = (&key, &id.to_owned());
        let joined = client.write(usize::MAX, |store| async move { store.complete_multipart(key, id, sent).await });
        joined.await?.map(drop).map_err(failure)
    }
}

/// Aborts the upload in a note, and then removes that.
async fn abort(client: Client, note: String) -> Result<()> {
    let Some(found) = client.clone().get(note.clone(), None).await? else { return Ok(()) };
    if let Some((path, id)) = String::from_utf8_lossy(&found.bytes).split_once('\n')
        && let Err(error) = client.quick.abort_multipart(&client.key(path), &id.to_owned()).await
        && Answer::of(&error).is_none_or(|answer| answer.code != "NoSuchUpload")
    {
        return Err(failure(error));
    }
    client.delete(vec![note]).await
}

/// Aborts what earlier writers have left.
pub(crate) async fn abort_unfinished(client: Client) -> Result<()> {
    for name in client.clone().list(NOTES.into()).await?.into_keys() {
        abort(client.clone(), format!("{NOTES}/{name}")).await?;
    }
    Ok(())
}
