"""Gives each node process a wall clock of its own, through wall_clock.c."""

import os
import struct
import subprocess
from pathlib import Path

OFFSET_FORMAT = struct.Struct("q")


class WallClocks:
    def __init__(self, directory: Path) -> None:
        self._directory = directory.resolve()
        self._library = self._directory / "wall_clock.so"
        self._directory.mkdir()
        source = Path(__file__).with_name("wall_clock.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, source], check=True)

    def create_environment(self, name: str) -> dict[str, str]:
        """Returns the environment of a process that reads the clock `name`."""
        path = self._directory / name
        if not path.exists():
            path.write_bytes(OFFSET_FORMAT.pack(0))
        return {**os.environ, "LD_PRELOAD": str(self._library), "WALL_CLOCK_OFFSET_FILE": str(path)}

    def set_offset(self, name: str, offset_s: int) -> None:
        # Truncating the mapped file would crash its readers.
        with (self._directory / name).open("r+b") as file:
            file.write(OFFSET_FORMAT.pack(offset_s))
