"""The shipped alerts, in a real Prometheus: one stays silent beside its fault, or pages without one."""

import json
import os
import re
import shutil
import time
from pathlib import Path

from catalogue import HERE, Seen, case
from processes import HOST, Process
from rig import Rig
from waits import NEVER, need, until, waited

# These depend on the machine.
OF_THE_MACHINE = {"InstepNoBbr", "InstepDiskLow", "InstepDiskFillingUp", "InstepCoreSaturated"}
# Each alert's wait is cut to this, so that it fires within a case.
WAIT_S = 6


class Prometheus(Process):
    def __init__(self, rig: Rig) -> None:
        super().__init__(Path(str(shutil.which("prometheus"))), rig.folder / "prometheus")
        rig.processes.append(self)
        self.data.mkdir()
        deploy = HERE / "../../deploy"
        (self.data / "alerts.yml").write_text(
            re.sub(r"for: \w+", f"for: {WAIT_S}s", (deploy / "alerts.yml").read_text())
        )
        targets = json.dumps([f"{HOST}:{node.http_port}" for node in rig.nodes])
        settings = re.sub(r"targets: .*", f"targets: {targets}", (deploy / "prometheus.yml").read_text())
        (self.data / "prometheus.yml").write_text(re.sub(r"_interval: \w+", "_interval: 2s", settings))
        files = (f"--config.file={self.data}/prometheus.yml", f"--storage.tsdb.path={self.data}/data")
        self.spawn(*files, f"--web.listen-address={HOST}:{self.http_port}")
        until(lambda: self.call("GET", "/-/ready")[0] == 200, "Prometheus starts")
        until(lambda: len(self.query("instep_node_info")) == len(rig.nodes), "it has scraped each node")
        self.wrong: list[str] = []

    def query(self, expression: str) -> list[float]:
        return [float(it["value"][1]) for it in self.ok("GET", f"/api/v1/query?query={expression}")["data"]["result"]]

    def firing(self) -> set[str]:
        alerts = self.ok("GET", "/api/v1/alerts")["data"]["alerts"]
        return {it["labels"]["alertname"] for it in alerts if it["state"] == "firing"} - OF_THE_MACHINE

    def expect(self, fault: str, *names: str) -> None:
        """Just these alerts fire, and no other follows."""
        wanted = {f"Instep{name}" for name in names}

        def has_settled() -> bool:
            if self.firing() != wanted:
                return False
            time.sleep(WAIT_S + 4)
            return self.firing() == wanted

        if waited(has_settled, 70, 0.5) == NEVER:
            self.wrong.append(f"{fault}: {sorted(self.firing())}")


def _follow(rig: Rig) -> Process:
    follower = Process(rig.program, rig.folder / "follower")
    rig.processes.append(follower)
    follower.spawn("cluster", "backup", rig.cluster, rig.folder / "backup", "--follow")
    return follower


@case(130)
def alerts_page_for_faults_that_stop_no_space_or_miss_those_that_do(rig: Rig) -> Seen:
    nodes = rig.init(6, places=[f"{HOST}:{7400 + index}@{zone}" for index, zone in enumerate("abcabc")])
    rig.start()
    rig.spaces(30)
    owners = rig.owners()
    _follow(rig)
    rig.instep("cluster", "repair", rig.cluster)
    prometheus = Prometheus(rig)
    prometheus.expect("all is well")
    rig.firewall.part(owners[0], nodes)
    prometheus.expect("a node is cut off", "PeerUnreachable", "NodeNotReady", "CopyNotCurrent", "SpacesLackACopy")
    rig.firewall.join(owners[0], nodes)
    down = ("NodeDown", "PeerUnreachable", "SpacesLackACopy")
    for node in nodes[owners[0].index % 3 :: 3]:
        node.kill()
    prometheus.expect("a zone is down", *down)
    owners[1].kill()
    stopped = ("SpacesCannotSave", "NodeNotReady", "CopyNotCurrent", "BackupBehind", "BackupFailing")
    prometheus.expect("two owners are down", *down, *stopped)
    owners[2].kill()
    if waited(lambda: "InstepOwnersDown" in prometheus.firing(), 40) == NEVER:
        prometheus.wrong.append(f"three owners are down: {sorted(prometheus.firing())}")
    for node in nodes:
        node.kill()
    prometheus.expect("all nodes are down", "NodeDown", "ClusterDown")
    return bool(prometheus.wrong), f"wrong alerts: {prometheus.wrong}"


@case(110)
def alerts_miss_a_backup_or_a_repair_that_has_stopped_or_fails(rig: Rig) -> Seen:
    rig.start()
    prometheus, tablet = Prometheus(rig), rig.device("tablet")
    tablet.save("photo", os.urandom(1_024_000))
    prometheus.expect("nothing is set up", "NoBackup", "TimerStopped")
    rig.device("office").sync()
    follower = _follow(rig)
    rig.instep("cluster", "repair", rig.cluster)
    rig.instep("cluster", "expire", rig.cluster, "--yes")
    prometheus.expect("all is well")
    figures = {
        "sum(instep_save_seconds_count)": 1,
        "sum(instep_space_sent_bytes_total)": 1_024_000,
        "min(instep_space_stored_bytes)": 1_024_000,
    }
    prometheus.wrong += [query for query, least in figures.items() if sum(prometheus.query(query)) < least]
    follower.kill()
    rig.instep("cluster", "spare", "add", rig.cluster, rig.next_address())
    need(rig.attempt("cluster", "repair", rig.cluster).code == 1, "the repair misses its spare")
    prometheus.expect("the backup is dead, and the repair fails", "BackupBehind", "TimerFailing")
    _follow(rig)
    rig.instep("cluster", "spare", "remove", rig.cluster, rig.next_address())
    rig.instep("cluster", "repair", rig.cluster)
    prometheus.expect("all is well again")
    return bool(prometheus.wrong), f"wrong: {prometheus.wrong}"
