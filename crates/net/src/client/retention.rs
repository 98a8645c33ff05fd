//! Reading a space's periods, and editing its retention.

use std::collections::BTreeMap;

use instep_model::{ChangeId, Extension, Kind, Members, SpaceId, TypeName};
use instep_wire::{ToDevice, TypeState};

use super::{
    Client, ClientError, Session,
    members::{STEP, ended, subscribe},
};

/// A space's retention, and all its types and periods.
#[derive(Debug)]
pub struct Periods {
    /// It names no device.
    pub members: Members,
    states: BTreeMap<TypeName, TypeState>,
}

impl Periods {
    fn new(members: Members, mut states: BTreeMap<TypeName, TypeState>) -> Self {
        states.retain(|ty, _| !members.has_expired(ty));
        Self { members, states }
    }

    /// Those of one type that have objects, by their ends.
    pub fn of(&self, ty: &TypeName) -> BTreeMap<u64, TypeState> {
        let periods = self.states.range(ty.periods()).filter(|(_, state)| state.trees > 0);
        periods.map(|(period, state)| (period.period_end_ms(), *state)).collect()
    }
}

impl Client {
    /// A space's periods, with every change that was saved before the call.
    pub async fn periods(&self, space: SpaceId) -> Result<Periods, ClientError> {
        let unknown = Members::new(space, self.map().admin);
        let states = self.ask_an_owner(space, |session| read_states(session, space, &unknown)).await?;
        Ok(Periods::new(self.members_among(space, &[]).await?, states))
    }

    /// The same from all three owners, or else [`ClientError::OwnerAway`]. Each has also every change that its owner had
    /// logged before those.
    pub async fn periods_by_owner(&self, space: SpaceId) -> Result<Vec<Periods>, ClientError> {
        let members = self.members_among(space, &[]).await?;
        let answers = self.ask_all_owners(space, |session| read_states(session, space, &members)).await?;
        Ok(answers.into_iter().map(|states| Periods::new(members.clone(), states)).collect())
    }

    /// Adds an edit to a space's membership tree, and returns once that is saved.
    pub async fn extend(&self, space: SpaceId, edit: &Extension) -> Result<ChangeId, ClientError> {
        Ok(self.extend_by_all(space, std::slice::from_ref(edit)).await?[0])
    }

    /// The same for several edits, each on top of the one before.
    pub async fn extend_by_all(&self, space: SpaceId, edits: &[Extension]) -> Result<Vec<ChangeId>, ClientError> {
        let (_, heads) = self.membership(space, &[]).await?;
        self.save_edits(space, heads, Kind::Extension, edits.iter().map(Extension::payload).collect()).await
    }
}

/// A subscriber that is no replica starts at the end of each type, so its first round has their states and nothing else.
pub(super) async fn read_states(
    mut session: Session,
    space: SpaceId,
    members: &Members,
) -> Result<BTreeMap<TypeName, TypeState>, ClientError> {
    subscribe(&mut session, space);
    let mut states = BTreeMap::new();
    loop {
        match session.receive_within(STEP).await? {
            ToDevice::Feed { ty, state: Some(state), .. } => _ = states.insert(ty, state),
            ToDevice::Beat { .. } => return Ok(states),
            ToDevice::Ended { why, .. } => return Err(ended(members, why)),
            _ => {}
        }
    }
}
