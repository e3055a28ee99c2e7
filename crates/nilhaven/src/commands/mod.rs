//! The subcommands, one module each.

mod backup;
mod bench;
mod cluster;
mod demo;
mod export;
mod import;
mod node;
mod query;
mod report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small real cluster, show a verdict, a refusal and what each party saw, and clean up.
    Demo,
    /// Run a whole consortium for development and tests.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one member node from its configuration file.
    Member(node::NodeArgs),
    /// Run one aggregator node from its configuration file.
    Aggregator(node::NodeArgs),
    /// Run a workload against a cluster, and check every answer.
    Bench(bench::Args),
    /// Ask the consortium about identifiers.
    Query(query::QueryArgs),
    /// Save a fraud report, or get or retract one.
    Report(report::ReportArgs),
    /// Load reports from a CSV or JSON Lines file.
    Import(import::ImportArgs),
    /// Write a member's reports as CSV or JSON Lines.
    Export(export::ExportArgs),
    /// Write a member's reports and retractions to a backup file.
    Backup(backup::BackupArgs),
    /// Load a backup file into a member.
    Restore(backup::RestoreArgs),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo => demo::run_demo(),
        Command::Cluster(command) => cluster::run_cluster(command),
        Command::Member(args) => node::run_member(args),
        Command::Aggregator(args) => node::run_aggregator(args),
        Command::Bench(args) => bench::run_bench(args),
        Command::Query(args) => query::run_query(args),
        Command::Report(args) => report::run_report(args),
        Command::Import(args) => import::run_import(args),
        Command::Export(args) => export::run_export(args),
        Command::Backup(args) => backup::run_backup(args),
        Command::Restore(args) => backup::run_restore(args),
    }
}
