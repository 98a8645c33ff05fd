//! Answering one follower's requests for parts of large payloads. A node that catches up asks for gigabytes, so jobs
//! read, check and frame them, and the node's thread only passes the frames on.

use std::collections::VecDeque;

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_payload::Files;
use instep_wire::{ConnId, PayloadKey, PayloadPart, RequestId};

use crate::{protocol::Message, ready::Ready};

/// How many parts one job reads. The follower's window holds several jobs' worth, so reading and sending overlap.
const JOB_PARTS: usize = 8;

#[derive(Default)]
pub(crate) struct Parts {
    /// The follower's window bounds these.
    wanted: VecDeque<(RequestId, PayloadKey, PayloadPart)>,
    job: Option<Ticket<Vec<Bytes>>>,
}

impl Parts {
    pub fn want(&mut self, request: RequestId, key: PayloadKey, part: PayloadPart) {
        self.wanted.push_back((request, key, part));
    }

    /// Sends what has been read, and begins to read more.
    pub fn serve(&mut self, ready: &mut Ready, conn: ConnId, files: &Files) {
        if let Some(frames) = self.job.as_ref().and_then(Ticket::take) {
            self.job = None;
            for frame in frames {
                ready.send_frame(conn, frame);
            }
        }
        if self.job.is_none() && !self.wanted.is_empty() {
            let (wanted, files) =
                (Vec::from_iter(self.wanted.drain(..self.wanted.len().min(JOB_PARTS))), files.clone());
            let answer = move |(request, key, part)| files.serve_peer(request, &key, part);
            let frames =
                move || wanted.into_iter().flat_map(answer).map(|answer| Message::Payload(answer).frame()).collect();
            let (job, ticket) = Job::new("read payloads", frames);
            self.job = Some(ticket);
            ready.start(job);
        }
    }
}
