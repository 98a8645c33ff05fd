//! A frame of heads whose trees have brief names: one search of the index finds all its trees, in a job.

use bytes::Bytes;
use instep_model::{ChangeId, Heads, Prefix, SetHash, SpaceId, TreeId, TypeName};
use instep_store::{Foreseen, HeadsWriter, StubRange, device::Store};
use instep_wire::{BatchWriter, BriefStubs, Told, TreeRef};

use super::steps::{Ready, Step, Steps};

/// What such a job needs of the store.
#[derive(Debug)]
pub(super) struct Search {
    /// The part of the index that the frame is about.
    pub own: StubRange,
    pub aim: Aim,
}

/// What becomes of the heads whose trees it finds.
#[derive(Debug)]
pub(super) enum Aim {
    Steps,
    /// In a catch-up, they go to the disk at once.
    Run(HeadsWriter),
    /// They are from a site's box, and have yet to be proven. The type has so many trees.
    Sum(u64),
}

/// New heads, and what they would add to their type's hash.
#[derive(Debug, Default)]
pub(super) struct Summed {
    pub writer: BatchWriter,
    pub trees: Vec<TreeId>,
    pub terms: SetHash,
}

impl Summed {
    /// Takes the head, if its tree has been `found`.
    fn take(&mut self, found: Option<Foreseen>, head: ChangeId) -> bool {
        let Some(stub) = found.as_ref().and_then(Foreseen::stub) else { return false };
        if stub.known.sole() != Some(head) {
            let heads = Heads::one(head);
            self.terms.replace(&stub.id, &stub.known, &heads);
            self.writer.heads(TreeRef::Prefix(stub.id.prefix()), &heads);
            self.trees.push(stub.id);
        }
        true
    }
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
    /// Takes what it can of `brief` to its aim, and adds `steps` for the rest.
    pub fn run(self, brief: &BriefStubs, mut steps: Vec<Step>) -> Ready {
        let mut wanted = Vec::from_iter(brief.ranges().chain(steps.iter().filter_map(Step::prefix).map(|it| it..=it)));
        wanted.sort_by_key(|range| *range.start());
        // If the index cannot be read, the digest will differ.
        let found = self.own.find(wanted.into_iter());
        let Ok(found) = found.inspect_err(|error| tracing::debug!(%error, "cannot search the index")) else {
            return Ready { steps: steps.into_iter(), ..Ready::default() };
        };
        let prefixes = Vec::from_iter(found.prefixes());
        let foresee = |step: &Step| step.prefix().and_then(|it| found.foresee(it, prefixes.binary_search(&it).ok()));
        let mut foreseen = Vec::from_iter(steps.iter().map(foresee));
        let mut heads = resolve(brief, &prefixes);
        let mut ready = Ready::default();
        match self.aim {
            Aim::Steps => {}
            Aim::Run(writer) => ready.run = writer.write(&found, &mut heads).map(Box::new),
            Aim::Sum(trees) => {
                let mut summed = Summed { writer: BatchWriter::with_brief_names(trees), ..Summed::default() };
                heads.retain(|&(place, head)| !summed.take(found.foresee(prefixes[place], Some(place)), head));
                ready.summed = Some(Box::new(summed));
            }
        }
        steps.extend(heads.iter().map(|&(place, head)| step(prefixes[place], head)));
        foreseen.extend(heads.iter().map(|&(place, _)| found.foresee(prefixes[place], Some(place))));
        Ready { steps: steps.into_iter(), foreseen: foreseen.into_iter(), ..ready }
    }
}

/// What a batch of heads will probably come to, once its turn comes.
pub(super) fn preview(store: &Store, space: SpaceId, ty: &TypeName, batch: &Bytes) -> Vec<Step> {
    let Steps::Read(read) = Steps::read(space, ty.clone(), batch, None) else { return Vec::new() };
    let Some(brief) = &read.brief else { return read.steps };
    let own = store.stub_range(space, ty, range(brief, &read.steps));
    Search { own, aim: Aim::Steps }.run(brief, read.steps).steps.collect()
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
