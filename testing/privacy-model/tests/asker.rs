//! What home committees reveal about the asker.

use nilhaven_privacy_model::{AskerLeak, compute_asker_leak, create_skewed_manifest};

fn compute_leaks(member_count: u16, committee_count: u8, skew: f64) -> [AskerLeak; 2] {
    let mut manifest = create_skewed_manifest(member_count, committee_count, skew);
    let hashed = compute_asker_leak(&manifest);
    manifest.assign_homes(None, true);
    [hashed, compute_asker_leak(&manifest)]
}

#[test]
fn four_homes_of_equal_members_leak_two_bits_and_a_hash_none() {
    let list_values = |leak: AskerLeak| {
        [
            leak.guess_probability,
            leak.leaked_bits,
            leak.remaining_bits,
        ]
        .map(|value| (value * 1024.0).round() / 1024.0)
    };
    assert_eq!(
        compute_leaks(32, 4, 0.0).map(list_values),
        [[1.0 / 32.0, 0.0, 5.0], [1.0 / 8.0, 2.0, 3.0]]
    );
}

#[test]
fn no_member_has_much_over_a_quarter_of_a_committee_unless_it_has_that_of_all_queries() {
    for (member_count, committee_count, skew) in
        itertools::iproduct!([20, 40, 200], [2, 4, 8], [0.0, 0.8, 1.2, 2.0])
    {
        let [hashed, listed] = compute_leaks(member_count, committee_count, skew);
        assert!(
            listed.max_guess_probability < 1.1 * hashed.guess_probability.max(0.25),
            "{member_count} members, {committee_count} committees, skew {skew}: {listed:?}"
        );
    }
}
