//! Turns one measurement a second into faults that a pause or a single slow query does not raise.
//!
//! `journal/design/diagnosis.md` explains the limits.

use std::collections::BTreeMap;
use std::time::Duration;

use nilhaven_api::{Fault, FaultCause};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_transport::LinkFaults;

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Round trips of 60 ms leave a query no spare time.
pub const MAX_ROUND_TRIP: Micros = 80 * MILLISECOND;

/// The least time from the first to the last bad sample of a fault.
const CONFIRMATION_TIME: Micros = 10 * SECOND;
/// Aggregators' round trips to each other are minima over up to 16 s. Until those rise, a member
/// cannot tell a delay of all aggregators from its own.
const OWN_LINKS_CONFIRMATION_TIME: Micros = 18 * SECOND;
const MIN_BAD_COUNT: u32 = 3;
/// The consecutive good samples that end a fault.
const CLEARING_COUNT: u32 = 3;
/// How long a fault lasts without a sample, as when no query runs.
const EXPIRY_TIME: Micros = 60 * SECOND;

/// The samples of one condition since its first bad one.
#[derive(Default)]
struct Series {
    first_bad_at: Micros,
    last_bad_at: Micros,
    bad_count: u32,
    good_count: u32,
    consecutive_good_count: u32,
    detail: String,
}

/// The conditions that a node suspects or reports, by cause and member name.
#[derive(Default)]
pub struct FaultDetector(BTreeMap<(FaultCause, Option<String>), Series>);

impl FaultDetector {
    /// Adds a sample that is bad if it has a `detail`. A second without a measurement gets no sample.
    pub fn add_sample(
        &mut self,
        cause: FaultCause,
        member: Option<&str>,
        detail: Option<String>,
        now: Micros,
    ) {
        let key = (cause, member.map(str::to_owned));
        if let Some(detail) = detail {
            self.0
                .retain(|_, series| now < series.last_bad_at + EXPIRY_TIME);
            let series = self.0.entry(key).or_insert_with(|| Series {
                first_bad_at: now,
                ..Series::default()
            });
            (series.last_bad_at, series.detail) = (now, detail);
            (series.bad_count, series.consecutive_good_count) = (series.bad_count + 1, 0);
        } else if let Some(series) = self.0.get_mut(&key) {
            series.good_count += 1;
            series.consecutive_good_count += 1;
            if series.consecutive_good_count == CLEARING_COUNT {
                self.0.remove(&key);
            }
        }
    }

    /// Adds one sample of each link fault. An earlier entry of `endpoints` takes precedence.
    pub fn add_link_samples(&mut self, endpoints: &[LinkFaults], now: Micros) {
        let detail = endpoints
            .iter()
            .find_map(|faults| faults.wrong_protocol.clone());
        self.add_sample(FaultCause::WrongProtocol, None, detail, now);
        let detail = endpoints
            .iter()
            .find_map(|faults| faults.duplicate_node.clone());
        self.add_sample(FaultCause::DuplicateNode, None, detail, now);
    }

    pub fn list_faults(&self, now: Micros) -> Vec<Fault> {
        let confirmed = self.0.iter().filter(|((cause, _), series)| {
            let confirmation_time = match cause {
                FaultCause::OwnLinksSlow => OWN_LINKS_CONFIRMATION_TIME,
                _ => CONFIRMATION_TIME,
            };
            series.last_bad_at >= series.first_bad_at + confirmation_time
                && series.bad_count >= MIN_BAD_COUNT.max(2 * series.good_count)
                && now < series.last_bad_at + EXPIRY_TIME
        });
        confirmed
            .map(|((cause, member), series)| Fault {
                cause: *cause,
                member: member.clone(),
                detail: series.detail.clone(),
            })
            .collect()
    }
}

pub fn format_time(time: Micros) -> String {
    format!("{} ms", time / MILLISECOND)
}

/// Describes the links, each an aggregator's name with its round trip, if fewer than `required_count` of
/// them are fast although that many are up.
pub fn describe_slow_aggregators(
    links: &[(String, Micros)],
    required_count: usize,
) -> Option<String> {
    let slow_links = links.iter().filter(|link| link.1 > MAX_ROUND_TRIP);
    let names =
        Vec::from_iter(slow_links.map(|(name, time)| format!("{name} ({})", format_time(*time))));
    (links.len() >= required_count && links.len() - names.len() < required_count).then(|| {
        format!(
            "aggregators are slow: the round trips to {} exceed {}, and a query needs a majority; tell their operators",
            names.join(", "),
            format_time(MAX_ROUND_TRIP)
        )
    })
}

pub fn describe_own_slow_links(round_trip: Micros) -> String {
    format!(
        "this node's own links are slow: its round trips to other organizations take {}, over the limit of {}; check its network and CPU",
        format_time(round_trip),
        format_time(MAX_ROUND_TRIP)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is one second: `b` has a bad sample, `g` a good one, and `.` none. Returns the
    /// seconds in which the fault is reported.
    fn list_fault_seconds(samples: &str) -> Vec<u64> {
        let mut detector = FaultDetector::default();
        let seconds = (0..).zip(samples.chars()).filter(|&(second, sample)| {
            if sample != '.' {
                let detail = (sample == 'b').then(String::new);
                detector.add_sample(FaultCause::DiskSlow, None, detail, second * SECOND);
            }
            !detector.list_faults(second * SECOND).is_empty()
        });
        seconds.map(|(second, _)| second).collect()
    }

    #[test]
    fn lasting_fault_is_reported_until_three_good_samples() {
        assert_eq!(list_fault_seconds("ggbbbbgbbbbbbbgggg"), [12, 13, 14, 15]);
    }

    #[test]
    fn pauses_and_occasional_bad_samples_are_no_fault() {
        let idle_after_pause = "bbbbbbbb".to_owned() + &".".repeat(70) + "bbb";
        for samples in [
            &idle_after_pause,
            &"bbbbbbbbggg".repeat(9),
            &"bg".repeat(50),
        ] {
            assert_eq!(list_fault_seconds(samples), [0; 0], "{samples}");
        }
    }

    #[test]
    fn rare_samples_raise_a_fault_that_expires() {
        let samples = ("b".to_owned() + &".".repeat(14)).repeat(3) + &".".repeat(99);
        assert_eq!(list_fault_seconds(&samples), Vec::from_iter(30..90));
    }

    #[test]
    fn slow_minority_of_aggregators_is_no_fault() {
        let create_links = |times_ms: &[u64]| {
            Vec::from_iter(
                (0..)
                    .zip(times_ms)
                    .map(|(index, ms)| (format!("a{index}"), ms * MILLISECOND)),
            )
        };
        assert_eq!(
            describe_slow_aggregators(&create_links(&[60, 60, 60, 130, 130]), 3),
            None
        );
        assert_eq!(
            describe_slow_aggregators(&create_links(&[20, 130]), 3),
            None
        );
        let detail = describe_slow_aggregators(&create_links(&[20, 20, 110, 120, 130]), 3).unwrap();
        assert!(
            detail.contains("to a2 (110 ms), a3 (120 ms), a4 (130 ms) exceed"),
            "{detail}"
        );
    }
}
