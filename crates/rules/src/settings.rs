//! The labels and stricter rules of retention among the lost edits that follow a refused [`Cutoff`](crate::Cutoff).
//!
//! A stricter rule deletes, so unlike a [`Safeguard`](crate::Safeguard) it is never signed afresh on a node's word. Whoever signs
//! works it out from the edits themselves.

use std::collections::BTreeMap;

use instep_model::{Change, ChangeId, DeviceId, Extension, Members, RetentionRule, TypeName, limits::RETAINED_TYPES};

use crate::Safeguard;

/// What a space would have if its stranded edits could be logged. Nothing is left once it has been signed afresh.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct LostSettings {
    /// The devices that would have other labels.
    pub labels: BTreeMap<DeviceId, String>,
    /// The types that would have a rule, or one that keeps less. Each comes with the stranded edits that a repeat has to replace.
    pub rules: BTreeMap<TypeName, (RetentionRule, Vec<ChangeId>)>,
}

impl LostSettings {
    /// Those that `members` lack without the `stranded` edits.
    pub fn of(members: &Members, stranded: &[&Change]) -> Self {
        let (stranded, mut whole) = (Safeguard::by_admins(members, stranded.to_vec()), members.clone());
        for edit in &stranded {
            whole.apply(edit);
        }
        let mut lost = Self::default();
        for edit in stranded {
            match Extension::of(edit) {
                Some(Ok(Extension::Label(labels))) => {
                    for (device, _) in labels {
                        let [present, label] = [members, &whole].map(|it| it.label(&device).map(|(_, label)| label));
                        lost.labels.extend(label.filter(|_| label != present).map(|label| (device, label.clone())));
                    }
                }
                Some(Ok(Extension::Retain { ty, .. })) => {
                    let has_room =
                        members.retentions().len() < RETAINED_TYPES || members.retentions().contains_key(&ty);
                    let present = members.retention(&ty).rule();
                    let is_stricter = |rule: &RetentionRule| present.is_none_or(|present| keeps_less(*rule, present));
                    if let Some(rule) = whole.retention(&ty).rule().filter(|rule| has_room && is_stricter(rule)) {
                        lost.rules.entry(ty).or_insert((rule, Vec::new())).1.push(edit.id());
                    }
                }
                _ => {}
            }
        }
        lost
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.labels.is_empty() && self.rules.is_empty()
    }
}

fn keeps_less(rule: RetentionRule, other: RetentionRule) -> bool {
    rule.keep_ms < other.keep_ms || rule.even_if_edited && !other.even_if_edited
}
