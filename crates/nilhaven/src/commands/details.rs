//! `nilhaven details`: counts an identifier's flaggers by category and recency.

use nilhaven_client::api::FlagDetails;
use nilhaven_client::api::limits::RECENT_DAYS;

use super::query::parse_identifiers;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

#[derive(clap::Args)]
pub struct DetailsArgs {
    /// The identifier, such as iban:GB82WEST12345698765432.
    #[arg(value_name = "TYPE:VALUE")]
    identifier: String,
    /// Country of a phone number in national format, such as GB.
    #[arg(long, value_name = "CODE")]
    country: Option<String>,
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_details(args: DetailsArgs) -> anyhow::Result<()> {
    let identifier = parse_identifiers(&[args.identifier], args.country.as_deref())?.remove(0);
    let client = args.connection.create_client()?;
    let details = block_on(async { Ok(client.get_flag_details(identifier).await?) })?;
    print_result(args.json, &details, &format_details(&details))
}

fn format_details(details: &FlagDetails) -> String {
    let categories =
        (details.categories.iter()).map(|(category, &count)| (category.as_str().to_owned(), count));
    let others = [
        (
            format!("confirmed in the last {RECENT_DAYS} days"),
            details.recent,
        ),
        ("without details".to_owned(), details.unspecified),
    ];
    let mut text = format!(
        "flagged by {} of {} members",
        details.flagged_by, details.member_count
    );
    for (name, count) in categories.chain(others).filter(|(_, count)| *count > 0) {
        text += &format!("\n  {name}: {count}");
    }
    text
}
