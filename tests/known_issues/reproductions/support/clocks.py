"""Wall clocks that a script can set."""

import importlib
import sys

from .consortium import REPOSITORY_DIRECTORY


def install_wall_clocks(consortium):
    """Gives every node that starts afterwards the clock "all", and returns its `WallClocks`."""
    sys.path.append(str(REPOSITORY_DIRECTORY / "tools"))
    wall_clocks = importlib.import_module("promise_check.wall_clocks")
    clocks = wall_clocks.WallClocks(consortium.directory / "clocks")
    consortium.node_environment = clocks.create_environment("all")
    return clocks
