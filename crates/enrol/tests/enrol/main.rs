//! The service, between a real cluster and a stand-in for a provider. `checks/enrol` has a real provider.

mod fixture;
mod taking_away;

use std::time::{Duration, Instant};

use fixture::Firm;
use futures_util::{StreamExt, stream};
use instep_enrol::{Error, Rules};
use instep_model::{Ban, Grant, Role};
use instep_net::generate_key;
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};

const CREW: &str = "writer --types order";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tablet_has_the_rights_of_its_last_users_groups() {
    let (mut firm, tablet) = (Firm::new("").await, generate_key());
    let request = firm.request(&tablet, &firm.token(&firm.claims(tablet.id(), &["crew", "foremen", "choir"])));
    let reply = firm.send(&request).await;
    let rights = json!({"id": firm.north, "name": "north", "role": "writer", "sign_in": reply["spaces"][0]["sign_in"],
        "types": ["order"], "create_only": ["signoff"], "read": ["private/rates"]});
    assert_eq!(reply, json!({"spaces": [rights]}));
    assert_eq!(firm.grants(&tablet).await, ["writer --types order --create-only signoff --read private/rates", ""]);

    let edits = firm.edits().await;
    firm.start("").await.unwrap();
    assert_eq!(firm.send(&request).await, reply, "a repeat records nothing new");
    assert_ne!(firm.sign_in(&tablet, &["foremen", "crew"]).await, reply);
    assert_eq!(firm.edits().await, edits);

    firm.sign_in(&tablet, &["audit"]).await;
    assert_eq!(firm.grants(&tablet).await, ["", "reader"]);
    firm.start("").await.unwrap();
    firm.sign_in(&tablet, &["crew"]).await;
    assert_eq!(firm.grants(&tablet).await, [CREW, ""]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_wrong_request_is_told_why_and_changes_nothing() {
    let (firm, tablet, other, now) = (Firm::new("").await, generate_key(), generate_key(), get_current_timestamp());
    let claims = firm.claims(tablet.id(), &["crew"]);
    let refusal = async |token: &str| firm.send(&firm.request(&tablet, token)).await["error"].clone();
    let with = |claim: &str, value: Value| {
        let mut claims = claims.clone();
        claims[claim] = value;
        claims.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        firm.token(&claims)
    };
    for (claim, value, code) in [
        ("iss", json!("http://127.0.0.1:1"), "wrong_issuer"),
        ("aud", json!("payroll"), "wrong_audience"),
        ("iss", json!([claims["iss"], "another"]), "wrong_issuer"),
        ("aud", json!(["payroll", "app"]), "wrong_audience"),
        ("azp", json!("payroll"), "wrong_audience"),
        ("exp", json!(now - 100), "expired"),
        ("nbf", json!(now + 500), "expired"),
        ("iat", json!(now + 500), "expired"),
        ("nonce", firm.claims(other.id(), &[])["nonce"].clone(), "wrong_nonce"),
        ("nonce", Value::Null, "wrong_nonce"),
        ("groups", json!("choir"), "no_group"),
        ("exp", Value::Null, "bad_token"),
        ("aud", Value::Null, "bad_token"),
        ("iss", Value::Null, "bad_token"),
    ] {
        assert_eq!(refusal(&with(claim, value)).await, code, "{claim}");
    }
    let (token, shared) = (firm.token(&claims), Header { kid: Some("shared".into()), ..Header::default() });
    let (signed, _) = token.rsplit_once('.').unwrap();
    let by_secret = jsonwebtoken::encode(&shared, &claims, &EncodingKey::from_secret(b"secret").unwrap()).unwrap();
    for token in ["", &format!("{signed}."), &format!("{signed}.{}", "A".repeat(86)), &by_secret] {
        assert_eq!(refusal(token).await, "bad_token");
    }
    let mut forged = firm.request(&other, &token);
    forged.device = tablet.id();
    assert_eq!(firm.send(&forged).await["error"], "bad_signature");
    assert_eq!(firm.grants(&tablet).await, ["", ""]);

    firm.sign_in(&tablet, &["audit"]).await;
    assert_eq!(refusal(&with("iat", json!(now - 5))).await, "superseded");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_sign_in_undoes_what_an_operator_has_done() {
    let (mut firm, [stolen, banned]) = (Firm::new("").await, [(); 2].map(|()| generate_key()));
    firm.sign_in(&stolen, &["crew"]).await;
    firm.cluster.revoke(firm.north, &[stolen.id()]);
    firm.operator.ban(firm.south, &[banned.id()], Ban::at(1)).await.unwrap();
    for _ in 0..2 {
        for (tablet, group) in [(&stolen, "crew"), (&stolen, "audit"), (&banned, "crew")] {
            assert_eq!(firm.sign_in(tablet, &[group]).await["error"], "revoked");
            assert_eq!(firm.grants(tablet).await, ["", ""]);
        }
        firm.start("").await.unwrap();
    }
    firm.operator.reinstate(firm.north, &[stolen.id()], &Grant::Role(Role::Reader)).await.unwrap();
    assert_eq!(firm.sign_in(&stolen, &["crew"]).await["spaces"][0]["role"], "reader");
    assert_eq!(firm.grants(&stolen).await, ["reader", ""]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_tablet_lapses_until_its_next_sign_in_even_if_the_services_file_is_lost() {
    let (mut firm, [idle, by_hand]) = (Firm::new("").await, [(); 2].map(|()| generate_key()));
    firm.cluster.grant(firm.north, &[by_hand.id()], Role::Writer);
    firm.sign_in(&idle, &["crew", "audit"]).await;
    let _lost = std::mem::replace(&mut firm.folder, tempfile::TempDir::new().unwrap());
    firm.start("lapse_after = '1s'").await.unwrap();
    firm.wait_for_lapse(&idle).await;
    assert_eq!(firm.grants(&by_hand).await, ["writer", ""]);
    firm.start("").await.unwrap();
    firm.sign_in(&idle, &["crew"]).await;
    assert_eq!(firm.grants(&idle).await, [CREW, ""]);
}

/// All sign-ins that wait together are saved together, so one that always failed would fail the others too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_can_be_repeated_after_its_record_is_erased() {
    let (firm, tablet) = (Firm::new("").await, generate_key());
    let request = firm.request(&tablet, &firm.token(&firm.claims(tablet.id(), &["crew"])));
    let first = firm.send(&request).await;
    firm.cluster.erase(firm.north, &[first["spaces"][0]["sign_in"].as_str().unwrap().parse().unwrap()]);
    assert_eq!(firm.send(&request).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_providers_new_key_is_learnt() {
    let (firm, tablet) = (Firm::new("").await, generate_key());
    let old = firm.token(&firm.claims(tablet.id(), &["crew"]));
    *firm.signing.lock().unwrap() = generate_key();
    while firm.sign_in(&tablet, &["crew"]).await["error"] == "bad_token" {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(firm.grants(&tablet).await, [CREW, ""]);
    assert_eq!(firm.send(&firm.request(&tablet, &old)).await["error"], "bad_token");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_starts_only_as_an_admin_of_its_spaces_and_never_as_the_clusters() {
    let mut firm = Firm::new("").await;
    firm.cluster.grant(firm.south, &[firm.key.id()], Role::Writer);
    assert!(matches!(firm.start("").await, Err(Error::NoAdmin(space, _)) if space == "south"));
    firm.key = firm.cluster.admin().clone();
    assert!(matches!(firm.start("").await, Err(Error::ClustersKey)));
}

#[test]
fn rules_that_would_grant_more_than_they_seem_to_are_refused() {
    for (rest, cause) in [
        ("role = 'admin'", "no sign-in makes"),
        ("role = 'writer', types = []", "is empty"),
        ("role = 'writer', type = ['order']", "unknown field"),
        ("role = 'writer', read = ['private/pay']", "reads every type"),
    ] {
        let text = format!("issuer = 'i'\naudience = 'a'\ngrant = [{{ group = 'g', space = 's', {rest} }}]");
        let error = text.parse::<Rules>().unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

async fn enrol_a_crowd(tablets: usize) -> (usize, Duration) {
    let (firm, began) = (&Firm::new("").await, Instant::now());
    let enrol = |at: usize| async move { firm.sign_in(&generate_key(), &["crew", "foremen"][..1 + at % 2]).await };
    let check = |reply: Value| async move { assert!(reply["spaces"].is_array(), "{reply}") };
    stream::iter(0..tablets).map(enrol).buffer_unordered(200).for_each(check).await;
    let took = began.elapsed();
    assert_eq!(firm.operator.members(firm.north).await.unwrap().iter().count(), tablets + 1);
    (firm.edits().await, took)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_of_a_crowd_are_admitted() {
    enrol_a_crowd(400).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn forty_thousand() {
    println!("edits of the members, and time: {:?}", enrol_a_crowd(40_000).await);
}
