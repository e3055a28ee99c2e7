//! The loss of all disks of the member.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::kinds::WriteKind;
use super::monitor::RecoveryMonitor;
use super::run::Run;
use super::tenants::{Stores, Tenant};
use super::write::Write;
use crate::lost_disks::NODES;

impl Run {
    pub fn lose_all_disks(&mut self) {
        match self.generator.rng.random_ratio(1, 3) {
            true => self.roll_back_any_write(),
            false => self.erase_all_disks(),
        }
    }

    /// Empties the data directories, and sometimes deletes the nodes' token files too.
    pub fn erase_all_disks(&mut self) {
        self.wait_for_follower();
        let has_token_file = self.generator.rng.random();
        self.record_step(format!("erase all disks, token files: {has_token_file}"));
        self.member.replace_disks(&NODES, has_token_file);
        assert!(self.member.wait_for_history(), "empty disks are not behind");
        let mut remainder = Stores::default();
        if !has_token_file {
            remainder.get_store_mut(Tenant::Sponsor).token_names =
                self.model.get_sponsor().token_names.clone();
        }
        self.begin_recovery(remainder);
    }

    fn begin_recovery(&mut self, remainder: Stores) {
        self.model.lose_store(remainder);
        self.monitor = Some(RecoveryMonitor::start(&self.member));
    }

    /// Lists the kinds of write that a client sees acknowledged, in a random order.
    fn shuffle_acknowledged_kinds(&mut self) -> Vec<WriteKind> {
        let mut kinds = self.write_kinds.clone();
        kinds.retain(|kind| *kind != WriteKind::ReceiveDispute);
        kinds.shuffle(&mut self.generator.rng);
        kinds
    }

    pub fn roll_back_any_write(&mut self) {
        self.wait_for_follower();
        let write = (self.shuffle_acknowledged_kinds().into_iter())
            .chain([WriteKind::Save])
            .find_map(|kind| self.generator.draw_write(kind, &self.model));
        // Otherwise the directory may or may not get the lost write.
        let was_following = self.follower.take().is_some();
        self.roll_back_write(write.unwrap());
        if was_following {
            self.start_follower();
        }
    }

    /// Returns to old disks and accepts the loss, once for each kind of write.
    pub fn roll_back_each_write(&mut self) {
        for kind in self.shuffle_acknowledged_kinds() {
            let write = self.prepare_write(kind);
            self.roll_back_write(write);
            self.member.run_command("accept-loss");
            self.finish_procedure();
        }
    }

    /// Draws a write of `kind`, after running any write that it needs.
    fn prepare_write(&mut self, kind: WriteKind) -> Write {
        loop {
            if let Some(write) = self.generator.draw_write(kind, &self.model) {
                return write;
            }
            let prerequisite = self.prepare_write(match kind {
                WriteKind::Suspend | WriteKind::Uphold | WriteKind::RetractDisputed => {
                    WriteKind::ReceiveDispute
                }
                WriteKind::RevokeToken => WriteKind::CreateToken,
                WriteKind::WithdrawApproval => WriteKind::GrantApproval,
                _ => WriteKind::Save,
            });
            self.run_write(prerequisite);
        }
    }

    /// Returns the disks to copies that lack only `write`, so no other write's witness hides a
    /// missing one. The store must then either have that write or be behind.
    fn roll_back_write(&mut self, write: Write) {
        let has_token_file = matches!(write, Write::RevokeToken(_));
        self.record_step("copy all disks".to_owned());
        self.member.copy_disks(has_token_file);
        let mut remainder = self.model.stores.clone();
        let planned = self.plan_write(write);
        self.send_writes(std::slice::from_ref(&planned));
        self.record_step("return to the copies".to_owned());
        self.member.replace_disks(&NODES, has_token_file);
        if self.member.wait_for_history() {
            remainder.get_store_mut(Tenant::Sponsor).token_names =
                self.model.get_sponsor().token_names.clone();
            return self.begin_recovery(remainder);
        }
        self.record_step("the store is current".to_owned());
        self.member.cluster.wait_for_nodes(&NODES);
        self.compare_state();
    }
}
