"""New devices that read all that the nodes have after a disaster."""

import contextlib

from load.client import Client, slim
from load.drills.hand import Hand
from load.drills.stage import Stage
from processes import Node
from record import TYPES, Json
from waits import need, side_by_side


def _read(client: Client, path: str) -> Json:
    status, reply = client.exchange("GET", client.base + path)
    need(status == 200, f"{client.device.name} reads {path}: {reply}")
    return dict(reply)


def _paged(client: Client, path: str, key: str) -> list[Json]:
    page = _read(client, path)
    items = list(page[key])
    while page["next"]:
        page = _read(client, f"{path}&after={page['next']}")
        items += page[key]
    return items


def payloads_on(hand: Hand, types: list[str]) -> Json:
    """For each change of these types that has a payload, that payload, or else the status of the answer."""

    def read(kind: str) -> Json:
        client, found = Client(hand.world, hand.device, hand.space), {}
        for item in _paged(client, f"/objects?type={kind}&with=deleted&limit=3000", "objects"):
            path = f"/objects/{item['id']}/changes"
            for change in _paged(client, f"{path}?limit=3000", "changes")[1:]:
                if change["size"]:
                    status, reply = client.exchange("GET", f"{client.base}{path}/{change['id']}")
                    found[change["id"]] = slim(reply) if status == 200 else status
        return found

    return {change: payload for found in side_by_side(read, types, 3) for change, payload in found.items()}


def call_witness(stage: Stage, after: str, spaces: list[int], through: Node | None = None) -> None:
    device = stage.enrol(stage.guest_name(), spaces, "reader")
    with stage.only_through(through, device) if through else contextlib.nullcontext():
        for hand in stage.hands(device, spaces, "all"):
            stage.note("witness", after=after, s=hand.space, payloads=payloads_on(hand, TYPES))
    stage.verify(device)
