//! Passing the feed's sightings to their table, and answering from it. One job at a time does both, off the saving thread.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use instep_disk::{Disk, Job, Ticket};
use instep_feed::Sighting;
use instep_wire::{ConnId, Now};

use super::table::{Key, Table};
use crate::{device_protocol::LastSeen, driver::WallClock, ready::Ready, status::AdminReply};

/// The most sightings and questions that wait behind a job which does not end.
const SIGHTINGS: usize = 1 << 18;
const QUESTIONS: usize = 256;

type Answers = Vec<(ConnId, Bytes)>;

/// What an operator asks of the table.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Question {
    /// The next entries after a key.
    Page(Option<Key>),
    /// The latest entry that tells of losses, if there is any.
    AnyLoss,
}

pub(crate) struct Sightings {
    disk: Arc<dyn Disk>,
    clock: WallClock,
    /// The first job loads it.
    table: Arc<Mutex<Option<Table>>>,
    news: Vec<Sighting>,
    questions: Vec<(ConnId, Question)>,
    job: Option<Ticket<Answers>>,
}

impl Sightings {
    pub fn new(disk: Arc<dyn Disk>, clock: WallClock) -> Self {
        Self { disk, clock, table: Arc::default(), news: Vec::new(), questions: Vec::new(), job: None }
    }

    pub fn add(&mut self, mut news: Vec<Sighting>) {
        if self.news.len() < SIGHTINGS {
            self.news.append(&mut news);
        }
    }

    /// Has the answer sent on `conn`.
    pub fn ask(&mut self, conn: ConnId, question: Question) {
        if self.questions.len() < QUESTIONS {
            self.questions.push((conn, question));
        }
    }

    /// Starts a job if one is due, and gives the answers of the last. News alone waits for a `beat`.
    pub fn advance(&mut self, ready: &mut Ready, beat: bool, now: Now) -> Answers {
        let Some(answers) = self.job.as_ref().map_or(Some(Vec::new()), Ticket::take) else { return Vec::new() };
        self.job = None;
        if !self.questions.is_empty() || beat && !self.news.is_empty() {
            let (job, ticket) = Job::new("note devices", self.take_work(now));
            ready.start(job);
            self.job = Some(ticket);
        }
        answers
    }

    /// Stores the news on this thread, for a clean stop.
    pub fn finish(&mut self, now: Now) {
        if !self.news.is_empty() {
            self.take_work(now)();
        }
    }

    fn take_work(&mut self, now: Now) -> impl FnOnce() -> Answers + use<> {
        let (news, questions) = (std::mem::take(&mut self.news), std::mem::take(&mut self.questions));
        let (disk, table, now_ms) = (self.disk.clone(), self.table.clone(), self.clock.time_ms(now));
        let time_ms = move |at: Now| now_ms.saturating_sub(now.saturating_sub(at).as_millis() as u64);
        let entry = move |Sighting { device, space, at, in_step_at, types, release, has_left, report }| LastSeen {
            space,
            device,
            seen_ms: time_ms(at),
            in_step_ms: in_step_at.map(time_ms),
            types,
            release: release.as_deref().map(String::from),
            has_left,
            report,
        };
        move || {
            let mut table = table.lock().unwrap_or_else(PoisonError::into_inner);
            let table = table.get_or_insert_with(|| Table::load(disk));
            table.add(news.into_iter().map(entry).collect());
            let answer = |(conn, question)| {
                let entries = match question {
                    Question::Page(after) => table.page(after),
                    Question::AnyLoss => Vec::from_iter(table.latest_loss().cloned()),
                };
                (conn, instep_wire::encode(&AdminReply::LastSeen(entries)))
            };
            questions.into_iter().map(answer).collect()
        }
    }
}
