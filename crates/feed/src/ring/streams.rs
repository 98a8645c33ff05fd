//! A ring's own place in each type: once for the seats that select the type, and once for those that skip it.

use instep_store::Offset;

use crate::{
    history::{Detail, History},
    space::{MEMBERS, Mark, Space},
    stream::Track,
};

/// One type's content, or its heads.
#[derive(Debug)]
pub(super) struct Stream {
    pub track: Track,
    pub seats: usize,
    /// A seat can begin no earlier than the piece with this number.
    pub since: u64,
}

/// By the type's place, and then by whether it is selected. What no seat wants is not encoded.
#[derive(Debug)]
pub(super) struct Streams(Vec<[Option<Stream>; 2]>);

impl Streams {
    pub fn new(types: usize) -> Self {
        Self((0..types).map(|_| [None, None]).collect())
    }

    pub fn types(&self) -> usize {
        self.0.len()
    }

    pub fn get(&mut self, place: usize, is_selected: bool) -> Option<&mut Stream> {
        self.0[place][usize::from(is_selected)].as_mut()
    }

    /// The track for the seats that select a type, if there are any.
    pub fn content_track(&self, place: usize) -> Option<&Track> {
        let [_, content] = &self.0[place];
        content.as_ref().map(|stream| &stream.track)
    }

    /// The number of the earliest piece at which a seat with this selection can begin, unless it needs a new stream.
    pub fn earliest(&self, selected: &[bool]) -> Option<u64> {
        let mut streams = self.0.iter().zip(selected).map(|(both, is_selected)| &both[usize::from(*is_selected)]);
        streams.try_fold(0, |earliest, stream| Some(stream.as_ref()?.since.max(earliest)))
    }

    /// Counts a seat in. The streams that it is the first to want begin at `stop`, which is before the piece `since`.
    pub fn join(&mut self, tracks: &[Track], (content, heads): (&Mark, &Mark), space: &Space, since: u64) {
        for (place, (both, own)) in self.0.iter_mut().zip(tracks).enumerate() {
            let (flow, is_selected) = (own.flow(), own.is_selected());
            let track = || match (place, is_selected) {
                (MEMBERS, _) => Track::at(content.offset.max(space.types[MEMBERS].changed), &content.cut, flow),
                (_, true) => Track::at(content.offset, &content.cut, flow),
                (_, false) => Track::at(heads.offset, &heads.cut, flow),
            };
            both[usize::from(is_selected)].get_or_insert_with(|| Stream { track: track(), seats: 0, since }).seats += 1;
        }
    }

    pub fn leave(&mut self, selected: &[bool]) {
        for (both, &is_selected) in self.0.iter_mut().zip(selected) {
            let stream = &mut both[usize::from(is_selected)];
            stream.as_mut().expect("a seat's streams last as long as it does").seats -= 1;
            stream.take_if(|stream| stream.seats == 0);
        }
    }

    /// How many changes the streams of heads have to go through on the way to `goal`.
    pub fn skipped_changes(&self, space: &Space, goal: Offset) -> u64 {
        let skipped =
            self.0.iter().zip(&space.types).filter_map(|([heads, _], history)| Some((heads.as_ref()?, history)));
        skipped.map(|(stream, history)| history.count(stream.track.heads, goal)).sum()
    }
}

/// Whether a session's `track` can go on with streams that stand at the cuts `content` and `heads`.
///
/// Content has to follow exactly. Heads may be sent again, as long as none is older than what the device has.
pub(super) fn can_follow(track: &Track, history: &History, (content, heads): (Offset, Offset)) -> bool {
    let from = if track.is_selected() { content } else { heads };
    track.is_at_rest()
        && !history.has_changed(track.heads, from)
        && !history.has_changed(content, track.heads)
        && (track.is_selected() || history.reaches(heads, Detail::Heads))
}
