//! Taking a crew out of a space, and asking later who had access.

use serde_json::{Value, json};

use crate::fixture::{Cluster, Process};

#[test]
fn a_tablet_is_revoked_only_once_its_work_is_saved_and_the_history_shows_that() {
    let cluster = Cluster::start();
    let [office, van] = ["office", "van"].map(|name| cluster.device(name, "--all"));
    cluster.admin(&format!("grant depot {} --role writer --types order", van.id));
    van.sync();
    van.run("pace paused").text();
    let order = van.pipe("put - --type order", "{}").text();
    let revoke = |time| {
        format!(
            "space revoke depot {} --when-drained={time} --cluster cluster/cluster.toml --admin cluster/admin.key",
            van.id
        )
    };
    cluster.run(&revoke("1s")).fails(6, &van.id[..8]);

    let mut revoking = Process::start(&mut cluster.command(&revoke("10m")));
    van.run("pace live").text();
    let _running = van.serve();
    assert!(revoking.0.wait().unwrap().success());
    office.sync();
    office.run(&format!("get {order}")).text();

    let history: Value = cluster.admin(&format!("history depot --of {} --json", van.id)).parse().unwrap();
    let steps = history["history"].as_array().unwrap();
    let limited = json!({"role": "writer", "types": ["order"], "create_only": []});
    assert_eq!(
        Value::from_iter(steps.iter().map(|step| json!([step["action"], step["result"]]))),
        json!([["grant", {"role": "writer"}], ["grant", limited], ["revoke", null]])
    );
    assert_eq!(cluster.admin("history depot").lines().count(), 4);
}
