//! Short queries that SQLite would compile into gigabytes. It is a program of its own, so that the app is the first to use SQLite.

use instep_device::{Device, Error, Options, Selection, SpaceId};
use instep_server::testing::TestCluster;
use instep_sql::Sql;

/// Each table uses the last one's column twice.
fn doubling(tables: usize, how: &str) -> String {
    let steps =
        String::from_iter((0..tables).map(|at| format!(", c{} AS {how} (SELECT x + x AS x FROM c{at})", at + 1)));
    format!("WITH c0 AS (SELECT 1 AS x){steps} SELECT x FROM c{tables}")
}

#[test]
#[cfg_attr(target_arch = "aarch64", ignore = "under emulation the query's time can run out before its memory")]
fn a_query_that_is_too_large_to_compile_is_refused_and_nothing_else_is() {
    let apps_own = rusqlite::Connection::open_in_memory().unwrap();
    let (cluster, folder) = (TestCluster::start(3), tempfile::tempdir().unwrap());
    Device::init(&folder, cluster.folder().cluster_file()).unwrap();
    let device = Device::open_with(&folder, Options { offline: true, ..Options::default() }).unwrap();
    let space = device.join(SpaceId([1; 32]), Selection::All).unwrap();

    let error = space.query(&doubling(22, ""), &[]).unwrap_err();
    assert!(matches!(&error, Error::TooLarge(why) if why.contains("MATERIALIZED")), "{error:?}");

    assert_eq!(space.query(&doubling(22, "MATERIALIZED"), &[]).unwrap().rows, [[1 << 22]]);
    let ids = Vec::from_iter((0..100_000).map(|at| format!("'{at:064}'"))).join(",");
    assert_eq!(space.query(&format!("SELECT printf('%064d', 99999) IN ({ids})"), &[]).unwrap().rows, [[1]]);
    let long = "SELECT length(CAST(zeroblob(300000000) || x'00' AS BLOB))";
    assert_eq!(apps_own.query_row(long, [], |row| row.get(0)), Ok(300_000_001));
}
