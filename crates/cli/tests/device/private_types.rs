//! Types that only some members may read.

use serde_json::json;

use crate::{
    fixture::{Cluster, noise_bytes},
    transfer::read_files,
};

#[test]
fn content_follows_the_grant_and_reaches_no_other_folder() {
    let cluster = Cluster::start();
    let [office, tablet] = ["office", "tablet"].map(|name| cluster.device(name, "--all"));
    let grant = |rights| cluster.admin(&format!("grant depot {} --role writer --types order {rights}", tablet.id));
    grant("");
    office.sync();
    office.pipe("put - --type private/pay", "{}").fails(5, "instep space allow-private");
    cluster.admin("allow-private depot");
    office.sync();
    let secret = noise_bytes("payslip", 100_000);
    let slip = office.pipe("put - --type private/pay", &secret).text();
    let rate = office.pipe("put - --type private/pay --name ada", r#"{"rate": 41.5}"#).text();
    office.pipe("put - --type order --wait", "{}").text();
    office.sync();

    assert_eq!(tablet.sync()["forbidden"], json!(["private/pay"]));
    tablet.run(&format!("pin {slip}")).fails(5, "private");
    for command in ["export copy", "export copy --type private/pay", &format!("get {slip}")] {
        tablet.run(command).fails(5, "may not read the type \"private/pay\"");
    }
    let files = read_files(&cluster.path("tablet"));
    let has_secret = |bytes: &Vec<u8>| bytes.windows(32).any(|it| it == &secret[..32] || it.starts_with(b"\"rate\""));
    assert!(!files.values().any(has_secret));

    grant("--read private/pay --widen");
    assert!(cluster.admin("members depot").contains("writer --types order --read private/pay"));
    assert_eq!(tablet.sync()["forbidden"], json!([]));
    assert_eq!(tablet.run(&format!("get {slip}")).bytes(), secret);
    assert_eq!(tablet.run(&format!("get {rate} --json")).json()["value"], json!({"rate": 41.5}));
    tablet.pipe("put - --type private/pay", "{}").fails(5, "not permitted");

    grant("");
    assert_eq!(tablet.sync()["skipped"], 2);
    assert_ne!(tablet.run(&format!("get {rate}")).code, Some(0));
}
