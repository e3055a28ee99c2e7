//! Prints a [`TimeTable`] as Markdown tables.

use std::collections::BTreeMap;
use std::fmt;

use super::TimeTable;
use super::losses::STEP_NAMES;
use super::resources::{CPU_STATE_NAMES, MachineRow};
use super::table::select_ranks;

/// How many threads are listed for each role.
const THREAD_COUNT: usize = 4;
/// A kind of message with a smaller part of both the frames and the bytes is not listed.
const MIN_MESSAGE_FRACTION: f64 = 0.002;

type Rows = Vec<Vec<String>>;

/// Returns one row of cells. An argument after `..` is an iterator of them.
macro_rules! create_row {
    ($($cell:expr),* $(; ..$cells:expr $(, $later:expr)*)*) => {{
        #[allow(unused_mut)]
        let mut row = vec![$($cell.to_string()),*];
        $(row.extend($cells.into_iter().map(|cell| cell.to_string())); $(row.push($later.to_string());)*)*
        row
    }};
}

fn format_number(value: impl Into<Option<f64>>) -> String {
    match value.into() {
        Some(value) if value.abs() >= 1000.0 => format!("{value:.0}"),
        Some(value) => format!("{value:.1}"),
        None => String::new(),
    }
}

fn format_shares(shares: &[(String, f64)]) -> String {
    let cells = shares
        .iter()
        .map(|(name, percent)| format!("{name} {percent:.0}%"));
    Vec::from_iter(cells).join(", ")
}

/// Writes nothing if `rows` has only its header. The first column is aligned left, and the others right.
fn write_table(formatter: &mut fmt::Formatter<'_>, rows: &Rows) -> fmt::Result {
    let [header, _, ..] = &rows[..] else {
        return Ok(());
    };
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).fold(3, usize::max);
    let widths = Vec::from_iter((0..header.len()).map(get_width));
    let separator = Vec::from_iter(widths.iter().map(|&width| "-".repeat(width)));
    for row in [header, &separator].into_iter().chain(&rows[1..]) {
        write!(formatter, "| {:<1$} |", row[0], widths[0])?;
        for (cell, width) in row.iter().zip(&widths).skip(1) {
            write!(formatter, " {cell:>width$} |")?;
        }
        writeln!(formatter)?;
    }
    writeln!(formatter)
}

impl TimeTable {
    fn list_segment_rows(&self) -> Rows {
        let (names, sizes): (Vec<_>, Vec<_>) = self.groups.iter().cloned().unzip();
        let mut rows = vec![
            create_row!("mean ms", "limit"; ..names, "median machine", "90%", "last", "which is"),
        ];
        for row in &self.segments {
            let means = row.means.iter().map(|&mean| format_number(mean));
            let machines = [0, 1, 2]
                .map(|rank| format_number(row.machines.as_ref().map(|machines| machines[rank].1)));
            let last_name = row.machines.as_ref().map_or("", |machines| &machines[2].0);
            rows.push(
                create_row!(row.name, format_number(row.limit); ..means; ..machines, last_name),
            );
        }
        rows.push(create_row!("sampled queries", ""; ..sizes; ..[""; 4]));
        rows
    }

    fn list_loss_rows(&self) -> Rows {
        let variants = self
            .last_steps
            .first()
            .into_iter()
            .flat_map(|row| row.queries_by_variant.keys());
        let mut rows = vec![
            create_row!("last step of lost queries", "queries", "% of all"; ..variants; ..STEP_NAMES, "coordinators", "gateways"),
        ];
        rows.extend(self.last_steps.iter().map(|row| {
            let percent = format!("{:.3}", 100.0 * row.queries as f64 / self.queries as f64);
            let [coordinators, gateways] = [&row.coordinators, &row.gateways].map(|shares| format_shares(shares));
            create_row!(row.last_step, row.queries, percent; ..row.queries_by_variant.values(); ..row.step_times_ms.map(format_number), coordinators, gateways)
        }));
        rows
    }

    fn list_incomplete_rows(&self) -> Rows {
        let mut rows = vec![create_row!(
            "why verdicts were incomplete",
            "% of them",
            "absent members"
        )];
        let causes = self.incomplete_causes.iter();
        rows.extend(causes.map(|row| {
            create_row!(
                row.cause,
                format_number(row.percent),
                format_shares(&row.members)
            )
        }));
        rows
    }

    fn list_aggregator_rows(&self) -> Rows {
        let mut rows = vec![create_row!(
            "aggregator",
            "host",
            "queries/s",
            "% lost",
            "batches/s",
            "proposals/s",
            "syncs/s",
            "sync p50 ms",
            "p99",
            "max",
            "% stolen"
        )];
        rows.extend(self.aggregators.iter().map(|row| {
            let rates = [row.batches_per_s, row.proposals_per_s, row.syncs_per_s];
            let lost_percent = format!("{:.2}", 100.0 * row.lost_fraction);
            let numbers = rates.into_iter().chain(row.sync_ms).map(format_number);
            create_row!(row.name, row.host, format_number(row.queries_per_s), lost_percent; ..numbers, format_number(row.stolen_percent))
        }));
        rows
    }

    fn list_message_rows(&self) -> Rows {
        let kinds = (self.messages.iter()).map(|row| {
            (
                row.kind.as_str(),
                [row.frames_per_s, row.messages_per_s, row.bytes_per_query],
            )
        });
        let totals: [f64; 3] =
            std::array::from_fn(|column| kinds.clone().map(|kind| kind.1[column]).sum());
        let listed = kinds.filter(|(_, values)| {
            [0, 2]
                .iter()
                .any(|&column| values[column] >= MIN_MESSAGE_FRACTION * totals[column])
        });
        let mut rows = vec![create_row!(
            "message",
            "frames/s that start with it",
            "messages/s",
            "bytes a query"
        )];
        rows.extend(
            listed
                .chain([("all", totals)])
                .map(|(kind, values)| create_row!(kind; ..values.map(format_number))),
        );
        rows
    }

    /// Returns the rows of the machines' times and packets, and those of their threads.
    fn list_machine_rows(&self) -> [Rows; 2] {
        let mut rows = vec![
            create_row!("% of a machine's time"; ..CPU_STATE_NAMES, "packets/s sent by the busiest interface", "retransmissions/s"),
        ];
        let mut thread_rows = vec![create_row!(
            "busiest thread of its name, % of a core",
            "role",
            "median",
            "90%",
            "last",
            "which is"
        )];
        for (role, has_aggregator) in [("aggregator", true), ("member", false)] {
            let machines = Vec::from_iter(
                self.machines
                    .iter()
                    .filter(|machine| machine.has_aggregator == has_aggregator),
            );
            let list_values = |machine: &MachineRow| {
                [
                    &machine.cpu_percents[..],
                    &[machine.packets_per_s, machine.retransmissions_per_s],
                ]
                .concat()
            };
            if let [machine] = machines[..] {
                rows.push(create_row!(machine.host; ..list_values(machine).into_iter().map(format_number)));
            } else if let Some(first) = machines.first() {
                let rank_column =
                    |column| select_ranks(machines.clone(), |machine| list_values(machine)[column]);
                let columns = Vec::from_iter((0..list_values(first).len()).filter_map(rank_column));
                for (rank, name) in ["median", "90%", "highest"].into_iter().enumerate() {
                    let cells = (columns.iter().enumerate())
                        .map(|(column, ranks)| format_number(list_values(ranks[rank])[column]));
                    rows.push(create_row!(format!("{role} machines: {name}"); ..cells));
                }
                rows.push(create_row!("  which is"; ..columns.iter().map(|ranks| &ranks[2].host)));
            }
            thread_rows.extend(list_thread_rows(&machines, role));
        }
        [rows, thread_rows]
    }
}

fn list_thread_rows(machines: &[&MachineRow], role: &str) -> Rows {
    let mut threads = BTreeMap::<&str, BTreeMap<&str, f64>>::new();
    for machine in machines {
        for (name, percent) in &machine.busiest_threads {
            threads
                .entry(name)
                .or_default()
                .entry(&machine.host)
                .or_insert(*percent);
        }
    }
    let mut threads = Vec::from_iter(threads);
    threads.sort_by(|left, right| {
        right
            .1
            .values()
            .sum::<f64>()
            .total_cmp(&left.1.values().sum())
    });
    let rows = threads.into_iter().take(THREAD_COUNT).filter_map(|(name, percents)| {
        let ranks = select_ranks(percents.into_iter().collect(), |machine| machine.1)?;
        Some(create_row!(name, role; ..ranks.map(|machine| format_number(machine.1)), ranks[2].0))
    });
    rows.collect()
}

impl fmt::Display for TimeTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tables = [
            self.list_segment_rows(),
            self.list_loss_rows(),
            self.list_incomplete_rows(),
            self.list_aggregator_rows(),
            self.list_message_rows(),
        ];
        for rows in tables.into_iter().chain(self.list_machine_rows()) {
            write_table(formatter, &rows)?;
        }
        if !self.untraced_nodes.is_empty() {
            writeln!(
                formatter,
                "{} nodes were down or restarted, and have no trace.",
                self.untraced_nodes.len()
            )?;
        }
        if !self.truncated_nodes.is_empty() {
            let names = self.truncated_nodes.join(", ");
            writeln!(
                formatter,
                "The traces of {names} end early; lower trace.max_duration_s."
            )?;
        }
        Ok(())
    }
}
