"""The calls to a device that runs in a process of its own: over HTTP, and by the command line."""

import http.client
import json
from pathlib import Path
from typing import Any

from scene import INDEX, MINE, PAGE, PHOTO, SEARCH, TYPES, Calls, Scene, new_name, one, order, run


class Api:
    def __init__(self, url: str, folder: str) -> None:
        self.connection = http.client.HTTPConnection(url.removeprefix("http://"))
        self.token = Path(folder, "token").read_text().strip()

    def __call__(self, method: str, path: str, body: Any = None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}"}
        if isinstance(body, dict):
            headers["Content-Type"] = "application/json"
            body = json.dumps(body).encode()
        self.connection.request(method, path, body, headers)
        reply = self.connection.getresponse()
        data = reply.read()
        assert reply.status == 200, f"{method} {path}: {data!r}"
        return json.loads(data) if "json" in reply.getheader("Content-Type", "") else data


def over_http(api: Api, scene: Scene) -> Calls:
    def call(method: str, path: str, body: Any = None) -> Any:
        return api(method, f"/v1/spaces/{scene.space}{path}", body)

    def count_pages(path: str) -> int:
        ids: set[str] = set()
        page: Any = {"next": ""}
        while page["next"] is not None and page.get("more", True):
            page = api("GET", f"{path}&limit={PAGE}&after={page['next']}")
            ids.update(item["id"] for item in page["objects"])
        return len(ids)

    def keep(*more: list[str]) -> Any:
        return call("PUT", "/tables/work_order", {"indexes": [INDEX, *more], "search": ["title"]})

    def create(more: str = "") -> Any:
        return call("POST", f"/objects?type=note{more}", order(0))["id"]

    def edit(more: str = "") -> Any:
        return call("POST", f"/objects/{scene.edited}/changes{more}", {"notes": new_name()})

    def notes() -> Any:
        return {"writes": [{"type": "note", "patch": order(number)} for number in range(1000)]}

    long, photo, pin = f"/objects/{scene.long}", f"/objects/{scene.photo}", f"/objects/{scene.skipped}/pin"
    return {
        "get": lambda: len(call("GET", f"/objects/{scene.conflicted}")["conflicts"]),
        "get by name": lambda: int(call("GET", "/named/note/first")["name"] == "first"),
        "get, of 5,000 changes": lambda: int(call("GET", long)["value"] == {"reading": 4999}),
        "contents, of 5,000 changes": lambda: len(call("GET", "/contents?type=log")["objects"]),
        "history, 1,000 changes": lambda: len(call("GET", f"{long}/changes?limit=1000")["changes"]),
        "changes since": lambda: len(call("GET", f"{long}/changes?since={scene.long_head}")["changes"]),
        "read a photo of 1 MB": lambda: int(call("GET", f"{photo}/changes/{scene.photo_change}") == PHOTO),
        "list 1,000": lambda: len(call("GET", "/objects?type=work_order&limit=1000")["objects"]),
        "list 1,000, with values": lambda: len(call("GET", "/contents?type=work_order&limit=1000")["objects"]),
        "list all": lambda: count_pages(f"/v1/spaces/{scene.space}/objects?type=work_order"),
        "list conflicts": lambda: len(call("GET", "/conflicts")["objects"]),
        "changed, 1,000": lambda: len(call("GET", "/changed?limit=1000")["objects"]),
        "feed of all, with values": lambda: count_pages("/v1/changed?type=work_order&with=value"),
        "status": lambda: one(call("GET", "")),
        "unsaved": lambda: one(call("GET", "/unsaved")),
        "refused": lambda: one(call("GET", "/refused")),
        "indexed query": lambda: len(call("POST", "/query", {"sql": MINE, "params": ["crew-7"]})["rows"]),
        "search": lambda: len(call("POST", "/query", {"sql": SEARCH, "params": ["c7"]})["rows"]),
        "keep the same table": lambda: one(keep()),
        "add and drop an index": lambda: one(keep(["title"]), keep()),
        "create": lambda: one(create()),
        "create with a key": lambda: one(create(f"&key={new_name()}")),
        "put by name": lambda: one(call("PUT", f"/named/note/{new_name()}", order(0))),
        "create and delete": lambda: one(call("DELETE", f"/objects/{create()}")),
        "edit": lambda: one(edit()),
        "edit, until saved": lambda: int(edit("?wait=saved")["saved"]),
        "sync": lambda: one(call("POST", "/sync")),
        "fetch": lambda: len(call("POST", f"/objects/{scene.conflicted}/fetch")["conflicts"]),
        "pin and unpin": lambda: one(call("POST", f"/objects/{scene.skipped}/fetch"), call("DELETE", pin)),
        "select": lambda: one(call("PUT", "", {"types": [*TYPES, new_name()]})),
        "pause and go on": lambda: one([api("PUT", "/v1/pace", {"pace": pace}) for pace in ("paused", "live")]),
        "retry the refused": lambda: one(call("POST", "/refused/retry")),
        "take a photo of 1 MB": lambda: one(call("POST", "/objects?type=photo", PHOTO)),
        "batch of 1,000": lambda: len(call("POST", "/batch", notes())["writes"]),
    }


def command(*arguments: str, given: bytes = b"") -> Any:
    return json.loads(run(*arguments, "--device=tablet", "--json", given=given))


def by_command(scene: Scene) -> Calls:
    def count_ids(*arguments: str) -> int:
        return len({item["id"] for item in command(*arguments)["objects"]})

    def keep(*more: str) -> Any:
        return command("table", "work_order", f"--index={','.join(INDEX)}", *more, "--search=title")

    def create(*more: str) -> Any:
        return command("put", "-", "--type=note", *more, given=json.dumps(order(0)).encode())["id"]

    def edit(*more: str) -> Any:
        return command("put", "-", "--object", scene.edited, *more, given=json.dumps({"notes": new_name()}).encode())

    return {
        "get": lambda: len(command("get", scene.conflicted)["conflicts"]),
        "get, of 5,000 changes": lambda: int(b"4999" in run("get", scene.long, "--device=tablet")),
        "changes since": lambda: len(command("log", scene.long, "--since", scene.long_head)["changes"]),
        "read a photo of 1 MB": lambda: int(run("get", scene.photo, "--device=tablet") == PHOTO),
        "list all": lambda: count_ids("ls", "--type=work_order"),
        "list conflicts": lambda: count_ids("conflicts"),
        "feed of all, with values": lambda: count_ids("changed", "--all-spaces", "--type=work_order", "--values"),
        "status": lambda: one(command("status")),
        "unsaved": lambda: one(command("unsaved")),
        "refused": lambda: one(command("refused")),
        "indexed query": lambda: len(command("query", MINE, "crew-7")["rows"]),
        "search": lambda: len(command("query", SEARCH, "c7")["rows"]),
        "keep the same table": lambda: one(keep()),
        "add and drop an index": lambda: one(keep("--index=title"), keep()),
        "create": lambda: one(create()),
        "create with a key": lambda: one(create("--key", new_name())),
        "put by name": lambda: one(create("--name", new_name())),
        "create and delete": lambda: one(command("rm", create())),
        "edit": lambda: one(edit()),
        "edit, until saved": lambda: int(edit("--wait")["saved"]),
        "sync": lambda: one(command("sync")),
        "pin and unpin": lambda: one(command("pin", scene.skipped), command("pin", scene.skipped, "--remove")),
        "select": lambda: one(command("select", *TYPES, new_name())),
        "pause and go on": lambda: one(command("pace", "paused"), command("pace", "live")),
        "retry the refused": lambda: one(command("refused", "--retry")),
        "take a photo of 1 MB": lambda: one(command("put", "-", "--type=photo", "--as=bytes", given=PHOTO)),
    }
