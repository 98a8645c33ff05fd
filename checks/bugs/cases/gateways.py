"""A tablet on a network that allows only HTTPS, with a real nginx in front of the nodes."""

import os
import socket
from pathlib import Path

from catalogue import Seen, case
from processes import HOST, Device, Process
from rig import Rig
from waits import NEVER, shell, until


def _start_nginx(rig: Rig, settings: str) -> Process:
    nginx = Process(Path("nginx"), rig.folder / "nginx")
    nginx.data.mkdir(exist_ok=True)
    file = nginx.data / "nginx.conf"
    file.write_text(f"daemon off; master_process off; pid pid; error_log stderr; {settings}")
    rig.processes.append(nginx)
    nginx.spawn("-p", nginx.data, "-e", "stderr", "-c", file)

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((HOST, 443)) == 0

    until(listens, "nginx listens")
    return nginx


def _start_gateway(rig: Rig, version: str) -> Process:
    key, certificate = rig.folder / "gateway.key", rig.folder / "gateway.crt"
    files = ["-keyout", key, "-out", certificate]
    shell("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", *files)
    tls = f"ssl_certificate {certificate}; ssl_certificate_key {key}; ssl_protocols {version};"
    routes = rig.instep("cluster", "routes", rig.cluster, "--format", "nginx")
    server = f"server {{ listen {HOST}:443 ssl; {tls}\n{routes}\n}}"
    return _start_nginx(rig, f"events {{}} http {{ access_log off; {server} }}")


def _behind_a_firewall(rig: Rig, resets: bool) -> Device:
    """In the control it reaches the nodes' own ports."""
    tablet = Device(rig.program, rig.folder / "tablet", rig.map, rig.space, "--gateway", f"https://{HOST}")
    rig.processes.append(tablet)
    rig.grant(rig.space, tablet)
    if not rig.is_control:
        rig.firewall.cut(tablet, rig.nodes, resets)
    tablet.start()
    tablet.select("all")
    return tablet


@case(40)
def a_tablet_that_reaches_only_a_gateway_does_not_work_through_each_nodes_death(rig: Rig) -> Seen:
    """Its packets to the nodes' ports are dropped in silence."""
    nodes, office = rig.start(), rig.device("office")
    photo = os.urandom(5_000_000)
    taken = office.save("photo", photo)
    office.fill("order", 5000, 100, 1)
    office.sync()
    _start_gateway(rig, "TLSv1.3")
    tablet = _behind_a_firewall(rig, resets=False)
    if not tablet.syncs(60):
        return True, f"it does not sync: {tablet.status()['problem']}"
    if tablet.ok("GET", f"{tablet.base}/objects/{taken['id']}/changes/{taken['change']}") != photo:
        return True, "its photo has other bytes"
    saves = []
    for node in nodes:
        node.kill()
        saves.append(tablet.time_to_save("photo", os.urandom(500_000), 30))
        node.start()
        rig.ready()
    agrees = tablet.syncs(30) and office.syncs(30) and tablet.status()["digest"] == office.status()["digest"]
    return NEVER in saves or not agrees, f"its saves take {[round(it, 2) for it in saves]} s, and it agrees: {agrees}"


@case(20)
def a_tablet_does_not_name_its_dead_gateway_or_return_with_it(rig: Rig) -> Seen:
    """The nodes' ports are refused, and the gateway has only TLS 1.2."""
    rig.start()
    gateway, tablet = _start_gateway(rig, "TLSv1.2"), _behind_a_firewall(rig, resets=True)
    saves = [tablet.time_to_save("order", {}, 30)]
    gateway.kill()
    if not rig.is_control:
        until(lambda: "through the gateway" in (tablet.status()["problem"] or ""), "its status names the gateway")
    _start_gateway(rig, "TLSv1.2")
    saves.append(tablet.time_to_save("order", {}, 60))
    return NEVER in saves, f"its saves take {[round(it, 2) for it in saves]} s"
