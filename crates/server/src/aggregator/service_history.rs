//! Adds up samples of the members' availability and latency, in one file for each month.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use nilhaven_api::{MemberService, Month, ServiceReport};
use nilhaven_config::ConfigError;
use nilhaven_config::files::{Access, Document, create_private_directory};
use serde::{Deserialize, Serialize};

/// Longer response times count as this, which bounds a file's size.
const MAX_RESPONSE_MS: u16 = 1000;

/// How verdicts count a member.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    Live,
    Covered,
    Missing,
}

/// The state of one member in one second.
pub struct Sample {
    pub name: String,
    pub presence: Presence,
    pub response_ms: Option<u64>,
}

/// The number of a member's samples with each value.
#[derive(Default, Serialize, Deserialize)]
struct SampleCounts {
    presence: BTreeMap<Presence, u64>,
    response_ms: BTreeMap<u16, u64>,
}

impl SampleCounts {
    fn add_counts(&mut self, other: &Self) {
        for (&presence, count) in &other.presence {
            *self.presence.entry(presence).or_default() += count;
        }
        for (&response_ms, count) in &other.response_ms {
            *self.response_ms.entry(response_ms).or_default() += count;
        }
    }

    fn find_percentile(&self, percent: u64) -> Option<u16> {
        let rank = (self.response_ms.values().sum::<u64>() * percent).div_ceil(100);
        let mut total = 0;
        self.response_ms.iter().find_map(|(&response_ms, count)| {
            total += count;
            (total >= rank).then_some(response_ms)
        })
    }

    fn summarize_member(&self, name: String) -> MemberService {
        let get_count = |presence| self.presence.get(&presence).copied().unwrap_or_default();
        let live_s = get_count(Presence::Live);
        MemberService {
            name,
            live_s,
            covered_s: get_count(Presence::Covered),
            missing_s: get_count(Presence::Missing),
            availability: live_s as f64 / self.presence.values().sum::<u64>() as f64,
            response_p50_ms: self.find_percentile(50),
            response_p99_ms: self.find_percentile(99),
        }
    }
}

/// The counts of one month, by member name.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct MonthCounts(BTreeMap<String, SampleCounts>);

impl Document for MonthCounts {
    const KIND: &'static str = "service_history";
    const ACCESS: Access = Access::Private;
}

/// The files, and the samples that they lack.
pub struct ServiceHistory {
    directory: PathBuf,
    unsaved: BTreeMap<Month, MonthCounts>,
}

impl ServiceHistory {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join("service-history"),
            unsaved: BTreeMap::new(),
        }
    }

    pub fn add_samples(&mut self, month: Month, samples: Vec<Sample>) {
        let members = &mut self.unsaved.entry(month).or_default().0;
        for sample in samples {
            let counts = members.entry(sample.name).or_default();
            *counts.presence.entry(sample.presence).or_default() += 1;
            if let Some(response_ms) = sample.response_ms {
                let response_ms = response_ms.min(MAX_RESPONSE_MS.into()) as u16;
                *counts.response_ms.entry(response_ms).or_default() += 1;
            }
        }
    }

    fn get_file_path(&self, month: Month) -> PathBuf {
        self.directory.join(format!("{month}.json"))
    }

    fn read_counts(&self, month: Month) -> Result<MonthCounts, ConfigError> {
        let path = self.get_file_path(month);
        let mut total = match path.try_exists() {
            Ok(false) => MonthCounts::default(),
            _ => MonthCounts::read_from(&path)?,
        };
        for (name, counts) in self.unsaved.get(&month).iter().flat_map(|month| &month.0) {
            total.0.entry(name.clone()).or_default().add_counts(counts);
        }
        Ok(total)
    }

    pub fn read_report(&self, month: Month) -> Result<ServiceReport, ConfigError> {
        let members = self.read_counts(month)?.0.into_iter();
        let members = members.map(|(name, counts)| counts.summarize_member(name));
        Ok(ServiceReport {
            month,
            members: members.collect(),
        })
    }

    /// Adds the unsaved samples to their files, newest first. An unreadable file is not replaced.
    pub fn save_samples(&mut self) -> Result<(), ConfigError> {
        while let Some((&month, _)) = self.unsaved.last_key_value() {
            create_private_directory(&self.directory)?;
            (self.read_counts(month)?).write_to(&self.get_file_path(month))?;
            self.unsaved.pop_last();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_month(text: &str) -> Month {
        text.parse().unwrap()
    }

    fn add_sample(
        history: &mut ServiceHistory,
        month: &str,
        presence: Presence,
        response_ms: Option<u64>,
    ) {
        let name = "a".to_owned();
        history.add_samples(
            parse_month(month),
            vec![Sample {
                name,
                presence,
                response_ms,
            }],
        );
    }

    #[test]
    fn report_counts_saved_and_unsaved_samples_of_its_month_once() {
        let directory = tempfile::tempdir().unwrap();
        let mut history = ServiceHistory::new(directory.path());
        for response_ms in 1..=196 {
            add_sample(&mut history, "2027-01", Presence::Live, Some(response_ms));
        }
        add_sample(&mut history, "2027-02", Presence::Missing, None);
        history.save_samples().unwrap();
        history.save_samples().unwrap();

        let mut history = ServiceHistory::new(directory.path());
        for _ in 0..3 {
            add_sample(&mut history, "2027-01", Presence::Covered, Some(70_000));
        }
        add_sample(&mut history, "2027-01", Presence::Missing, None);
        let read_members = |month| history.read_report(parse_month(month)).unwrap().members;
        let expected = MemberService {
            name: "a".to_owned(),
            live_s: 196,
            covered_s: 3,
            missing_s: 1,
            availability: 0.98,
            response_p50_ms: Some(100),
            response_p99_ms: Some(MAX_RESPONSE_MS),
        };
        assert_eq!(read_members("2027-01"), [expected]);
        let february = &read_members("2027-02")[0];
        assert_eq!((february.missing_s, february.response_p50_ms), (1, None));
        assert_eq!(read_members("2027-03"), []);
    }

    #[test]
    fn damaged_file_stays_and_its_repair_in_version_1_loses_no_sample() {
        let directory = tempfile::tempdir().unwrap();
        let (mut history, month) = (
            ServiceHistory::new(directory.path()),
            parse_month("2027-01"),
        );
        let valid = r#"{"format": 1, "kind": "service_history", "content": {
            "a": {"presence": {"live": 5, "covered": 2, "missing": 1}, "response_ms": {"31": 5}}}}"#;
        let path = history.get_file_path(month);
        create_private_directory(&history.directory).unwrap();
        std::fs::write(&path, &valid[1..]).unwrap();
        add_sample(&mut history, "2027-01", Presence::Live, None);
        assert!(history.save_samples().is_err());
        let error = history.read_report(month).unwrap_err().to_string();
        assert!(error.contains("2027-01.json"), "{error}");
        assert_eq!(std::fs::read_to_string(&path).unwrap(), valid[1..]);

        std::fs::write(&path, valid).unwrap();
        history.save_samples().unwrap();
        let member = &history.read_report(month).unwrap().members[0];
        assert_eq!(
            (member.live_s, member.covered_s, member.response_p99_ms),
            (6, 2, Some(31))
        );
    }
}
