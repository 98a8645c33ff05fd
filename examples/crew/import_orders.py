"""Brings work orders in from another system's CSV file, which has a column `number` and any others.

Each order is named by its number. So any number of devices can import the file any number of times: no order doubles,
and only a cell that has changed since the last import overwrites what a crew has edited.
"""

import argparse
import csv
import sys
from collections.abc import Iterator
from datetime import timedelta
from itertools import islice
from pathlib import Path

import instep

WAIT = timedelta(minutes=10)
BATCH_ROWS = 1000


def read_rows(path: Path) -> Iterator[tuple[str, instep.Content]]:
    """Yields each order's number and fields."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        lines = csv.reader(file)
        columns = [column.strip().lower() for column in next(lines, [])]
        for cells in filter(any, lines):
            row = dict(zip(columns, cells, strict=False))
            if len(cells) != len(columns) or not row.get("number"):
                raise ValueError(f"line {lines.line_num} of {path} needs a number, and a cell for each column")
            yield row.pop("number"), instep.patch(row)


def import_orders(space: instep.Space, path: Path) -> None:
    """Puts every row, and waits until all are saved."""
    space.sync(WAIT)
    rows, refused_before = read_rows(path), space.status().refused
    while batch := dict(islice(rows, BATCH_ROWS)):
        for number, put in space.put_all_named("work_order", batch).items():
            if put.passed_over:
                print(f"order {number} has been deleted, and stays so")
    space.sync(WAIT)
    if space.status().refused > refused_before:
        sys.exit(f"the cluster refused some orders: {space.refused().items[-1].reason}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("device", type=Path, help="a folder made by `instep device init`")
    parser.add_argument("space", help="the space's name")
    parser.add_argument("file", type=Path, help="the CSV file, in UTF-8")
    arguments = parser.parse_args()
    try:
        with instep.Device(arguments.device) as device:
            import_orders(device.join(device.space_id(arguments.space), ["work_order", "sign_off"]), arguments.file)
    except (instep.InstepError, OSError, ValueError, csv.Error) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
