//! A box's figures, in Prometheus's text format. No label holds text that a user chose.

use instep_site::{Condition, Status};
use prometheus::{IntCounter, IntGauge, IntGaugeVec, Opts, Registry, TextEncoder};

use super::http::Bytes;

pub(super) fn render(status: &Status, bytes: &Bytes) -> prometheus::Result<String> {
    let (registry, options) = (Registry::new(), |name, help| Opts::new(name, help).namespace("instep_site"));
    let oldest_s = status.spaces.iter().filter_map(|space| space.age).max().unwrap_or_default().as_secs();
    let gauges = [
        (
            "ready",
            "1 if the box is in step in all its spaces, with all types that are wanted.",
            status.is_ready().into(),
        ),
        ("devices", "Connected devices.", status.feed.connections as u64),
        ("catching_up", "Subscriptions that are catching up.", status.feed.catching_up as u64),
        ("age_seconds", "For how long it has not heard of the space that it has heard of least lately.", oldest_s),
        ("disk_bytes", "The size of its folder.", status.disk_bytes),
        ("disk_budget_bytes", "What that may grow to.", status.disk_budget_bytes),
        ("over_budget", "1 while devices want types that do not fit.", status.is_over_budget().into()),
    ];
    for (name, help, value) in gauges {
        let gauge = IntGauge::with_opts(options(name, help))?;
        gauge.set(value.try_into().unwrap_or(i64::MAX));
        registry.register(Box::new(gauge))?;
    }
    let rebuilds = status.spaces.iter().map(|space| space.rebuilds).sum();
    let counters = [
        ("fetched_bytes_total", "Bytes received from the cluster.", bytes.fetched),
        ("served_bytes_total", "Bytes sent to devices.", bytes.served),
        ("rebuilds_total", "Times that the served copy of a space was made again.", rebuilds),
    ];
    for (name, help, value) in counters {
        let counter = IntCounter::with_opts(options(name, help))?;
        counter.inc_by(value);
        registry.register(Box::new(counter))?;
    }
    let spaces = IntGaugeVec::new(options("spaces", "The spaces that it follows."), &["condition"])?;
    for condition in Condition::ALL {
        let count = status.spaces.iter().filter(|space| space.condition == condition).count();
        spaces.with_label_values(&[condition.name()]).set(count as i64);
    }
    registry.register(Box::new(spaces))?;
    #[cfg(target_os = "linux")]
    registry.register(Box::new(prometheus::process_collector::ProcessCollector::for_self()))?;
    TextEncoder::new().encode_to_string(&registry.gather())
}
