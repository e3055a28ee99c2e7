//! Limits how many clusters run at once, so that each can meet the 200 ms deadline.

use std::fs::File;
use std::time::Duration;

const CORES_PER_CLUSTER: usize = 4;

/// Permission to run one cluster. File locks make the limit hold across test processes too.
pub struct ClusterSlot {
    _lock: File,
}

impl ClusterSlot {
    /// Blocks until a slot is free. A test must not hold two at once.
    pub fn acquire() -> Self {
        let core_count = std::thread::available_parallelism().unwrap().get();
        loop {
            for index in 0..core_count.div_ceil(CORES_PER_CLUSTER) {
                let path = std::env::temp_dir().join(format!("nilhaven-cluster-slot-{index}.lock"));
                let file = File::create(path).unwrap();
                if file.try_lock().is_ok() {
                    return Self { _lock: file };
                }
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}
