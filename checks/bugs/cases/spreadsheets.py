"""The example's importer, on files as spreadsheets save them."""

import os
import subprocess

from catalogue import HERE, Seen, case
from processes import Device
from rig import Rig
from waits import need

IMPORTER = HERE.parents[1] / "examples/crew/import_orders.py"


def _imports(rig: Rig, office: Device, text: str) -> bool:
    file = rig.folder / "orders.csv"
    file.write_text(text)
    line = [os.environ["PYTHON_WITH_INSTEP"], str(IMPORTER), str(office.data), "yard", str(file)]
    done = subprocess.run(line, capture_output=True, text=True, timeout=120)
    need("Traceback" not in done.stderr, f"the importer runs: {done.stderr[-300:]}")
    return done.returncode == 0


@case(10)
def an_import_drops_one_of_two_columns_with_one_heading(rig: Rig) -> Seen:
    """In the control the headings differ."""
    rig.start()
    office, tablet = rig.enrol("office"), rig.device("tablet")
    second = "remark" if rig.is_control else "note"
    has_succeeded = _imports(rig, office, f"number,Note,{second}\nA-1,Isolate first,\n")
    tablet.sync()
    values = [it["json"] for it in tablet.ok("GET", f"{tablet.base}/contents")["objects"]]
    return has_succeeded and "Isolate first" not in str(values), f"success is {has_succeeded}, with {values}"


@case(10)
def an_import_doubles_orders_whose_numbers_are_spelt_anew(rig: Rig) -> Seen:
    """The second file's numbers have gained a point or a space. In the control they have not."""
    rig.start()
    office, tablet = rig.enrol("office"), rig.device("tablet")
    need(_imports(rig, office, "title,number\nAxle,1001\nBrakes,1002\n"), "the first import succeeds")
    first, second = ("1001", "1002") if rig.is_control else ("1001.0", " 1002")
    _imports(rig, office, f"title,number\nAxle,{first}\n")
    _imports(rig, office, f"title,number\nBrakes,{second}\n")
    tablet.sync()
    count = tablet.held("work_order")
    return count != 2, f"2 orders have become {count}"
