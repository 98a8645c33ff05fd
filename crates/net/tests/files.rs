//! Key and cluster files, as editors save them and as people damage them.

use std::fs;

use instep_model::{ClusterMap, NodeInfo};
use instep_net::{FileError, generate_key, read_cluster, read_key, write_key};

fn map() -> ClusterMap {
    let node =
        |index| NodeInfo { index, id: generate_key().id(), address: format!("n{index}:7400"), zone: "Süd".into() };
    ClusterMap::new(&generate_key(), (0..4).map(node).collect()).unwrap()
}

fn read(bytes: impl AsRef<[u8]>) -> Result<ClusterMap, FileError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    read_cluster(file.path())
}

#[test]
fn how_a_cluster_file_is_saved_does_not_matter() {
    let map = map();
    let text = map.to_toml();
    let marked = format!("\u{feff}# production\n{text}");
    for saved in [marked, text.replace('\n', " \r\n"), text.replace('"', "'"), text.replace(" = ", "\t=")] {
        assert_eq!(read(saved).unwrap(), map);
    }
}

#[test]
fn an_edited_cut_or_recoded_cluster_file_is_refused_with_the_cause() {
    let text = map().to_toml();
    let cause = |bytes: &[u8]| read(bytes).unwrap_err().to_string();
    assert!(cause(text.replace("n2:", "n9:").as_bytes()).contains("does not match its signature"));
    assert!(cause(text.rsplit_once("[[node]]").unwrap().0.as_bytes()).contains("does not match its signature"));
    assert!(cause(text.replace("address", "adress").as_bytes()).contains("unknown field `adress`"));
    let utf16: Vec<_> = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(cause(&utf16).contains("save it as UTF-8"));
}

#[test]
fn a_key_or_a_folder_in_place_of_the_cluster_file_is_named_and_the_key_is_not_shown() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("admin.key");
    write_key(&path, &generate_key()).unwrap();
    let cause = read_cluster(&path).unwrap_err().to_string();
    assert!(cause.contains("is a key file") && !cause.contains(fs::read_to_string(&path).unwrap().trim()), "{cause}");
    assert!(read_cluster(folder.path()).unwrap_err().to_string().contains("is a folder"));
}

#[test]
fn a_key_file_is_never_overwritten() {
    let (folder, key) = (tempfile::tempdir().unwrap(), generate_key());
    let path = folder.path().join("a.key");
    write_key(&path, &key).unwrap();
    assert!(matches!(write_key(&path, &generate_key()), Err(FileError::Write(..))));
    assert_eq!(read_key(&path).unwrap().id(), key.id());
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn a_key_file_of_0_5_0_is_read_and_a_new_one_has_no_id_in_it() {
    let (folder, key) = (tempfile::tempdir().unwrap(), generate_key());
    let [old, new] = ["old.key", "new"].map(|name| folder.path().join(name));
    fs::write(&old, hex::encode(key.seed()) + "\n").unwrap();
    write_key(&new, &key).unwrap();
    for path in [&old, &new] {
        assert!(read_key(path).unwrap().id() == key.id() && instep_net::is_secret_file(path));
    }
    assert!(fs::read_to_string(&new).unwrap().split(|c: char| !c.is_ascii_hexdigit()).all(|run| run.len() < 64));
}
