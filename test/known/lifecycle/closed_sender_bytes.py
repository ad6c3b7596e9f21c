"""Bytes that a sender wrote to a loopback connection before closing it are gone after a sleep. --control leaves the
sleeps out.
"""

from common import lost, nap, ok, py_app
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
listener, readers = socket.create_server(('127.0.0.1', 9000)), {}
def send(name, size):
    sender = socket.create_connection(('127.0.0.1', 9000)); reader = readers[name] = listener.accept()[0]
    sender.settimeout(5); sender.sendall(b'x' * int(size)); sender.close()
    if name == 'answered': reader.send(b'ok')  # which the closed end answers with a reset
def read(name):
    got, reader = 0, readers[name]; reader.settimeout(5)
    try:
        while piece := reader.recv(1 << 16): got += len(piece)
    except OSError as e: return [got, type(e).__name__]
    return [got, 'end of file']
"""
    ),
)
sizes = dict(small=1000, large=400_000, answered=1000)
mark = ok(c.get("a", "/mark"))
for name, size in sizes.items():
    ok(c.get("a", f"/send/{name}/{size}"))
if not CONTROL:
    nap(c, "a")
    if lost(c, "a", mark):
        verdict(False, "the app slept by a clean stop, and was told")
got = {name: ok(c.get("a", f"/read/{name}")) for name in sizes}
wrong = {name: got[name] for name in sizes if got[name][0] != sizes[name]}
verdict(wrong, f"expected the readers to get {sizes} bytes; got {got}")
