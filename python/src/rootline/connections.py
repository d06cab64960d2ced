"""urllib3's pools, with a read buffer that suits replies of many megabytes.

A thread gives up Python's lock at every read of a socket, and must win it back from the others. With the
standard 8 KiB buffer that happens three times for each chunk of a reply.
"""

import http.client
import io
import socket
import ssl
from typing import Any

import urllib3

IDLE_CONNECTIONS = 64
READ_BUFFER_BYTES = 1 << 20


class _Response(http.client.HTTPResponse):
    def __init__(self, sock: socket.socket, *arguments: Any, **named: Any) -> None:
        super().__init__(sock, *arguments, **named)
        self.fp = io.BufferedReader(self.fp.detach(), READ_BUFFER_BYTES)


class _PlainPool(urllib3.HTTPConnectionPool):
    class ConnectionCls(urllib3.connection.HTTPConnection):
        response_class = _Response


class _TlsPool(urllib3.HTTPSConnectionPool):
    class ConnectionCls(urllib3.connection.HTTPSConnection):
        response_class = _Response


def new_pools(tls: ssl.SSLContext | None) -> urllib3.PoolManager:
    pools = urllib3.PoolManager(64, maxsize=IDLE_CONNECTIONS, ssl_context=tls)
    pools.pool_classes_by_scheme = {"http": _PlainPool, "https": _TlsPool}
    return pools
