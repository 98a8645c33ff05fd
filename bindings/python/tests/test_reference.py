"""The reference page leaves nothing out."""

import re
from pathlib import Path

import instep

PAGE = Path(__file__).parents[3] / "docs/reference/python.md"


def test_every_name_and_method_is_in_the_reference() -> None:
    methods = [name for owner in (instep.Device, instep.Space, instep.PayloadReader) for name in dir(owner)]
    public = {name for name in [*instep.__all__, *methods] if not name.startswith("_")}
    assert public - set(re.findall(r"`(\w+)", PAGE.read_text())) == set()
