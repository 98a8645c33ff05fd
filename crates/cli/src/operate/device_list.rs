//! The devices that a grant or a revocation names. All members see their ids, so no secret may pass for one.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use instep_api::as_utf8;
use instep_model::{
    ClusterMap, DeviceId, Grant, Members, Role, SECRET_MARK, SecretKey, TypeRights, limits::LABEL_BYTES,
};

use crate::exit::bad_input;
use crate::transfer::{is_secret_input, open_input};

const NOT_AN_ID: &str = "is a secret, not a device's id; `instep device id DIR` prints the id";
/// All that Unicode ends a line with. Otherwise a comment would hide the lines after it.
const LINE_ENDS: [char; 7] = ['\n', '\r', '\x0b', '\x0c', '\u{85}', '\u{2028}', '\u{2029}'];
/// Room for a million devices. It keeps a wrong path from filling memory.
const LIST_BYTES: usize = 128 << 20;
const DEVICES_NAMED: usize = 10;
/// The longest run of hex digits in a label. A tablet's serial number or UDID has at most so many.
const LABEL_DIGITS: usize = 40;

#[derive(Args)]
pub struct Devices {
    /// Device ids, as `instep device init` prints them
    #[arg(value_name = "DEVICE", required_unless_present = "from")]
    devices: Vec<String>,
    /// Read device ids from a file, one on each line, perhaps with a label after it (`#` starts a comment); `-` is standard input
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
}

pub struct DeviceList {
    /// In order, and each once.
    pub devices: Vec<DeviceId>,
    pub labels: Vec<(DeviceId, String)>,
    /// Those that come from a file, each with the grant that its line shows, if that is a line of `space members`.
    pub listed: BTreeMap<DeviceId, Option<Grant>>,
}

/// One line of a list.
#[derive(Debug, PartialEq)]
struct Line {
    device: DeviceId,
    /// It may be empty.
    label: String,
    shown: Option<Grant>,
}

impl DeviceList {
    /// The device with this `id` alone.
    pub fn of_one(id: &str, map: &ClusterMap) -> Result<Self> {
        Devices { devices: vec![id.into()], from: None }.read(map)
    }
}

impl Devices {
    pub fn read(&self, map: &ClusterMap) -> Result<DeviceList> {
        let list = read(&self.devices, self.from.as_deref());
        let list = list.map_err(|error| bad_input(format!("nothing was changed: {error:#}")))?;
        ensure!(!list.devices.contains(&map.admin), bad_input("the cluster's admin key always has every right"));
        Ok(list)
    }
}

pub fn name_some(devices: &[DeviceId]) -> String {
    let mut named = Vec::from_iter(devices.iter().take(DEVICES_NAMED).map(ToString::to_string)).join(", ");
    if devices.len() > DEVICES_NAMED {
        named += &format!(" and {} more", devices.len() - DEVICES_NAMED);
    }
    named
}

/// The devices of the arguments and of the list file.
fn read(arguments: &[String], list: Option<&Path>) -> Result<DeviceList> {
    let (mut devices, mut listed) = (BTreeMap::new(), BTreeMap::new());
    for (number, argument) in (1..).zip(arguments) {
        devices.insert(parse_id(argument, "").map_err(|why| anyhow!("DEVICE {number} {why}"))?, String::new());
    }
    if let Some(path) = list {
        ensure!(!is_secret_input(path), "{} {NOT_AN_ID}", path.display());
        ensure!(!path.is_dir(), "{} is a folder, not a list of ids", path.display());
        let mut bytes = Vec::new();
        as_utf8(open_input(path)?).take(LIST_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        for Line { device, label, shown } in parse_list(&bytes).with_context(|| path.display().to_string())? {
            devices.insert(device, label);
            let earlier: &mut Option<Grant> = listed.entry(device).or_default();
            *earlier = earlier.take().into_iter().chain(shown).reduce(|one, other| one.within(&other));
        }
    }
    let ids = devices.keys().copied().collect();
    Ok(DeviceList {
        devices: ids,
        labels: devices.into_iter().filter(|(_, label)| !label.is_empty()).collect(),
        listed,
    })
}

/// The devices of which [`ensure_public`] has to know.
pub fn to_look_up(devices: &[DeviceId]) -> Vec<DeviceId> {
    devices.iter().flat_map(|device| [*device, SecretKey::from_seed(device.0).id()]).collect()
}

/// Fails if one of `devices` is in truth the secret of a known key. Up to 0.5.0 a key file's text looked like an id.
pub fn ensure_public(devices: &[DeviceId], map: &ClusterMap, members: &Members) -> Result<()> {
    let strangers = devices.iter().filter(|device| members.role(device).is_none());
    for owner in strangers.map(|device| SecretKey::from_seed(device.0).id()) {
        let is_known = members.has_named(&owner) || owner == map.admin || map.node_with_id(&owner).is_some();
        ensure!(!is_known, bad_input(format!("nothing was changed: what was given for {owner} {NOT_AN_ID}")));
    }
    Ok(())
}

fn parse_list(bytes: &[u8]) -> Result<Vec<Line>> {
    ensure!(bytes.len() <= LIST_BYTES, "it is too long for a list of ids");
    // A note may be in any encoding. Anywhere else, a byte that is not UTF-8 spoils its line.
    let text = String::from_utf8_lossy(bytes).replace("\r\n", "\n");
    ensure!(!text.contains('\0'), "it is not UTF-8 text: save it as UTF-8");
    let mut devices = Vec::new();
    for (number, line) in (1..).zip(text.split(LINE_ENDS)) {
        let entry = without_comment(line).trim_matches(is_padding);
        if !entry.is_empty() {
            let advice = " (put `#` before titles and notes; `cut` takes one column of a table)";
            let (id, label) = entry.split_once(is_padding).unwrap_or((entry, ""));
            let label = label.trim_matches(is_padding);
            let shown = shown_grant(entry);
            let label = if shown.is_some() { "" } else { label };
            // Labels are public too, and a second id would be passed over, even a mistyped one.
            let id = if may_hold_a_key(label) { entry } else { id };
            let device = parse_id(id, advice).map_err(|why| anyhow!("line {number} {why}"))?;
            ensure!(
                is_fit_label(label),
                "line {number} has no fit label: that is UTF-8 text of up to {LABEL_BYTES} bytes, with no tab"
            );
            devices.push(Line { device, label: label.into(), shown });
        }
    }
    ensure!(!devices.is_empty(), "it names no device");
    Ok(devices)
}

fn may_hold_a_key(label: &str) -> bool {
    let has_id = label.split(|c: char| !c.is_ascii_hexdigit()).any(|digits| digits.len() > LABEL_DIGITS);
    has_id || label.contains(SECRET_MARK)
}

fn is_fit_label(label: &str) -> bool {
    label.len() <= LABEL_BYTES && !label.contains(|c: char| c.is_control() || c == char::REPLACEMENT_CHARACTER)
}

/// Fails unless a `label` from the command line is one that a list could give.
pub fn ensure_fit_label(label: &str) -> Result<()> {
    ensure!(
        !may_hold_a_key(label),
        bad_input("that label has a secret or an id in it, and all members can read labels")
    );
    ensure!(
        !label.trim().is_empty() && is_fit_label(label),
        bad_input(format!("a label is text of 1 to {LABEL_BYTES} bytes, on one line and with no tab"))
    );
    Ok(())
}

/// The grant in a line of `space members`, in which the id is followed by that and not by a label.
fn shown_grant(entry: &str) -> Option<Grant> {
    let (id, rest) = entry.split_once(is_padding)?;
    let shown = rest.trim_start_matches(is_padding);
    let names = |list: &str| list.split(',').filter_map(|name| name.parse().ok()).collect();
    let mut role = shown;
    let [read, create_only, types] = [" --read ", " --create-only ", " --types "].map(|option| {
        let list;
        (role, list) = role.split_once(option).unwrap_or((role, ""));
        names(list)
    });
    let rights = TypeRights { types, create_only, read };
    let grant = match role {
        "reader" | "writer" if role != shown => Grant::Types(rights),
        "reader" => Grant::Role(Role::Reader),
        "writer" => Grant::Role(Role::Writer),
        "admin" => Grant::Role(Role::Admin),
        "writer of no type" => Grant::Types(TypeRights::default()),
        _ => return None,
    };
    // In a table, a role alone may well be a label. Limits are none, however a spreadsheet or an editor has set them off.
    let is_as_printed = entry == format!("{id} {shown}");
    (is_as_printed || grant.types().is_some()).then_some(grant)
}

/// Spreadsheets add quotes and separators for empty cells, and joined files keep their byte order marks.
fn is_padding(c: char) -> bool {
    c.is_whitespace() || "\u{feff}\",;".contains(c)
}

/// The line up to its comment. Once a label has begun, as in `Van #3`, only a `#` between spaces starts one.
fn without_comment(line: &str) -> &str {
    let stands_alone = |at: usize| {
        line[..at].ends_with(char::is_whitespace) && line[at + 1..].chars().next().is_none_or(char::is_whitespace)
    };
    let is_in_label = |at: usize| line[..at].trim_matches(is_padding).contains(is_padding);
    let first = line.find('#').filter(|at| !is_in_label(*at));
    let start = first.or_else(|| line.match_indices('#').map(|(at, _)| at).find(|at| stands_alone(*at)));
    &line[..start.unwrap_or(line.len())]
}

/// The id, or what is wrong with it, in words that quote too little to give a secret away.
fn parse_id(text: &str, advice: &str) -> Result<DeviceId, String> {
    if text.contains(SECRET_MARK) {
        return Err(NOT_AN_ID.into());
    }
    let more = if text.chars().count() > 16 { "..." } else { "" };
    text.parse()
        .map_err(|_| format!("is not one device id of 64 hex digits: {:?}{more}{advice}", format!("{text:.16}")))
}

#[cfg(test)]
fn labels_in(list: &[u8]) -> Result<Vec<(DeviceId, String)>> {
    Ok(parse_list(list)?.into_iter().map(|line| (line.device, line.label)).collect())
}

#[test]
fn a_note_ends_with_its_line_however_lines_end() {
    let devices = [1, 2, 3].map(|byte| DeviceId([byte; 32]));
    for end in ["\n", "\r", "\r\n", "\r\r\n", "\x0b", "\x0c", "\u{85}", "\u{2028}", "\u{2029}"] {
        let text = format!("# lost{end}{}", devices.map(|id| format!("{id} # van")).join(end));
        assert_eq!(labels_in(text.as_bytes()).unwrap(), devices.map(|id| (id, String::new())), "{end:?}");
    }
    let cause = labels_in(format!("{} # van\rben\r", devices[0]).as_bytes()).unwrap_err().to_string();
    assert!(cause.starts_with("line 2 is not one device id"), "{cause}");
}

#[test]
fn a_list_of_members_gives_no_labels() {
    let id = DeviceId([1; 32]);
    for rest in ["reader", "admin # Van 3", "writer of no type", "writer --types a,b --create-only c # Van 3"] {
        assert_eq!(labels_in(format!("{id} {rest}").as_bytes()).unwrap(), [(id, String::new())]);
    }
    for gap in ["\t", "  ", ",", "\";\""] {
        let [line] = &parse_list(format!("{id}{gap}writer --create-only c # Van 3").as_bytes()).unwrap()[..] else {
            panic!("it is one line");
        };
        assert_eq!(line.shown.as_ref().map(Grant::to_string).as_deref(), Some("writer --create-only c"), "{gap:?}");
    }
    for rest in [" admin office", ",admin", ",meter reader"] {
        assert_eq!(labels_in(format!("{id}{rest}").as_bytes()).unwrap(), [(id, rest[1..].into())]);
    }
}

#[test]
fn a_label_follows_its_id_and_is_never_a_key() {
    let id = DeviceId([1; 32]);
    for line in [format!("{id} Van 3, Åsa"), format!("\"{id}\",\"Van 3, Åsa\""), format!("{id}\tVan 3, Åsa # new")] {
        assert_eq!(labels_in(line.as_bytes()).unwrap(), [(id, "Van 3, Åsa".into())]);
    }
    for (rest, label) in [(" Van #3", "Van #3"), (",Van#3 # new", "Van#3"), (" #3", ""), ("#lost", "")] {
        assert_eq!(labels_in(format!("#id,label #1\n{id}{rest}").as_bytes()).unwrap(), [(id, label.into())]);
    }
    for label in [
        id.to_string(),
        id.to_string()[1..].into(),
        format!("van {SECRET_MARK}1"),
        "a\x1b[2J".into(),
        "x".repeat(LABEL_BYTES + 1),
    ] {
        assert!(labels_in(format!("{id} {label}").as_bytes()).is_err(), "{label}");
    }
}
