//! API tokens on nodes that are stale, waiting for their group, or started from an old disk.

use futures::FutureExt;
use nilhaven_api::TokenFreshness::{Confirmed, Current, Local};
use nilhaven_api::{Caller, Credential, Scope, ScopeSet, TokenFreshness, TokenSecret};
use nilhaven_store::Store;

use crate::harness::*;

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
        .create_api_token(holder, &secret)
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

#[tokio::test]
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

#[tokio::test]
async fn an_old_or_empty_disk_revives_no_token() {
    let mut group = Group::start(3).await;
    let old_secret = create_token(&group, "old").await;
    group.kill_node(2);
    group.save_disk(2);
    group.start_all().await;
    let new_secret = create_token(&group, "new").await;
    for name in ["config", "old"] {
        group
            .get_store(0)
            .revoke_api_token(name.parse().unwrap())
            .await
            .unwrap()
            .unwrap();
    }
    let tokens = group.get_store(1).list_api_tokens().await.unwrap();
    let states: Vec<_> = tokens
        .iter()
        .map(|token| (&*token.name, token.revoked))
        .collect();
    assert_eq!(states, [("config", true), ("new", false), ("old", true)]);

    let revoked = [Credential::Config, to_credential(&old_secret)];
    for replace_disk in [Group::restore_disk, Group::erase_disk] {
        group.kill_all();
        replace_disk(&group, 2);
        group.start_node(2);
        let is_loaded = || check_token(group.get_store(2), Credential::Config, Local).is_some();
        wait_until("the node has read its disk", is_loaded).await;
        let check_revoked =
            |store: &Store| revoked.map(|token| check_token(store, token, Confirmed));
        assert_eq!(check_revoked(group.get_store(2)), [None; 2]);

        // Without node 0 the group has no leader.
        group.start_node(1);
        let store = group.get_store(2);
        wait_until("the new token works", || {
            assert!(!check_revoked(store).contains(&Some(true)));
            check_token(store, to_credential(&new_secret), Confirmed) == Some(true)
        })
        .await;
        assert_eq!(check_revoked(store), [Some(false); 2]);
        assert!(!store.is_ready());
    }
}
