"""How often each rule was checked, and where it was broken."""

from collections import Counter, defaultdict

from record import Json


class Verdict:
    def __init__(self, zero: float) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.known: Counter[str] = Counter()
        self._zero = zero

    def __call__(self, rule: str, holds: object, entry: Json | None = None, *details: object, known: str = "") -> None:
        """A breach that a `known` issue of the README explains is only counted."""
        self.checked[rule] += 1
        if holds:
            return
        if known:
            self.known[known] += 1
            return
        if entry:
            span = f"{entry['t0'] - self._zero:.3f}-{entry['t1'] - self._zero:.3f}"
            details = (span, entry.get("d", ""), entry["k"], *details)
        self.broken[rule].append(" ".join(map(str, details)))
