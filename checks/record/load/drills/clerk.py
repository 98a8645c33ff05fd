"""A device that does what the apps do not: it uses the command line, and sends bad input and long numbers."""

import contextlib
import http.client
import json
from decimal import Decimal
from random import Random

from load.drills.hand import Hand
from load.drills.stage import Stage
from processes import HOST

# Numbers that neither 64-bit integers nor doubles hold.
LONG_NUMBERS = ["89490200001234567890", "-9223372036854775809", "1234567890123456.78", "0.1" + "0" * 30 + "1", "1e-400"]
BAD_INPUT = [
    ("POST", "/objects?type=order", '{"unfinished": '),
    ("POST", "/objects?type=order", '{"text": "\udcff"}'),
    ("POST", "/objects", "{}"),
    ("POST", "/objects?type=%24members", "{}"),
    ("POST", "/objects?type=" + "x" * 65, "{}"),
    ("POST", "/objects?type=order&wait=never", "{}"),
    ("POST", "/objects/nonsense/changes", "{}"),
    ("POST", "/batch", '{"writes": [{"type": "order", "patch": {"half": 1}}, {"patch": {}}]}'),
    ("PUT", "", '{"types": 7}'),
    ("PUT", "", '{"types": ["order", ""]}'),
    ("GET", "/objects?state=lost", None),
]


def _send_bad_input(clerk: Hand) -> None:
    method, path, body = clerk.dice.choice(BAD_INPUT)
    clerk.call("bad", method, path, body, {"request": f"{method} {path} {body!r}"})


def _use_the_command_line(clerk: Hand) -> None:
    clerk.put_by_command()
    clerk.call_by_command("sync", ["sync", "--timeout", "1"], {})
    if object_id := clerk.pick()[1]:
        clerk.call_by_command("get", ["get", object_id], {"o": object_id})


def _keep_a_long_number(clerk: Hand) -> None:
    """It is read after a later patch, and without Python's floats, which the record's other entries go through."""
    number, item = clerk.dice.choice(LONG_NUMBERS), clerk.item("order")
    body = json.dumps(item["patch"] | {"long": ["?"]}).replace('"?"', number)
    asked = {"items": [item | {"patch": json.loads(body)}], "reuse": False}
    object_id = clerk.call("create", "POST", "/objects", body, asked, type="order")[1]["id"]
    clerk.send(clerk.item("order", object_id=object_id))
    with contextlib.closing(http.client.HTTPConnection(HOST, clerk.device.http_port, timeout=150)) as connection:
        connection.request("GET", f"{clerk.base}/objects/{object_id}", None, clerk.device.headers)
        shown = json.loads(connection.getresponse().read(), parse_float=Decimal)["value"]["long"][0]
    clerk.world.record.add("number", sent=number, shown=str(shown))


def start(stage: Stage) -> None:
    clerk = stage.join_crew("clerk", ["order"])[0]
    steps = [_send_bad_input, _use_the_command_line, _keep_a_long_number]

    def step(dice: Random) -> None:
        dice.choices(steps, [4, 1, 1])[0](clerk)

    stage.world.pacing.repeat(step, 0.15)
    if "relays" in stage.world.parts:
        flooder = stage.join_crew("flooder", ["order"])[0]
        # The largest payload that travels in the stream, so that the space is hot.
        stage.world.pacing.repeat(lambda _: flooder.send(flooder.item("order", 16 << 10)), 0.07)
