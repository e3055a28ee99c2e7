//! Named switches with which an experiment compares two designs within one run of the benchmark.
//!
//! Only `PUT /v1/variant` on a node of a test cluster sets them, so in production every switch is unset. They are
//! global to the process, so that reading one takes a single line, which goes when the experiment ends. Nodes
//! change variants at slightly different times, so both sides of a switch must work together.

use std::collections::BTreeMap;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Each switch's value, and whether it has been read.
static SWITCHES: RwLock<BTreeMap<String, (f64, AtomicBool)>> = RwLock::new(BTreeMap::new());

/// Returns the value that the current variant gives to the switch `name`.
pub fn get_switch(name: &str) -> Option<f64> {
    let switches = SWITCHES.read().expect("no holder of the lock panics");
    let (value, was_read) = switches.get(name)?;
    was_read.store(true, Relaxed);
    Some(*value)
}

/// Returns whether the current variant gives the switch `name` a value other than 0.
pub fn is_switch_on(name: &str) -> bool {
    get_switch(name).is_some_and(|value| value != 0.0)
}

/// Replaces all switches, and returns the names of the former ones that were read.
pub fn replace_switches(values: BTreeMap<String, f64>) -> Vec<String> {
    let entries = (values.into_iter()).map(|(name, value)| (name, (value, false.into())));
    let mut switches = SWITCHES.write().expect("no holder of the lock panics");
    let former = std::mem::replace(&mut *switches, entries.collect());
    (former.into_iter())
        .filter_map(|(name, (_, was_read))| was_read.into_inner().then_some(name))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_switch_lasts_until_the_next_variant_which_learns_whether_it_was_read() {
        let values = [("on", 2.5), ("off", 0.0), ("misspelled", 1.0)];
        replace_switches(values.map(|(name, value)| (name.to_owned(), value)).into());
        assert_eq!(get_switch("on"), Some(2.5));
        assert_eq!(
            ["on", "off", "unset"].map(is_switch_on),
            [true, false, false]
        );
        assert_eq!(replace_switches(BTreeMap::new()), ["off", "on"]);
        assert_eq!(get_switch("on"), None);
    }
}
