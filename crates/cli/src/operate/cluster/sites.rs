//! The boxes of sites, in `instep cluster status`.

use std::io::{self, Write};

use instep_node::BoxLink;

use crate::operate::survey::SiteRow;
use crate::output::plain;

/// The table has this many boxes, those that need attention first; JSON has all.
const LISTED: usize = 20;
const ID_DIGITS: usize = 12;

pub(super) fn print(out: &mut impl Write, sites: &[SiteRow]) -> io::Result<()> {
    if sites.is_empty() {
        return Ok(());
    }
    let mut listed = Vec::from_iter(sites);
    listed.sort_by_key(|site| (site.direct_streams == 0, site.count(BoxLink::InStep) > 0));
    let mut table = tabwriter::TabWriter::new(out);
    writeln!(table, "\nBOX\tADDRESS\tSPACES\tDIRECT\tWAITING\tSTATE\tNAME")?;
    for site @ SiteRow { id, addresses, spaces, direct_streams, waiting_streams, .. } in listed.iter().take(LISTED) {
        let state = match (site.count(BoxLink::InStep), site.count(BoxLink::Behind)) {
            (0, 0) => "not connected".into(),
            (in_step, 0) => format!("in step in {in_step}"),
            (in_step, behind) => format!("behind in {behind}, in step in {in_step}"),
        };
        let (id, spaces) = (&id.to_string()[..ID_DIGITS], spaces.len());
        let addresses = Vec::from_iter(addresses.iter().map(String::as_str)).join(",");
        let [addresses, name] = [&addresses, site.label.as_deref().unwrap_or("-")].map(plain);
        writeln!(table, "{id}\t{addresses}\t{spaces}\t{direct_streams}\t{waiting_streams}\t{state}\t{name}")?;
    }
    if let more @ 1.. = sites.len().saturating_sub(LISTED) {
        writeln!(table, "and {more} more; --json lists all")?;
    }
    table.flush()
}
