"""A connector's imports, exports and queries lose work, give a wrong answer or hang."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from catalogue import Seen, case
from disks import Disk
from processes import Device, Json, Process
from rig import Ran, Rig
from waits import need, until

ORDERS = 20


def _write(file: Path, rows: Iterable[Json]) -> Path:
    file.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return file


def _importing(device: Device, file: Path) -> list[object]:
    return ["import", "--records", file, "--type", "order", "--name-field", "no", "--wait", "--device", device.data]


def _import(rig: Rig, device: Device, file: Path) -> Ran:
    return rig.attempt(*_importing(device, file))


def _records(rig: Rig, device: Device) -> list[str]:
    return rig.instep("export", "--records", "-", "--type", "order", "--device", device.data).splitlines()


def _named(device: Device, name: str) -> Json:
    found: Json = device.ok("GET", f"{device.base}/named/order/{name}")
    return found


def _day(rig: Rig, day: str, status: str) -> Path:
    rows = ({"no": f"W{number}", "status": status} for number in range(ORDERS))
    return _write(rig.folder / f"{day}.jsonl", rows)


def _is_left_out(office: Device, ran: Ran, status: str) -> Seen:
    """An import that fails has told its user, so only one that succeeds has to have its rows in."""
    office.sync()
    orders = [_named(office, f"W{number}") for number in range(ORDERS)]
    stale = sum(order["value"]["status"] != status for order in orders)
    conflicts = sum(bool(order["conflicts"]) for order in orders)
    seen = f"exit {ran.code}, {ran.out!r}, notes {ran.error!r}; "
    seen += f"{stale} of {ORDERS} rows are not in, {conflicts} in conflict"
    return ran.code == 0 and stale > 0, seen


@case(20)
def named_import_just_after_an_outage_drops_its_rows(rig: Rig) -> Seen:
    """Orders go from open to held and back. The laptop misses the middle file, and is online before its import.

    In the control it has dialled again by then."""
    rig.start()
    office, laptop = rig.device("office"), rig.device("laptop")
    need(_import(rig, laptop, _day(rig, "monday", "open")).code == 0, "Monday's file is imported")
    rig.offline(laptop)
    until(lambda: laptop.status()["problem"], "the laptop is offline")
    need(_import(rig, office, _day(rig, "tuesday", "held")).code == 0, "Tuesday's file is imported")
    time.sleep(10)
    rig.online(laptop)
    if rig.is_control:
        until(lambda: laptop.status()["connected"], "the laptop connects")
    else:
        need(not laptop.status()["connected"], "the laptop is between two dials")
    return _is_left_out(office, _import(rig, laptop, _day(rig, "wednesday", "open")), "open")


@case(30)
def query_after_a_sync_connects_and_shows_half_a_batch(rig: Rig) -> Seen:
    """After each `sync` of the laptop, the office saves one batch that changes all orders. The laptop then only reads.

    In the control it runs `ls` in the place of `query`."""
    rig.start()
    office, laptop, count = rig.device("office"), rig.device("laptop"), 2000
    orders = office.batch([{"type": "order", "patch": {"week": 0}}] * count)
    office.sync()
    laptop.stop()
    here, sql = ("--device", laptop.data), "SELECT count(*) FROM \"order\" WHERE value->>'week' = ?"
    rig.instep("table", "order", *here)
    torn, moved = [], 0
    for week in range(1, 9):
        rig.instep("sync", *here)
        office.batch([{"object": order["id"], "patch": {"week": week}} for order in orders])
        office.sync()
        for _ in range(6):
            if rig.is_control:
                rig.instep("ls", *here)
            else:
                rows = json.loads(rig.instep("query", sql, "--params", [week], "--json", *here))
                torn += [f"query {rows['rows'][0][0]}"] * (0 < rows["rows"][0][0] < count and rows["complete"])
            exported = rig.attempt("export", "--records", "-", "--type", "order", *here)
            new = sum(json.loads(line)["week"] == week for line in exported.out.splitlines())
            torn += [f"export {new}"] * (0 < new < count and exported.code == 0)
            moved += new > 0 or exported.code != 0
    return moved > 0, f"{moved} of 48 exports differ from the last sync; these had a part of the {count}: {torn[:6]}"


@case(20)
def round_trips_of_a_folder_export_old_records_and_use_up_types(rig: Rig) -> Seen:
    """A folder is exported, a manual in it is edited, and it is imported again, twice.

    The control exports only the manuals."""
    rig.start()
    office, copy = rig.device("office"), rig.folder / "copy"
    here, only = ("--device", office.data), ("--type", "md") * rig.is_control
    orders = office.batch([{"type": "order", "patch": {"status": "open"}}] * 100)
    copy.mkdir()
    for text in ("320 Nm", "340 Nm", "360 Nm"):
        (copy / "axle.md").write_text(text)
        if rig.attempt("import", copy, "--wait", *here).code != 0:
            need(office.held("md"), "the first import succeeds")
            return False, "an exported folder is refused"
        rig.instep("export", copy, *only, *here)
    office.edit(orders[0]["id"], {"status": "done"}, "wait=saved")
    code = rig.attempt("export", copy, *here).code
    status = json.loads((copy / "order" / f"{orders[0]['id']}.json").read_text())["status"]
    types = len(office.status()["by_type"])
    seen = (
        f"the export exits with {code}, and order/ID.json has {status!r} for 'done'; the space has {types} types for 2"
    )
    return (code == 0 and status != "done") or types > 10, seen


@case(20)
def import_of_records_mixes_two_versions_of_its_file(rig: Rig) -> Seen:
    """The next day's file is copied over the one that is being read. In the control it is renamed into its place.

    The import is paused for that moment."""
    rig.start()
    office, file, count = rig.device("office"), rig.folder / "orders.jsonl", 40_000

    def write(place: Path, day: str) -> Path:
        return _write(place, ({"no": f"W{number:05}", **dict.fromkeys("abcdefgh", day)} for number in range(count)))

    def position() -> int:
        with contextlib.suppress(OSError):
            for opened in Path(f"/proc/{importing.pid}/fd").iterdir():
                if os.readlink(opened) == str(file):
                    return int(Path(f"/proc/{importing.pid}/fdinfo/{opened.name}").read_text().split()[1])
        return 0

    write(file, "mon")
    importing = Process(rig.program, rig.folder / "import")
    rig.processes.append(importing)
    importing.spawn("import", "--records", file, "--type", "order", "--wait", "--device", office.data)
    until(position, "the import reads its file", pause=0.001)
    importing.pause()
    time.sleep(0.1)
    need(0 < position() < file.stat().st_size, "the import is in the middle of its file")
    write(rig.folder / "next" if rig.is_control else file, "tue").replace(file)
    importing.resume()
    code = importing.exit_code()
    days = [{value for field, value in json.loads(line).items() if field != "no"} for line in _records(rig, office)]
    old, new = days.count({"mon"}), days.count({"tue"})
    seen = f"exit {code}, with {old} records of the old file, {new} of the new and {len(days) - old - new} of neither"
    return bool(days) and count not in (old, new), seen


@case(10)
def named_import_doubles_rows_whose_numbers_gain_a_point(rig: Rig) -> Seen:
    """A tool that holds a column as floats writes 1001.0 for 1001. In the control it does so only in another column."""
    rig.start()
    office, file = rig.device("office"), rig.folder / "orders.jsonl"
    numbers = range(1001, 1001 + ORDERS)
    need(_import(rig, office, _write(file, ({"no": it, "km": 7} for it in numbers))).code == 0, "the file is imported")
    ran = _import(rig, office, _write(file, ({"no": it if rig.is_control else float(it), "km": 7.0} for it in numbers)))
    held = office.held("order")
    return held != ORDERS, f"exit {ran.code}, notes {ran.error!r}; {held} objects for {ORDERS} orders"


@case(10)
def named_records_do_not_come_back_as_they_went_in(rig: Rig) -> Seen:
    """The control imports the line with no name. A manual that makes no such promise of named records is a fix too."""
    rig.start()
    office = rig.device("office")
    file = _write(rig.folder / "orders.jsonl", [{"no": "W1", "crew": None, "km": 7}])
    naming = ("--name-field", "no") * (not rig.is_control)
    rig.instep("import", "--records", file, "--type", "order", *naming, "--device", office.data)
    manual = (Path(__file__).parents[3] / "docs/reference/cli.md").read_text()
    is_promised = "One that was never edited comes back as the very text that went in." in manual
    lines = _records(rig, office)
    return is_promised and lines != file.read_text().splitlines(), f"{file.read_text().strip()} comes back as {lines}"


@case(10)
def export_drops_the_names_of_objects(rig: Rig) -> Seen:
    """An export is how a deleted space is got back. In the control the row repeats its name in a field."""
    rig.start()
    office, copy, name = rig.device("office"), rig.folder / "copy", "K-1042"
    row = {"town": "Crewe"} | ({"no": name} if rig.is_control else {})
    rig.instep("put", "-", "--type", "order", "--name", name, "--device", office.data, given=json.dumps(row))
    need(_named(office, name)["name"] == name, "the object has its name")
    ran = rig.attempt("export", copy, "--device", office.data)
    files = [file for file in copy.rglob("*") if file.is_file()]
    is_kept = any(name in str(file.relative_to(copy)) + file.read_text() for file in files)
    seen = (
        f"exit {ran.code}, notes {ran.error!r}; the name is in one of the {len(files)} files or their paths: {is_kept}"
    )
    return ran.code == 0 and not is_kept and not ran.error, seen


@case(10)
def search_misses_the_word_after_a_line_break_in_a_list(rig: Rig) -> Seen:
    """The searched field is a list of notes. In the control it is one text."""
    rig.start()
    office, note = rig.device("office"), "Rail is worn.\nReplace the clip"
    office.save("order", {"notes": note if rig.is_control else [note]})
    rig.instep("table", "order", "--search", "notes", "--device", office.data)

    def found(word: str) -> int:
        query = {"sql": "SELECT id FROM order_search(?)", "params": [word]}
        return len(office.ok("POST", f"{office.base}/query", query)["rows"])

    need(found("worn") and found("clip"), "the field is searched")
    return not found("replace"), f"'replace' finds {found('replace')} orders, and 'nreplace' {found('nreplace')}"


@case(90)
def import_on_a_full_disk_never_ends(rig: Rig) -> Seen:
    """The laptop's disk has no room for the latest heads, and the space is then idle. The control's has room."""
    rig.start()
    disk, manuals = rig.disk(Disk, 128), rig.folder / "manuals"
    office, laptop = rig.device("office"), rig.device("laptop", disk=disk)
    if not rig.is_control:
        disk.fill()
    office.fill("photo", 3000, 200)
    office.sync()
    if not rig.is_control:
        until(lambda: "disk is full" in (laptop.status()["problem"] or ""), "the laptop's disk is full")
        need(laptop.status()["digest"] != office.status()["digest"], "the laptop is behind")
    manuals.mkdir()
    (manuals / "axle.md").write_text("320 Nm")
    ran = rig.attempt("import", manuals, "--device", laptop.data, limit=80)
    return ran.code is None, f"its exit code within 80 s is {ran.code}, and it says {ran.error.strip()!r}"


@case(10)
def export_to_dev_stdout_writes_its_summary_over_the_first_records(rig: Rig) -> Seen:
    """Standard output is a file, as with `> orders.jsonl`. The control names it `-`."""
    rig.start()
    office, file = rig.device("office"), rig.folder / "orders.jsonl"
    office.batch([{"type": "order", "patch": {"no": number}} for number in range(ORDERS)])
    place = "-" if rig.is_control else "/dev/stdout"
    line = [rig.program, "export", "--records", place, "--type", "order", "--device", office.data]
    with file.open("w") as out:
        code = subprocess.run(list(map(str, line)), stdout=out, timeout=60).returncode
    lines, records = file.read_text().splitlines(), _records(rig, office)
    need(len(records) == ORDERS, "the device has the orders")
    seen = f"exit {code}; {len(set(records) - set(lines))} records are missing, and the file begins {lines[:2]}"
    return code == 0 and lines != records, seen


@case(10)
def put_of_an_edited_json_file_leaves_its_old_bytes(rig: Rig) -> Seen:
    """An imported file is read with `get`, edited and put back. In the control its name ends in .conf."""
    rig.start()
    office, folder = rig.device("office"), rig.folder / "settings"
    here, file = ("--device", office.data), folder / ("app.conf" if rig.is_control else "app.json")
    folder.mkdir()
    file.write_text('{"path": "logs", "level": 1}')
    rig.instep("import", folder, "--wait", *here)
    object_id = rig.instep("ls", *here).split()[0]
    file.write_text(rig.instep("get", object_id, *here).replace("1", "2"))
    ran = rig.attempt("put", file, "--object", object_id, "--wait", *here)
    text, path = rig.instep("get", object_id, *here), office.get(object_id)["value"]["path"]
    seen = f"exit {ran.code}, notes {ran.error!r}; `get` gives {text}, and the file's path is {path!r}"
    return ran.code == 0 and (text != file.read_text() or path != file.name), seen


@case(10)
def export_leaves_out_unsaved_photos_without_a_word(rig: Rig) -> Seen:
    """An offline tablet has the only copy of a photo that it has taken on demand. In the control it selects photos."""
    rig.start()
    tablet, copy, photo = rig.device("tablet", ["order"]), rig.folder / "copy", os.urandom(50_000)
    rig.instep("select", "--add" if rig.is_control else "--on-demand", "photo", "--device", tablet.data)
    rig.offline(tablet)
    tablet.create("order", {"photo": tablet.create("photo", photo)["id"]})
    need(tablet.held("photo") == 1 and tablet.status()["unsaved"] == 2, "the photo is held and unsaved")
    ran = rig.attempt("export", copy, "--device", tablet.data)
    is_kept = any(file.read_bytes() == photo for file in copy.rglob("*") if file.is_file())
    return ran.code == 0 and not is_kept and not ran.error, f"exit {ran.code}, notes {ran.error!r}; has it: {is_kept}"
