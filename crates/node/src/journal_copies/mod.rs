//! Keeping the signed copies of the journal, until a backup fetches them. One job at a time does that, off the saving thread.

mod shelf;

use std::{io, sync::Arc};

use bytes::Bytes;
use instep_disk::{Disk, Job, Ticket};
use instep_model::ClusterMap;
use instep_wire::ConnId;
pub use shelf::{Kept, OnDisk, Shelf, WholeFiles};

use crate::{
    journal_protocol::{Issuer, JournalReply, JournalRequest, take_message},
    ready::Ready,
    status::AdminReply,
};

/// The most requests that wait behind a job which does not end.
const REQUESTS: usize = 64;

type Answers = Vec<(ConnId, Bytes)>;

pub(crate) struct JournalCopies {
    disk: Arc<dyn Disk>,
    requests: Vec<(ConnId, JournalRequest)>,
    job: Option<Ticket<Answers>>,
}

impl JournalCopies {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, requests: Vec::new(), job: None }
    }

    /// Has the answer sent on `conn` later, or says why not.
    pub fn ask(&mut self, conn: ConnId, request: JournalRequest) -> Result<(), String> {
        if self.requests.len() >= REQUESTS {
            return Err("too many requests for the journal are waiting for this node's disk".into());
        }
        self.requests.push((conn, request));
        Ok(())
    }

    /// Starts a job if one is due, and gives the answers of the last.
    pub fn advance(&mut self, ready: &mut Ready, map: &ClusterMap) -> Answers {
        let Some(answers) = self.job.as_ref().map_or(Some(Vec::new()), Ticket::take) else { return Vec::new() };
        self.job = None;
        if !self.requests.is_empty() {
            let shelf = Shelf::new(self.disk.clone(), Issuer::of(map));
            let requests = std::mem::take(&mut self.requests);
            let reply = move |(conn, request)| {
                let refuse = |error| AdminReply::Refused(format!("cannot use the copies of the journal: {error}"));
                (conn, instep_wire::encode(&answer(&shelf, request).map_or_else(refuse, AdminReply::Journal)))
            };
            let (job, ticket) = Job::new("keep the journal", move || requests.into_iter().map(reply).collect());
            ready.start(job);
            self.job = Some(ticket);
        }
        answers
    }
}

fn answer(shelf: &Shelf, request: JournalRequest) -> io::Result<JournalReply> {
    match request {
        JournalRequest::List => {}
        JournalRequest::Keep(pieces) => {
            if shelf.keep(&pieces)? == Kept::Diverged {
                return Ok(JournalReply::Diverged);
            }
        }
        JournalRequest::Fetch { folder, after } => {
            return Ok(JournalReply::Pieces(take_message(&mut shelf.pieces_after(folder, after)?)));
        }
    }
    Ok(JournalReply::Newest(shelf.newest()?))
}
