//! `nilhaven audit`: lists, verifies and prunes a member's audit log.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nilhaven_client::api::{AuditEntry, AuditHash, AuditPosition, AuditQuery};
use nilhaven_client::{Client, ClientConfig};
use serde_json::json;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::{ignore_closed_pipe, join_untrusted_lines, print_result};

#[derive(clap::Args)]
pub struct AuditArgs {
    #[command(subcommand)]
    action: Action,
    /// Print JSON, one line for each entry or result.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the entries, oldest first.
    List {
        /// Only entries after this sequence number.
        #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
        after: u64,
        /// Only entries of this token or user.
        #[arg(long, value_name = "NAME")]
        caller: Option<String>,
        /// Only entries that concern this report.
        #[arg(long, value_name = "ID")]
        report_id: Option<String>,
    },
    /// Check the hash chain at every node in --url, and print the newest entry's position.
    Verify {
        /// Fail unless the log still has this position, from an earlier verification.
        #[arg(long, value_name = "SEQUENCE:HASH", value_parser = parse_position)]
        expect: Option<AuditPosition>,
        /// Check this output of `audit list --json` instead of the nodes.
        #[arg(long)]
        file: Option<PathBuf>,
        /// The newest entry of the previous archive, unless the file starts with entry 1.
        #[arg(long, value_name = "SEQUENCE:HASH", value_parser = parse_position, requires = "file")]
        after: Option<AuditPosition>,
    },
    /// Delete the entries up to a position. Archive them first.
    Prune {
        /// The last entry to delete, as `audit verify --file` prints it.
        #[arg(long, value_name = "SEQUENCE:HASH", value_parser = parse_position)]
        through: AuditPosition,
    },
}

fn parse_position(text: &str) -> anyhow::Result<AuditPosition> {
    let position = text.split_once(':').and_then(|(sequence, hash)| {
        Some(AuditPosition {
            sequence: sequence.parse().ok()?,
            hash: AuditHash(hex::FromHex::from_hex(hash).ok()?),
        })
    });
    position.context("expected a sequence number, `:` and 64 hexadecimal digits")
}

pub fn run_audit(args: AuditArgs) -> anyhow::Result<()> {
    match args.action {
        Action::List {
            after,
            caller,
            report_id,
        } => {
            let client = args.connection.create_client()?;
            let mut query = AuditQuery {
                after,
                limit: None,
                caller,
                report_id,
            };
            ignore_closed_pipe(block_on(async {
                loop {
                    let page = client.list_audit_entries(&query).await?;
                    for entry in &page.entries {
                        print_result(args.json, entry, &format_entry(entry))?;
                    }
                    let Some(after) = page.next_after else {
                        return Ok(());
                    };
                    query.after = after;
                }
            }))
        }
        Action::Verify {
            expect,
            file: Some(path),
            after,
        } => {
            let chain = verify_file(&path, after.unwrap_or_default(), expect.as_slice());
            let source = path.display().to_string();
            chain
                .with_context(|| format!("cannot verify {source}"))?
                .print(args.json, &source)
        }
        Action::Verify {
            expect, file: None, ..
        } => {
            let config = args.connection.load_config()?;
            let mut expected = Vec::from_iter(expect);
            for url in &config.urls {
                let client = Client::new(ClientConfig {
                    urls: vec![url.clone()],
                    ..config.clone()
                })?;
                let chain = block_on(verify_node(&client, &expected))
                    .with_context(|| format!("cannot verify the audit log at {url}"))?;
                chain.print(args.json, url)?;
                // A read is linearizable, so every later node must have this head too.
                expected.push(chain.head);
            }
            Ok(())
        }
        Action::Prune { through } => {
            let client = args.connection.create_client()?;
            block_on(async { Ok(client.prune_audit_log(through).await?) })?;
            let text = format!("pruned the audit log through entry {}", through.sequence);
            print_result(args.json, &json!({"pruned": through}), &text)
        }
    }
}

/// Quotes `text` if it could pass for other fields of a line. Those after the detail contain `=`.
fn quote_text(text: &str, allows_spaces: bool) -> String {
    let is_plain = |word: &str| {
        !word.is_empty()
            && word
                .bytes()
                .all(|byte| byte.is_ascii_graphic() && !b"\"=".contains(&byte))
    };
    match is_plain(text) || allows_spaces && text.split(' ').all(is_plain) {
        true => text.to_owned(),
        false => format!("{text:?}"),
    }
}

fn format_entry(entry: &AuditEntry) -> String {
    let time = (entry.time).map_or("unknown time".to_owned(), |time| format!("{time:.0}"));
    let mut text = format!(
        "{:>6} {time} {} {}",
        entry.sequence,
        quote_text(&entry.caller, false),
        quote_text(&entry.action, false)
    );
    match (&entry.detail, entry.report_count) {
        (Some(detail), _) => text += &format!(" {}", quote_text(detail, true)),
        (None, 0) => {}
        (None, report_count) => text += &format!(" reports={report_count}"),
    }
    if let Some(reason) = &entry.reason {
        text += &format!(" reason={reason:?}");
    }
    if let Some(origin) = entry.restored_from {
        text += &format!(" restored_from={}", origin.sequence);
    }
    join_untrusted_lines(&[text])
}

/// The verified entries after `start`, up to `head`.
struct Chain {
    start: AuditPosition,
    head: AuditPosition,
    /// The positions that the chain must have, and has not reached.
    expected: Vec<AuditPosition>,
}

impl Chain {
    fn new(start: AuditPosition, expected: &[AuditPosition]) -> Self {
        Self {
            start,
            head: start,
            expected: Vec::from_iter(
                expected
                    .iter()
                    .copied()
                    .filter(|&position| position != start),
            ),
        }
    }

    fn append_entry(&mut self, entry: &AuditEntry) -> anyhow::Result<()> {
        entry.verify_after(self.head)?;
        self.head = entry.get_position();
        self.expected.retain(|&position| position != self.head);
        Ok(())
    }

    fn finish(self) -> anyhow::Result<Self> {
        let Some(missing) = self.expected.first() else {
            return Ok(self);
        };
        let cause = match missing.sequence {
            sequence if sequence < self.start.sequence => "has been pruned",
            sequence if sequence > self.head.sequence => "is missing",
            _ => "has another hash",
        };
        anyhow::bail!("the expected entry {missing} {cause}")
    }

    fn print(&self, is_json: bool, source: &str) -> anyhow::Result<()> {
        let Self { start, head, .. } = self;
        let text = format!(
            "{source}: {} entries after entry {} are intact; the newest is {head}",
            head.sequence - start.sequence,
            start.sequence
        );
        print_result(
            is_json,
            &json!({"source": source, "start": start, "head": head}),
            &text,
        )
    }
}

async fn verify_node(client: &Client, expected: &[AuditPosition]) -> anyhow::Result<Chain> {
    let mut query = AuditQuery::default();
    let mut page = client.list_audit_entries(&query).await?;
    let mut chain = Chain::new(page.pruned, expected);
    loop {
        (page.entries.iter()).try_for_each(|entry| chain.append_entry(entry))?;
        let Some(after) = page.next_after else { break };
        query.after = after;
        page = client.list_audit_entries(&query).await?;
    }
    ensure!(
        chain.head == page.head,
        "the entries end at {}; expected {}",
        chain.head,
        page.head
    );
    chain.finish()
}

/// The file must begin directly after `start`, because a chain without its first entries is a valid chain too.
fn verify_file(
    path: &Path,
    start: AuditPosition,
    expected: &[AuditPosition],
) -> anyhow::Result<Chain> {
    let mut chain = Chain::new(start, expected);
    for (number, line) in (1..).zip(BufReader::new(File::open(path)?).lines()) {
        let line = line?;
        let entry: AuditEntry = serde_json::from_str(&line)
            .with_context(|| format!("line {number} is not an audit entry"))?;
        // The hash covers only what the parser has kept.
        ensure!(
            serde_json::from_str::<serde_json::Value>(&line)? == json!(entry),
            "line {number} has a field or a spelling that `audit list --json` does not write"
        );
        ensure!(
            number > 1 || start.sequence > 0 || entry.sequence <= 1,
            "the file starts with entry {}; if an earlier archive has the others, pass its newest entry as --after",
            entry.sequence
        );
        chain.append_entry(&entry)?;
    }
    ensure!(chain.head != start, "the file has no entry");
    chain.finish()
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn create_entry(previous: AuditPosition, fields: Value) -> AuditEntry {
        let mut entry = json!({
            "sequence": previous.sequence + 1, "node": 0, "caller": "feed", "action": "save",
            "report_count": 1, "report_tags": "", "previous_hash": previous.hash, "hash": previous.hash,
        });
        (entry.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
        let mut entry: AuditEntry = serde_json::from_value(entry).unwrap();
        entry.hash = entry.compute_hash();
        entry
    }

    #[test]
    fn archive_without_its_first_entries_or_with_added_fields_fails() {
        let origin = AuditPosition::default();
        let first = create_entry(origin, json!({"time": "2027-01-05T09:31:02.250Z"}));
        let second = create_entry(first.get_position(), json!({}));
        let file = tempfile::NamedTempFile::new().unwrap();
        let is_intact = |start, lines: &[Value]| {
            let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
            std::fs::write(&file, text).unwrap();
            verify_file(file.path(), start, &[second.get_position()]).is_ok()
        };
        let lines = [json!(first), json!(second)];
        assert!(is_intact(origin, &lines) && is_intact(first.get_position(), &lines[1..]));
        assert!(!is_intact(origin, &lines[1..]));
        assert!(!is_intact(second.get_position(), &[]));
        for (field, value) in [("approver", json!("officer")), ("reason", Value::Null)] {
            let mut lines = lines.clone();
            lines[0][field] = value;
            assert!(!is_intact(origin, &lines), "{field}");
        }
    }

    #[test]
    fn no_report_id_or_caller_imitates_other_fields() {
        let format_fields = |fields| format_entry(&create_entry(AuditPosition::default(), fields));
        for (real, forged) in [
            (
                json!({"detail": "a", "reason": "b"}),
                json!({"detail": "a reason=\"b\""}),
            ),
            (json!({"report_count": 5}), json!({"detail": "reports=5"})),
            (
                json!({"detail": "a save b"}),
                json!({"caller": "feed save a", "detail": "b"}),
            ),
        ] {
            assert_ne!(format_fields(real), format_fields(forged));
        }
        assert!(format_fields(json!({"detail": "case-1"})).ends_with(" feed save case-1"));
    }
}
