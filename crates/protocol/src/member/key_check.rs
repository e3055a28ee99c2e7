//! Checks each OPRF server's key share with canaries.
//!
//! A wrong share would give wrong tokens, and so turn every verdict into `clear`. A canary looks
//! like any blinded identifier, and the manifest's verification share predicts its evaluation.

use std::collections::BTreeMap;

use nilhaven_crypto::oprf::{Canary, Client, Element};
use rand::CryptoRng;

use super::links::{AggregatorNode, KeyState};
use crate::message::{Allowance, Evaluate, MemberMessage, Outbox};
use crate::time::{Micros, SECOND};

/// How often a server is checked. A process loads its share once, so the check that matters most is
/// the first on each connection, before which the server is not used.
const CHECK_INTERVAL: Micros = 5 * SECOND;
/// When an unanswered canary is replaced.
const RETRY_INTERVAL: Micros = 2 * SECOND;

struct Check {
    due_at: Micros,
    /// The request ID and the secret of the unanswered canary.
    pending: Option<(u64, Canary)>,
}

/// The canaries of one member node.
#[derive(Default)]
pub struct KeyChecks(BTreeMap<AggregatorNode, Check>);

impl KeyChecks {
    /// Schedules an immediate check of `server`, which has just connected.
    pub fn add_server(&mut self, server: AggregatorNode) {
        self.0.insert(
            server,
            Check {
                due_at: 0,
                pending: None,
            },
        );
    }

    /// Stops checking `server`.
    pub fn remove_server(&mut self, server: AggregatorNode) {
        self.0.remove(&server);
    }

    /// Sends the canaries that are due.
    pub fn send_canaries(
        &mut self,
        client: &Client,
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
                allowance: Allowance::Live,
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
        server: AggregatorNode,
        request_id: u64,
        elements: &[Element],
        now: Micros,
    ) -> Option<KeyState> {
        let check = self.0.get_mut(&server)?;
        let (_, canary) = check.pending.take_if(|pending| pending.0 == request_id)?;
        check.due_at = now + CHECK_INTERVAL;
        Some(match elements {
            [element] if client.verify_canary(&canary, server.aggregator, element) => {
                KeyState::Verified
            }
            _ => KeyState::Wrong,
        })
    }
}
