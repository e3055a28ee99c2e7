//! Exports, backups of each kind, and their restores.

use std::fs::{self, File};

use rand::RngExt;
use rand::seq::IteratorRandom;
use serde_json::{Value, json};

use super::run::Run;
use super::state::Backup;
use super::tenants::{Stores, Tenant};
use crate::harness::{BackgroundProcess, run_failing, wait_until};
use crate::lost_disks::NODES;

const FOLLOWED_DIRECTORY: &str = "followed";
const FOLLOWER_LOG: &str = "follower.log";

fn format_file_arguments(index: usize, base_index: Option<usize>) -> String {
    let base = base_index.map(|base_index| format!(" --base {base_index}.backup"));
    format!("{index}.backup{}", base.unwrap_or_default())
}

impl Run {
    pub fn run_recorded_command(&mut self, arguments: String) {
        self.record_step(arguments.clone());
        self.member.run_command(&arguments);
    }

    pub fn write_export(&mut self) {
        for tenant in self.generator.tenants.clone() {
            self.run_recorded_command(format!(
                "export {} --overwrite",
                self.format_export_arguments(tenant)
            ));
            let export = self.model.stores.get_store(tenant).export_reports();
            self.model.exports.insert(tenant, export);
        }
    }

    fn format_export_arguments(&self, tenant: Tenant) -> String {
        let extension = ["csv", "jsonl"][self.seed as usize % 2];
        match tenant {
            Tenant::Sponsor => format!("export.{extension}"),
            Tenant::Sponsored(_) => format!("{tenant}.{extension} --tenant {tenant}"),
        }
    }

    pub fn import_export(&mut self) {
        for (tenant, export) in self.model.exports.clone() {
            self.run_recorded_command(format!(
                "import --rebuild {}",
                self.format_export_arguments(tenant)
            ));
            self.model
                .stores
                .get_store_mut(tenant)
                .merge_backup(&export);
        }
    }

    /// Draws a full backup that the member contains. It must refuse to replace one whose reports it lacks.
    fn draw_contained_backup(&mut self) -> Option<usize> {
        let backups = self.model.backups.iter().enumerate();
        let (index, backup) = backups
            .filter(|(_, backup)| backup.base_index.is_none())
            .choose(&mut self.generator.rng)?;
        if backup.is_contained {
            return Some(index);
        }
        if self.model.stores.lacks_reports_of(&backup.contents) {
            let arguments = format!("backup {}", format_file_arguments(index, None));
            self.record_step(format!("{arguments}, which must fail"));
            run_failing(&mut self.member.build_command(&arguments));
        }
        None
    }

    /// Writes a new file, or replaces the one with `index`.
    fn write_backup(&mut self, index: usize, base_index: Option<usize>) {
        let is_plaintext = self.generator.rng.random_ratio(1, 4);
        let option = if is_plaintext { " --plaintext" } else { "" };
        let files = format_file_arguments(index, base_index);
        self.run_recorded_command(format!("backup {files}{option}"));
        let backup = Backup {
            contents: self.model.stores.clone(),
            base_index,
            is_contained: true,
        };
        match self.model.backups.get_mut(index) {
            Some(replaced) => *replaced = backup,
            None => self.model.backups.push(backup),
        }
    }

    pub fn write_full_backup(&mut self) {
        let index = self.draw_contained_backup();
        self.write_backup(index.unwrap_or(self.model.backups.len()), None);
    }

    pub fn write_differential_backup(&mut self) {
        let base_index = self.draw_contained_backup().unwrap_or_else(|| {
            let index = self.model.backups.len();
            self.write_backup(index, None);
            self.run_writes();
            index
        });
        self.write_backup(self.model.backups.len(), Some(base_index));
    }

    pub fn restore_file(&mut self, is_selected: impl Fn(&Backup) -> bool) {
        let (index, backup) = (self.model.backups.clone().into_iter().enumerate())
            .filter(|(_, backup)| is_selected(backup))
            .choose(&mut self.generator.rng)
            .unwrap();
        let files = format_file_arguments(index, backup.base_index);
        let mut contents = Vec::new();
        for index in backup.base_index.into_iter().chain([index]) {
            contents.push(self.model.backups[index].contents.clone());
            self.model.backups[index].is_contained = true;
        }
        self.run_restore(&files, &contents);
    }

    fn run_restore(&mut self, files: &str, contents: &[Stores]) {
        self.run_recorded_command(format!("restore {files}"));
        for backup in contents {
            self.model.restore_backup(backup);
        }
    }

    /// Starts or restarts `backup --follow`, which then runs beside all other steps.
    pub fn start_follower(&mut self) {
        self.follower = None;
        let arguments = format!("backup {FOLLOWED_DIRECTORY} --follow");
        let log = File::create(self.member.files.join(FOLLOWER_LOG)).unwrap();
        let mut command = self.member.build_command(&arguments);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        self.follower = Some(BackgroundProcess::spawn(&mut command));
        self.model.followed_backup.get_or_insert_default();
    }

    /// Waits until the followed directory has every change.
    pub fn wait_for_follower(&mut self) {
        if self.follower.is_none() {
            return;
        }
        self.save_new_report();
        self.record_step("wait for the follower".to_owned());
        wait_until("a followed file with the last report", || {
            if let Some(status) = self.follower.as_mut().unwrap().0.try_wait().unwrap() {
                let log = fs::read_to_string(self.member.files.join(FOLLOWER_LOG)).unwrap();
                panic!("`backup --follow` has ended with {status}: {log}");
            }
            let position = self.read_followed_position().ok_or("no file")?;
            let path = format!("/v1/report-changes?backup_version=4&after={position}");
            let changes = self.member.read_json((Tenant::Sponsor, NODES[0]), &path);
            let is_current =
                changes["contiguous"] == true && changes["page"]["reports"] == json!([]);
            is_current.then_some(()).ok_or(changes.to_string())
        });
        let followed_backup = self.model.followed_backup.as_mut().unwrap();
        followed_backup.merge_backup(&self.model.stores);
    }

    /// Returns the position in the header of the followed directory's last file.
    fn read_followed_position(&self) -> Option<String> {
        let directory = self.member.files.join(FOLLOWED_DIRECTORY);
        let read_file = |number| fs::read(directory.join(format!("{number:08}.backup"))).ok();
        let bytes = (1..).map_while(read_file).last()?;
        let header = bytes.split(|&byte| byte == b'\n').next()?;
        let header: Value = serde_json::from_slice(header).unwrap();
        Some(header["position"].as_str()?.to_owned())
    }

    pub fn restore_followed_backup(&mut self) {
        let contents = self.model.followed_backup.clone().unwrap();
        self.run_restore(FOLLOWED_DIRECTORY, &[contents]);
    }
}
