//! Groups whose disks are all empty or old, with a witness in place of the aggregators.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nilhaven_api::{Caller, Credential, Scope, ScopeSet, TokenFreshness, TokenSecret};
use nilhaven_scoring::testing::{Status, TestService};
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use nilhaven_store::{
    FenceTag, HistoryError, LEASE_DURATION, LogPosition, RetractOutcome, Role, SaveOutcome, Store,
    StoreConfig, StoreError,
};

use super::api_tokens::{TestFence, publish_witnesses_at_gate};
use super::harness::{
    Group, apply, copy_directory, create_reports, get_host, look_up_level, save_with_retries,
    simulated_test, wait_for_lookup, wait_until,
};

/// A group whose witness includes reports 0 to 9.
pub struct Member {
    pub group: Group,
}

impl Member {
    /// Starts the group. Its saved disks are from the same leader's term, and lack reports 5 to 9.
    pub async fn start(size: usize) -> Self {
        let group = Group::start(size).await;
        save_with_retries(group.get_store(0), create_reports(0..5)).await;
        group.wait_for_report_count(4, 1).await;
        (0..size).for_each(|node| group.save_disk(node));
        save_with_retries(group.get_store(0), create_reports(5..10)).await;
        let member = Self { group };
        member.publish_witness().await;
        member
    }

    /// Records the leader's newest entry.
    pub async fn publish_witness(&self) {
        wait_until("the leader's last entry is durable", || {
            self.group.list_running().any(|(_, store)| {
                let last_index = store.get_leader_position().map(|position| position.index);
                let witness = store.get_leader_witness();
                let witness = witness.filter(|witness| Some(witness.index) == last_index);
                witness
                    .inspect(|&witness| _ = self.group.witness.send_replace(Some(witness)))
                    .is_some()
            })
        })
        .await;
    }

    /// Restarts the group on old copies or empty disks, and keeps the real ones.
    pub fn replace_disks(&mut self, has_old_copies: bool) {
        self.group.kill_all();
        for node in 0..self.group.size {
            let path = self.group.get_data_directory(node);
            fs::rename(&path, path.with_extension("real")).unwrap();
            if has_old_copies {
                fs::rename(path.with_extension("old"), &path).unwrap();
            }
        }
        self.group.start_stopped_nodes();
    }

    pub fn return_real_disk(&mut self, node: usize) {
        self.group.kill_node(node);
        self.group.erase_disk(node);
        let path = self.group.get_data_directory(node);
        fs::rename(path.with_extension("real"), &path).unwrap();
        self.group.start_node(node);
    }

    /// Waits until every running node reports `expected`, and asserts that none answers meanwhile.
    pub async fn wait_for_error(&self, expected: HistoryError) {
        wait_until(&format!("every node reports {expected:?}"), || {
            let mut is_done = true;
            for (_, store) in self.group.list_running() {
                assert_eq!(look_up_level(store, 9), None);
                assert!(!store.is_ready() && store.get_leader_witness().is_none());
                is_done &= store.check_history() == Err(expected);
            }
            is_done
        })
        .await;
    }

    /// Restarts `nodes` on the directories with the extension `mounted`, and gives their present ones the
    /// extension `unmounted`. The other nodes restart on their own.
    fn swap_disks(&mut self, nodes: std::ops::Range<usize>, unmounted: &str, mounted: &str) {
        self.group.kill_all();
        for node in nodes {
            let path = self.group.get_data_directory(node);
            fs::rename(&path, path.with_extension(unmounted)).unwrap();
            fs::rename(path.with_extension(mounted), &path).unwrap();
        }
        self.group.start_stopped_nodes();
    }

    pub async fn compact_stores(&self) {
        let log_index = self.group.get_store(0).request_compaction().await.unwrap();
        wait_until("every node has compacted", || {
            let mut stores = self.group.list_running();
            stores.all(|(_, store)| store.get_status().compacted_index >= log_index)
        })
        .await;
    }
}

/// Processes that are resumed from a memory snapshot see this: no run starts, and the witness is ahead.
#[apply(simulated_test)]
async fn running_group_falls_behind_once_the_witness_is_ahead_of_its_log() {
    let Member { group } = Member::start(3).await;
    (group.witness).send_modify(|witness| witness.as_mut().unwrap().index += 1_000);
    wait_until("every node is behind", || {
        (group.list_running()).all(|(_, store)| store.check_history() == Err(HistoryError::Behind))
    })
    .await;
    assert_eq!(look_up_level(group.get_store(0), 9), None);
    let result = group
        .get_store(0)
        .save_reports(create_reports(10..11))
        .await;
    assert!(result.is_err());

    assert!(group.get_store(0).accept_loss(None).await.unwrap());
    group.wait_for_level(9, 1).await;
}

#[apply(simulated_test)]
#[should_panic(expected = "the resumed group answers")]
async fn known_issue_resumed_group_answers_until_it_has_read_the_witness_again() {
    // The group stands for one that is resumed from a memory snapshot, after which report 10 was acknowledged.
    let Member { group } = Member::start(3).await;
    group.wait_for_level(9, 1).await;
    // The next read of the witness has not returned yet.
    group.witness.send_replace(None);
    let level = wait_for_lookup(group.get_store(0), 10).await;
    assert!(level > 0, "the resumed group answers");
}

#[apply(simulated_test)]
async fn one_real_disk_replaces_empty_or_old_ones_of_a_later_generation() {
    for (size, has_old_copies) in [(3, false), (5, true)] {
        let mut member = Member::start(size).await;
        let real_node = member.group.find_leader().await;
        member.replace_disks(has_old_copies);
        member.wait_for_error(HistoryError::Behind).await;
        member.group.kill_all();
        member.group.start_stopped_nodes();
        member.wait_for_error(HistoryError::Behind).await;

        member.return_real_disk(real_node);
        member.group.wait_until_ready().await;
        member.group.wait_for_report_count(9, 1).await;
        let has_quarantine = |node| {
            member
                .group
                .get_data_directory(node)
                .join("quarantine")
                .exists()
        };
        assert_eq!(
            (0..size)
                .filter(|&node| !has_quarantine(node))
                .collect::<Vec<_>>(),
            [real_node]
        );
        member.compact_stores().await;
        assert!(!(0..size).any(has_quarantine));
    }
}

/// Such a disk names the same node as its leader, and its log IDs exceed those of the running group.
#[apply(simulated_test)]
async fn real_disk_replaces_a_group_with_the_same_term_and_leader_node() {
    let mut group = Group::new(3);
    let mut earlier_groups = Vec::new();
    // Raft IDs are random, so groups are founded until one resembles an earlier one in that way.
    let (leader, real_index, witness) = loop {
        group.start_all().await;
        save_with_retries(group.get_store(0), create_reports(0..1)).await;
        let leader = group.find_leader().await;
        let position = group.get_store(leader).confirm_leadership().await.unwrap();
        let is_real = |(node, real, _): &(usize, LogPosition, _)| {
            (*node, real.term) == (leader, position.term) && real.leader > position.leader
        };
        if let Some(index) = earlier_groups.iter().position(is_real) {
            break (leader, index, earlier_groups[index].2);
        }
        save_with_retries(group.get_store(0), create_reports(1..2)).await;
        group.wait_for_report_count(1, 1).await;
        let witness = group.get_store(leader).get_leader_witness().unwrap();
        group.kill_all();
        for node in 0..3 {
            let path = group.get_data_directory(node);
            fs::rename(&path, path.with_extension(earlier_groups.len().to_string())).unwrap();
        }
        earlier_groups.push((leader, position, witness));
    };
    group.witness.send_replace(Some(witness));
    let store = group.get_store(leader);
    store
        .advance_past(LogPosition::default())
        .await
        .unwrap_err();
    wait_until("the leader is behind", || {
        store.check_history() == Err(HistoryError::Behind)
    })
    .await;

    let follower = (leader + 1) % 3;
    let path = group.get_data_directory(follower);
    let real_path = path.with_extension(real_index.to_string());
    fs::rename(real_path, path.with_extension("real")).unwrap();
    let mut member = Member { group };
    member.return_real_disk(follower);
    member.group.wait_until_ready().await;
    member.group.wait_for_report_count(1, 1).await;
}

#[apply(simulated_test)]
async fn group_without_a_witness_overwrites_no_disk_and_exports_only_what_it_has() {
    let mut member = Member::start(3).await;
    let witness = member.group.witness.send_replace(None);
    member.replace_disks(false);
    member.wait_for_error(HistoryError::NoWitness).await;
    let result = member
        .group
        .get_store(0)
        .check_history_for_unverified_read()
        .await;
    assert!(
        matches!(result, Err(StoreError::History(HistoryError::NoWitness))),
        "{result:?}"
    );
    assert!(member.group.get_store(0).accept_loss(None).await.is_err());

    for node in 0..3 {
        member.return_real_disk(node);
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
    let store = member.group.get_store(0);
    let read_after_recovery = async {
        loop {
            match store.check_history_for_unverified_read().await {
                Err(StoreError::Unavailable(_)) => tokio::task::yield_now().await,
                result => break result,
            }
        }
    };
    (tokio::time::timeout(std::time::Duration::from_secs(60), read_after_recovery).await)
        .unwrap()
        .unwrap();
    member.wait_for_error(HistoryError::NoWitness).await;
    member.group.witness.send_replace(witness);
    member.group.wait_until_ready().await;
    member.group.wait_for_report_count(9, 1).await;
}

#[apply(simulated_test)]
async fn restored_reports_count_once_the_loss_is_accepted_and_a_late_real_disk_is_kept() {
    let mut member = Member::start(3).await;
    assert!(!member.group.get_store(0).accept_loss(None).await.unwrap());
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(1);
    let outcomes = store.restore_reports(create_reports(0..2)).await.unwrap();
    assert_eq!(outcomes, [SaveOutcome::Created; 2]);
    assert_eq!(
        store
            .restore_retractions(vec!["report-0".into()])
            .await
            .unwrap(),
        [RetractOutcome::Retracted]
    );
    member.group.kill_all();
    member.group.start_stopped_nodes();
    member.wait_for_error(HistoryError::Behind).await;

    assert!(member.group.get_store(2).accept_loss(None).await.unwrap());
    member.group.wait_until_ready().await;
    member.publish_witness().await;
    member.return_real_disk(1);
    member.group.wait_until_ready().await;
    for (token_number, expected) in [(0, 0), (1, 1), (9, 0)] {
        member
            .group
            .wait_for_report_count(token_number, expected)
            .await;
    }

    // Neither a later quarantine nor a compaction deletes the real store.
    let directory = member.group.get_data_directory(1).canonicalize().unwrap();
    member.group.kill_node(1);
    fs::remove_file(directory.join("log/version")).unwrap();
    member.group.start_all().await;
    member.compact_stores().await;
    let kept = directory.join("quarantine-1");
    assert!(kept.join("state-0").exists() && !directory.join("quarantine").exists());
    assert_eq!(member.group.get_store(1).list_kept_quarantines(), [kept]);
}

#[apply(simulated_test)]
async fn two_lost_disks_leave_the_witness_of_a_later_leader_on_the_third() {
    let mut member = Member::start(3).await;
    let previous = *member.group.witness.borrow();
    let survivor = member.group.find_leader().await;
    member.group.kill_node(survivor);
    wait_until("the next leader has a witness", || {
        let mut stores = member.group.list_running();
        let witness = stores.find_map(|(_, store)| store.get_leader_witness());
        witness.inspect(|_| assert_eq!(witness, previous)).is_some()
    })
    .await;
    member.group.kill_all();
    (1..3).for_each(|offset| member.group.erase_disk((survivor + offset) % 3));
    member.group.start_all().await;
    member.group.wait_for_report_count(9, 1).await;
}

#[apply(simulated_test)]
async fn witness_of_release_0_3_0_needs_only_its_leader() {
    let mut member = Member::start(3).await;
    (member.group.witness).send_modify(|witness| witness.as_mut().unwrap().index = 0);
    for _ in 0..2 {
        member.group.kill_all();
        member.group.start_all().await;
    }
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
}

#[apply(simulated_test)]
async fn group_that_is_unverified_or_behind_acknowledges_no_write() {
    let mut member = Member::start(3).await;
    let witness = member.group.witness.send_replace(None);
    member.group.options.request_timeout_ms = 500;
    member.replace_disks(true);
    for expected in [HistoryError::NoWitness, HistoryError::Behind] {
        member.wait_for_error(expected).await;
        let store = member.group.get_store(0);
        while store.list_api_tokens().await.is_err() || store.get_status().voters.len() < 3 {
            tokio::task::yield_now().await;
        }
        assert!(store.save_reports(create_reports(20..21)).await.is_err());
        assert!(store.retract_report("report-9").await.is_err());
        assert!(store.request_compaction().await.is_err());
        assert!(create_token(store, "new").await.is_err());
        assert!(
            store
                .revoke_api_token("unknown".parse().unwrap())
                .await
                .is_err()
        );
        member.group.witness.send_replace(witness);
    }
}

/// The gate of the new leader passes every position, as one of a higher term does.
#[apply(simulated_test)]
async fn write_gate_passes_no_entry_of_a_replaced_history() {
    let mut group = Group::start(3).await;
    let is_committed = Arc::new(AtomicBool::new(false));
    for (_, store) in group.list_running() {
        let is_committed = is_committed.clone();
        get_host(store).set_write_gate(Arc::new(move |_, _| {
            is_committed.store(true, Ordering::Relaxed);
            Box::pin(async { false })
        }));
    }
    // A group with a higher generation, whose disks then replace those of nodes 1 and 2.
    let mut other = Group::start(3).await;
    other.kill_all();
    other.start_all().await;
    other.kill_all();

    let writer = group.get_store(0).clone();
    let save = tokio::spawn(async move { writer.save_reports(create_reports(0..1)).await });
    wait_until("the save waits for the gate", || {
        is_committed.load(Ordering::Relaxed)
    })
    .await;
    for node in [1, 2] {
        group.kill_node(node);
        group.erase_disk(node);
        copy_directory(
            &other.get_data_directory(node),
            &group.get_data_directory(node),
        );
    }
    group.start_stopped_nodes();
    assert!(save.await.unwrap().is_err());
    group.wait_until_ready().await;
    group.wait_for_report_count(0, 0).await;
}

#[apply(simulated_test)]
async fn unpublished_history_is_behind_once_the_replaced_one_has_continued() {
    let mut member = Member::start(3).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    member.group.get_store(0).accept_loss(None).await.unwrap();
    // The new history survives a restart while the witness is the one that it replaces.
    for _ in 0..3 {
        member.group.kill_all();
        member.group.start_all().await;
    }

    member.swap_disks(0..3, "unpublished", "real");
    member.group.wait_until_ready().await;
    save_with_retries(member.group.get_store(0), create_reports(10..11)).await;
    member.publish_witness().await;

    // Its log is the highest, so this one disk founds the next generation.
    member.swap_disks(0..1, "real", "unpublished");
    member.group.wait_until_ready().await;
    member.group.wait_for_report_count(10, 1).await;
}

#[apply(simulated_test)]
async fn loss_is_accepted_only_once_the_write_gate_has_passed_the_new_history() {
    let mut member = Member::start(3).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let is_open = Arc::new(AtomicBool::new(false));
    for (_, store) in member.group.list_running() {
        let is_open = is_open.clone();
        get_host(store).set_write_gate(Arc::new(move |position, _| {
            Box::pin(std::future::ready(
                position.epoch > 0 && is_open.load(Ordering::Relaxed),
            ))
        }));
    }
    let store = member.group.get_store(0);
    assert!(store.accept_loss(None).await.is_err());
    member.group.wait_until_ready().await;
    assert!(store.accept_loss(None).await.is_err());
    is_open.store(true, Ordering::Relaxed);
    assert!(!store.accept_loss(None).await.unwrap());
}

#[apply(simulated_test)]
async fn member_of_release_0_2_0_without_a_witness_is_behind_on_empty_disks() {
    let mut group = Group::new(3);
    group.history_settings.predates_witnesses = true;
    group.start_stopped_nodes();
    let member = Member { group };
    member.wait_for_error(HistoryError::Behind).await;
    assert!(member.group.get_store(0).accept_loss(None).await.unwrap());
    member.group.wait_until_ready().await;
}

async fn create_token(store: &Store, name: &str) -> Result<TokenSecret, StoreError> {
    let holder = Caller {
        name: name.parse().unwrap(),
        scopes: ScopeSet::new(&[Scope::Admin]),
    };
    let secret = TokenSecret::generate();
    store
        .create_api_token(holder, &secret, None)
        .await?
        .unwrap();
    Ok(secret)
}

/// Returns whether the token works on every node.
async fn is_token_valid(group: &Group, secret: &TokenSecret) -> bool {
    let mut is_valid = true;
    for (_, store) in group.list_running() {
        store.list_api_tokens().await.unwrap();
        let credential = Credential::Secret(secret.as_str().as_bytes());
        let caller = store.find_caller(credential, TokenFreshness::Current).await;
        is_valid &= caller.unwrap().is_some();
    }
    is_valid
}

#[apply(simulated_test)]
async fn old_disks_inherit_the_newer_tokens_of_the_nodes_and_none_of_an_abandoned_history() {
    let mut member = Member::start(3).await;
    // The second round starts from a history that has replaced another.
    for round in 0..2 {
        let store = member.group.get_store(0);
        create_token(store, &format!("old-{round}")).await.unwrap();
        member.group.kill_all();
        (0..3).for_each(|node| member.group.save_disk(node));
        member.group.start_all().await;
        let store = member.group.get_store(0);
        let secret = create_token(store, &format!("new-{round}")).await.unwrap();
        let file = store.read_api_tokens().await.unwrap();
        member.publish_witness().await;

        member.group.kill_all();
        for node in 0..3 {
            member.group.restore_disk(node);
            member.group.start_node(node);
            member.group.get_store(node).add_known_api_tokens(&file);
        }
        member.wait_for_error(HistoryError::Behind).await;
        assert!(is_token_valid(&member.group, &secret).await);
        member.group.get_store(0).accept_loss(None).await.unwrap();
        member.group.wait_until_ready().await;
        member.publish_witness().await;
        assert!(is_token_valid(&member.group, &secret).await);
    }

    let abandoned = Group::start(1).await;
    let secret = create_token(abandoned.get_store(0), "abandoned")
        .await
        .unwrap();
    let file = abandoned.get_store(0).read_api_tokens().await.unwrap();
    member.group.get_store(0).add_known_api_tokens(&file);
    assert!(!is_token_valid(&member.group, &secret).await);
}

#[apply(simulated_test)]
async fn loss_is_accepted_only_in_the_expected_generation() {
    let mut member = Member::start(3).await;
    let mut founders = Vec::new();
    // Both starts are from the same copies, so only the generation tells them apart.
    for _ in 0..2 {
        member.group.kill_all();
        (0..3).for_each(|node| member.group.restore_disk(node));
        member.group.start_stopped_nodes();
        member.wait_for_error(HistoryError::Behind).await;
        let identity = member.group.get_store(0).identify_history().1.unwrap();
        founders.push(identity.generation_founder);
    }
    let store = member.group.get_store(1);
    assert!(!store.accept_loss(Some(founders[0])).await.unwrap());
    assert_eq!(store.check_history(), Err(HistoryError::Behind));
    for _ in 0..2 {
        assert!(store.accept_loss(Some(founders[1])).await.unwrap());
    }
    member.group.wait_until_ready().await;
}

#[apply(simulated_test)]
async fn failed_leader_with_uncommitted_entries_rejoins_a_group_that_is_behind() {
    let mut member = Member::start(3).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let group = &mut member.group;
    let leader = group.find_leader().await;
    group
        .get_store(leader)
        .restore_reports(create_reports(0..1))
        .await
        .unwrap();
    wait_until("every node votes", || {
        let mut stores = group.list_running();
        stores.all(|(_, store)| matches!(store.get_status().role, Role::Leader | Role::Follower))
    })
    .await;
    group.set_partition(leader, true, true);
    let write = group
        .get_store(leader)
        .restore_reports(create_reports(1..2));
    assert!(write.await.is_err());
    group.kill_node(leader);
    group.find_leader().await;
    group.start_node(leader);
    wait_until("the former leader votes", || {
        let store = group.get_store(leader);
        assert_ne!(store.check_history(), Err(HistoryError::Excluded));
        store.get_status().role == Role::Follower
    })
    .await;
}

/// Both markers are intact, and neither disk shows that its node has voted on another machine.
#[apply(simulated_test)]
async fn majority_that_returns_to_earlier_machines_is_behind_until_the_third_node_replaces_it() {
    let mut member = Member::start(3).await;
    let machines = [(); 2].map(|()| tempfile::tempdir().unwrap());
    (0..2).for_each(|node| member.group.kill_node(node));
    let moved = [0, 1].map(|node| {
        member.group.start_store(StoreConfig {
            data_directory: machines[node].path().to_owned(),
            ..member.group.create_config(node)
        })
    });
    save_with_retries(&moved[0], create_reports(10..11)).await;
    wait_until("the leader has a witness of the save", || {
        let mut stores = moved.iter().chain([member.group.get_store(2)]);
        let witness = stores.find_map(|store| {
            let position = store.get_leader_position()?;
            (store.get_leader_witness()).filter(|witness| witness.index == position.index)
        });
        witness
            .inspect(|&witness| _ = member.group.witness.send_replace(Some(witness)))
            .is_some()
    })
    .await;
    member.group.wait_until_ready().await;
    member.group.set_partition(2, true, true);
    drop(moved);

    let witness = member.group.witness.send_replace(None);
    member.group.start_stopped_nodes();
    let store = member.group.get_store(0);
    wait_until("nodes 0 and 1 vote", || {
        matches!(store.get_status().role, Role::Leader | Role::Follower)
    })
    .await;
    assert!(store.check_history_for_read().await.is_err());
    member.group.witness.send_replace(witness);
    wait_until("nodes 0 and 1 are behind", || {
        (0..2).all(|node| {
            let store = member.group.get_store(node);
            assert_eq!(look_up_level(store, 10), None);
            store.check_history() == Err(HistoryError::Behind)
        })
    })
    .await;
    member.group.set_partition(2, false, false);
    member.group.wait_until_ready().await;
    member.group.wait_for_report_count(10, 1).await;
}

#[apply(simulated_test)]
async fn every_node_falls_behind_once_other_machines_have_started_a_history() {
    let member = Member::start(3).await;
    (member.group.witness).send_modify(|witness| witness.as_mut().unwrap().epoch = 1 << 32);
    wait_until("every node is behind", || {
        let mut stores = member.group.list_running();
        stores.all(|(_, store)| store.check_history() == Err(HistoryError::Behind))
    })
    .await;
}

#[apply(simulated_test)]
async fn node_answers_lookups_only_under_a_lease_of_the_fence() {
    let member = Member::start(1).await;
    let store = member.group.get_store(0);
    store.enable_fence([0; 32]);
    store.record_fence_read(|| LEASE_DURATION);
    assert_eq!(look_up_level(store, 9), None);
    wait_until("lookups resume", || {
        store.record_fence_read(|| Duration::ZERO);
        look_up_level(store, 9).is_some()
    })
    .await;
    wait_until("the lease ends", || store.check_fence().is_err()).await;
    assert_eq!(look_up_level(store, 9), None);
    assert!(store.check_history_for_read().await.is_err());
}

/// See journal/bugs/restore-needs-every-committee.md. Committee 0 stores the witness, and another committee is down.
#[apply(simulated_test)]
#[should_panic(expected = "the restore needs every committee")]
async fn known_issue_restore_fails_while_another_committee_is_down() {
    let mut member = Member::start(1).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let (store, fence) = (member.group.get_store(0), TestFence::default());
    publish_witnesses_at_gate(&member.group);
    fence.connect_store(store);
    let accept_loss = async {
        loop {
            match store.accept_loss(None).await {
                Err(StoreError::Unavailable(_)) => tokio::task::yield_now().await,
                result => break result,
            }
        }
    };
    let result = (tokio::time::timeout(Duration::from_secs(60), accept_loss).await).unwrap();
    let is_unfenced = matches!(result, Err(StoreError::UnfencedHistory));
    assert!(!is_unfenced, "the restore needs every committee");
}

/// Accepts a loss on other machines, which fails until the returned tags are stored.
async fn start_history_elsewhere() -> BTreeSet<FenceTag> {
    let mut member = Member::start(1).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let (store, fence) = (member.group.get_store(0), TestFence::default());
    publish_witnesses_at_gate(&member.group);
    fence.connect_store(store);
    let result = store.accept_loss(None).await;
    assert!(
        matches!(result, Err(StoreError::UnfencedHistory)),
        "{result:?}"
    );
    fence.is_reachable.store(true, Ordering::Relaxed);
    store.accept_loss(None).await.unwrap();
    fence.list_tags()
}

#[apply(simulated_test)]
async fn ended_history_stops_lookups_and_reads_without_committee_0_and_after_a_restart() {
    let (mut member, tags) = tokio::join!(Member::start(3), start_history_elsewhere());
    member.group.witness.send_replace(None);
    let store = member.group.get_store(0);
    store.set_fence_tags(tags.clone());
    assert_eq!(look_up_level(store, 9), None);
    assert!(store.check_history_for_read().await.is_err());

    // Node 1 has not seen the tags, and so serves reads once every node votes again.
    for node in [0, 1] {
        member.group.kill_node(node);
        member.group.start_node(node);
        let store = member.group.get_store(node);
        wait_until("the node votes", || {
            matches!(store.get_status().role, Role::Follower | Role::Leader)
        })
        .await;
    }
    let store = member.group.get_store(1);
    let first_read = async {
        while store.check_history_for_read().await.is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), first_read).await;
    result.expect("the restarted node serves no read");
    assert!(
        member
            .group
            .get_store(0)
            .check_history_for_read()
            .await
            .is_err()
    );
    store.set_fence_tags(tags);
    assert!(store.check_history_for_read().await.is_err());
}

#[apply(simulated_test)]
async fn ended_history_is_behind_although_committee_0_has_lost_the_later_witness() {
    let (member, tags) = tokio::join!(Member::start(1), start_history_elsewhere());
    let store = member.group.get_store(0);
    store.set_fence_tags(tags);
    wait_until("the store is behind", || {
        store.check_history() == Err(HistoryError::Behind)
    })
    .await;
    publish_witnesses_at_gate(&member.group);
    assert!(store.accept_loss(None).await.unwrap());
    assert_eq!(store.identify_history().1.unwrap().number, 2);
    member.group.witness.send_replace(None);
    store.check_history_for_read().await.unwrap();
    assert_eq!(wait_for_lookup(store, 9).await, 1);
}

#[apply(simulated_test)]
async fn retraction_can_be_repeated_after_its_restore() {
    let mut member = Member::start(3).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    store
        .restore_retractions(vec!["while-behind".into()])
        .await
        .unwrap();
    assert!(store.accept_loss(None).await.unwrap());
    member.group.wait_until_ready().await;
    store
        .restore_retractions(vec!["while-current".into()])
        .await
        .unwrap();
    for report_id in ["while-behind", "while-current"] {
        let outcome = store.retract_report(report_id).await.unwrap();
        assert_eq!(outcome, RetractOutcome::AlreadyRetracted);
    }
    assert_eq!(store.get_status().live_report_count, 0);
}

#[tokio::test]
async fn loss_is_accepted_only_once_the_scoring_service_has_scored_the_restored_reports() {
    let is_available = Arc::new(AtomicBool::new(true));
    let availability = is_available.clone();
    let service = TestService::start(move |request| {
        let levels = availability
            .load(Ordering::Relaxed)
            .then(|| vec![4; request.items.len()]);
        std::future::ready(levels.ok_or_else(|| Status::unavailable("")))
    });
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::Grpc(ServiceConfig::new(service.get_url()));
    group.start_all().await;
    group.kill_all();
    group.save_disk(0);
    group.start_all().await;
    let mut member = Member { group };
    member.publish_witness().await;
    member.replace_disks(true);
    member.wait_for_error(HistoryError::Behind).await;

    is_available.store(false, Ordering::Relaxed);
    let store = member.group.get_store(0);
    store.restore_reports(create_reports(0..1)).await.unwrap();
    let result = store.accept_loss(None).await;
    assert!(
        matches!(result, Err(StoreError::UnscoredRestore)),
        "{result:?}"
    );

    // The sweep of that attempt does not cover a report that is restored after it.
    let sweep_index = store.get_status().rescored_index;
    is_available.store(true, Ordering::Relaxed);
    wait_until("the sweep ends", || {
        store.get_status().rescored_index > sweep_index
    })
    .await;
    is_available.store(false, Ordering::Relaxed);
    store.restore_reports(create_reports(1..2)).await.unwrap();
    let result = store.accept_loss(None).await;
    assert!(
        matches!(result, Err(StoreError::UnscoredRestore)),
        "{result:?}"
    );

    is_available.store(true, Ordering::Relaxed);
    let accept_loss = async { while store.accept_loss(None).await.is_err() {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), accept_loss)
        .await
        .unwrap();
    assert_eq!(
        [0, 1].map(|number| look_up_level(store, number)),
        [Some(4); 2]
    );
}

#[apply(simulated_test)]
async fn replacement_history_is_current_without_any_witness() {
    let mut member = Member::start(3).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    member.group.get_store(0).accept_loss(None).await.unwrap();
    member.group.kill_all();
    member.group.witness.send_replace(Some(Default::default()));
    member.group.start_all().await;
}

/// For the other nodes the acceptance names another witness than theirs, as one by release 0.4.0 does.
#[apply(simulated_test)]
async fn running_nodes_follow_an_acceptance_that_does_not_name_their_witness() {
    let mut member = Member::start(3).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let leader = member.group.find_leader().await;
    let acceptor = (leader + 1) % 3;
    member.group.kill_node(acceptor);
    member.group.history_settings.secret = [1; 32];
    member.group.start_node(acceptor);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(acceptor);
    let accept_loss = async { while store.accept_loss(None).await.is_err() {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), accept_loss)
        .await
        .unwrap();
    member.group.wait_until_ready().await;
}

#[apply(simulated_test)]
async fn revocation_in_a_store_that_is_behind_takes_effect_without_an_acknowledgement() {
    let mut member = Member::start(3).await;
    let store = member.group.get_store(0);
    let secret = create_token(store, "payments").await.unwrap();
    let file = store.read_api_tokens().await.unwrap();
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    store.add_known_api_tokens(&file);
    let result = store.revoke_api_token("payments".parse().unwrap()).await;
    assert!(
        matches!(result, Err(StoreError::ProvisionalRevocation)),
        "{result:?}"
    );
    assert!(!is_token_valid(&member.group, &secret).await);
}

/// Returns a member of one node whose scoring service is `service`, on an empty disk.
async fn start_member_with_lost_disk(service: &TestService) -> Member {
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::Grpc(ServiceConfig::new(service.get_url()));
    group.start_all().await;
    let mut member = Member { group };
    member.publish_witness().await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    // Until its first sweep has ended, the new store may have no scorer.
    let store = member.group.get_store(0);
    wait_until("the first sweep", || store.get_status().rescored_index > 0).await;
    member
}

#[tokio::test]
async fn switch_to_a_service_opens_no_read_of_old_disks() {
    let was_called = Arc::new(AtomicBool::new(false));
    let flag = was_called.clone();
    let service = TestService::start(move |request| {
        flag.store(true, Ordering::Relaxed);
        std::future::ready(Ok(vec![4; request.items.len()]))
    });
    let mut member = Member::start(1).await;
    member.group.scorers[0] = ScorerConfig::Grpc(ServiceConfig::new(service.get_url()));
    member.replace_disks(true);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    wait_until("the first sweep", || was_called.load(Ordering::Relaxed)).await;
    assert!(store.get_report_for_scoring("report-0").await.is_none());
}

#[tokio::test]
async fn restore_ends_and_an_identifier_on_which_the_service_fails_keeps_the_level_of_the_backup() {
    let service = TestService::start(|request| {
        let is_scored = (request.items.iter()).all(|item| item.report_ids != ["report-0"]);
        let levels = is_scored.then(|| vec![4; request.items.len()]);
        std::future::ready(levels.ok_or_else(|| Status::internal("")))
    });
    let member = start_member_with_lost_disk(&service).await;
    let store = member.group.get_store(0);
    store.restore_reports(create_reports(0..4)).await.unwrap();
    let levels = create_reports(0..4).into_iter().map(|mut report| {
        (
            report.content.report_id,
            report.content.identifiers.remove(0),
            3,
        )
    });
    store
        .restore_service_levels(levels.collect())
        .await
        .unwrap();
    let accept_loss = async { while store.accept_loss(None).await.is_err() {} };
    let timeout = std::time::Duration::from_secs(60);
    tokio::time::timeout(timeout, accept_loss).await.unwrap();
    assert_eq!(wait_for_lookup(store, 0).await, 3);
    assert_eq!(wait_for_lookup(store, 1).await, 4);
    let error = store.get_status().scoring_error.unwrap();
    assert!(error.contains("report-0"), "{error}");
}

#[tokio::test]
async fn restored_reports_are_readable_for_the_service_and_each_restore_needs_a_new_sweep() {
    let is_available = Arc::new(AtomicBool::new(false));
    let flag = is_available.clone();
    let service = TestService::start(move |request| {
        let levels = (flag.load(Ordering::Relaxed)).then(|| vec![4; request.items.len()]);
        std::future::ready(levels.ok_or_else(|| Status::unavailable("")))
    });
    let member = start_member_with_lost_disk(&service).await;
    let store = member.group.get_store(0);
    store.restore_reports(create_reports(0..2)).await.unwrap();
    let sweep_index = store.get_status().rescored_index;
    assert!(store.accept_loss(None).await.is_err());
    assert!(store.get_report_for_scoring("report-0").await.is_some());
    assert!(store.get_report_for_scoring("report-2").await.is_none());
    is_available.store(true, Ordering::Relaxed);
    wait_until("the sweep ends", || {
        store.get_status().rescored_index > sweep_index
    })
    .await;

    // The number of live reports stays the same.
    is_available.store(false, Ordering::Relaxed);
    store
        .restore_retractions(vec!["report-0".into()])
        .await
        .unwrap();
    store.restore_reports(create_reports(2..3)).await.unwrap();
    assert!(store.accept_loss(None).await.is_err());
}
