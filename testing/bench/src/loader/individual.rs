//! Streams a history of [individual reports](crate::workload::HistorySpec::lifetime_days) into members' stores.

use std::path::PathBuf;
use std::sync::mpsc::sync_channel;
use std::thread;

use nilhaven_cluster::PreparedCluster;
use nilhaven_crypto::oprf::CombinedKey;
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_store::{StoredReport, stream_initial_state};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{create_empty_report, normalize_identifier};
use crate::BenchError;
use crate::workload::History;

/// A store is written by one thread, which keeps about this many busy with tokens.
const THREADS_PER_STORE: usize = 4;

pub(super) fn build_stores(
    history: &History,
    reference_unix_day: u32,
    cluster: &PreparedCluster,
    directories: &[Vec<PathBuf>],
) -> Result<(), BenchError> {
    let key = &cluster.get_combined_key()?;
    let members = (0..).zip(directories);
    let members = Mutex::new(members.filter(|(_, paths)| !paths.is_empty()));
    let take_member = || members.lock().next();
    let build_remaining_stores = || {
        while let Some((member, paths)) = take_member() {
            let keys = cluster.read_storage_keys(member.into())?;
            let create_block =
                |block| create_reports(history, key, member, block, reference_unix_day);
            thread::scope(|scope| {
                let (sender, receiver) = sync_channel(1);
                let blocks = Vec::from_iter(0..history.get_block_count());
                scope.spawn(move || {
                    let mut groups = blocks.chunks(2 * rayon::current_num_threads());
                    // Sending fails after an error of the store.
                    groups.try_for_each(|group| {
                        let reports = group.par_iter().copied().map(create_block);
                        sender.send(reports.collect::<Vec<_>>())
                    })
                });
                let reports = receiver.into_iter().flatten().flatten();
                stream_initial_state(paths, &keys, reports, None)
            })?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let thread_count = rayon::current_num_threads().div_ceil(THREADS_PER_STORE);
        let threads = (0..thread_count).map(|_| scope.spawn(build_remaining_stores));
        (Vec::from_iter(threads).into_iter())
            .try_for_each(|thread| thread.join().expect("a loader thread panicked"))
    })
}

fn create_reports(
    history: &History,
    key: &CombinedKey,
    member: u16,
    block: u64,
    reference_unix_day: u32,
) -> Vec<StoredReport> {
    let planned = history.list_reports(member, block, reference_unix_day);
    let mut indexes = Vec::from_iter(planned.iter().flat_map(|report| report.indexes.clone()));
    indexes.sort_unstable();
    indexes.dedup();
    let identifiers = Vec::from_iter(indexes.iter().copied().map(normalize_identifier));
    let tokens = key.tokenize(&Vec::from_iter(
        identifiers.iter().map(NormalizedIdentifier::as_bytes),
    ));
    let reports = planned.into_iter().map(|planned| {
        let report_id = planned.report_id.to_string();
        let mut report = create_empty_report(report_id, planned.profile, reference_unix_day);
        report.content.expires_at_ms = planned.expires_at_ms;
        for index in planned.indexes {
            let position = indexes.partition_point(|&other| other < index);
            (report.content.identifiers).push(identifiers[position].clone());
            report.tokens.push(tokens[position]);
        }
        report
    });
    reports.collect()
}
