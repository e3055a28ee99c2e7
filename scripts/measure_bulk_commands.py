"""Times import, export, backup and restore on a running local cluster (Linux).

The two members must have no reports, so each run needs another pair or a new cluster.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path


def format_identifier(index: int) -> str:
    """Return the type, value and country cells of a distinct identifier."""
    kind = index % 10
    if kind < 4:
        account = f"37040044{index:010}"
        check_digits = 98 - int(f"{account}131400") % 97
        return f"iban,DE{check_digits:02} {account},"
    if kind < 7:
        return f"device,device-{index},"
    if kind < 9:
        return f"email,Payee{index}@example.com,"
    return f"phone,07{index // 10:09},GB"


def write_history(path: Path, row_count: int) -> None:
    with path.open("w") as file:
        file.write("report_id,type,value,country,category,confirmed_at,amount,currency\n")
        for index in range(row_count):
            details = f"mule_account,2024-01-25 09:30:00,{index % 5000}.50,EUR"
            file.write(f"case-{index},{format_identifier(index)},{details}\n")


def measure_command(label: str, command: list[str], row_count: int) -> None:
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    elapsed_s = time.monotonic() - start
    if status != 0:
        raise SystemExit(f"{label} failed with wait status {status}")
    print(
        f"{label:<10} {elapsed_s:8.2f} s {row_count / elapsed_s:10,.0f} rows/s"
        f" {usage.ru_utime + usage.ru_stime:7.2f} s CPU {usage.ru_maxrss / 1024:5.0f} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/nilhaven")
    parser.add_argument("--dir", required=True, help="directory of `nilhaven cluster up`")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--members", nargs=2, default=["m00", "m01"])
    args = parser.parse_args()
    source, destination = (["--dir", args.dir, "--member", name] for name in args.members)
    source_keys = f"{args.dir}/consortium/organizations/{args.members[0]}"
    with tempfile.TemporaryDirectory() as directory:
        history, backup = f"{directory}/history.csv", f"{directory}/backup"
        write_history(Path(history), args.rows)
        for label, arguments in [
            ("dry run", ["import", history, "--dry-run"]),
            ("import", ["import", history, *source]),
            ("reimport", ["import", history, *source]),
            ("export", ["export", *source]),
            ("backup", ["backup", backup, *source]),
            ("restore", ["restore", backup, "--keys", source_keys, *destination]),
        ]:
            measure_command(label, [args.binary, *arguments], args.rows)


if __name__ == "__main__":
    main()
