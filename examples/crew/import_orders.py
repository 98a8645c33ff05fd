"""Brings work orders in from another system's CSV file, which has a column `number` and any others.

Each order is named by its number. So any number of devices can import the file any number of times: no order doubles,
and only a cell that has changed since the last import overwrites what a crew has edited.
"""

import argparse
import csv
import re
import sys
from itertools import islice
from pathlib import Path

from back_office import WAIT, join

import instep

BATCH_ROWS = 1000
# A spreadsheet can save 1001 as 1001.0 or 1.001E+03, which would name another order.
RESPELT = re.compile(r"[0-9]+\.0+|[0-9.]+[eE][+-][0-9]+")


def read_rows(path: Path) -> dict[str, instep.Content]:
    """Gives each order's fields by its number. A number's last line counts: to put two would undo edits."""
    rows = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        lines = csv.reader(file, strict=True)
        start = 1
        try:
            columns = [column.strip().lower() for column in next(lines, [])]
            headings = list(filter(None, columns))
            if "number" not in headings or len(set(headings)) < len(headings):
                raise ValueError(f"line 1 of {path} needs different headings with commas between, one being `number`")
            start = lines.line_num + 1
            for cells in filter(lambda cells: "".join(cells).strip(), lines):
                row = dict(zip(columns, cells, strict=False))
                number = row.pop("number", "").strip()
                if len(cells) != len(columns) or not number:
                    raise ValueError(f"line {lines.line_num} of {path} needs a number, and a cell for each column")
                if any(cell and not column for column, cell in zip(columns, cells, strict=True)):
                    raise ValueError(f"line {lines.line_num} of {path} has a cell under no heading")
                if RESPELT.fullmatch(number):
                    raise ValueError(f"line {lines.line_num} of {path} has the number {number}: save those as text")
                row.pop("", None)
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
            if put.overridden:
                print(f"order {number} keeps a crew's edit of {', '.join(put.overridden)}")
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
