//! The subcommands, one module each.

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
}
