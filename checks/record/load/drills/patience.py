"""How long a drill waits."""

from collections.abc import Callable

from waits import until

# For waits on which the manual sets no limit. It is so long that only a hang exceeds it.
PATIENCE = 120
PATIENCE_MS = PATIENCE * 1000
# Well past the moment at which a node that does not wait would go on.
SECONDS_TO_GO_WRONG = 4


def wait_for(what: str, holds: Callable[[], object]) -> None:
    """A wait that runs out ends the run, and so fails it."""
    until(holds, what, PATIENCE)
