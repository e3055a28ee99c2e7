//! Reads the CPU quota of the process's control group.

use std::fs;
use std::path::Path;

/// Returns the quota in cores, if it is below the number of cores that the process may run on.
pub(super) fn read_cpu_quota() -> Option<f64> {
    let core_count = rustix::thread::sched_getaffinity(None).ok()?.count();
    let memberships = fs::read_to_string("/proc/self/cgroup").ok()?;
    find_lowest_quota(&memberships, Path::new("/sys/fs/cgroup"))
        .filter(|&cores| cores < f64::from(core_count))
}

/// A group is also bound by its ancestors. A container without a cgroup namespace has its own group
/// at `mount_point`, although `memberships` names a longer path.
fn find_lowest_quota(memberships: &str, mount_point: &Path) -> Option<f64> {
    let read_quota = |controllers: &str, group: &Path| {
        let read_file = |hierarchy: &str, name: &str| {
            fs::read_to_string(mount_point.join(hierarchy).join(group).join(name)).ok()
        };
        let text = match controllers {
            "" => read_file("", "cpu.max")?,
            _ if controllers.split(',').any(|name| name == "cpu") => {
                read_file("cpu", "cpu.cfs_quota_us")? + &read_file("cpu", "cpu.cfs_period_us")?
            }
            _ => return None,
        };
        // Without a quota, version 2 writes `max` and version 1 writes `-1`.
        let mut fields = text.split_whitespace().map(str::parse::<u32>);
        Some(f64::from(fields.next()?.ok()?) / f64::from(fields.next()?.ok()?))
    };
    (memberships.lines())
        .filter_map(|line| line.split_once(':')?.1.split_once(":/"))
        .flat_map(|(controllers, group)| {
            (Path::new(group).ancestors()).filter_map(move |group| read_quota(controllers, group))
        })
        .reduce(f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_quota_of_a_group_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("pod/cpu.max", "150000 100000\n"),
            ("pod/unlimited/cpu.max", "max 100000\n"),
            ("pod/small/cpu.max", "25000 50000\n"),
            ("other/cpu.max", "max 100000\n"),
            ("cpu/cpu.cfs_quota_us", "200000\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/unlimited/cpu.cfs_quota_us", "-1\n"),
            ("cpu/unlimited/cpu.cfs_period_us", "100000\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        for (memberships, expected) in [
            ("0::/pod/unlimited\n", Some(1.5)),
            ("0::/pod/small\n", Some(0.5)),
            ("0::/other\n", None),
            ("3:cpuset:/\n0::/\n", None),
            ("2:cpu,cpuacct:/docker/1f\n0::/\n", Some(2.0)),
            ("1:cpu:/unlimited\n", Some(2.0)),
        ] {
            let quota = find_lowest_quota(memberships, root.path());
            assert_eq!(quota, expected, "{memberships}");
        }
    }
}
