"""An app connects to a Unix socket in a folder that its node shares. --control shares the socket itself."""

import os
import socket

from common import ok, py_app
from lib import CONTROL, Cluster, app, unsure, verdict

folder = app()
path = f"{folder}/socket"
server = socket.socket(socket.AF_UNIX)
server.bind(path)
server.listen()
os.chmod(path, 0o777)
CODE = f"""
def connect(): return errno.errorcode.get(socket.socket(socket.AF_UNIX).connect_ex({path!r}), 'connected')
"""

c = Cluster(n=1, flags=["--share", path if CONTROL else folder])
c.deploy("a", py_app(CODE))
got = ok(c.get("a", "/connect"))
if got not in ("connected", "ECONNREFUSED"):
    unsure(got)
verdict(got != "connected", f"expected to connect, got {got}")
