"""Host names and proxies."""

import base64
import socket
import struct
import threading
import time
from collections.abc import Sequence

from catalogue import Seen, case
from processes import FIRST_NODE_PORT, HOST
from rig import Rig
from waits import NEVER, after, aside, need, now, shell, waited

NAME_SERVERS = ["127.0.1.53", "127.0.1.54", "127.0.1.55"]


def _host_names(count: int) -> list[str]:
    return [f"sync{number}.depot.test" for number in range(count)]


def _use_name_servers(rig: Rig, count: int) -> list[socket.socket]:
    """Gives their sockets. The resolver keeps its default time-outs, and has a search domain."""
    resolver = "search lan\n" + "".join(f"nameserver {address}\n" for address in NAME_SERVERS[:count])
    for name, text in (("resolv.conf", resolver), ("nsswitch.conf", "hosts: files dns\n"), ("hosts", "")):
        (rig.folder / name).write_text(text)
        shell("mount", "--bind", rig.folder / name, f"/etc/{name}")
    servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)]
    for server, address in zip(servers, NAME_SERVERS, strict=False):
        server.bind((address, 53))
    return servers


def _resolve_at_once(rig: Rig, address: str, names: Sequence[str]) -> None:
    (rig.folder / "hosts").write_text("".join(f"{address} {name}\n" for name in names))


@case(370)
def device_stays_offline_long_after_an_outage(rig: Rig) -> Seen:
    """For 300 s its packets are dropped, lookups too. Answers take 4 s. In the control no lookup has to wait."""
    names, delay = _host_names(3), 0

    def answer(server: socket.socket) -> None:
        """Every name is 127.0.1.1, and has no IPv6 address."""
        while True:
            query, caller = server.recvfrom(512)
            end = query.index(0, 12) + 5
            is_ipv4 = query[end - 4 : end - 2] == b"\0\1"
            record = b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 60, 4, 127, 0, 1, 1)
            reply = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + query[12:end] + record * is_ipv4
            threading.Timer(delay, server.sendto, (reply, caller)).start()

    for server in _use_name_servers(rig, 2):
        aside(answer, server)
    _resolve_at_once(rig, "127.0.1.1", names * rig.is_control)
    places = [f"{name}:{FIRST_NODE_PORT + index}" for index, name in enumerate(names)]
    for node in rig.init(places=places):
        node.flags += ["--listen", f"0.0.0.0:{FIRST_NODE_PORT + node.index}"]
        node.flags += [f"--route={place}={peer.address}" for place, peer in zip(places, rig.nodes, strict=True)]
    rig.start()
    tablet = rig.device("tablet")
    delay = 4
    tablet.save("note", {"before": True})
    rules = "ip daddr 127.0.1.0/24 drop; ip saddr 127.0.1.0/24 drop;"
    shell("nft", f"table ip outage {{ chain in {{ type filter hook input priority 0; {rules} }}; }}")
    tablet.create("note", {"during": True})
    time.sleep(300)
    shell("nft", "delete table ip outage")
    tablet.wake()

    def is_in_step() -> bool:
        status = tablet.status()
        return status["in_step"] and status["digest"] in [node.digest(rig.space) for node in rig.nodes]

    took = waited(is_in_step, 60)
    return took == NEVER, f"the tablet was in step {after(took)}"


@case(160)
def hanging_lookups_stop_sound_nodes_saving(rig: Rig) -> Seen:
    """One of three zones of ten nodes goes dark, and so do its names. In the control they still resolve."""
    names, silent_servers = _host_names(30), _use_name_servers(rig, 3)
    _resolve_at_once(rig, HOST, names)
    rig.init(30, places=[f"{name}:{FIRST_NODE_PORT + index}@zone{index % 3}" for index, name in enumerate(names)])
    nodes, tablet = rig.start(), rig.device("tablet")
    if not rig.is_control:
        _resolve_at_once(rig, HOST, names[0::3] + names[1::3])
    for node in nodes[2::3]:
        node.kill()
    longest, end = 0.0, now() + 150
    while now() < end and longest <= 10:
        longest = max(longest, tablet.time_to_save("note", {}, 10))
        time.sleep(0.5)
    for server in silent_servers:
        server.close()
    return longest > 10, f"the slowest write was saved {after(longest)}"


@case(5)
def proxy_password_with_an_at_sign_is_cut_short(rig: Rig) -> Seen:
    """It should be sent whole, or else be refused by name. The control writes the sign as %40."""
    rig.start()
    tablet = rig.device("tablet")
    tablet.stop()
    with socket.create_server((HOST, 3128)) as proxy:
        password = "t%40mper" if rig.is_control else "t@mper"
        tablet.environment["HTTPS_PROXY"] = f"http://crew4:{password}@{HOST}:3128"
        tablet.spawn("sync", "--device", tablet.data)
        proxy.settimeout(10)
        try:
            connection, _ = proxy.accept()
        except TimeoutError:
            return not tablet.has_logged("HTTPS_PROXY"), "the proxy was not used"
    with connection, connection.makefile() as request:
        lines = list(iter(lambda: request.readline().strip(), ""))
    sent = [base64.b64decode(line.split()[-1]) for line in lines if line.lower().startswith("proxy-authorization")]
    need(lines, "the proxy gets a request")
    return sent != [b"crew4:t@mper"], f"the proxy was sent {sent}"
