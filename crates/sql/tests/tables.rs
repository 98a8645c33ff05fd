//! Tables and queries on real devices, beside a real cluster.

use std::{fs, path::PathBuf, sync::mpsc, time::Duration};

use instep_device::{
    Background, Content, Device, Error, Options, Query, Role, Selection, Space, SpaceId, State, Write, types,
};
use instep_server::testing::{TestCluster, wait_for};
use instep_sql::{Sql, Table};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const NAMES: [&str; 3] = ["a", "it's", "é\""];

struct Tablet {
    device: Device,
    space: Space,
    folder: TempDir,
}

impl Tablet {
    fn join(cluster: &TestCluster, id: SpaceId) -> Self {
        let folder = tempfile::tempdir().unwrap();
        cluster.grant(id, &[Device::init(&folder, cluster.folder().cluster_file()).unwrap()], Role::Writer);
        let device = Device::open(&folder).unwrap();
        let space = device.join(id, Selection::All).unwrap();
        space.sync(PATIENCE).unwrap();
        space.keep_table("order", &Table::default().index(["crew", "site.km"]).search(["title"])).unwrap();
        Self { device, space, folder }
    }

    /// Kills it, and opens it offline.
    fn restart(&mut self) {
        self.device.abort();
        self.device = Device::open_with(&self.folder, Options { offline: true, ..Options::default() }).unwrap();
        self.space = self.device.space(self.space.id()).unwrap();
    }

    fn derived(&self) -> PathBuf {
        self.folder.path().join("derived").join(self.space.id().to_string())
    }

    fn rows(&self, sql: &str) -> Value {
        json!(self.space.query(sql, &[]).unwrap().rows)
    }

    /// The table, worked out from the objects.
    fn replayed(&self) -> Vec<Value> {
        let space = &self.space;
        let unsaved = space.unsaved(None, 10_000).unwrap().items;
        let entries = space.list(&Query { ty: "order".parse().ok(), limit: 10_000, ..Query::default() }).unwrap().items;
        let held = entries.iter().filter(|it| it.state != State::Skipped && !it.held_heads.is_empty());
        let live = held.map(|entry| space.get(entry.id).unwrap()).filter(|object| !object.deleted);
        Vec::from_iter(live.map(|object| {
            let id = object.entry.id;
            let name = NAMES.iter().find(|name| space.named_id("order", name).unwrap() == id);
            let is_unsaved = u8::from(unsaved.iter().any(|change| change.object == id));
            let (value, heads) = (json!(object.value), json!(object.entry.held_heads).to_string());
            let is_conflicted = u8::from(!object.conflicts.is_empty());
            json!([id, name, value.to_string(), heads, is_conflicted, is_unsaved, value["title"]])
        }))
    }

    /// Compares them at a moment when the device is still, and gives the rows.
    fn check(&self) -> Vec<Value> {
        loop {
            let before = self.replayed();
            let rows =
                self.rows(r#"SELECT o.*, s.title FROM "order" o FULL JOIN order_search s USING (id) ORDER BY id"#);
            if self.replayed() == before {
                assert_eq!(rows, json!(before));
                return before;
            }
        }
    }
}

fn start() -> (TestCluster, Tablet) {
    let cluster = TestCluster::start(3);
    let tablet = Tablet::join(&cluster, cluster.create_space("north"));
    (cluster, tablet)
}

fn order(title: impl ToString) -> Content<'static> {
    Content::json(&json!({"title": title.to_string(), "crew": 7, "site": {"km": 12}}))
}

#[test]
fn a_table_equals_its_objects_across_edits_kills_narrowing_and_pins() {
    let (cluster, first) = start();
    let mut tablets = [Tablet::join(&cluster, first.space.id()), first];
    let mut rng = StdRng::seed_from_u64(1);
    let (mut named, mut conflicted, mut unsaved) = (0, 0, 0);
    for step in 0..400 {
        let tablet = &mut tablets[rng.random_range(0..2)];
        let space = tablet.space.clone();
        let name = NAMES.choose(&mut rng).unwrap();
        let by_name = space.named_id("order", name).unwrap();
        let any = space.list(&Query::default()).unwrap().items.choose(&mut rng).map_or(by_name, |entry| entry.id);
        let is_named = NAMES.iter().any(|name| space.named_id("order", name).unwrap() == any);
        let outcome = match rng.random_range(0..16) {
            0 | 1 => space.create("order", order(step)).map(drop),
            2 => space.put_named("order", name, &json!({"title": step.to_string()})).map(drop),
            3..=5 => space.change(by_name, order(step)).map(drop),
            6 => space.change(any, order(step)).map(drop),
            7 if !is_named => space.delete(any).map(drop),
            8 => space.select(types(["note"]).unwrap()),
            9..=11 => space.select(Selection::All),
            12 if space.entry(any).is_ok_and(|entry| !entry.pinned) => space.pin(any),
            12 => space.unpin(any),
            13 => {
                tablet.restart();
                Ok(())
            }
            _ => {
                tablet.device.go_online();
                space.sync(PATIENCE)
            }
        };
        match outcome {
            Ok(()) | Err(Error::TypeNotSelected(_) | Error::NotFound(_) | Error::NotHeld(_) | Error::Deleted(_)) => {}
            Err(error) => panic!("step {step}: {error}"),
        }
        for row in if rng.random_bool(0.5) { tablet.check() } else { Vec::new() } {
            named += u32::from(row[1].is_string());
            conflicted += u32::from(row[4] == 1);
            unsaved += u32::from(row[5] == 1);
        }
    }
    assert!(named > 0 && conflicted > 0 && unsaved > 0, "{named} {conflicted} {unsaved}");
}

#[test]
fn a_row_is_unsaved_until_its_write_is_saved_and_goes_if_that_is_refused() {
    let (cluster, mut tablet) = start();
    tablet.restart();
    let written = tablet.space.create("order", order("kept")).unwrap();
    assert_eq!(tablet.rows("SELECT unsaved FROM 'order'"), json!([[1]]));
    tablet.device.go_online();
    tablet.space.wait_saved(&written, PATIENCE).unwrap();
    assert_eq!(tablet.rows("SELECT unsaved FROM 'order'"), json!([[0]]));

    tablet.space.sync(PATIENCE).unwrap();
    tablet.restart();
    tablet.space.change(written.id, order("refused")).unwrap();
    tablet.space.create("order", order("refused")).unwrap();
    assert_eq!(tablet.rows("SELECT count(*) FROM order_search('refused')"), json!([[2]]));
    cluster.grant(tablet.space.id(), &[tablet.device.id()], Role::Reader);
    tablet.device.go_online();
    wait_for("both are refused", || (tablet.space.status().unwrap().refused == 2).then_some(()));
    assert_eq!(tablet.rows("SELECT value->>'title', unsaved FROM 'order'"), json!([["kept", 0]]));
    assert_eq!(tablet.rows("SELECT count(*) FROM order_search('refused')"), json!([[0]]));
}

#[test]
fn a_result_is_incomplete_while_its_tables_have_pending_objects_and_a_wait_ends_when_they_come() {
    let (_cluster, mut tablet) = start();
    tablet.space.keep_table("note", &Table::default()).unwrap();
    tablet.space.create("order", order("clip")).unwrap();
    tablet.space.sync(PATIENCE).unwrap();
    tablet.space.select(types(["note"]).unwrap()).unwrap();
    tablet.restart();
    tablet.space.select(Selection::All).unwrap();
    let sql = "SELECT count(*) FROM 'ORDER'";
    let before = tablet.space.query(sql, &[]).unwrap();
    assert!(!before.complete && !tablet.space.query("SELECT id FROM order_search('clip')", &[]).unwrap().complete);
    assert!(tablet.space.query("SELECT id FROM note ORDER BY ?", &[1.into()]).unwrap().complete);
    for joined in ["JOIN 'order' USING (name)", "NATURAL JOIN 'order'", "JOIN order_search USING (id)"] {
        assert!(!tablet.space.query(&format!("SELECT note.id FROM note {joined}"), &[]).unwrap().complete, "{joined}");
    }
    assert_eq!(tablet.space.query_after(sql, &[], &before.next, Duration::from_millis(50)).unwrap(), before);

    tablet.device.go_online();
    let mut rows = before;
    while !rows.complete {
        let next = tablet.space.query_after(sql, &[], &rows.next, PATIENCE).unwrap();
        assert_ne!(next, rows);
        rows = next;
    }
    assert_eq!(json!(rows.rows), json!([[1]]));
}

#[test]
fn a_table_that_is_made_afresh_after_many_changes_keeps_its_search_and_its_neighbour() {
    let (_cluster, tablet) = start();
    tablet.space.keep_table("note", &Table::default()).unwrap();
    let version = || tablet.rows("SELECT max(rowid) FROM sqlite_schema WHERE tbl_name = 'order'");
    let before = version();
    let written = tablet.space.batch((0..400).map(|n| Write::create("order".parse().unwrap(), order(n)))).unwrap();
    tablet.space.create("note", order("aside")).unwrap();
    assert_eq!((tablet.check().len(), tablet.rows("SELECT count(*) FROM note")), (400, json!([[1]])));
    assert_ne!(version(), before);
    tablet.space.change(written[0].id, order("clip")).unwrap();
    assert_eq!(tablet.rows("SELECT id FROM order_search('clip')"), json!([[written[0].id]]));
}

#[test]
fn indexes_and_searches_come_and_go_without_the_rows_being_written_again() {
    let (_cluster, tablet) = start();
    let written = tablet.space.batch((0..200).map(|n| Write::create("order".parse().unwrap(), order(n)))).unwrap();
    tablet.check();
    // A row that comes later gets the last rowid, where a table that is made afresh has them in the order of the ids.
    for n in 0..20 {
        tablet.space.create("order", order(format!("late {n}"))).unwrap();
        tablet.rows("SELECT 1");
    }
    let places = || tablet.rows(r#"SELECT id FROM "order" ORDER BY rowid"#);
    let plan =
        |field: &str| tablet.rows(&format!(r#"EXPLAIN QUERY PLAN SELECT id FROM "order" WHERE value->>'{field}' = 1"#));
    let is_indexed = |field| plan(field).to_string().contains("USING INDEX");
    let before = places();
    tablet.space.keep_table("order", &Table::default().index(["title"]).index(["Title"]).search(["crew"])).unwrap();
    assert_eq!(["title", "Title", "crew"].map(is_indexed), [true, true, false]);
    assert_eq!(tablet.rows("SELECT count(*) FROM order_search('7')"), json!([[220]]));
    tablet.space.keep_table("order", &Table::default()).unwrap();
    assert!(!is_indexed("title") && tablet.space.query("SELECT * FROM order_search", &[]).is_err());
    tablet.space.change(written[0].id, order("clip")).unwrap();
    tablet.space.keep_table("order", &Table::default().search(["title"])).unwrap();
    assert_eq!((tablet.check().len(), places()), (220, before));
}

#[test]
fn queries_go_on_while_a_table_is_made_and_it_goes_on_after_a_kill() {
    let (_cluster, mut tablet) = start();
    tablet.space.drop_table("order").unwrap();
    tablet.space.keep_table("note", &Table::default()).unwrap();
    let written = tablet.space.batch((0..9000).map(|n| Write::create("order".parse().unwrap(), order(n)))).unwrap();
    tablet.space.sync(PATIENCE).unwrap();
    let table = Table::default().index(["crew"]).search(["title"]);
    let progress = |tablet: &Tablet| {
        let stage = tablet.rows(r#"SELECT tables->'$.order.stage' FROM "$state""#)[0][0].take();
        let stage: Value = serde_json::from_str(stage.as_str().unwrap_or("null")).unwrap();
        (stage == "Done", stage == "Indexes", stage["Search"].as_i64(), stage["Rows"].as_str().map(String::from))
    };
    // Each run is killed once a query has seen it get further.
    let (mut reached, mut edited) = (progress(&tablet), written.iter().enumerate());
    while !reached.0 {
        let (earlier, object) = edited.next().unwrap();
        std::thread::scope(|scope| {
            let making = scope.spawn(|| tablet.space.keep_table("order", &table));
            let before = reached.clone();
            while reached == before {
                let (is_over, now) = (making.is_finished(), progress(&tablet));
                assert!(now >= reached && (now.0 || !is_over), "it has gone from {reached:?} to {now:?}");
                reached = now;
            }
            tablet.space.change(object.id, order("edited")).unwrap();
            tablet.space.create("note", order(earlier)).unwrap();
            assert_eq!(tablet.rows("SELECT count(*) FROM note"), json!([[earlier + 1]]));
            tablet.device.abort();
        });
        tablet.restart();
    }
    let joined = r#"SELECT o.*, s.title FROM "order" o JOIN order_search s ON s.rowid = o.rowid ORDER BY o.id"#;
    assert_eq!(tablet.rows(joined), json!(tablet.replayed()));
    assert_eq!(tablet.rows("SELECT count(*) FROM order_search"), json!([[9000]]));
}

#[test]
fn each_usual_spelling_of_a_field_uses_its_index() {
    let (_cluster, tablet) = start();
    for (crew, km) in [
        ("value->>'crew'", "value->>'$.site.km'"),
        ("value ->> '$.crew'", "value->>'$.site.km'"),
        ("json_extract(value, '$.crew')", "json_extract(value, '$.site.km')"),
    ] {
        let plan = tablet.rows(&format!("EXPLAIN QUERY PLAN SELECT id FROM 'order' WHERE {crew} = 7 ORDER BY {km}"));
        assert!(plan[0][3].as_str().unwrap().starts_with("SEARCH") && plan[1].is_null(), "{plan}");
    }
}

#[test]
fn a_further_spelling_is_indexed_once_a_query_of_its_table_has_used_it() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    tablet.space.keep_table("note", &Table::default()).unwrap();
    let indexes = |tablet: &Tablet| tablet.rows("SELECT count(*) FROM sqlite_schema WHERE sql LIKE '%INDEX%crew%'");
    tablet.rows("SELECT id FROM 'order' WHERE value->>'crew' = 7 ORDER BY value->>'$.site.km'");
    tablet.rows("SELECT id FROM note WHERE json_extract(value, '$.crew') = 7");
    assert_eq!(indexes(&tablet), json!([[1]]));
    let count = "SELECT count(*) FROM 'order' WHERE JSON_EXTRACT(value,'$.crew') = 7";
    assert_eq!((tablet.rows(count), indexes(&tablet)), (json!([[0]]), json!([[2]])));

    // So many new rows have the table made afresh.
    tablet.restart();
    tablet.space.batch((0..400).map(|n| Write::create("order".parse().unwrap(), order(n)))).unwrap();
    assert_eq!((tablet.check().len(), indexes(&tablet), tablet.rows(count)), (400, json!([[2]]), json!([[400]])));
    tablet.space.keep_table("order", &Table::default()).unwrap();
    assert_eq!(indexes(&tablet), json!([[0]]));
}

#[test]
fn what_is_no_plain_read_fails_by_name_and_changes_nothing() {
    let (_cluster, tablet) = start();
    tablet.space.create("order", order("clip")).unwrap();
    let other = tablet.folder.path().join("other.sqlite");
    let endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n)";
    for (sql, cause) in [
        ("DELETE FROM 'order' RETURNING id", "only reads"),
        ("CREATE TEMP TABLE t (a)", "only reads"),
        ("BEGIN", "only reads"),
        ("PRAGMA query_only = 0", "only reads"),
        ("PRAGMA user_version = 1", "only reads"),
        ("", "only reads"),
        (&format!("ATTACH '{}' AS other", other.display()), "only reads"),
        (&format!("VACUUM INTO '{}'", other.display()), "only reads"),
        ("SELECT 1; DROP TABLE 'order'", "Multiple statements"),
        ("SELEC 1", "syntax error"),
        ("SELECT FTS3_tokenizer('simple')", "not authorized"),
        ("SELECT * FROM photo", "no such table: photo; a type has one only after `keep_table`"),
        ("SELECT ?", "number of parameters"),
        (&format!("{endless} SELECT count(*) FROM n"), "stopped after 10s"),
        (&format!("{endless} SELECT printf('%9000000s', i) FROM n"), "over 256 MiB"),
    ] {
        let error = tablet.space.query(sql, &[]).unwrap_err();
        assert!(matches!(error, Error::Invalid(_) | Error::TooLarge(_)), "{sql}: {error:?}");
        assert!(error.to_string().contains(cause), "{sql}: {error}");
    }
    for (ty, table) in [("ORDER", Table::default()), ("order", Table::default().search(["a", "A"]))] {
        assert!(matches!(tablet.space.keep_table(ty, &table), Err(Error::Invalid(_))), "{ty}");
    }
    assert!(!other.exists());
    assert_eq!(tablet.check().len(), 1);
}

#[test]
fn names_of_types_and_fields_stay_text() {
    let (_cluster, tablet) = start();
    let (ty, field, text) = ("x\"; DROP TABLE \"order", "it's due); --", "'); --");
    tablet.space.create(ty, Content::json(&json!({field: text}))).unwrap();
    tablet.space.keep_table(ty, &Table::default().index([field]).search([field])).unwrap();
    let sql = r#"SELECT count(*) FROM "x""; DROP TABLE ""order" WHERE value->>? = ?"#;
    assert_eq!(json!(tablet.space.query(sql, &[field.into(), text.into()]).unwrap().rows), json!([[1]]));
    tablet.space.drop_table(ty).unwrap();
    assert!(tablet.space.query(sql, &[field.into(), text.into()]).is_err());
    assert!(tablet.check().is_empty());
}

#[test]
fn a_lost_damaged_old_or_foreign_file_costs_only_time_and_leaving_removes_them() {
    let (cluster, mut tablet) = start();
    let other = Tablet::join(&cluster, cluster.create_space("south"));
    other.space.create("order", order("foreign")).unwrap();
    other.check();
    other.device.close().unwrap();
    tablet.restart();
    let (rows, definitions) = (tablet.derived().join("rows.sqlite"), tablet.derived().join("tables.json"));
    let (old, foreign) = (fs::read(&rows).unwrap(), fs::read(other.derived().join("rows.sqlite")).unwrap());
    let harms: [(_, &[u8]); 6] = [
        (&rows, &[7; 9000]),
        (&rows, &old),
        (&rows, &foreign),
        (&definitions, b"{"),
        (&rows, &[]),
        (&rows, &old[..5000]),
    ];
    for (done, (file, bytes)) in harms.into_iter().enumerate() {
        tablet.space.create("order", order(done)).unwrap();
        tablet.device.close().unwrap();
        fs::write(file, bytes).unwrap();
        tablet.restart();
        assert_eq!(tablet.check().len(), done + 1);
    }
    tablet.device.close().unwrap();
    assert!(matches!(tablet.space.query("SELECT 1", &[]), Err(Error::Closed)));
    assert_eq!(instep_device::verify(&tablet.folder).unwrap().problems, [""; 0]);
    tablet.restart();
    tablet.device.go_online();
    tablet.space.sync(PATIENCE).unwrap();
    tablet.check();
    tablet.space.leave().unwrap();
    assert!(matches!(tablet.space.query("SELECT 1", &[]), Err(Error::NotJoined(_))));
    assert!(!tablet.derived().exists());
}

#[test]
fn an_erased_row_leaves_the_database_its_log_and_its_search_index_without_a_query() {
    let cluster = TestCluster::start(3);
    let id = cluster.create_space("north");
    let mut tablet = Tablet::join(&cluster, id);
    let create = |at| Write::create("order".parse().unwrap(), Content::json(&json!({"title": format!("roof {at}")})));
    let kept = tablet.space.batch((0..300).map(create)).unwrap();
    // The search index goes by the rows' numbers, so a copy has to keep this gap.
    tablet.rows("SELECT 1");
    tablet.space.delete(kept[0].id).unwrap();
    for (is_open, marker) in [(true, "zannsmith"), (false, "xbenjones")] {
        let order = tablet.space.put_named("order", marker, &json!({"title": marker, "crew": marker})).unwrap();
        tablet.space.sync(PATIENCE).unwrap();
        assert_eq!(tablet.rows(&format!("SELECT count(*) FROM order_search('{marker}')")), json!([[1]]));
        if !is_open {
            tablet.restart();
            tablet.device.go_online();
        }
        let has_marker = || {
            let mut files = fs::read_dir(tablet.derived()).unwrap().filter_map(|file| fs::read(file.ok()?.path()).ok());
            files.any(|bytes| bytes.windows(marker.len()).any(|it| it == marker.as_bytes()))
        };
        assert!(has_marker());
        let stamp = || fs::read(tablet.derived().join("last-erasure")).unwrap_or_default();
        let before = stamp();
        cluster.erase(id, &[order.id]);
        wait_for("the wiping to end", || (stamp() != before).then_some(()));
        assert!(!has_marker() && matches!(tablet.space.get(order.id), Err(Error::Erased(_))));
        assert_eq!(tablet.derived().join("rows.sqlite").exists(), is_open);
        tablet.space.delete(kept[1 + usize::from(is_open)].id).unwrap();
        let found = tablet.rows("SELECT id FROM order_search('roof') ORDER BY id");
        assert_eq!(found, tablet.rows(r#"SELECT id FROM "order" ORDER BY id"#));
    }
}

#[test]
fn a_read_that_has_met_a_write_or_a_refusal_is_made_again() {
    let (cluster, mut tablet) = start();
    tablet.restart();
    let space = &tablet.space;
    cluster.grant(space.id(), &[tablet.device.id()], Role::Reader);
    let mut counts = Vec::new();
    let pass = || {
        counts.push(space.list(&Query::default())?.items.len());
        if counts == [0] {
            space.create("order", order("clip"))?;
        }
        Ok::<_, Error>(())
    };
    space.read_whole(pass).unwrap();
    let pass = || {
        counts.push(space.list(&Query::default())?.items.len());
        tablet.device.go_online();
        space.sync(PATIENCE)
    };
    space.read_whole(pass).unwrap();
    assert_eq!(counts, [0, 1, 1, 0]);
}

#[test]
fn a_read_is_not_made_again_for_a_write_to_another_space() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let (other, mut passes) = (tablet.device.join(SpaceId([1; 32]), Selection::All).unwrap(), 0);
    let pass = || {
        passes += 1;
        assert_eq!(passes, 1);
        other.create("order", order("clip"))
    };
    tablet.space.read_whole(pass).unwrap();
}

#[test]
fn queries_and_lists_see_each_batch_whole_beside_a_busy_writer() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let clips = |count: i64| Content::json(&json!({"clips": count}));
    let new = |ty: &str, count| Vec::from_iter((0..count).map(|_| Write::create(ty.parse().unwrap(), clips(50))));
    let bins = tablet.space.batch(new("order", 20)).unwrap();
    tablet.space.batch(new("note", 4000)).unwrap();
    let notes = Query { ty: "note".parse().ok(), limit: usize::MAX, ..Query::default() };
    std::thread::scope(|scope| {
        let read = || {
            for _ in 0..60 {
                assert_eq!(tablet.rows(r#"SELECT sum(value->>'clips') FROM "order""#), json!([[1000]]));
                assert_eq!(tablet.space.list(&notes).unwrap().items.len() % 10, 0);
            }
        };
        let readers = [(); 2].map(|()| scope.spawn(read));
        for moved in (1..600).take_while(|_| !readers.iter().all(|reader| reader.is_finished())) {
            let counts = [50 - moved, 50 + moved].into_iter().cycle();
            let moves = bins.iter().zip(counts).map(|(bin, count)| Write::change(bin.id, clips(count)));
            tablet.space.batch(moves.chain(new("note", 10))).unwrap();
        }
    });
}

#[test]
fn an_index_changes_no_result() {
    let (_cluster, tablet) = start();
    tablet.space.create("order", Content::json(&json!({"crew": 7, "parts": ["clip"]}))).unwrap();
    let sql =
        "SELECT json_group_array(json_extract(value, '$.parts')) FROM 'order' GROUP BY json_extract(value, '$.crew')";
    for table in [Table::default(), Table::default().index(["crew", "parts"])] {
        tablet.space.keep_table("order", &table).unwrap();
        assert_eq!(tablet.rows(sql), json!([[r#"[["clip"]]"#]]));
    }
}

#[test]
fn a_search_finds_the_words_in_lists_and_objects_and_nothing_of_their_json() {
    let (_cluster, tablet) = start();
    let id = tablet.space.create("order", order("first")).unwrap().id;
    let finds = |word| tablet.rows(&format!("SELECT count(*) FROM order_search('{word}')")) == json!([[1]]);
    assert!(finds("first"));
    tablet
        .space
        .change(id, Content::json(&json!({"title": ["worn\nreplace", {"note": "a\tclip", "km": 12}]})))
        .unwrap();
    assert_eq!(["replace", "clip", "12"].map(finds), [true; 3]);
    assert_eq!(["nreplace", "note", "first"].map(finds), [false; 3]);
}

#[test]
fn a_search_finds_a_number_as_it_was_written() {
    let (_cluster, tablet) = start();
    for number in ["89440000000000000012", "12.50", "0.00001"] {
        for title in [number.to_owned(), format!("[{{\"no\": {number}}}]")] {
            let patch = format!(r#"{{"title": {title}}}"#);
            tablet.space.create("order", Content::json(&patch)).unwrap();
        }
        assert_eq!(
            tablet.rows(&format!("SELECT count(*) FROM order_search('\"{number}\"')")),
            json!([[2]]),
            "{number}"
        );
    }
}

#[test]
fn a_database_whose_schema_makes_no_sense_is_made_again() {
    let (_cluster, mut tablet) = start();
    tablet.device.close().unwrap();
    let file = tablet.derived().join("rows.sqlite");
    let mut bytes = fs::read(&file).unwrap();
    let module = bytes.windows(4).position(|word| word == b"fts5").unwrap();
    bytes[module] ^= 2;
    fs::write(file, bytes).unwrap();
    tablet.restart();
    tablet.space.create("order", order("clip")).unwrap();
    assert_eq!(tablet.check().len(), 1);
}

#[test]
fn a_wait_that_times_out_gives_the_result_of_that_moment() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let due = [(tablet.rows("SELECT unixepoch()")[0][0].as_i64().unwrap() + 2).into()];
    let (sql, wait) = ("SELECT unixepoch() >= ?", Duration::from_secs(3));
    let first = tablet.space.query(sql, &due).unwrap();
    assert_eq!(json!(tablet.space.query_after(sql, &due, &first.next, wait).unwrap().rows), json!([[1]]));
}

#[cfg(unix)]
#[test]
fn no_other_user_can_reach_the_tables_also_in_a_folder_that_was_open_to_them() {
    use std::os::unix::fs::PermissionsExt;
    let (_cluster, mut tablet) = start();
    let folder = tablet.folder.path().join("derived");
    let mode = || fs::metadata(&folder).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(), 0o700);
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
    tablet.restart();
    assert_eq!(mode(), 0o700);
}

#[test]
fn only_the_spaces_that_were_used_last_keep_their_databases_open() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let spaces = Vec::from_iter((1..=12).map(|at| tablet.device.join(SpaceId([at; 32]), Selection::All).unwrap()));
    for space in &spaces {
        space.keep_table("order", &Table::default()).unwrap();
    }
    // SQLite removes a log when its last connection closes.
    let is_open = |space: &Space| tablet.folder.path().join(format!("derived/{}/rows.sqlite-wal", space.id())).exists();
    assert!(!spaces[..4].iter().any(is_open) && spaces[4..].iter().all(is_open));
    assert_eq!(json!(spaces[0].query("SELECT count(*) FROM 'order'", &[]).unwrap().rows), json!([[0]]));
}

#[test]
fn no_flipped_bit_of_the_database_changes_a_result() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let create = |title: String| {
        Write::create("order".parse().unwrap(), Content::json(&json!({"title": title, "crew": "crew-7"})))
    };
    let titles = (0..40).map(|at| format!("torque {at}")).chain(["torque ".repeat(2000)]);
    tablet.space.batch(titles.map(create)).unwrap();
    let queries = [
        r#"SELECT * FROM "order" ORDER BY id"#,
        r#"SELECT value->>'crew', count(*) FROM "order" GROUP BY value->>'crew'"#,
        "SELECT title FROM order_search('torque') ORDER BY id",
    ];
    let sound = queries.map(|sql| tablet.rows(sql));
    tablet.device.close().unwrap();
    let file = tablet.derived().join("rows.sqlite");
    let bytes = fs::read(&file).unwrap();
    let is_word = |word: &[u8]| word == b"torque" || word == b"crew-7";
    let in_page = |(at, page): (usize, &[u8])| Some(at * 4096 + page.windows(6).rposition(is_word)?);
    let places = Vec::from_iter(bytes.chunks(4096).enumerate().filter_map(in_page));
    assert!(places.len() > 10, "{places:?}");
    for place in places {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        tablet.device.close().unwrap();
        fs::write(&file, damaged).unwrap();
        tablet.restart();
        assert!(queries.map(|sql| tablet.rows(sql)) == sound, "a bit at {place} has changed a result");
    }
}

#[test]
fn nor_does_one_of_its_log_which_outlasts_a_crash_if_it_is_sound() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let ids = ["first", "320 Nm"].map(|title| {
        let id = tablet.space.create("order", order(title)).unwrap().id;
        tablet.rows("SELECT 1");
        id
    });
    tablet.space.delete(ids[0]).unwrap();
    tablet.rows("SELECT 1");
    let files = ["rows.sqlite", "rows.sqlite-wal"].map(|name| tablet.derived().join(name));
    let [database, mut log] = files.each_ref().map(|file| fs::read(file).unwrap());
    let sql = r#"SELECT rowid, value->>'title' FROM "order""#;
    // A table that is made afresh has no gap in its rows' numbers.
    for (is_damaged, number) in [(false, 2), (true, 1)] {
        tablet.device.close().unwrap();
        fs::write(&files[0], &database).unwrap();
        fs::write(&files[1], &log).unwrap();
        tablet.restart();
        tablet.rows("SELECT 1");
        while is_damaged && let Some(place) = log.windows(6).position(|word| word == b"320 Nm") {
            log[place] = b'1';
        }
        fs::write(&files[1], &log).unwrap();
        assert_eq!(tablet.rows(sql), json!([[number, "320 Nm"]]));
    }
}

#[test]
fn a_search_ignores_the_accents_of_every_script_and_keeps_other_marks() {
    let (_cluster, mut tablet) = start();
    tablet.restart();
    let same = [
        ("Genève", "GENEVE"),
        ("Αθήνα", "ΑΘΗΝΑ"),
        ("ᾠδή", "ωδη"),
        ("Орёл", "орел"),
        ("Łódź", "lodz"),
        ("Straße", "STRASSE"),
        ("Iğdır", "igdir"),
        ("ხიდი", "ᲮᲘᲓᲘ"),
        ("Tromsø", "tromso"),
        ("جِسْر", "جسر"),
        ("גֶּשֶׁר", "גשר"),
        ("Zu\u{308}rich", "zürich"),
        ("ト\u{3099}ア", "ドア"),
        ("ｶﾞｽ", "ガス"),
        ("ＷＯ１２３", "wo123"),
        ("Schie\u{ad}ne", "Schiene"),
        ("قـطار", "قطار"),
    ];
    let other =
        [("がき", "かき"), ("мост", "моста"), ("दिन", "दान"), ("கால்", "கல்"), ("กิน", "กัน"), ("ទឹក", "ទូក"), ("མིག", "མེག")];
    for (title, _) in same.iter().chain(&other) {
        tablet.space.create("order", order(title)).unwrap();
    }
    let sql = "SELECT highlight(order_search, 1, '[', ']') FROM order_search(?)";
    let found = |typed: &str| json!(tablet.space.query(sql, &[typed.into()]).unwrap().rows);
    for (title, typed) in same {
        let start = format!("{}*", String::from_iter(typed.chars().take(2)));
        for typed in [title, typed, &start] {
            assert_eq!(found(typed), json!([[format!("[{title}]")]]), "{typed}");
        }
    }
    for (title, typed) in other {
        assert_eq!([found(title), found(typed)], [json!([[format!("[{title}]")]]), json!([])]);
    }
}

#[test]
fn a_search_finds_typed_words_that_no_space_sets_apart_and_in_any_order() {
    let (_cluster, tablet) = start();
    let titles = [
        ("เปลี่ยน[ราง]รถไฟ", "ราง"),
        ("ផ្លូវ[ដែក]", "ដែក"),
        ("更换北站的[A17]钢轨扣件", "a17"),
        ("[钢筋]和水泥", "钢筋"),
        ("東京駅で[レール]を交換", "レール"),
        ("🟢[open]", "open"),
        ("1\u{fe0f}\u{20e3}[lift] 1½ 10²", "lift"),
        ("ℹ\u{fe0f}[note]", "note"),
        ("[大阪、都市]", "大阪、都市"),
        ("✅\u{fe0f}[done]", "done"),
        ("\u{2068}[Anna]\u{2069}", "anna"),
        ("[Replace] the \"rail\" [clip]", " clip  - \"repl "),
    ];
    for (title, _) in titles {
        tablet.space.create("order", order(title.replace(['[', ']'], ""))).unwrap();
    }
    let sql =
        r#"SELECT highlight(order_search, 1, '[', ']') FROM order_search(replace(printf('"%w"*', ?), ' ', '"* "'))"#;
    let found = |typed: &str| json!(tablet.space.query(sql, &[typed.into()]).unwrap().rows);
    for (title, typed) in titles {
        assert_eq!(found(typed), json!([[title]]), "{typed}");
    }
    for typed in ["轨钢", "阪都", "11", "102", "open done", "", " "] {
        assert_eq!(found(typed), json!([]), "{typed}");
    }
}

#[test]
fn no_query_overflows_a_small_stack() {
    let (_cluster, tablet) = start();
    let sum = format!("SELECT {}", ["abs(1)"; 990].join("+"));
    let chain = |tail: &str| {
        let steps =
            String::from_iter((1..=300).map(|at| format!(", t{at} AS (SELECT (SELECT * FROM t{}){tail})", at - 1)));
        format!("WITH t0 AS (SELECT 990){steps} SELECT * FROM t300")
    };
    let nested = "SELECT length(json_pretty(printf('%.990c%.990c', '[', ']'), '')) / 4 + 1";
    let run = || {
        assert_eq!([&sum, &chain(""), nested].map(|sql| tablet.rows(sql)), [(); 3].map(|()| json!([[990]])));
        assert!(matches!(tablet.space.query(&chain(&"+1".repeat(900)), &[]), Err(Error::Invalid(_))));
    };
    let small = std::thread::Builder::new().stack_size(128 << 10);
    std::thread::scope(|scope| small.spawn_scoped(scope, run).unwrap().join().unwrap());
}

#[test]
fn a_query_stops_when_its_call_is_cancelled() {
    let cluster = TestCluster::start(3);
    let tablet = Tablet::join(&cluster, cluster.create_space("north"));
    let sql = "WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM r LIMIT 100000) SELECT count(*) FROM r";
    let ((tell, told), (hold, held), space) = (mpsc::channel(), mpsc::channel::<()>(), tablet.space.clone());
    let background = Background::new().unwrap();
    let call = background.work(async move || {
        tell.send(space.query(sql, &[]).is_ok()).unwrap();
        held.recv().unwrap_err();
        tell.send(space.query(sql, &[]).is_ok()).unwrap();
        Ok(())
    });
    assert!(told.recv().unwrap());
    drop((call, hold));
    assert!(!told.recv().unwrap());
    assert_eq!(tablet.space.query(sql, &[]).unwrap().rows, [[json!(100_000)]]);
}
