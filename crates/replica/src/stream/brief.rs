//! A frame of heads whose trees have brief names: one search of the index finds all its trees, in a job.

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Prefix, SpaceId, TypeName};
use instep_store::{Foreseen, HeadsRun, HeadsWriter, StubRange, device::Store};
use instep_wire::{BriefStubs, Told, TreeRef};

use super::steps::{Step, Steps};

/// What such a job needs of the store.
#[derive(Debug)]
pub(super) struct Search {
    /// The part of the index that the frame is about.
    pub own: StubRange,
    /// In a catch-up, where heads may go at once.
    pub writer: Option<HeadsWriter>,
}

/// The first and last prefix that a frame is about.
pub(super) fn range(brief: &BriefStubs, steps: &[Step]) -> (Prefix, Prefix) {
    let prefixes = steps.iter().filter_map(Step::prefix);
    prefixes.fold(brief.range(), |(first, last), prefix| (first.min(prefix), last.max(prefix)))
}

/// The step that gives a tree one head.
pub(super) fn step(prefix: Prefix, head: ChangeId) -> Step {
    let told = Told::Heads(Heads::one(head));
    Step::Ready { tree: TreeRef::Prefix(prefix), root: None, change: None, told, is_guess: false }
}

impl Search {
    /// Writes what it can of `brief` as a run, and adds `steps` for the rest. Also gives what the disk has for each step.
    pub fn run(self, brief: &BriefStubs, steps: &mut Vec<Step>) -> (Vec<Option<Foreseen>>, Option<HeadsRun>) {
        let mut wanted = Vec::from_iter(brief.ranges().chain(steps.iter().filter_map(Step::prefix).map(|it| it..=it)));
        wanted.sort_by_key(|range| *range.start());
        // If the index cannot be read, the digest will differ.
        let found = self.own.find(wanted.into_iter());
        let Ok(found) = found.inspect_err(|error| tracing::debug!(%error, "cannot search the index")) else {
            return Default::default();
        };
        let prefixes = Vec::from_iter(found.prefixes());
        let foresee = |step: &Step| step.prefix().and_then(|it| found.foresee(it, prefixes.binary_search(&it).ok()));
        let mut foreseen = Vec::from_iter(steps.iter().map(foresee));
        let mut heads = resolve(brief, &prefixes);
        let run = self.writer.and_then(|writer| writer.write(&found, &mut heads));
        steps.extend(heads.iter().map(|&(place, head)| step(prefixes[place], head)));
        foreseen.extend(heads.iter().map(|&(place, _)| found.foresee(prefixes[place], Some(place))));
        (foreseen, run)
    }
}

/// What a batch of heads will probably come to, once its turn comes.
pub(super) fn preview(store: &Store, space: SpaceId, ty: &TypeName, batch: &Bytes) -> Vec<Step> {
    let Steps::Read(mut read) = Steps::read(space, ty.clone(), batch, None) else { return Vec::new() };
    if let Some(brief) = &read.brief {
        let own = store.stub_range(space, ty, range(brief, &read.steps));
        Search { own, writer: None }.run(brief, &mut read.steps);
    }
    read.steps
}

/// Each head with the place of its tree among `prefixes`, of which some fit no name.
fn resolve(brief: &BriefStubs, prefixes: &[Prefix]) -> Vec<(usize, ChangeId)> {
    let mut ranges = brief.ranges().peekable();
    let mut fits = |prefix: &Prefix| {
        while ranges.next_if(|range| range.end() < prefix).is_some() {}
        ranges.peek().is_some_and(|range| range.contains(prefix))
    };
    let (places, fitting): (Vec<_>, Vec<_>) = prefixes.iter().copied().enumerate().filter(|(_, it)| fits(it)).unzip();
    brief.resolve(&fitting).into_iter().map(|(at, head)| (places[at], head)).collect()
}
