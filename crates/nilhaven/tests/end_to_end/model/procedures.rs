//! The procedures, apart from those on backups and on the loss of all disks.

use std::sync::Barrier;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use super::comparison::{REASON_PREFIX, compare_levels};
use super::generator::MAX_AGES_DAYS;
use super::kinds::ProcedureKind;
use super::requests::derive_token_secret;
use super::run::Run;
use super::store::Receipt;
use super::tenants::Tenant;
use super::write::{Content, RACE_DEVICE, Write};
use crate::consortium::Operators;
use crate::harness::wait_until;
use crate::lost_disks::{MEMBER, NODES};

const RACING_AMENDMENT_COUNT: usize = 32;
/// Spreads the racing amendments over the purge's read and write. Every order is correct.
const RACING_AMENDMENT_INTERVAL: Duration = Duration::from_micros(500);

impl Run {
    /// Returns whether the files exist that `kind` needs.
    pub fn is_possible(&self, kind: ProcedureKind) -> bool {
        let (model, backups) = (&self.model, &self.model.backups);
        match kind {
            ProcedureKind::BackUpDifferential
            | ProcedureKind::RestoreFull
            | ProcedureKind::RestoreIntoCurrentStore => !backups.is_empty(),
            ProcedureKind::RestoreDifferential => {
                backups.iter().any(|backup| backup.base_index.is_some())
            }
            ProcedureKind::RestoreFollowed => model.followed_backup.is_some(),
            ProcedureKind::RebuildFromExport => !model.exports.is_empty(),
            _ => true,
        }
    }

    pub fn run_procedure(&mut self, kind: ProcedureKind) {
        match kind {
            ProcedureKind::RacePurge => self.race_purge(),
            ProcedureKind::Expire => self.expire_report(),
            ProcedureKind::ChangeMaxAge => self.change_max_age(),
            ProcedureKind::Export => self.write_export(),
            ProcedureKind::BackUpFull => self.write_full_backup(),
            ProcedureKind::BackUpDifferential => self.write_differential_backup(),
            ProcedureKind::FollowBackup => self.start_follower(),
            ProcedureKind::RotateKey => self.rotate_key(),
            ProcedureKind::Compact => _ = self.member.run_command("compact"),
            ProcedureKind::RestartMember => self.restart_member(),
            ProcedureKind::LoseSomeDisks => self.lose_some_disks(),
            ProcedureKind::ReplaceTenant => self.replace_tenant(),
            ProcedureKind::RestoreIntoCurrentStore => self.restore_file(|_| true),
            ProcedureKind::RestoreFull => {
                self.lose_all_disks();
                self.restore_file(|backup| backup.base_index.is_none());
            }
            ProcedureKind::RestoreDifferential => {
                self.lose_all_disks();
                self.restore_file(|backup| backup.base_index.is_some());
            }
            ProcedureKind::RestoreFollowed => {
                self.lose_all_disks();
                self.restore_followed_backup();
            }
            ProcedureKind::RebuildFromExport => {
                self.erase_all_disks();
                self.import_export();
                self.member.run_command("accept-loss");
            }
            ProcedureKind::AcceptOldDisks => {
                self.roll_back_any_write();
                self.member.run_command("accept-loss");
            }
        }
        self.finish_procedure();
    }

    /// Waits until the member serves, and compares it with the model.
    pub fn finish_procedure(&mut self) {
        self.member.cluster.wait_for_nodes(&NODES);
        self.wait_for_max_age();
        self.create_tenants();
        self.compare_state();
        if let Some(monitor) = self.monitor.take() {
            monitor.check_levels(&self.model);
        }
    }

    /// Creates each tenant that the member lacks, as after a loss, and the token that has its name.
    pub fn create_tenants(&self) {
        for tenant in &self.generator.tenants[1..] {
            self.member.run_command(&format!("tenant create {tenant}"));
            let name = tenant.to_string();
            let body = json!({"name": name, "tenant": name, "scopes": ["admin"], "token": derive_token_secret(&name)});
            let client = (Tenant::Sponsor, NODES[0]);
            let response =
                (self.member).send_request(client, None, ("POST", "/v1/tokens"), &body.to_string());
            assert!(response.status < 300, "{response:?}");
        }
    }

    fn replace_tenant(&mut self) {
        let generator = &mut self.generator;
        let index = generator.rng.random_range(1..generator.tenants.len());
        let replacement =
            Tenant::Sponsored(generator.tenants.len() as u64 + generator.take_number());
        let tenant = std::mem::replace(&mut generator.tenants[index], replacement);
        generator.select_tenant();
        self.run_recorded_command(format!("tenant delete {tenant}"));
        self.model.stores.delete_tenant(tenant);
        self.model.exports.remove(&tenant);
    }

    /// Renews expired reports during a purge. Each is either amended and stays, or is refused and purged.
    fn race_purge(&mut self) {
        let (mut reports, mut writes) = (Vec::new(), vec![Write::Purge]);
        for _ in 0..RACING_AMENDMENT_COUNT {
            let report_id = self.generator.create_name("racing");
            let content = Content {
                suspects: vec![RACE_DEVICE],
                expires_at: None,
                ..self.generator.draw_content()
            };
            let mut expired = content.clone();
            expired.expires_at = Some(self.generator.get_time(-2));
            reports.push((report_id.clone(), expired));
            writes.push(Write::Amend {
                report_id,
                revision: self.generator.take_number(),
                content,
            });
        }
        self.run_write(Write::SaveBatch(reports));
        let (node, reason) = (self.draw_node(), self.generator.create_name(REASON_PREFIX));
        let tenant = self.generator.tenant;
        let (member, barrier) = (&self.member, Barrier::new(writes.len()));
        let send_write = |index: usize| {
            barrier.wait();
            std::thread::sleep(RACING_AMENDMENT_INTERVAL * index as u32);
            member.send_write((tenant, node), &writes[index], &reason)
        };
        let receipts: Vec<_> = std::thread::scope(|scope| {
            let spawn_thread = |index| scope.spawn(move || send_write(index));
            let threads: Vec<_> = (0..writes.len()).map(spawn_thread).collect();
            (threads.into_iter().map(|thread| thread.join().unwrap()[0])).collect()
        });
        self.record_step(format!("{reason}: purge and amendments -> {receipts:?}"));
        for (write, receipt) in writes.iter().zip(receipts).rev() {
            if receipt != Receipt::Conflict {
                self.model.apply_write(tenant, write, &reason);
            }
        }
    }

    /// Amends a report so that it expires in a moment, and waits until every node says so.
    fn expire_report(&mut self) {
        let report_id = self.generator.draw_report_id(&self.model);
        let Some(report) = self
            .model
            .stores
            .get_store(self.generator.tenant)
            .reports
            .get(&report_id)
        else {
            self.save_new_report();
            return self.expire_report();
        };
        let expires_at = Timestamp::from_second(Timestamp::now().as_second()).unwrap();
        let expires_at = expires_at + SignedDuration::from_secs(2);
        let write = Write::Amend {
            report_id: report_id.clone(),
            revision: self.generator.take_number(),
            content: Content {
                expires_at: Some(expires_at),
                ..report.content.clone()
            },
        };
        self.run_write(write);
        let path = format!("/v1/reports/{report_id}");
        for node in NODES {
            wait_until("the expiry", || {
                let report = self.member.read_json((self.generator.tenant, node), &path);
                // The maximum age can give the same state earlier.
                let is_expired = Timestamp::now() > expires_at && report["state"] == "expired";
                is_expired.then_some(()).ok_or(report)
            });
        }
    }

    fn change_max_age(&mut self) {
        let others = (MAX_AGES_DAYS.into_iter()).filter(|days| *days != self.model.max_age_days);
        let max_age_days = others.choose(&mut self.generator.rng).unwrap();
        let value = max_age_days.map_or("none".to_owned(), |days| days.to_string());
        // Otherwise a recovering member may count by a former maximum, which the model does not predict.
        let changes = format!("--max-report-age-days {value} --allow-former-report-age false");
        self.record_step(changes.clone());
        let cluster = &self.member.cluster;
        Operators::for_cluster(cluster).change_manifest(cluster, &changes, &[], &NODES);
        self.model.max_age_days = max_age_days;
    }

    fn wait_for_max_age(&self) {
        self.member.wait_for_status("the maximum age", |status| {
            status["max_report_age_days"] == json!(self.model.max_age_days)
                && status["store"]["report_age_pending"] == false
        });
    }

    fn rotate_key(&mut self) {
        let member = &self.member;
        let output = member.run_command("org rotate-storage-key");
        let key_id = output.split_whitespace().nth(2).unwrap();
        for node in NODES {
            let mut command = member.build_command("config renew --node-dir");
            let output = command.arg(member.get_node_directory(node)).output();
            assert!(output.as_ref().unwrap().status.success(), "{output:?}");
            member.cluster.processes.stop_node(node).unwrap();
            member.cluster.restart_nodes(&[node]);
        }
        member.wait_for_status("the new key", |status| {
            status["store"]["storage_key"] == key_id
        });
    }

    /// Kills all nodes, and compares the levels that the holders give.
    fn restart_member(&mut self) {
        // Only a write is promised to be in the cover, so one follows any expiry.
        self.save_new_report();
        let cluster = &self.member.cluster;
        for node in NODES {
            cluster.wait_for_coverage(node);
        }
        cluster.kill_member(MEMBER);
        compare_levels(&self.member, &self.model);
        cluster.restart_member(MEMBER);
    }

    fn lose_some_disks(&mut self) {
        let rng = &mut self.generator.rng;
        let node_count = rng.random_range(1..=2);
        let nodes: Vec<_> = NODES.sample(rng, node_count).copied().collect();
        self.record_step(format!("erase {nodes:?}"));
        self.member.replace_disks(&nodes, true);
    }
}
