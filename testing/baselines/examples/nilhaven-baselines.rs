//! The peers' executable. It is an example target because `cargo install --git` requires that only
//! one package in the repository has a binary.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    nilhaven_baselines::run_cli()
}
