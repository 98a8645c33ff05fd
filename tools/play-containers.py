#!/usr/bin/env python3
"""Runs the commands of deploy/compose.yml and deploy/kubernetes.yml as plain processes, in place of an engine.

Each gets its volumes as folders, and the image's user. It needs `instep`, `docker-compose` and `kubectl` on PATH, root,
and network and process namespaces of its own.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

DEPLOY = Path(__file__).parents[1] / "deploy"
USER = int(re.findall(r"(?m)^USER (\d+)", (DEPLOY / "Dockerfile").read_text())[0])
Json = dict[str, Any]


def output(*words: object) -> str:
    return subprocess.run([str(word) for word in words], stdout=subprocess.PIPE, text=True, check=True).stdout


def until(holds: Callable[[], object], what: str) -> None:
    for _ in range(600):
        if holds():
            return print(f"ok: {what}")
        time.sleep(0.2)
    raise SystemExit(f"it does not hold that {what}")


def start(words: list[str], mounts: dict[str, Path], user: int, variables: Json) -> subprocess.Popen[bytes]:
    paths = re.compile(r"(?<![\w/.])(" + "|".join(sorted(map(re.escape, mounts), key=len, reverse=True)) + r")\b")
    line = [paths.sub(lambda found: str(mounts[found[1]]), word) for word in words]
    environment = {"PATH": os.environ["PATH"], "INSTEP_LOG": "error"} | {k: v for k, v in variables.items() if v}
    return subprocess.Popen(line, user=user, group=user, env=environment, start_new_session=True)


def answers(url: str) -> bool:
    try:
        return bool(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=6).status == 200)
    except OSError:
        return False


def is_backed_up(cluster: Path) -> bool:
    status = subprocess.run(["instep", "cluster", "status", cluster, "--json"], check=False, capture_output=True)
    return status.returncode == 0 and (json.loads(status.stdout)["backup"] or {}).get("lag_seconds") is not None


def stop(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        os.killpg(process.pid, 9)
        process.wait()


def play_compose(work: Path) -> None:
    services = json.loads(output("docker-compose", "-f", DEPLOY / "compose.yml", "config", "--format=json"))["services"]
    # An engine gives a new volume the owner of the image's folder, which is root unless the image has that folder.
    (work / "backup").mkdir()
    os.chown(work / "backup", USER, USER)

    def run(name: str) -> subprocess.Popen[bytes]:
        service = services[name]
        mounts = {volume["target"]: work / volume["source"] for volume in service["volumes"]}
        for folder in mounts.values():
            folder.mkdir(exist_ok=True)
        if name == "init":
            mounts["/nodes"] = work / "nodes"
            mounts["/nodes"].mkdir(exist_ok=True)
            for link in [mounts["/nodes"] / str(n) for n in range(3) if not (mounts["/nodes"] / str(n)).exists()]:
                link.symlink_to(work / f"node{link.name}")
        words = [
            word.replace("$$", "$")
            for word in (service.get("entrypoint") or ["instep"]) + (service.get("command") or [])
        ]
        variables = service.get("environment", {}) if name == "init" else {}
        return start(words, mounts, int(service.get("user", USER)), variables)

    for life in ("first", "second"):
        assert run("init").wait() == 0
        running = {name: run(name) for name in services.keys() - {"init"}}

        def is_up(running: dict[str, subprocess.Popen[bytes]] = running) -> bool:
            running |= {name: run(name) for name, process in running.items() if process.poll() is not None}
            return all(answers(f"http://127.0.0.1:{7500 + n}/readyz") for n in range(3)) and is_backed_up(
                work / "cluster"
            )

        until(is_up, f"after Compose's {life} start the nodes are ready, and backed up")
        stop(list(running.values()))


def play_kubernetes(work: Path) -> None:
    listed = output("kubectl", "annotate", "--local", "-f", DEPLOY / "kubernetes.yml", "-o=jsonpath={@}{'\\n'}", "a=b")
    objects = [json.loads(line) for line in listed.splitlines()]
    (nodes,), (backup,) = (
        [it["spec"] for it in objects if it["kind"] == kind] for kind in ("StatefulSet", "Deployment")
    )
    assert all(it["spec"]["publishNotReadyAddresses"] for it in objects if it["kind"] == "Service")
    (container,) = nodes["template"]["spec"]["containers"]
    hosts, cluster = [f"127.0.1.{n + 1}" for n in range(nodes["replicas"])], work / "prod"
    output("instep", "cluster", "init", cluster, "--node", *(f"{host}:7400" for host in hosts))
    subprocess.run(["chmod", "-R", "a+rX", cluster], check=True)

    def passes(probe: str, host: str) -> bool:
        return answers(f"http://{host}:7500{container[probe]['httpGet']['path']}")

    running = []
    for n, host in enumerate(hosts):
        volumes = {"data": work / f"claim{n}", "map": cluster, "keys": cluster / f"node-{n}.key"}
        volumes["data"].mkdir()
        os.chown(volumes["data"], USER, USER)
        mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
        running.append(start(["instep", *(it.replace("0.0.0.0", host) for it in container["args"])], mounts, USER, {}))
        waits_for = "startupProbe" if nodes.get("podManagementPolicy") == "Parallel" else "readinessProbe"
        until(lambda: passes(waits_for, host), f"pod {n} passes its {waits_for}")  # noqa: B023
    until(lambda: all(passes("readinessProbe", it) and passes("livenessProbe", it) for it in hosts), "all are ready")

    output("instep", "cluster", "backup-key", "add", cluster, work / "secret")
    subprocess.run(["chmod", "-R", "a+rX", work / "secret"], check=True)
    (container,) = backup["template"]["spec"]["containers"]
    words = ["instep", *(it.replace("$(BACKUP)", str(work / "claim0/backup")) for it in container["args"])]
    running.append(start(words, {container["volumeMounts"][0]["mountPath"]: work / "secret"}, USER, {}))
    until(lambda: is_backed_up(cluster), "the backup's pod follows them")
    stop(running)


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        work.chmod(0o755)
        # The image's user may be unable to reach the checkout.
        shutil.copy(str(shutil.which("instep")), work)
        os.environ["PATH"] = f"{work}:{os.environ['PATH']}"
        play_compose(work)
        play_kubernetes(work)


if __name__ == "__main__":
    main()
