//! One committee's part of a national network, on machines that lose time to other tenants.

use nilhaven_protocol::time::SECOND;

use super::Load;
use crate::{Hardware, RoundTrips};

/// A quarter of the network's 20,000 queries per second.
const COMMITTEE_RATE: f64 = 5_000.0;

/// Lists each load with its name. A simulated query stands for `scale` real ones.
pub(super) fn list_national_loads(scale: f64) -> [(&'static str, Load); 3] {
    let mut national = Load {
        member_count: 200,
        absent_member_count: 10,
        member_skew: 0.8,
        hardware: Hardware {
            scale,
            ..Hardware::BUSY_HOSTS
        },
        ..Load::default().with_rate(COMMITTEE_RATE)
    };
    (national.delays.round_trips, national.delays.jitter) = (RoundTrips::Sites, 0);
    // Slots start within a second, and the estimates need another.
    national.warm_up[0].duration = 2 * SECOND;
    national.measured.duration = 3 * SECOND;
    let mut without_stalls = Load {
        absent_member_count: 0,
        ..national.clone()
    };
    let scoring = &mut without_stalls.delays.scoring;
    (scoring.node_stall_fraction, scoring.member_stall_fraction) = (0.0, 0.0);
    let mut forty_members = Load {
        member_count: 40,
        absent_member_count: 2,
        ..national.clone().with_rate(17_000.0)
    };
    forty_members.warm_up[0].duration = 2 * SECOND;
    [
        ("national", national),
        ("unstalled-national", without_stalls),
        ("busy-hosts", forty_members),
    ]
}
