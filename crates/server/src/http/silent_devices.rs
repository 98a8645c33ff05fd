//! The devices that have not been seen for long, for the status page.
//!
//! A label may be a person's name, and the page asks nobody for a key. So it has no label, and only the start of each id.

use instep_survey::{DeviceSummary, Devices};
use serde_json::{Value, json};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const LISTED_DEVICES: usize = 10;
const LISTED_SPACES: usize = 3;
const ID_DIGITS: usize = 8;

/// Lists those that have been silent for over a day, the longest first, and then those that have never been seen.
pub(super) fn summary(Devices { devices, gaps, .. }: &Devices, now_ms: u64) -> Value {
    let silent_for = |days| devices.iter().filter(move |it| it.is_silent_since(now_ms.saturating_sub(days * DAY_MS)));
    let mut silent = Vec::from_iter(silent_for(1));
    silent.sort_by_key(|device| device.seen.last_seen_ms.unwrap_or(u64::MAX));
    let row = |device: &&DeviceSummary| {
        json!({
            "id": device.id.to_string()[..ID_DIGITS],
            "silent_days": device.seen.last_seen_ms.map(|seen_ms| (now_ms - seen_ms) / DAY_MS),
            "version": device.seen.version,
            "spaces": device.spaces.len(),
            "first_spaces": Vec::from_iter(device.spaces.iter().take(LISTED_SPACES).map(|space| &space.name)),
        })
    };
    let never = silent.iter().filter(|device| device.seen.last_seen_ms.is_none()).count();
    json!({
        "devices": devices.len(),
        "silent_for_a_day": silent.len() - never,
        "silent_for_a_week": silent_for(7).count() - never,
        "never_seen": never,
        "silent": {"count": silent.len(), "first": Vec::from_iter(silent.iter().take(LISTED_DEVICES).map(row))},
        "gaps": gaps,
    })
}

#[test]
fn the_longest_silent_come_first_and_those_seen_today_not_at_all() {
    let now_ms = 100 * DAY_MS;
    let device = |days: Option<u64>| DeviceSummary {
        id: Default::default(),
        label: None,
        seen: instep_survey::Seen { last_seen_ms: days.map(|days| now_ms - days * DAY_MS), ..Default::default() },
        spaces: Vec::new(),
        former_spaces: Vec::new(),
    };
    let shown = summary(
        &Devices { devices: [Some(2), None, Some(0), Some(30)].map(device).into(), ..Devices::default() },
        now_ms,
    );
    let days =
        Vec::from_iter(shown["silent"]["first"].as_array().unwrap().iter().map(|row| row["silent_days"].as_u64()));
    assert_eq!(days, [Some(30), Some(2), None]);
    assert_eq!(
        ["devices", "silent_for_a_day", "silent_for_a_week", "never_seen"].map(|it| shown[it].clone()),
        [4, 2, 1, 1]
    );
}
