"""Cuts and shaped links. Each process has a group of its own, by which the firewall knows the connections it dials."""

import asyncio
import contextlib
import itertools
import socket
import struct
import threading
from collections.abc import Callable, Iterable
from enum import Enum
from typing import NamedTuple

from processes import FIRST_NODE_PORT, HOST, Node, Process
from waits import now, shell

SO_ORIGINAL_DST = 80
_ports = itertools.count(12_000)


class Way(Enum):
    UP = "from the process that dialled"
    DOWN = "to the process that dialled"


class Crossing(NamedTuple):
    at: float
    node: int
    way: Way
    size: int


class Firewall:
    def __init__(self) -> None:
        self._cuts: dict[tuple[int, int], str] = {}

    def cut(self, process: Process, nodes: Iterable[Node], resets: bool = False) -> None:
        """The connections that the process dials to these nodes fall silent, or are reset."""
        self._cuts |= {(process.group, node.index): "reject with tcp reset" if resets else "drop" for node in nodes}
        self._apply()

    def heal(self, process: Process, nodes: Iterable[Node]) -> None:
        for node in nodes:
            self._cuts.pop((process.group, node.index), None)
        self._apply()

    def part(self, node: Node, others: Iterable[Node], resets: bool = False) -> None:
        for other in others:
            if other is not node:
                self.cut(node, [other], resets)
                self.cut(other, [node], resets)

    def join(self, node: Node, others: Iterable[Node]) -> None:
        for other in others:
            self.heal(node, [other])
            self.heal(other, [node])

    def _apply(self) -> None:
        cuts = self._cuts.items()
        rules = "".join(f"meta skgid {group} tcp dport {FIRST_NODE_PORT + to} {how}\n" for (group, to), how in cuts)
        # The priority puts a cut before a link, which changes the port.
        table = f"table ip cuts {{\nchain out {{\ntype filter hook output priority -150;\n{rules}}}\n}}\n"
        shell("nft", "-f", "-", given=f"table ip cuts {{}}\ndelete table ip cuts\n{table}")


class Link:
    """One link, whose rate all its connections share, each way. A rate of 0 is no limit. Any thread may set its fields.

    The sender sees the rate only once `buffer` bytes wait, so that number is a part of a case's workload."""

    _loop = asyncio.new_event_loop()
    threading.Thread(target=_loop.run_forever, daemon=True).start()

    def __init__(self, kbit: float = 0, rtt: float = 0, buffer: int = 16_384, only: Way | None = None) -> None:
        self.kbit, self.rtt = kbit, rtt
        # The nodes that it does not reach. Their connections stay silent for good.
        self.dark: set[int] = set()
        # Dials to any other node take 40 ms longer.
        self.nearest: int | None = None
        # Called with a node's number before bytes reach it.
        self.before_up: Callable[[int], None] | None = None
        self._buffer, self._only, self._era = buffer, only, 0
        self._free_at = dict.fromkeys(Way, 0.0)
        self._crossings: list[Crossing] = []
        self._connections: set[asyncio.Task[None]] = set()
        self._port = next(_ports)
        listener = self._socket()
        listener.bind((HOST, self._port))
        listener.listen(128)
        self._accepting = asyncio.run_coroutine_threadsafe(self._accept(listener), self._loop)

    def shape(self, kbit: float, rtt: float = 0) -> None:
        self.kbit, self.rtt = kbit, rtt

    def carry(self, process: Process, nodes: Iterable[Node]) -> None:
        """Takes the connections that the process dials to these nodes from now on."""
        ports = ", ".join(str(FIRST_NODE_PORT + node.index) for node in nodes)
        rule = f"meta skgid {process.group} tcp dport {{ {ports} }} redirect to :{self._port}"
        shell("nft", f"table ip links {{ chain out {{ type nat hook output priority -100; {rule}; }}; }}")

    def cut(self) -> None:
        """Ends every open connection. New ones work."""
        self._loop.call_soon_threadsafe(lambda: [task.cancel() for task in list(self._connections)])

    def go_silent(self, nodes: Iterable[Node]) -> None:
        """Nothing gets through until `dark` is cleared, and the connections that are open now never work again."""
        self.dark = {node.index for node in nodes}
        self._era += 1

    def crossed(self, way: Way, since: float = 0, node: int | None = None) -> int:
        return sum(
            it.size for it in list(self._crossings) if it.way is way and it.at >= since and node in (None, it.node)
        )

    def last_heard(self, node: int) -> float:
        return max(it.at for it in list(self._crossings) if it.way is Way.DOWN and it.node == node)

    def busiest(self, way: Way, since: float = 0) -> int:
        return max({it.node for it in list(self._crossings)}, key=lambda node: self.crossed(way, since, node))

    def _socket(self) -> socket.socket:
        made = socket.socket()
        made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self._buffer)
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        made.setblocking(False)
        return made

    async def _accept(self, listener: socket.socket) -> None:
        while True:
            near, _ = await self._loop.sock_accept(listener)
            task = self._loop.create_task(self._serve(near))
            self._connections.add(task)
            task.add_done_callback(self._connections.discard)

    async def _serve(self, near: socket.socket) -> None:
        era, parts = self._era, []
        with near, self._socket() as far, contextlib.suppress(OSError):
            try:
                (port,) = struct.unpack_from("!H", near.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16), 2)
                node = port - FIRST_NODE_PORT
                if node in self.dark:
                    while await self._loop.sock_recv(near, 4096):
                        pass
                    return
                # This stands for TCP's own handshake.
                await asyncio.sleep(self.rtt + (0 if self.nearest in (None, node) else 0.04))
                await self._loop.sock_connect(far, (HOST, port))
                for source, sink, way in ((near, far, Way.UP), (far, near, Way.DOWN)):
                    in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(256)
                    parts.append(self._loop.create_task(self._take(source, in_flight, way, node, era)))
                    parts.append(self._loop.create_task(self._give(in_flight, sink, way, node)))
                await asyncio.wait(parts[1::2], return_when=asyncio.FIRST_COMPLETED)
            finally:
                for part in parts:
                    part.cancel()
                await asyncio.gather(*parts, return_exceptions=True)

    def _bytes_per_s(self, way: Way) -> float:
        return self.kbit * 125 if self._only in (None, way) else 0

    async def _take(
        self, source: socket.socket, in_flight: asyncio.Queue[tuple[float, bytes]], way: Way, node: int, era: int
    ) -> None:
        while True:
            rate = self._bytes_per_s(way)
            try:
                data = await self._loop.sock_recv(source, max(1400, int(rate * 0.016)) if rate else 65_536)
            except OSError:
                data = b""
            if node in self.dark or era != self._era:
                await asyncio.Event().wait()
            if rate := self._bytes_per_s(way):
                self._free_at[way] = max(self._free_at[way], now() - 0.01) + len(data) / rate
                await asyncio.sleep(self._free_at[way] - now())
            await in_flight.put((now() + self.rtt / 2, data))
            if not data:
                return

    async def _give(
        self, in_flight: asyncio.Queue[tuple[float, bytes]], sink: socket.socket, way: Way, node: int
    ) -> None:
        while True:
            due, data = await in_flight.get()
            await asyncio.sleep(due - now())
            if not data:
                return
            self._crossings.append(Crossing(now(), node, way, len(data)))
            if way is Way.UP and self.before_up:
                self.before_up(node)
            await self._loop.sock_sendall(sink, data)
