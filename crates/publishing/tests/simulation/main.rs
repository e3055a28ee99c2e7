//! Publishers, holders and aggregators on a simulated network, with seeded faults.

mod budgets;
mod ca_rotation;
mod cluster;
mod faults;
mod flag_keys;
mod holder_disks;
mod level_changes;
mod maintenance;
mod random_faults;
mod relay_recovery;
mod replaced_relay;
mod staging;
mod steady_state;
mod unusable_versions;
mod witness;
