//! How much memory this process may use, by its control groups and the machine.

use std::fs;
use std::path::Path;

/// The lowest limit that Linux tells of. `None` on other systems.
pub fn memory_limit() -> Option<u64> {
    limit_under(Path::new("/"))
}

fn limit_under(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read(Path::new("proc/meminfo"));
    let machine =
        machine.lines().find_map(|line| line.strip_prefix("MemTotal:")?.trim().strip_suffix(" kB")?.parse().ok());
    let mut limits = Vec::from_iter(machine.map(|kib: u64| kib << 10));
    for line in read(Path::new("proc/self/cgroup")).lines() {
        let (mount, files, group): (_, &[_], _) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", &["memory.max", "memory.high"], group),
            [_, "memory", group] => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"], group),
            _ => continue,
        };
        // A container may see only its own group, at the top.
        for folder in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = |file| read(&Path::new(mount).join(folder).join(file)).trim().parse::<u64>().ok();
            limits.extend(files.iter().filter_map(limit));
        }
    }
    limits.into_iter().min()
}

#[test]
fn the_lowest_limit_above_the_process_counts() {
    let limit = |files: &[(&str, &str)]| {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files.iter().chain(&[("proc/meminfo", "MemTotal:       1000 kB\nMemFree: 1 kB\n")]) {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
        }
        limit_under(root.path())
    };
    let unit =
        [("proc/self/cgroup", "0::/system.slice/node\n"), ("sys/fs/cgroup/system.slice/node/memory.max", "max\n")];
    assert_eq!(limit(&unit), Some(1_024_000));
    assert_eq!(limit(&[unit[0], unit[1], ("sys/fs/cgroup/system.slice/memory.max", "5000\n")]), Some(5000));
    let container =
        [("proc/self/cgroup", "4:memory:/docker/1\n"), ("sys/fs/cgroup/memory/memory.limit_in_bytes", "7000\n")];
    assert_eq!(limit(&container), Some(7000));
}
