//! Checks each OPRF server's key share with canaries.
//!
//! A wrong share would give wrong tokens, and so turn every verdict into `clear`. The manifest's
//! verification share predicts a canary's evaluation. A server can recognize a canary by its timing,
//! so canaries detect only faults. Each request's check element detects a server that cheats.

use std::collections::BTreeMap;

use nilhaven_crypto::oprf::{Canary, Client, Element};
use rand::CryptoRng;

use crate::member::links::{AggregatorAddress, KeyState};
use crate::message::{Allowance, Evaluate, MemberMessage, Outbox, Rejection};
use crate::time::{Micros, SECOND};

/// The longest time between two checks of a server. The check that matters most is
/// the first on each connection, before which the server is not used.
const CHECK_INTERVAL: Micros = 5 * SECOND;
/// When an unanswered canary is replaced.
const RETRY_INTERVAL: Micros = 2 * SECOND;
/// How long a server that evaluated a request wrongly stays excluded, unless it reconnects.
pub(super) const SUSPENSION_TIME: Micros = 600 * SECOND;

struct Check {
    due_at: Micros,
    /// The request ID and the secret of the unanswered canary.
    pending: Option<(u64, Canary)>,
}

/// The canaries of one member node.
#[derive(Default)]
pub struct KeyChecks(BTreeMap<AggregatorAddress, Check>);

impl KeyChecks {
    /// Schedules an immediate check of `server`, which has just connected.
    pub fn add_server(&mut self, server: AggregatorAddress) {
        self.0.insert(
            server,
            Check {
                due_at: 0,
                pending: None,
            },
        );
    }

    /// Stops checking `server`.
    pub fn remove_server(&mut self, server: AggregatorAddress) {
        self.0.remove(&server);
    }

    /// Withholds canaries from `server`, which evaluated a request wrongly and may still pass them.
    pub fn suspend_server(&mut self, server: AggregatorAddress, now: Micros) {
        if let Some(check) = self.0.get_mut(&server) {
            *check = Check {
                due_at: now + SUSPENSION_TIME,
                pending: None,
            };
        }
    }

    /// Replaces the unanswered canaries, after the key shares were refreshed.
    pub fn restart_pending_checks(&mut self) {
        for check in self.0.values_mut() {
            if check.pending.take().is_some() {
                check.due_at = 0;
            }
        }
    }

    /// Sends the canaries that are due.
    pub fn send_canaries(
        &mut self,
        client: &Client,
        roster: u32,
        rng: &mut impl CryptoRng,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        for (&server, check) in self.0.iter_mut().filter(|(_, check)| now >= check.due_at) {
            let (canary, element) = client.create_canary(rng);
            let request_id = rng.next_u64();
            *check = Check {
                due_at: now + RETRY_INTERVAL,
                pending: Some((request_id, canary)),
            };
            let request = Evaluate {
                request_id,
                roster,
                allowance: Allowance::Live,
                is_bulk: false,
                expires_at: Micros::MAX,
                elements: vec![element],
            };
            outbox.send(server.into(), MemberMessage::Evaluate(request));
        }
    }

    /// Returns the verdict on `server`, if its reply to `request_id` answers a canary.
    pub fn handle_reply(
        &mut self,
        client: &Client,
        server: AggregatorAddress,
        request_id: u64,
        result: Result<Vec<Element>, Rejection>,
        now: Micros,
    ) -> Option<KeyState> {
        let check = self.0.get_mut(&server)?;
        check
            .pending
            .as_ref()
            .filter(|pending| pending.0 == request_id)?;
        let elements = match result {
            Ok(elements) => elements,
            // The server has no share of this roster.
            Err(Rejection::Unavailable) => return Some(KeyState::Unverified),
            Err(_) => return None,
        };
        let (_, canary) = check.pending.take()?;
        // Nodes that connect together would otherwise keep sending their canaries together.
        check.due_at = now + CHECK_INTERVAL - request_id % (CHECK_INTERVAL / 2);
        Some(match &elements[..] {
            [element] if client.verify_canary(&canary, server.aggregator, element) => {
                KeyState::Verified
            }
            _ => KeyState::Wrong,
        })
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_crypto::dkg::run_local_ceremony;

    use super::*;
    use crate::message::Message;

    #[test]
    fn suspended_server_is_not_reinstated_by_a_correct_canary() {
        let rng = &mut rand::rng();
        let (public_keys, key_shares) = run_local_ceremony(3, rng).unwrap();
        let client = Client::new(&public_keys);
        let server = AggregatorAddress {
            committee: 0,
            aggregator: 1,
        };
        let mut checks = KeyChecks::default();
        checks.add_server(server);
        let mut run_check = |checks: &mut KeyChecks, is_suspended_in_flight, now| {
            let mut outbox = Outbox::default();
            checks.send_canaries(&client, 0, rng, now, &mut outbox);
            let frame = outbox.into_frames().pop()?.bytes;
            let Ok(Message::Member(MemberMessage::Evaluate(request))) =
                postcard::from_bytes_exact(&frame)
            else {
                panic!("a canary is an OPRF request");
            };
            if is_suspended_in_flight {
                checks.suspend_server(server, now);
            }
            let elements = key_shares[1].evaluate(&request.elements).unwrap();
            checks.handle_reply(&client, server, request.request_id, Ok(elements), now)
        };
        assert_eq!(run_check(&mut checks, true, 0), None);
        assert_eq!(run_check(&mut checks, false, SUSPENSION_TIME - 1), None);
        assert_eq!(
            run_check(&mut checks, false, SUSPENSION_TIME),
            Some(KeyState::Verified)
        );
    }
}
