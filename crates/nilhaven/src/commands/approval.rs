//! `nilhaven approval`: grants, withdraws and lists the approvals of a second caller.

use anyhow::Context;
use jiff::Timestamp;
use nilhaven_client::api::{Approval, ApprovalAction, ApprovalRequest};

use super::token::parse_lifetime;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{join_untrusted_lines, print_result};

#[derive(clap::Args)]
pub struct ApprovalArgs {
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
    /// Let another caller do something, any number of times, until the approval expires.
    Grant {
        #[command(flatten)]
        subject: Subject,
        /// How long the approval lasts.
        #[arg(long, value_name = "DURATION", value_parser = parse_lifetime, default_value = "1h")]
        expires_in: Timestamp,
    },
    /// End an approval now.
    Withdraw(Subject),
    /// List the approvals that have not expired.
    List,
}

#[derive(clap::Args)]
struct Subject {
    /// export, purge, admin_token, accept_loss or prune_audit.
    #[arg(value_parser = parse_action)]
    action: ApprovalAction,
    /// The name of the token that may act, or oidc:USER.
    #[arg(long = "for", value_name = "CALLER")]
    caller: String,
    /// The name of the new token, for admin_token.
    #[arg(long, value_name = "NAME")]
    token_name: Option<String>,
}

impl Subject {
    fn into_request(self, expires_at: Timestamp) -> ApprovalRequest {
        ApprovalRequest {
            caller: self.caller,
            action: self.action,
            token_name: self.token_name,
            expires_at,
        }
    }
}

fn parse_action(text: &str) -> anyhow::Result<ApprovalAction> {
    (ApprovalAction::ALL.into_iter())
        .find(|action| action.as_str() == text.replace('-', "_"))
        .context("expected export, purge, admin_token, accept_loss or prune_audit")
}

pub fn run_approval(args: ApprovalArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    block_on(async {
        match args.action {
            Action::Grant {
                subject,
                expires_in,
            } => {
                let approval = client
                    .set_approval(&subject.into_request(expires_in))
                    .await?;
                print_result(args.json, &approval, &format_approval(&approval))
            }
            Action::Withdraw(subject) => {
                let approval = client
                    .set_approval(&subject.into_request(Timestamp::UNIX_EPOCH))
                    .await?;
                print_result(args.json, &approval, "the caller has no such approval now")
            }
            Action::List => {
                let list = client.list_approvals().await?;
                let mut lines = Vec::from_iter(list.approvals.iter().map(format_approval));
                if !list.required {
                    lines.push(
                        "this node requires no approval; set http.require_approval".to_owned(),
                    );
                }
                print_result(args.json, &list, &join_untrusted_lines(&lines))
            }
        }
    })
}

fn format_approval(Approval { grant, approver }: &Approval) -> String {
    let token_name = grant.token_name.as_ref().map(|name| format!(" {name}"));
    format!(
        "{}{} for {} until {:.0}, by {approver}",
        grant.action.as_str(),
        token_name.unwrap_or_default(),
        grant.caller,
        grant.expires_at
    )
}
