//! The node's HTTP routes.

mod changes;

use instep_server::testing::{TestCluster, block_on, wait_for};
use serde_json::Value;

fn get(cluster: &TestCluster, node: usize, path: &str) -> (u16, String) {
    let request = ureq::get(format!("http://{}{path}", cluster.server(node).http_address().unwrap()));
    let mut answer = request.config().http_status_as_error(false).proxy(None).build().call().unwrap();
    (answer.status().as_u16(), answer.body_mut().read_to_string().unwrap())
}

fn sample(metrics: &str, name: &str) -> f64 {
    let line = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    line.unwrap_or_else(|| panic!("no {name} in {metrics}")).parse().unwrap()
}

#[test]
fn spaces_and_metrics_reflect_what_was_saved() {
    let cluster = TestCluster::start(3);
    let space = cluster.create_space("north \"yard\"} 1");
    block_on(cluster.client().offer(space, &changes::chain(cluster.admin(), space, 5))).unwrap();
    let digest = cluster.agreed_digest(space);

    let (code, body) = get(&cluster, 1, &format!("/v1/spaces/{space}"));
    let body: Value = serde_json::from_str(&body).unwrap();
    assert_eq!((code, &body["digest"], &body["objects"]), (200, &digest.to_string().into(), &1.into()));
    let unknown = format!("/v1/spaces/{}", "0".repeat(64));
    for (path, code, error) in
        [(&*unknown, 404, "not_found"), ("/v1/spaces/north", 400, "invalid"), ("/x", 404, "not_found")]
    {
        let answer = get(&cluster, 1, path);
        assert_eq!((answer.0, &serde_json::from_str::<Value>(&answer.1).unwrap()["error"]), (code, &error.into()));
    }

    let metrics = get(&cluster, 1, "/metrics").1;
    assert_eq!(sample(&metrics, "instep_visible_changes_total"), 6.0);
    assert_eq!(sample(&metrics, "instep_spaces"), 1.0);
    assert_eq!(sample(&metrics, "instep_peer_connected{peer=\"2\"}"), 1.0);
    assert!(sample(&metrics, "instep_received_bytes_total") > 1000.0);
    assert!(sample(&metrics, "instep_core_turn_seconds_count") > 0.0);
    assert!(!metrics.contains("north"));
}

#[test]
fn a_recovering_node_is_healthy_but_not_ready_and_names_the_peer_it_needs() {
    let mut cluster = TestCluster::start(3);
    assert_eq!(get(&cluster, 0, "/readyz"), (200, "ready\n".into()));
    for node in [0, 1, 2] {
        cluster.stop(node);
    }
    cluster.wipe(0);
    cluster.restart(1);
    cluster.restart(0);
    let expected = format!(
        "recovering: waiting for node 2 ({}), which may hold the only copy of a saved change\n",
        cluster.map().nodes[2].address
    );
    wait_for("node 2 to be named", || (get(&cluster, 0, "/readyz") == (503, expected.clone())).then_some(()));
    assert_eq!(get(&cluster, 0, "/healthz"), (200, "ok\n".into()));
    cluster.restart(2);
    wait_for("readiness", || (get(&cluster, 0, "/readyz").0 == 200).then_some(()));
}
