//! What an operator asks of the cluster's nodes, and whether a map does that.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use instep_model::{ClusterMap, NodeIndex};

use super::retirement::Retirement;
use crate::exit::bad_input;

/// Places are `HOST:PORT[@ZONE]`.
pub enum Reshape {
    Add(Vec<String>),
    Remove(Vec<NodeIndex>),
    Replace(Vec<Replacement>),
    SetAddress(NodeIndex, String),
}

/// `N[=HOST:PORT[@ZONE]]`: an old node, and where the new one is if that is elsewhere.
#[derive(Clone)]
pub struct Replacement {
    pub index: NodeIndex,
    pub place: Option<String>,
}

impl FromStr for Replacement {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, place) = text.split_once('=').map_or((text, None), |(index, place)| (index, Some(place.into())));
        Ok(Self {
            index: index.parse().context("expected a node's number, as in 4 or 4=sync9.example.com:7400")?,
            place,
        })
    }
}

pub fn address_of(place: &str) -> &str {
    place.split_once('@').map_or(place, |(address, _)| address)
}

pub fn has_node_at(map: &ClusterMap, place: &str) -> bool {
    map.nodes.iter().any(|node| node.address == address_of(place))
}

impl Reshape {
    /// Fails if a node or an address is named twice, which is most likely a slip for another.
    pub fn check(&self) -> Result<()> {
        let mut names = Vec::from_iter(self.leavers().map(|index| format!("node {index}")));
        match self {
            Self::Add(places) => names.extend(places.iter().map(|place| address_of(place).into())),
            Self::Replace(all) => names.extend(all.iter().filter_map(|it| Some(address_of(it.place.as_ref()?).into()))),
            Self::Remove(_) | Self::SetAddress(..) => {}
        }
        let mut seen = BTreeSet::new();
        match names.iter().find(|name| !seen.insert(*name)) {
            Some(name) => Err(bad_input(format!("{name} is named twice"))),
            None => Ok(()),
        }
    }

    pub fn retires(&self) -> Vec<(NodeIndex, Retirement)> {
        match self {
            Self::Add(_) | Self::SetAddress(..) => Vec::new(),
            Self::Remove(indexes) => indexes.iter().map(|index| (*index, Retirement::Removed)).collect(),
            Self::Replace(all) => all.iter().map(|it| (it.index, Retirement::Replaced)).collect(),
        }
    }

    pub fn leavers(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        self.retires().into_iter().map(|(index, _)| index)
    }

    pub fn is_done_in(&self, map: &ClusterMap) -> bool {
        match self {
            Self::Add(places) => places.iter().all(|place| has_node_at(map, place)),
            Self::Remove(_) | Self::Replace(_) => self.leavers().all(|index| map.node(index).is_none()),
            Self::SetAddress(index, address) => map.node(*index).is_some_and(|node| node.address == *address),
        }
    }

    /// Fails if another command has taken a node out of the `first` map, and has not put this one's in its place.
    pub fn ensure_replaced(&self, first: &ClusterMap, later: &ClusterMap) -> Result<()> {
        let Self::Replace(all) = self else { return Ok(()) };
        for Replacement { index, place } in all.iter().filter(|it| later.node(it.index).is_none()) {
            if let Some(place) = place.as_ref().or(first.node(*index).map(|old| &old.address)) {
                ensure!(
                    has_node_at(later, place),
                    "another command has taken node {index} out of the map, and no node is at {place}; `add-node` adds one"
                );
            }
        }
        Ok(())
    }
}
