//! API tokens on nodes that are stale, waiting for their group, or started from an old disk.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use nilhaven_api::TokenFreshness::{Confirmed, Current, Fenced, Local};
use nilhaven_api::{Caller, Credential, Scope, ScopeSet, TokenFreshness, TokenSecret};
use nilhaven_store::{FenceTag, Store, StoreError, Unavailability, Witness};
use tokio::time::Instant;

use super::harness::*;

fn to_credential(secret: &TokenSecret) -> Credential<'_> {
    Credential::Secret(secret.as_str().as_bytes())
}

/// Returns whether `credential` is valid, or `None` if the node cannot tell at once.
fn check_token(store: &Store, credential: Credential, freshness: TokenFreshness) -> Option<bool> {
    let caller = store
        .find_caller(credential, freshness)
        .now_or_never()?
        .ok()?;
    Some(caller.is_some())
}

async fn create_token(group: &Group, name: &str) -> TokenSecret {
    let holder = Caller {
        name: name.parse().unwrap(),
        scopes: ScopeSet::new(&[Scope::Admin]),
    };
    let secret = TokenSecret::generate();
    group
        .get_store(0)
        .create_api_token(holder, &secret, None)
        .await
        .unwrap()
        .unwrap();
    for (_, store) in group.list_running() {
        assert_eq!(
            store.find_caller(to_credential(&secret), Confirmed).await,
            Ok(Some(holder))
        );
    }
    secret
}

/// Revokes the token `name`, retrying as a client would.
async fn revoke_token(group: &Group, name: &str) {
    let store = group.get_store(0);
    for _ in 0..20 {
        if let Ok(result) = store.revoke_api_token(name.parse().unwrap()).await {
            return assert!(result.unwrap().revoked);
        }
    }
    panic!("20 attempts to revoke {name} failed");
}

/// A fence that stores tags only while it `is_reachable`.
#[derive(Clone, Default)]
pub struct TestFence {
    pub is_reachable: Arc<AtomicBool>,
    tags: Arc<Mutex<BTreeSet<FenceTag>>>,
}

impl TestFence {
    pub fn connect_store(&self, store: &Store) {
        let fence = self.clone();
        get_host(store).set_fence_writer(Arc::new(move |tags| {
            let is_reachable = fence.is_reachable.load(Ordering::Relaxed);
            fence
                .tags
                .lock()
                .unwrap()
                .extend(tags.iter().filter(|_| is_reachable));
            is_reachable
        }));
        store.inner.node.api_tokens.tag_changes.notify_one();
    }

    pub fn list_tags(&self) -> BTreeSet<FenceTag> {
        self.tags.lock().unwrap().clone()
    }
}

pub fn publish_witnesses_at_gate(group: &Group) {
    for (_, store) in group.list_running() {
        let witness = group.witness.clone();
        get_host(store).set_write_gate(Arc::new(move |position, _| {
            witness.send_replace(Some(Witness {
                epoch: position.epoch,
                leader: position.leader as u32,
                index: position.index,
            }));
            Box::pin(std::future::ready(true))
        }));
    }
}

#[apply(simulated_test)]
async fn a_stale_node_checks_tokens_but_never_rejects_a_new_one() {
    let group = Group::start(3).await;
    let secret = create_token(&group, "operator").await;
    let store = group.get_store(2);
    group.set_partition(2, true, true);
    wait_until("the lease ends", || !store.is_ready()).await;
    assert_eq!(
        check_token(store, to_credential(&secret), Confirmed),
        Some(true)
    );
    assert_eq!(
        check_token(store, Credential::Config, Confirmed),
        Some(true)
    );
    assert_eq!(
        check_token(store, Credential::Secret(b"wrong"), Confirmed),
        Some(false)
    );
    assert!(
        store
            .find_caller(to_credential(&TokenSecret::generate()), Confirmed)
            .await
            .is_err()
    );
    assert!(
        store
            .find_caller(to_credential(&secret), Current)
            .await
            .is_err()
    );
}

/// The reason why such a group needs no `token_timeout_ms`.
#[apply(simulated_test)]
async fn a_group_of_three_acknowledges_no_revocation_without_a_partitioned_node() {
    let group = Group::start(3).await;
    create_token(&group, "payments").await;
    let leader = group.find_leader().await;
    group.set_partition((leader + 1) % 3, true, true);
    let store = group.get_store(leader);
    assert!(
        store
            .revoke_api_token("payments".parse().unwrap())
            .await
            .is_err()
    );
}

#[apply(simulated_test)]
async fn a_partitioned_node_stops_trusting_its_tokens_and_then_learns_of_a_revocation() {
    let mut group = Group::new(5);
    group.options.token_timeout_ms = Some(2000);
    group.start_all().await;
    let secret = create_token(&group, "payments").await;
    let store = group.get_store(4);
    let check_secret = |freshness| check_token(store, to_credential(&secret), freshness);
    group.set_partition(4, true, true);
    revoke_token(&group, "payments").await;
    wait_until("the confirmation expires", || {
        check_secret(Confirmed).is_none() && check_secret(Local) == Some(true)
    })
    .await;
    assert!(!store.has_confirmed_api_tokens());

    group.set_partition(4, false, false);
    wait_until("the tokens are confirmed again", || {
        check_token(store, Credential::Config, Confirmed) == Some(true)
    })
    .await;
    assert_eq!(check_secret(Confirmed), Some(false));
}

#[apply(simulated_test)]
async fn two_old_or_empty_disks_revive_no_token() {
    let mut group = Group::start(3).await;
    let old_secret = create_token(&group, "old").await;
    for node in [1, 2] {
        group.kill_node(node);
        group.save_disk(node);
        group.start_all().await;
    }
    let new_secret = create_token(&group, "new").await;
    for name in ["config", "old"] {
        revoke_token(&group, name).await;
    }
    let tokens = group.get_store(1).list_api_tokens().await.unwrap();
    let states: Vec<_> = tokens
        .iter()
        .map(|token| (&*token.name, token.revoked))
        .collect();
    assert_eq!(states, [("config", true), ("new", false), ("old", true)]);

    let revoked = [Credential::Config, to_credential(&old_secret)];
    let check_revoked = |store: &Store| revoked.map(|token| check_token(store, token, Confirmed));
    for replace_disk in [Group::restore_disk, Group::erase_disk] {
        group.kill_all();
        for node in [1, 2] {
            replace_disk(&group, node);
            group.start_node(node);
        }
        for node in [1, 2] {
            let store = group.get_store(node);
            wait_until("the group waits for node 0", || {
                store.get_recovery_wait().is_some()
            })
            .await;
            assert_eq!(check_revoked(store), [None; 2]);
        }

        group.start_node(0);
        wait_until("the new token works on every node", || {
            group.list_running().all(|(_, store)| {
                assert!(!check_revoked(store).contains(&Some(true)));
                check_token(store, to_credential(&new_secret), Confirmed) == Some(true)
            })
        })
        .await;
        assert_eq!(check_revoked(group.get_store(2)), [Some(false); 2]);
        group.wait_until_ready().await;
    }
}

#[apply(simulated_test)]
async fn one_running_node_confirms_tokens_without_a_leader() {
    let mut group = Group::start(3).await;
    let secret = create_token(&group, "operator").await;
    revoke_token(&group, "config").await;
    for node in [0, 1] {
        group.kill_node(node);
    }
    group.erase_disk(1);
    let started_at = Instant::now();
    group.start_node(1);
    let store = group.get_store(1);
    wait_until("the named token works", || {
        // After 2 s without its peers, a node uses its own table for diagnosis.
        let is_valid = check_token(store, Credential::Config, Local) == Some(true);
        assert!(!is_valid || started_at.elapsed() > Duration::from_secs(2));
        check_token(store, to_credential(&secret), Confirmed) == Some(true)
    })
    .await;
    assert!(!store.is_ready());
}

#[apply(simulated_test)]
async fn a_node_that_missed_a_revocation_confirms_no_other_node() {
    let mut group = Group::start(5).await;
    create_token(&group, "operator").await;
    group.set_partition(4, true, true);
    revoke_token(&group, "config").await;
    for node in 0..4 {
        group.kill_node(node);
    }
    group.erase_disk(3);
    group.start_node(3);
    group.set_partition(4, false, false);
    let store = group.get_store(3);
    wait_until("nodes 3 and 4 wait for the others", || {
        store.get_recovery_wait().is_some() && store.get_status().connected_peers == [4]
    })
    .await;
    // Several exchanges of tables follow the connection.
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_ne!(
        check_token(store, Credential::Config, Confirmed),
        Some(true)
    );
}

#[apply(simulated_test)]
async fn a_revocation_beside_reports_does_not_wait_for_publication() {
    let group = Group::start(3).await;
    create_token(&group, "operator").await;
    for (_, store) in group.list_running() {
        get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(std::future::pending())));
    }
    let store = group.get_store(0);
    // More saves than batches in flight, so that the write queue merges the later calls.
    let saves = (0..200).map(|number| store.save_reports(create_reports(number..number + 1)));
    let revocation = store.revoke_api_token("config".parse().unwrap());
    tokio::select! {
        biased;
        _ = futures::future::select_all(saves.map(Box::pin)) => panic!("a save ended first"),
        result = revocation => assert!(result.unwrap().unwrap().revoked),
    }
    for (_, store) in group.list_running() {
        assert_eq!(check_token(store, Credential::Config, Local), Some(false));
    }
}

#[apply(simulated_test)]
async fn a_node_that_is_cut_off_trusts_tokens_only_under_the_fence() {
    let group = Group::start(5).await;
    let secret = create_token(&group, "operator").await;
    let leader = group.find_leader().await;
    let isolated_node = if leader == 4 { 3 } else { 4 };
    let isolated = group.get_store(isolated_node);
    group.set_partition(isolated_node, true, true);
    wait_until("the lease ends", || !isolated.is_ready()).await;
    let check = || check_token(isolated, to_credential(&secret), Confirmed);
    let fence = TestFence::default();
    group
        .list_running()
        .for_each(|(_, store)| fence.connect_store(store));
    isolated.enable_fence([0; 32]);
    wait_until("the confirmation ends", || check().is_none()).await;
    wait_until("a read of the fence confirms the token", || {
        isolated.record_fence_read(|| Duration::ZERO);
        check() == Some(true)
    })
    .await;

    let result = group
        .get_store(leader)
        .revoke_api_token("operator".parse().unwrap())
        .await;
    assert!(
        matches!(result, Err(StoreError::UnfencedRevocation)),
        "{result:?}"
    );
    fence.is_reachable.store(true, Ordering::Relaxed);
    revoke_token(&group, "operator").await;
    isolated.set_fence_tags(fence.list_tags());
    assert_eq!(
        check_token(isolated, to_credential(&secret), Local),
        Some(false)
    );
    wait_until("the node accepts another token", || {
        isolated.record_fence_read(|| Duration::ZERO);
        check_token(isolated, Credential::Config, Confirmed) == Some(true)
    })
    .await;
}

/// A client repeats a call at another node after 2 s, where a token that revokes itself gets 401.
#[apply(simulated_test)]
async fn a_revocation_without_a_witness_ends_before_a_client_hedges_it() {
    let group = Group::start(1).await;
    create_token(&group, "operator").await;
    get_host(group.get_store(0)).set_write_gate(Arc::new(|_, _| Box::pin(std::future::pending())));
    // A busy machine can delay any one attempt.
    for _ in 0..10 {
        let started_at = Instant::now();
        revoke_token(&group, "operator").await;
        if started_at.elapsed() < Duration::from_secs(2) {
            return;
        }
    }
    panic!("every revocation took at least 2 s");
}

#[apply(simulated_test)]
async fn a_revocation_that_every_node_has_takes_effect_and_fails_until_the_fence_has_it() {
    let group = Group::start(1).await;
    let secret = create_token(&group, "operator").await;
    let (store, fence) = (group.get_store(0), TestFence::default());
    fence.connect_store(store);
    let result = store.revoke_api_token("operator".parse().unwrap()).await;
    assert!(
        matches!(result, Err(StoreError::UnfencedRevocation)),
        "{result:?}"
    );
    assert_eq!(
        check_token(store, to_credential(&secret), Local),
        Some(false)
    );
    fence.is_reachable.store(true, Ordering::Relaxed);
    revoke_token(&group, "operator").await;
}

#[apply(simulated_test)]
async fn a_revocation_that_every_node_has_gets_a_witness() {
    let group = Group::start(3).await;
    create_token(&group, "operator").await;
    publish_witnesses_at_gate(&group);
    revoke_token(&group, "operator").await;
    assert_ne!(*group.witness.borrow(), Some(Witness::default()));
}

#[apply(simulated_test)]
async fn a_node_that_is_cut_off_before_its_history_check_refuses_the_revoked_config_token() {
    let mut group = Group::start(5).await;
    let secret = create_token(&group, "operator").await;
    let isolated_node = if group.find_leader().await == 4 { 3 } else { 4 };
    let witness = group.witness.send_replace(None);
    group.kill_node(isolated_node);
    group.start_node(isolated_node);
    let (isolated, fence) = (group.get_store(isolated_node), TestFence::default());
    let check = |credential| check_token(isolated, credential, Confirmed);
    wait_until("the tokens are confirmed", || {
        check(to_credential(&secret)) == Some(true)
    })
    .await;
    group.set_partition(isolated_node, true, true);
    wait_until("the lease ends", || {
        check_token(isolated, Credential::Config, Current).is_none()
    })
    .await;
    group.witness.send_replace(witness);
    assert_eq!(check(Credential::Config), Some(true));

    fence.is_reachable.store(true, Ordering::Relaxed);
    for (_, store) in group.list_running() {
        fence.connect_store(store);
    }
    revoke_token(&group, "config").await;
    isolated.set_fence_tags(fence.list_tags());
    assert_eq!(check(Credential::Config), Some(false));
    assert_eq!(check(to_credential(&secret)), Some(true));
}

#[apply(simulated_test)]
async fn node_that_is_cut_off_refuses_a_revoked_token_for_diagnosis() {
    let group = Group::start(5).await;
    let secret = create_token(&group, "operator").await;
    let isolated_node = if group.find_leader().await == 4 { 3 } else { 4 };
    let isolated = group.get_store(isolated_node);
    isolated.enable_fence([0; 32]);
    group.set_partition(isolated_node, true, true);
    publish_witnesses_at_gate(&group);
    revoke_token(&group, "operator").await;

    let check = |freshness| check_token(isolated, to_credential(&secret), freshness);
    wait_until("the node refuses queries", || check(Confirmed).is_none()).await;
    assert_eq!(check(Local), None, "the revoked token is accepted");
    group.set_partition(isolated_node, false, false);
    wait_until("the refusal ends", || {
        check_token(isolated, Credential::Config, Local) == Some(true)
    })
    .await;
    assert_eq!(check(Local), Some(false));
}

#[apply(simulated_test)]
async fn older_disks_accept_no_token_for_the_store_until_a_read_of_the_fence() {
    let mut group = Group::start(1).await;
    let secret = create_token(&group, "operator").await;
    group.kill_all();
    group.save_disk(0);
    group.start_all().await;
    let fence = TestFence::default();
    fence.is_reachable.store(true, Ordering::Relaxed);
    fence.connect_store(group.get_store(0));
    revoke_token(&group, "operator").await;
    group.kill_all();
    group.restore_disk(0);
    group.witness.send_replace(None);
    group.start_node(0);
    let store = group.get_store(0);
    store.enable_fence([0; 32]);
    let credential = to_credential(&secret);
    wait_until("the tokens are confirmed", || {
        check_token(store, credential, Confirmed) == Some(true)
    })
    .await;
    let caller = store.find_caller(credential, Current).await;
    assert!(caller.is_err(), "the revoked token is accepted");
    assert!(!store.knows_earlier_revocations());
    assert!(store.wait_for_fenced_revocations().await.is_err());

    store.set_fence_tags(fence.list_tags());
    store.record_fence_read(|| Duration::ZERO);
    store.wait_for_fenced_revocations().await.unwrap();
    assert!(store.knows_earlier_revocations());
    assert_eq!(store.find_caller(credential, Current).await, Ok(None));
    let caller = store.find_caller(Credential::Config, Current).await;
    assert!(matches!(caller, Ok(Some(_))), "{caller:?}");
}

#[apply(simulated_test)]
async fn node_that_missed_a_revocation_accepts_no_token_from_siblings_on_older_disks() {
    let mut group = Group::start(5).await;
    let secret = create_token(&group, "operator").await;
    let credential = to_credential(&secret);
    group.kill_all();
    (0..4).for_each(|node| group.save_disk(node));
    group.start_all().await;
    group.get_store(4).enable_fence([0; 32]);
    group.get_store(4).record_fence_read(|| Duration::ZERO);
    assert!(group.get_store(4).knows_earlier_revocations());
    group.kill_node(4);
    revoke_token(&group, "operator").await;
    group.kill_all();
    (0..4).for_each(|node| group.restore_disk(node));
    group.witness.send_replace(None);
    group.start_stopped_nodes();
    let store = group.get_store(4);
    store.enable_fence([0; 32]);
    wait_until("the tokens are confirmed", || {
        check_token(store, credential, Confirmed) == Some(true)
    })
    .await;
    let caller = store.find_caller(credential, Current).await;
    assert!(caller.is_err(), "the revoked token is accepted");

    store.record_fence_read(|| Duration::ZERO);
    assert!(store.knows_earlier_revocations());
}

/// Returns a running group whose lease of the fence has ended, and a token that its replacement has revoked.
async fn start_replaced_group() -> (Group, TokenSecret) {
    let (replaced, replacement) = (Group::start(1).await, Group::start(1).await);
    let secret = create_token(&replaced, "operator").await;
    let store = replaced.get_store(0);
    let table = store.read_api_tokens().await.unwrap();
    store.enable_fence([0; 32]);
    store.record_fence_read(|| Duration::ZERO);
    let restored = replacement.get_store(0).restore_api_tokens(table).await;
    restored.unwrap();
    revoke_token(&replacement, "operator").await;
    wait_until("the lease of the fence ends", || {
        store.check_fence().is_err()
    })
    .await;
    (replaced, secret)
}

#[apply(simulated_test)]
async fn replaced_node_that_still_runs_accepts_no_revoked_token_for_an_unverified_read() {
    let (replaced, secret) = start_replaced_group().await;
    let store = replaced.get_store(0);
    let caller = store.find_caller(to_credential(&secret), Fenced).await;
    assert!(
        !matches!(caller, Ok(Some(_))),
        "the revoked token is accepted"
    );
    assert_eq!(caller, Err(Unavailability::NoFenceLease));
    // An outage of the aggregators looks the same, and must not prevent a revocation.
    let caller = store.find_caller(Credential::Config, Current).await;
    assert!(matches!(caller, Ok(Some(_))), "{caller:?}");
}

/// Writes and the token routes require `Current`, and the status requires `Local`.
#[apply(simulated_test)]
#[should_panic(expected = "the revoked token is accepted")]
async fn known_issue_replaced_node_that_still_runs_accepts_a_revoked_token_for_writes_and_status() {
    let (replaced, secret) = start_replaced_group().await;
    let store = replaced.get_store(0);
    let mut accepted_freshnesses = Vec::new();
    for freshness in [Current, Local] {
        if let Ok(Some(_)) = store.find_caller(to_credential(&secret), freshness).await {
            accepted_freshnesses.push(freshness);
        }
    }
    assert!(
        accepted_freshnesses.is_empty(),
        "the revoked token is accepted for {accepted_freshnesses:?}"
    );
}
