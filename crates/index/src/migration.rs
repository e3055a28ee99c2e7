//! Converts a checkpoint of format version 1 or 2.
//!
//! Version 1 had a save time in bits that now have other meanings. Version 2 ignored those bits, but
//! its files can still have them.

use crate::IndexError;
use crate::catalog::FileInfo;
use crate::disk::{Disk, delete_file};
use crate::entry::Entry;
use crate::entry_file::{FileWriter, read_entries};
use crate::features::Features;

impl Disk {
    /// Copies every file without the save times, and then replaces the catalog. After a crash, the
    /// next call starts over.
    pub fn migrate_files(&mut self) -> Result<(), IndexError> {
        let mut catalog = self.catalog.clone();
        catalog.may_have_save_times = false;
        let mut outputs = Vec::new();
        let files = catalog.shards.iter_mut().chain(&mut catalog.logs);
        let result = files
            .filter(|file| file.entry_count > 0)
            .try_for_each(|file| {
                let output = self.allocator.allocate_file();
                outputs.push(output);
                *file = self.copy_without_save_times(file, &output)?;
                Ok(())
            });
        result.inspect_err(|_: &IndexError| {
            outputs
                .iter()
                .for_each(|file| delete_file(&self.directory, file))
        })?;
        self.commit_catalog(catalog)
    }

    fn copy_without_save_times(
        &self,
        input: &FileInfo,
        output: &FileInfo,
    ) -> Result<FileInfo, IndexError> {
        let mut writer = FileWriter::open(&self.directory, output)?;
        read_entries(&self.directory, input, |entries| {
            entries.iter().try_for_each(|entry| {
                let features = entry.get_features().and_then(Features::without_save_time);
                writer.write_entry(&Entry::new(entry.key, features))
            })
        })?;
        writer.finish()
    }
}
