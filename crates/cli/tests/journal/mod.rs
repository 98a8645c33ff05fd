//! The journal in the cluster's folder, held against backups, old disks and drills.

use std::time::Duration;

use instep_backup::{Entry, Intent, Journal, Pending};
use instep_model::{ChangeId, Root, SpaceId};
use instep_net::{Client, clock_ms, generate_key, read_cluster, read_key};
use instep_server::testing::{block_on, reserve_port, wait_for};
use serde_json::json;

use crate::backups::{addresses, enrol, put, rebuild, sync};
use crate::restoring::in_shell;
use crate::{ACCESS, Shell, once_recovered, three_nodes};

fn members(shell: &Shell, space: &str) -> String {
    shell.run(&format!("space members {space} {ACCESS}"))
}

/// An entry for the space `north`, with an edit that no node has.
fn entry(shell: &Shell, intent: Intent) -> Entry {
    Entry::new(north(shell), "north", 1, intent, vec![ChangeId([1; 32])])
}

fn north(shell: &Shell) -> SpaceId {
    SpaceId::named(&read_cluster(&shell.path("c/cluster.toml")).unwrap().admin, "north")
}

#[test]
fn a_demoted_device_does_not_bring_back_its_higher_role() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let (ada, witness) = (enrol(&shell, "ada", "north"), generate_key().id());
    shell.run("cluster backup c b");
    shell.run(&format!("space grant north {ada} {witness} --role admin {ACCESS}"));
    sync(&shell, "ada");
    shell.run(&format!("space grant north {ada} --role writer {ACCESS}"));
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    wait_for("the tablet to bring back its grant", || {
        sync(&shell, "ada");
        members(&shell, "north").contains(&witness.to_string()).then_some(())
    });
    assert!(members(&shell, "north").contains(&format!("{ada} writer")));
}

#[test]
fn a_device_that_was_revoked_everywhere_stays_out_of_a_space_that_is_restored_later() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let (nodes, stolen) = ([0, 1, 2].map(&start), generate_key().id());
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
        shell.run(&format!("space grant {space} {stolen} --role writer {ACCESS}"));
    }
    shell.run("cluster backup c b");
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --space north --yes");
    shell.run(&format!("cluster revoke c {stolen}"));
    shell.run("cluster restore c b --yes");
    shell.run(&format!("space create west {ACCESS}"));
    let grant = format!("space grant west {stolen} --role reader {ACCESS}");
    shell.fails(2, &format!("{grant} --reinstate"), "cluster reinstate");
    assert_eq!(members(&shell, "south"), "");
    once_recovered(&shell, "c");
    shell.run(&format!("cluster reinstate c {stolen}"));
    shell.fails(2, &grant, "--reinstate");
    shell.run(&format!("{grant} --reinstate"));
    shell.run("cluster open c");
    assert_eq!(members(&shell, "south"), "");
    assert_eq!(members(&shell, "west"), format!("{stolen} reader\n"));
}

#[test]
fn what_a_spaces_own_admin_has_revoked_and_erased_stays_so_after_a_restore() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let (ada, [lost, found]) = (enrol(&shell, "ada", "north"), [(); 2].map(|()| generate_key().id()));
    shell.run(&format!("space grant north {ada} {lost} {found} --role admin {ACCESS}"));
    let object = put(&shell, "ada", b"personal");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let as_ada = |line: String| {
        shell.run(&format!("space {line} --cluster c/cluster.toml --admin ada/device.key"));
        shell.run("cluster repair c");
    };
    as_ada(format!("revoke north {lost} {found}"));
    as_ada(format!("grant north {found} --role reader --reinstate"));
    as_ada(format!("erase north {object} --yes"));
    let files = || shell.path("c/journal").read_dir().unwrap().count();
    let before = files();
    shell.run("cluster repair c");
    assert_eq!(files(), before, "nothing is copied twice");
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.fails(2, "cluster restore c b", "the erasure of 1 object");
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    let members = members(&shell, "north");
    assert!(!members.contains(&lost.to_string()) && members.contains(&format!("{found} reader")), "{members}");
    enrol(&shell, "ben", "north");
    shell.fails(3, &format!("get {object} --device ben"), "has been erased");
}

#[test]
fn an_open_space_that_has_lost_entries_is_not_healthy_and_no_timer_deletes_in_it() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    let stolen = generate_key().id();
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space grant north {stolen} --role writer {ACCESS}"));
    shell.run("cluster backup c b");
    shell.run("cluster status c --wait 30");
    shell.run("cluster repair c");
    let lose = |intent| Journal::record(&shell.path("c"), &[entry(&shell, intent)]).unwrap();

    lose(Intent::limit(vec![stolen], None));
    shell.fails(1, "cluster status c --wait 30", "has lost the revocation of 1 device");
    shell.run("cluster repair c");
    assert_eq!(members(&shell, "north"), "");

    let root = Root::named(north(&shell), "note".parse().unwrap(), &"one".parse().unwrap());
    lose(Intent::Erase(vec![root]));
    shell.fails(1, "cluster repair c", "has lost the erasure of 1 object");
    shell.fails(1, "cluster open c", "has lost the erasure of 1 object");
    shell.run("cluster open c");
    shell.run("cluster status c --wait 30");

    shell.run(&format!("space retain north --type reading --keep 1s --yes {ACCESS}"));
    lose(Intent::Retain { ty: "reading".parse().unwrap(), rule: None });
    shell.fails(1, "cluster expire c --yes", "has lost the rule");
    shell.fails(1, "cluster status c --wait 30", "has lost the rule");
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));

    lose(Intent::DeleteSpace);
    for line in ["repair c", "status c --wait 30", "restore c b --yes"] {
        shell.fails(1, &format!("cluster {line}"), "the deletion of the space");
    }
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["name"], "north");
}

#[test]
fn an_interrupted_deletion_is_in_doubt_until_an_owner_has_it_or_all_three_lack_it() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let interrupt = || drop(Pending::begin(&shell.path("c"), entry(&shell, Intent::DeleteSpace), 0).unwrap());
    let is_journalled = || Journal::read(&shell.path("c")).unwrap().deletes(north(&shell));

    interrupt();
    shell.fails(1, "cluster status c --wait 30", "may yet take effect");
    nodes[2].end_with("KILL");
    shell.fails(1, "cluster repair c", "may yet take effect");
    nodes[2] = start(2);
    shell.fails(1, "cluster status c --wait 30", "may yet take effect");
    shell.run("cluster repair c");
    assert_eq!(shell.json("cluster status c --wait 30")["spaces"], 1);
    assert!(!is_journalled());

    interrupt();
    in_shell(&shell, "mkdir away; cp c/cluster.toml away; cp c/admin.key .");
    shell.run("space delete north --yes --cluster away/cluster.toml --admin admin.key");
    shell.run("cluster repair c");
    shell.run("cluster status c --wait 30");
    assert!(is_journalled());
}

#[test]
fn a_drill_writes_nothing_to_the_real_journal() {
    let shell = Shell::new();
    let (_start, _ports) = three_nodes(&shell);
    in_shell(&shell, "cp -a c drill");
    let ports = [(); 3].map(|()| reserve_port());
    shell.run(&format!("cluster rebuild drill --separate {} {} {}", ports[0].1, ports[1].1, ports[2].1));
    let _up = shell.start("cluster up drill", "ready");
    for line in ["create north", "delete north --yes"] {
        shell.run(&format!("space {line} --cluster drill/cluster.toml --admin c/admin.key"));
    }
    let deletes = |folder| Journal::read(&shell.path(folder)).unwrap().deletes(north(&shell));
    assert_eq!(["c", "drill"].map(deletes), [false, true]);
}

#[test]
fn a_missing_journal_does_not_pass_for_an_empty_one() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    shell.run("cluster backup c b");
    in_shell(&shell, "rm -r c/journal");
    shell.run("cluster restore c b --yes");
    shell.run("cluster repair c");
    shell.fails(1, "cluster open c", "has no journal");
    shell.run("cluster open c --accept-loss");

    shell.run("cluster status c --wait 30");
    shell.run("cluster repair c");
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
}

/// Has a device revoked after all changes that the backup `b` has, but before its copy of the journal.
fn revoke_between_a_backup_and_its_journal(shell: &Shell, folder: &str) {
    let stolen = generate_key().id();
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space grant north {stolen} --role writer {ACCESS}"));
    shell.run("cluster backup c b");
    in_shell(shell, "cp -a c earlier; cp -a c second");
    shell.run(&format!("cluster revoke {folder} {stolen}"));
    shell.run(&format!("space retain north --type reading --keep 1d --yes {ACCESS}"));
    shell.run("cluster backup earlier later");
    in_shell(shell, "rm -r b/journal-copies; cp -a later/journal-copies b");
}

#[test]
fn a_restore_repeats_a_revocation_that_only_the_backups_copy_of_the_journal_has() {
    for (folder, loss) in [("c", "rm -r c/journal; cp -a earlier/journal c"), ("second", "true")] {
        let shell = Shell::new();
        let (start, _ports) = three_nodes(&shell);
        let nodes = [0, 1, 2].map(&start);
        revoke_between_a_backup_and_its_journal(&shell, folder);
        drop(nodes);
        in_shell(&shell, loss);

        let _nodes = rebuild(&shell, &addresses(&shell), &start);
        shell.run("cluster restore c b --yes");
        shell.run("cluster open c");
        assert_eq!(members(&shell, "north"), "", "{folder}");
        assert_eq!(shell.json(&format!("space retain north {ACCESS}"))[0]["type"], "reading");
    }
}

#[test]
fn damage_to_the_backups_copy_of_the_journal_fails_verify_and_a_restore() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    revoke_between_a_backup_and_its_journal(&shell, "second");
    for backup in ["b", "later"] {
        shell.run(&format!("verify {backup}"));
        in_shell(&shell, &format!("truncate -s -1 {backup}/journal-copies/*"));
        shell.fails(1, &format!("verify {backup}"), "is damaged");
    }
    shell.run("cluster backup earlier later");
    shell.run("verify later");
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.fails(1, "cluster restore c b --yes", "the journal may lack what was revoked");
}

#[test]
fn with_only_the_backups_copy_of_the_journal_the_operator_sees_its_date_and_accepts_the_loss() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    revoke_between_a_backup_and_its_journal(&shell, "c");
    drop(nodes);
    in_shell(&shell, "rm -r c/journal");

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.fails(2, "cluster restore c b", "b has a copy of a journal as of");
    shell.run("cluster restore c b --yes");
    shell.fails(1, "cluster open c", "a newer copy may have been deleted");
    shell.run("cluster open c --accept-loss");
    assert_eq!(members(&shell, "north"), "");
}

#[test]
fn an_admin_is_revoked_beside_an_absent_owner_but_that_is_no_success_yet() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let (mut nodes, admin) = ([0, 1, 2].map(&start), generate_key().id());
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space grant north {admin} --role admin {ACCESS}"));
    shell.run("cluster status c --wait 30");
    nodes[2].end_with("KILL");
    let lines = [format!("space revoke north {admin} {ACCESS}"), format!("cluster revoke c {admin}")];
    for line in &lines {
        shell.fails(1, line, "it is saved and in force");
    }
    assert_eq!(members(&shell, "north"), "");
    nodes[2] = start(2);
    shell.run("cluster status c --wait 30");
    for line in &lines {
        shell.run(line);
    }
}

#[test]
fn a_repair_takes_up_what_was_done_from_another_folder() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let (nodes, stolen) = ([0, 1, 2].map(&start), generate_key().id());
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
    }
    shell.run(&format!("space grant north {stolen} --role writer {ACCESS}"));
    shell.run(&format!("space retain north --type reading --keep 1d --yes {ACCESS}"));
    shell.run("cluster backup c b");
    in_shell(&shell, "cp -a c second");
    shell.run(&format!("cluster revoke c {stolen}"));
    // Unlike the command, the library gives a new space no bans.
    let key = read_key(&shell.path("second/admin.key")).unwrap();
    block_on(Client::new(key, read_cluster(&shell.path("second/cluster.toml")).unwrap()).create_space("west")).unwrap();
    let grant = format!("grant west {stolen} --role writer");
    for line in ["retain north --type reading --keep forever", "delete south --yes", &grant] {
        shell.run(&format!("space {line} --cluster second/cluster.toml --admin second/admin.key"));
    }
    shell.run("cluster status second --wait 30");
    shell.run("cluster repair c");
    assert_eq!(members(&shell, "west"), "");
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));
    assert_eq!(shell.json(&format!("space list --deleted {ACCESS}"))[0]["name"], "south");
}

#[test]
fn a_repair_finishes_a_revocation_in_a_space_that_it_has_compared_before() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    let stolen = generate_key().id();
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space grant north {stolen} --role reader {ACCESS}"));
    shell.run("cluster status c --wait 30");
    shell.run("cluster repair c");
    Journal::record(&shell.path("c"), &[Entry::revoking_everywhere(vec![stolen], 1)]).unwrap();
    shell.fails(1, "cluster status c --wait 30", "the revocation of 1 device");
    shell.run("cluster repair c");
    assert_eq!(members(&shell, "north"), "");
}

#[test]
fn a_lift_that_is_repeated_puts_new_objects_beyond_the_cutoffs_of_the_rule() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space retain north --type note --keep 1s --yes {ACCESS}"));
    shell.run("cluster backup c b");
    std::thread::sleep(Duration::from_secs(2));
    shell.run("cluster status c --wait 30");
    let before_lift_ms = clock_ms();
    shell.run(&format!("space retain north --type note --keep forever --yes {ACCESS}"));
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    let (key, map) = (read_key(&shell.path("c/admin.key")), read_cluster(&shell.path("c/cluster.toml")));
    let members = block_on(Client::new(key.unwrap(), map.unwrap()).members(north(&shell))).unwrap();
    let ty = "note".parse().unwrap();
    assert!(members.retention(&ty).period_for(&ty, 0).period_end_ms() > before_lift_ms);
}

#[test]
fn a_repair_that_cannot_compare_a_space_fails() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let [_first, others @ ..] = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    shell.run("cluster status c --wait 30");
    drop(others);
    shell.fails(1, "cluster repair c", "\"north\" cannot be compared with the journal");
}
