//! The subcommands, one module each.

mod accept_loss;
mod approval;
mod attest;
mod audit;
mod backup;
#[cfg(feature = "testing")]
mod bench;
mod ceremony;
#[cfg(feature = "testing")]
mod cluster;
mod compact;
mod config;
mod confirm_time;
#[cfg(feature = "testing")]
mod demo;
mod details;
mod dispute;
mod explain;
mod export;
mod import;
mod manifest;
mod node;
mod organization;
mod query;
mod refresh;
mod repair;
mod report;
mod report_amendment;
mod rescore;
mod screen;
mod service_report;
mod statistics;
mod status;
mod token;

pub use query::parse_identifier;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small real cluster, show a verdict, a refusal and what each party saw, and clean up.
    #[cfg(feature = "testing")]
    Demo,
    /// Run a whole consortium for development and tests.
    #[command(subcommand)]
    #[cfg(feature = "testing")]
    Cluster(cluster::ClusterCommand),
    /// Run one member node from its configuration file.
    Member(node::NodeArgs),
    /// Run one aggregator node from its configuration file.
    Aggregator(node::NodeArgs),
    /// Show the state of nodes; fail unless all are ready and report no fault.
    Status(status::StatusArgs),
    /// Show each member's availability and latency in a month, as aggregators saw them.
    ServiceReport(service_report::ServiceReportArgs),
    /// State that a rebooted node holds the disk with which it last voted, so that it recovers without a missing node.
    Attest(attest::AttestArgs),
    /// Run a workload against a cluster, and check every answer.
    #[cfg(feature = "testing")]
    Bench(bench::Args),
    /// Ask the consortium about identifiers.
    Query(query::QueryArgs),
    /// Get a verdict for every row of a CSV or JSON Lines file, with background queries.
    Screen(screen::ScreenArgs),
    /// Show the coordinator, the stage times and the cause of a recent slow or refused query.
    Explain(explain::ExplainArgs),
    /// Save a fraud report, or get, search for, retract or purge reports.
    Report(report::ReportArgs),
    /// Count an identifier's flaggers by category and recency.
    Details(details::DetailsArgs),
    /// Dispute the flags on an identifier, or review the disputes about your reports.
    Dispute(dispute::DisputeArgs),
    /// Record whether a payment that you queried has turned out to be fraud.
    Outcome(statistics::OutcomeArgs),
    /// Show your hit rate, your false alarms, and the hits that only other members supplied.
    Statistics(statistics::StatisticsArgs),
    /// Remove retracted and purged reports from the files of a member's nodes now.
    Compact(compact::CompactArgs),
    /// Have a member's scoring service score every reported identifier again.
    Rescore(rescore::RescoreArgs),
    /// Create, list or revoke a member's API tokens.
    Token(token::TokenArgs),
    /// Let another admin export, purge, create an admin token or accept a loss.
    Approval(approval::ApprovalArgs),
    /// List, verify or prune a member's audit log.
    Audit(audit::AuditArgs),
    /// Load reports from a CSV or JSON Lines file.
    Import(import::ImportArgs),
    /// Write a member's reports as CSV or JSON Lines.
    Export(export::ExportArgs),
    /// Write a member's reports and retractions to a backup file.
    Backup(backup::BackupArgs),
    /// Load a backup file into a member.
    Restore(backup::RestoreArgs),
    /// Give up the reports that a member's empty or old data directories lack, so that it counts again.
    AcceptLoss(accept_loss::AcceptLossArgs),
    /// Confirm that the wall clocks are right, after they jumped or all of a member's machines were down.
    ConfirmTime(confirm_time::ConfirmTimeArgs),
    /// Create an organization's keys and enrolment, or revise the enrolment.
    #[command(subcommand, name = "org")]
    Organization(organization::OrganizationCommand),
    /// Generate the OPRF key among the aggregators, without a dealer.
    #[command(subcommand)]
    Ceremony(ceremony::CeremonyCommand),
    /// Draft, sign, verify and publish the consortium's manifest.
    #[command(subcommand)]
    Manifest(manifest::ManifestCommand),
    /// Generate, renew or check a node's configuration and keys.
    #[command(subcommand)]
    Config(config::ConfigCommand),
    /// Recover an aggregator's lost key share with the help of other aggregators.
    #[command(subcommand)]
    Repair(repair::RepairCommand),
    /// Replace the aggregators' key shares, keeping the OPRF key and every token.
    #[command(subcommand)]
    Refresh(refresh::RefreshCommand),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    #[cfg(feature = "testing")]
    if matches!(command, Command::Cluster(_) | Command::Bench(_)) {
        // The nodes that these commands start cannot replace pages that this process maps too.
        nilhaven_server::request_huge_code_pages();
    }
    match command {
        #[cfg(feature = "testing")]
        Command::Demo => demo::run_demo(),
        #[cfg(feature = "testing")]
        Command::Cluster(command) => cluster::run_cluster(command),
        Command::Member(args) => node::run_member(args),
        Command::Aggregator(args) => node::run_aggregator(args),
        Command::Attest(args) => attest::run_attest(args),
        Command::ServiceReport(args) => service_report::run_service_report(args),
        Command::Status(args) => status::run_status(args),
        #[cfg(feature = "testing")]
        Command::Bench(args) => bench::run_bench(args),
        Command::Query(args) => query::run_query(args),
        Command::Screen(args) => screen::run_screen(args),
        Command::Explain(args) => explain::run_explain(args),
        Command::Report(args) => report::run_report(args),
        Command::Details(args) => details::run_details(args),
        Command::Dispute(args) => dispute::run_dispute(args),
        Command::Outcome(args) => statistics::run_outcome(args),
        Command::Statistics(args) => statistics::run_statistics(args),
        Command::Compact(args) => compact::run_compact(args),
        Command::Rescore(args) => rescore::run_rescore(args),
        Command::Token(args) => token::run_token(args),
        Command::Approval(args) => approval::run_approval(args),
        Command::Audit(args) => audit::run_audit(args),
        Command::Import(args) => import::run_import(args),
        Command::Export(args) => export::run_export(args),
        Command::Backup(args) => backup::run_backup(args),
        Command::Restore(args) => backup::run_restore(args),
        Command::ConfirmTime(args) => confirm_time::run_confirm_time(args),
        Command::AcceptLoss(args) => accept_loss::run_accept_loss(args),
        Command::Organization(command) => organization::run_organization(command),
        Command::Ceremony(command) => ceremony::run_ceremony(command),
        Command::Manifest(command) => manifest::run_manifest(command),
        Command::Config(command) => config::run_config(command),
        Command::Repair(command) => repair::run_repair(command),
        Command::Refresh(command) => refresh::run_refresh(command),
    }
}
