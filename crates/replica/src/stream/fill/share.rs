//! How much of a thin link fetched content may take while heads are owed.
//!
//! A comparison takes several round trips, and each of its answers queues behind the content that is on its way. A fetch cannot be
//! taken back, and its answer may take seconds. So few are made while a comparison may yet begin, and none during one.

use std::collections::BTreeMap;

use instep_model::TypeName;

use crate::{
    core::Core,
    stream::{following::Followed, requests::Requests},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Share {
    Whole,
    OneFetch,
    Nothing,
}

impl Share {
    pub fn beside_heads(core: &Core, types: &BTreeMap<TypeName, Followed>) -> Self {
        let has_short_answers = core.links.most_answer_bytes().is_some();
        if !has_short_answers || types.values().all(Followed::has_matched) {
            Self::Whole
        } else if types.values().any(|followed| followed.comparing.is_under_way()) {
            Self::Nothing
        } else {
            Self::OneFetch
        }
    }

    pub fn allows_more(self, requests: &Requests) -> bool {
        match self {
            Self::Whole => true,
            Self::OneFetch => !requests.await_content(),
            Self::Nothing => false,
        }
    }
}
