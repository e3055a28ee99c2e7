//! The period in which a certificate is accepted, and the warnings before its end.

use std::cmp::Reverse;
use std::slice::from_ref;

use jiff::{SignedDuration, Timestamp};
use nilhaven_transport::CertificateDer;

use crate::ConfigError;

/// The alert `NilhavenCertificateExpiring` has the same threshold.
const WARNING_PERIOD: SignedDuration = SignedDuration::from_hours(14 * 24);

/// The alert `NilhavenNodeCertificateExpiring` has the same threshold.
const NODE_WARNING_PERIOD: SignedDuration = SignedDuration::from_hours(30 * 24);

/// Returns a message if a node certificate that is valid until `not_after` has less than 30 days left at `now`.
pub fn find_node_certificate_warning(not_after: Timestamp, now: Timestamp) -> Option<String> {
    (not_after.duration_since(now) < NODE_WARNING_PERIOD).then(|| {
        format!("the node certificate is valid until {not_after}, after which peers refuse new links; run `nilhaven config renew`")
    })
}

/// The period in which every certificate of a chain is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertificateValidity {
    /// The latest start.
    pub not_before: Timestamp,
    /// The earliest end.
    pub not_after: Timestamp,
}

impl CertificateValidity {
    /// Returns the validity of `chain`. A certificate that cannot be parsed does not restrict it.
    pub fn from_chain(chain: &[CertificateDer]) -> Self {
        let (mut not_before, mut not_after) = (Timestamp::MIN, Timestamp::MAX);
        for (_, certificate) in chain
            .iter()
            .flat_map(|der| x509_parser::parse_x509_certificate(der))
        {
            let validity = certificate.validity();
            // The conversion fails only for the year 9999, which stands for no expiry.
            let [start, end] = [validity.not_before, validity.not_after]
                .map(|time| Timestamp::from_second(time.timestamp()).unwrap_or(Timestamp::MAX));
            (not_before, not_after) = (not_before.max(start), not_after.min(end));
        }
        Self {
            not_before,
            not_after,
        }
    }

    /// Returns the validity of a server's leaf and its issuer, outside which no client accepts `chain`.
    /// A client may trust that issuer's own issuer, so the rest can be unused (RFC 8446, section 4.4.2).
    fn from_leaf_and_issuer(chain: &[CertificateDer]) -> Self {
        let path = find_server_path(chain);
        Self::from_chain(&path[..path.len().min(2)])
    }

    /// Returns the validity of a server's `chain` for a client that trusts only the root at its top.
    pub fn from_server_chain(chain: &[CertificateDer]) -> Self {
        Self::from_chain(&find_server_path(chain))
    }

    /// Fails unless some client can accept a server's `chain` at `now`.
    pub fn check_server_chain(chain: &[CertificateDer], now: Timestamp) -> Result<(), ConfigError> {
        let validity = Self::from_leaf_and_issuer(chain);
        if validity.contains(now) {
            return Ok(());
        }
        let (start, end) = (validity.not_before, validity.not_after);
        let reason = format!("it is valid only from {start} to {end}");
        Err(ConfigError::describe_setting(
            "http.tls.certificate",
            reason,
        ))
    }

    /// Returns whether clients accept the chain at `now`.
    pub fn contains(self, now: Timestamp) -> bool {
        (self.not_before..=self.not_after).contains(&now)
    }

    /// Returns a message if the chain is invalid at `now`, or expires within 14 days.
    pub fn find_warning(self, now: Timestamp) -> Option<String> {
        let Self {
            not_before,
            not_after,
        } = self;
        let condition = if now > not_after {
            format!("expired at {not_after}, so clients that need it cannot connect")
        } else if now < not_before {
            format!("is not valid before {not_before}, so clients that need it cannot connect")
        } else if not_after.duration_since(now) < WARNING_PERIOD {
            format!("expires at {not_after}")
        } else {
            return None;
        };
        Some(format!(
            "a certificate in http.tls.certificate {condition}; replace it, or remove it if no client needs it"
        ))
    }
}

/// Returns the leaf of `chain`, and then of each issuer the certificate that expires last.
/// A self-issued root is left out, because a client uses its own copy.
fn find_server_path<'a>(chain: &[CertificateDer<'a>]) -> Vec<CertificateDer<'a>> {
    let parse_names = |der: &CertificateDer| {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
        Some([certificate.subject(), certificate.issuer()].map(|name| name.as_raw().to_vec()))
    };
    let mut path = Vec::from_iter(chain.first().cloned());
    while let Some([_, issuer_name]) = path.last().and_then(parse_names) {
        let issuers = chain.iter().filter(|der| {
            !path.contains(der)
                && parse_names(der).is_some_and(|[subject, _]| subject == issuer_name)
        });
        let issuer = issuers.max_by_key(|&issuer| {
            let validity = CertificateValidity::from_chain(&[&path[..], from_ref(issuer)].concat());
            (validity.not_after, Reverse(validity.not_before))
        });
        match issuer
            .filter(|der| parse_names(der).is_some_and(|[subject, issuer]| subject != issuer))
        {
            Some(issuer) => path.push(issuer.clone()),
            None => break,
        }
    }
    path
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warnings_name_the_start_or_the_end_of_the_period() {
        let parse_date = |date| format!("{date}T00:00:00Z").parse().unwrap();
        let validity = CertificateValidity {
            not_before: parse_date("2027-01-01"),
            not_after: parse_date("2027-04-01"),
        };
        assert_eq!(validity.find_warning(parse_date("2027-03-17")), None);
        for (date, expected) in [
            ("2026-12-31", "is not valid before 2027-01-01T00:00:00Z"),
            ("2027-03-19", "expires at 2027-04-01T00:00:00Z"),
            ("2027-04-02", "expired at 2027-04-01T00:00:00Z"),
        ] {
            let warning = validity.find_warning(parse_date(date)).unwrap();
            assert!(warning.contains(expected), "{warning}");
        }
    }
}
