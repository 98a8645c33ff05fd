"""Loopback ports, and proxies in front of them that can be slowed or cut."""

import asyncio
import contextlib
import socket
import threading
from enum import Enum

HOST = "127.0.0.1"
THIN_BYTES_PER_S = 64_000


class Port:
    """A free port that stays ours while the process that listens on it is down."""

    def __init__(self) -> None:
        self.socket = socket.socket()
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind((HOST, 0))
        self.number: int = self.socket.getsockname()[1]

    def __str__(self) -> str:
        return f"{HOST}:{self.number}"


class Link(Enum):
    OPEN = "open"
    THIN = "thin"
    SILENT = "silent"
    RESETTING = "resetting"


class Proxy:
    """Passes TCP to one port. Set `link` from any thread to cut or heal it."""

    def __init__(self, target: Port) -> None:
        self.target = target
        self.port = Port()
        self.link = Link.OPEN

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection(HOST, self.target.number)
            await asyncio.gather(self._pump(reader, far_writer), self._pump(far_reader, writer))

    async def _pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2000 if self.link is Link.THIN else 1 << 16):
                if self.link is Link.THIN:
                    await asyncio.sleep(len(data) / THIN_BYTES_PER_S)
                while self.link is Link.SILENT:
                    await asyncio.sleep(0.05)
                if self.link is Link.RESETTING:
                    return
                writer.write(data)
                await writer.drain()


class Network:
    """Runs all proxies on one thread."""

    def __init__(self) -> None:
        self.proxies: list[Proxy] = []
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def proxy(self, target: Port) -> Proxy:
        proxy = Proxy(target)
        server = asyncio.start_server(proxy.serve, sock=proxy.port.socket)
        asyncio.run_coroutine_threadsafe(server, self._loop).result()
        self.proxies.append(proxy)
        return proxy

    def heal(self) -> None:
        for proxy in self.proxies:
            proxy.link = Link.OPEN
