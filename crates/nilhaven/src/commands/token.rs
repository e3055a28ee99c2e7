//! `nilhaven token`: creates, lists and revokes a member's API tokens.

use anyhow::Context;
use jiff::{Span, Timestamp, tz::TimeZone};
use nilhaven_client::api::{CreatedToken, Scope, TokenInfo, TokenRequest, TokenSecret};

use super::report::parse_time;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(subcommand)]
    action: Action,
    /// Print the response of the HTTP API.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token and print its secret, which cannot be shown again.
    Create {
        /// A name that no token has had before, such as payments-2027.
        name: String,
        /// query; read (reports); submit (reports); report (read, submit and retract); audit; or admin.
        /// Repeat it, or separate scopes with commas.
        #[arg(long, required = true, value_delimiter = ',', value_parser = parse_scope)]
        scope: Vec<Scope>,
        /// The date or time at which the token stops working.
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        expires_at: Option<Timestamp>,
        /// The same as a lifetime from now, such as 90d or 8h.
        #[arg(long, value_name = "DURATION", value_parser = parse_lifetime, conflicts_with = "expires_at")]
        expires_in: Option<Timestamp>,
    },
    /// List the tokens, without their secrets.
    List,
    /// Revoke a token permanently. The name of `http.api_token` is `config`.
    Revoke { name: String },
}

fn parse_scope(text: &str) -> anyhow::Result<Scope> {
    Scope::ALL
        .into_iter()
        .find(|scope| scope.as_str() == text)
        .context("expected query, read, submit, report, audit or admin")
}

/// Returns the end of the lifetime `text` that starts now.
pub fn parse_lifetime(text: &str) -> anyhow::Result<Timestamp> {
    let span = text.parse::<Span>().ok().filter(|span| span.is_positive());
    let span = span.context("expected a positive duration such as 90d, 8h or 30m")?;
    Ok((Timestamp::now()
        .to_zoned_datetime(TimeZone::UTC)
        .checked_add(span)?)
    .timestamp())
}

pub fn run_token(args: TokenArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    block_on(async {
        match args.action {
            Action::Create {
                name,
                scope,
                expires_at,
                expires_in,
            } => {
                let (token, expires_at) = (TokenSecret::generate(), expires_at.or(expires_in));
                let request = TokenRequest {
                    name: name.clone(),
                    scopes: scope.clone(),
                    token: Some(token.clone()),
                    expires_at,
                };
                match client.create_token_from(request).await {
                    Ok(created) => print_result(args.json, &created, created.token.as_str()),
                    Err(error) if error.is_transient() => {
                        let hint = format!(
                            "the token {name} may have been created; if `nilhaven token list` shows it, its secret is on standard output"
                        );
                        let pending = CreatedToken {
                            name,
                            scopes: scope,
                            token,
                            expires_at,
                        };
                        print_result(args.json, &pending, pending.token.as_str())?;
                        Err(error).context(hint)
                    }
                    Err(error) => Err(error.into()),
                }
            }
            Action::List => {
                let list = client.list_tokens().await?;
                let lines: Vec<_> = list.tokens.iter().map(format_token).collect();
                print_result(args.json, &list, &lines.join("\n"))
            }
            Action::Revoke { name } => {
                let token = client.revoke_token(&name).await?;
                print_result(args.json, &token, &format!("token {name} is revoked"))
            }
        }
    })
}

fn format_token(token: &TokenInfo) -> String {
    let scopes: Vec<_> = token.scopes.iter().map(|scope| scope.as_str()).collect();
    let state = match token.expires_at {
        _ if token.revoked => "revoked",
        Some(time) if time <= Timestamp::now() => "expired",
        _ => "active",
    };
    let expiry = token.expires_at.map(|time| format!(" until {time:.0}"));
    format!(
        "{:24} {state:7} {}{}",
        token.name,
        scopes.join(","),
        expiry.unwrap_or_default()
    )
}
