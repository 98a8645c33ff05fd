"""Brings work orders in from another system's CSV file, which has a column `number` and any others.

Each order is named by its number. So any number of devices can import the file any number of times: no order doubles,
and only a cell that has changed since the last import overwrites what a crew has edited.
"""

import argparse
import csv
import sys
from itertools import islice
from pathlib import Path

from back_office import WAIT, join

import instep

BATCH_ROWS = 1000


def read_rows(path: Path) -> dict[str, instep.Content]:
    """Gives each order's fields by its number. A number's last line counts: to put two would undo edits."""
    rows = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        lines = csv.reader(file, strict=True)
        start = 1
        try:
            columns = [column.strip().lower() for column in next(lines, [])]
            start = lines.line_num + 1
            for cells in filter(any, lines):
                row = dict(zip(columns, cells, strict=False))
                number = row.pop("number", "")
                if len(cells) != len(columns) or not number:
                    raise ValueError(f"line {lines.line_num} of {path} needs a number, and a cell for each column")
                rows[number] = instep.patch(row)
                start = lines.line_num + 1
        except csv.Error as error:
            raise ValueError(f"check the quotes from line {start} of {path} on: {error}") from error
    return rows


def import_orders(space: instep.Space, path: Path) -> None:
    """Checks the whole file, puts every row, and waits until all are saved."""
    rows = iter(read_rows(path).items())
    space.sync(WAIT)
    refused_before = space.status().refused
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
            import_orders(join(device, device.space_id(arguments.space)), arguments.file)
    except (instep.InstepError, OSError, ValueError, csv.Error) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
