//! What a later sign-in or a lapse takes away, whoever else has edited the members.

use instep_model::{Ban, Role};
use instep_net::generate_key;
use serde_json::json;

use crate::{CREW, fixture::Firm};

const BRIEF: &str = "lapse_after = '1s'";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grant_by_hand_keeps_no_signed_in_tablet_in() {
    let (mut firm, [narrowed, idle]) = (Firm::new("").await, [(); 2].map(|()| generate_key()));
    for tablet in [&narrowed, &idle] {
        firm.sign_in(tablet, &["crew"]).await;
        firm.cluster.grant(firm.north, &[tablet.id()], Role::Reader);
    }
    firm.sign_in(&narrowed, &["audit"]).await;
    assert_eq!(firm.grants(&narrowed).await, ["", "reader"]);
    assert_eq!(firm.sign_in(&narrowed, &["crew"]).await["spaces"][0]["role"], "reader");

    firm.start(BRIEF).await.unwrap();
    firm.wait_for_lapse(&idle).await;
    firm.operator.reinstate(firm.north, &[idle.id()], &instep_model::Grant::Role(Role::Reader)).await.unwrap();
    firm.wait_for_lapse(&idle).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_space_that_the_rules_have_dropped_is_taken_away_while_the_service_is_its_admin() {
    let (mut firm, [busy, idle, kept]) = (Firm::new("").await, [(); 3].map(|()| generate_key()));
    for tablet in [&busy, &idle] {
        firm.sign_in(tablet, &["crew", "audit"]).await;
    }
    firm.table = firm.table.replace("south", "north");
    firm.start("").await.unwrap();
    firm.sign_in(&busy, &["crew"]).await;
    assert_eq!(firm.grants(&busy).await, [CREW, ""]);
    firm.start(BRIEF).await.unwrap();
    firm.wait_for_lapse(&idle).await;

    firm.start("").await.unwrap();
    firm.cluster.grant(firm.south, &[kept.id()], Role::Reader);
    firm.cluster.revoke(firm.south, &[firm.key.id()]);
    firm.sign_in(&kept, &["crew"]).await;
    assert_eq!(firm.grants(&kept).await, [CREW, "reader"]);
    firm.start("").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_earlier_user_keeps_or_regains_a_tablet() {
    let (mut firm, tablet) = (Firm::new("").await, generate_key());
    let second = firm.claims(tablet.id(), &[])["iat"].clone();
    let [crew, audit, choir] = ["crew", "audit", "choir"].map(|group| {
        let mut claims = firm.claims(tablet.id(), &[group]);
        (claims["iat"], claims["aud"], claims["azp"]) = (second.clone(), json!(["payroll", "app"]), json!("app"));
        firm.request(&tablet, &firm.token(&claims))
    });
    firm.send(&crew).await;
    firm.send(&audit).await;
    firm.start("").await.unwrap();
    assert_eq!(firm.send(&crew).await["error"], "superseded");
    assert_eq!(firm.grants(&tablet).await, ["", "reader"]);
    assert_eq!(firm.send(&choir).await["error"], "no_group");
    assert_eq!(firm.send(&audit).await["error"], "superseded");
    assert_eq!(firm.grants(&tablet).await, ["", ""]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_key_and_a_restores_repeats_carry_on_from_earlier_sign_ins() {
    let (mut firm, [moved, idle, stolen]) = (Firm::new("").await, [(); 3].map(|()| generate_key()));
    for (tablet, group) in [(&moved, "crew"), (&moved, "audit"), (&idle, "crew"), (&stolen, "crew")] {
        firm.sign_in(tablet, &[group]).await;
    }
    firm.cluster.revoke(firm.north, &[stolen.id()]);
    firm.operator.cap_by_sign_in(firm.north, &[moved.id(), stolen.id()], None).await.unwrap();
    firm.key = generate_key();
    let _old = std::mem::replace(&mut firm.folder, tempfile::TempDir::new().unwrap());
    [firm.north, firm.south].into_iter().for_each(|space| firm.cluster.grant(space, &[firm.key.id()], Role::Admin));
    firm.start("").await.unwrap();
    firm.sign_in(&moved, &["crew"]).await;
    assert_eq!(firm.grants(&moved).await, [CREW, ""]);
    assert_eq!(firm.sign_in(&stolen, &["crew"]).await["error"], "revoked");
    firm.start(BRIEF).await.unwrap();
    firm.wait_for_lapse(&idle).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tablet_that_is_moved_by_hand_signs_in_where_it_was_put_and_enters_no_space() {
    let (firm, [moved, banned]) = (Firm::new("").await, [(); 2].map(|()| generate_key()));
    for tablet in [&moved, &banned] {
        firm.sign_in(tablet, &["crew"]).await;
        firm.cluster.grant(firm.south, &[tablet.id()], Role::Writer);
        firm.cluster.revoke(firm.north, &[tablet.id()]);
    }
    let reply = firm.sign_in(&moved, &["crew", "audit"]).await;
    assert_eq!((&reply["spaces"][0]["name"], reply["spaces"].get(1)), (&json!("south"), None));
    firm.operator.ban(firm.north, &[banned.id()], Ban::at(1)).await.unwrap();
    for (tablet, group) in [(&moved, "crew"), (&moved, "audit"), (&banned, "audit")] {
        let reply = firm.sign_in(tablet, &[group]).await;
        assert!(reply["error"] == "revoked" && reply["message"].as_str().unwrap().contains("north"), "{reply}");
        assert_eq!(firm.grants(tablet).await, ["", ""]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_sign_in_takes_anything_from_an_admin() {
    let (firm, [admin, promoted]) = (Firm::new("").await, [(); 2].map(|()| generate_key()));
    firm.sign_in(&promoted, &["crew"]).await;
    firm.cluster.grant(firm.north, &[admin.id(), promoted.id()], Role::Admin);
    for tablet in [&admin, &promoted] {
        assert_eq!(firm.sign_in(tablet, &["crew"]).await["spaces"][0]["role"], "admin");
        assert_eq!(firm.grants(tablet).await, ["admin", ""]);
        firm.sign_in(tablet, &["audit"]).await;
        assert_eq!(firm.grants(tablet).await, ["admin", "reader"]);
    }
}
