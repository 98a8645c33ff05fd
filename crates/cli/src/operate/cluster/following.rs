//! `instep cluster backup --follow`: the threads, the clock and the messages of a backup that follows the cluster.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use instep_backup::{Clock, FollowOptions, JournalFetcher, Network, News, Place, Pruned, Surroundings, follow};
use instep_disk::Job;
use instep_model::SpaceId;
use instep_net::Client;
use instep_node::backup_protocol::Progress;
use instep_survey::ClusterClock;
use tokio::sync::watch;

use crate::operate::connections::with_connections;
use crate::output::{count, note};

/// Over months, this machine's clock would drift from the nodes'.
const READ_CLOCKS_EVERY: Duration = Duration::from_secs(60);
/// A backup that is further behind is called so.
const BEHIND: Duration = Duration::from_secs(10);

/// The nodes' clock as last read, and whether the machines then agreed on it.
#[derive(Clone, Copy)]
pub struct Reading {
    pub clock: ClusterClock,
    pub is_agreed: bool,
}

/// Returns only with an error.
pub async fn run(client: &Client, place: Place, undo: Duration, first: Reading) -> Result<()> {
    let (readings, reading) = watch::channel(first);
    tokio::spawn(read_clocks(client.clone(), readings));
    let (round_ended, rounds) = sync_channel(1);
    let journals_place = place.clone();
    let journals = with_connections(client, move |network| {
        fetch_journals(network, journals_place, rounds);
        Ok(())
    });
    let changes = with_connections(client, move |network| {
        let mut terminal = Terminal { reading, round_ended, job: None, state: None };
        Err(follow(network, place, &FollowOptions::keeping(undo), &mut terminal).into())
    });
    tokio::try_join!(changes, journals).map(|((), ())| ())
}

/// Fetches the nodes' copies of the journal after each round, so only once the place is known to be this cluster's backup.
fn fetch_journals(network: &mut dyn Network, place: Place, rounds: Receiver<()>) {
    let mut fetcher = JournalFetcher::new(place);
    let mut was_failing = false;
    for () in rounds {
        let failure = fetcher.fetch(network).unwrap_or_else(|error| Some(error.to_string()));
        if let Some(why) = failure.as_ref().filter(|_| !was_failing) {
            note(format_args!("warning: the backup's copy of the journal may be out of date: {why}"));
        }
        was_failing = failure.is_some();
    }
}

async fn read_clocks(client: Client, readings: watch::Sender<Reading>) {
    loop {
        tokio::time::sleep(READ_CLOCKS_EVERY).await;
        let last = *readings.borrow();
        let reading = match ClusterClock::read(&client).await {
            Ok(clock) => Reading { clock, is_agreed: true },
            Err(error) => {
                if last.is_agreed {
                    note(format_args!("warning: nothing is taken out for now, since {error}"));
                }
                Reading { is_agreed: false, ..last }
            }
        };
        readings.send_replace(reading);
    }
}

/// What is wrong with a backup, in words. `label` names a space.
pub fn describe_trouble(progress: &Progress, label: impl Fn(SpaceId) -> String) -> Option<String> {
    let of_spaces = progress.first_trouble.as_ref().map(|(space, why)| {
        format!("it fails for {}, such as {}: {why}", count(progress.troubled_spaces, "space"), label(*space))
    });
    progress.failure.clone().or(of_spaces)
}

pub fn note_pruned(pruned: &Pruned) {
    let (changes, payloads) = (count(pruned.changes, "change"), count(pruned.payloads, "large payload"));
    note(format_args!("took out {changes} and {payloads} that were deleted or are there twice"));
}

struct Terminal {
    reading: watch::Receiver<Reading>,
    round_ended: SyncSender<()>,
    job: Option<JoinHandle<()>>,
    /// As it was last printed.
    state: Option<State>,
}

#[derive(PartialEq)]
enum State {
    CatchingUp,
    UpToDate,
    Failing { failure: Option<String>, spaces: u64 },
}

impl Terminal {
    fn show(&mut self, progress: &Progress) {
        let trouble = describe_trouble(progress, |space| space.to_string());
        let state = if trouble.is_some() {
            State::Failing { failure: progress.failure.clone(), spaces: progress.troubled_spaces }
        } else if progress.lag_ms(self.clock().time_ms).is_some_and(|lag_ms| Duration::from_millis(lag_ms) < BEHIND) {
            State::UpToDate
        } else {
            State::CatchingUp
        };
        if self.state.as_ref() == Some(&state) {
            return;
        }
        match trouble {
            Some(trouble) => note(format_args!("warning: the backup is incomplete: {trouble}")),
            None if state == State::UpToDate => note("the backup is up to date, and follows the cluster"),
            None => note("the backup is catching up"),
        }
        self.state = Some(state);
    }
}

impl Surroundings for Terminal {
    fn clock(&mut self) -> Clock {
        let Reading { clock, is_agreed } = *self.reading.borrow();
        Clock { time_ms: clock.now_ms(), is_agreed }
    }

    fn start(&mut self, job: Job) {
        self.job = Some(thread::spawn(|| job.run()));
    }

    fn hear(&mut self, news: News<'_>) {
        // Otherwise the backup would go on without ever merging or pruning again.
        if let Some(Err(panic)) = self.job.take_if(|job| job.is_finished()).map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
        match news {
            News::Progress(progress) => {
                self.show(progress);
            }
            // One that is still waiting stands for this too.
            News::RoundEnded => _ = self.round_ended.try_send(()),
            News::Damage(damage) => note(format_args!("warning: {damage}; that is taken again")),
            News::Pruned(pruned) => note_pruned(pruned),
        }
    }
}
