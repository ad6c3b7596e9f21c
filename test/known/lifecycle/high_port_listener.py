"""An app with connections to its own listener on port 50051 boots with an empty cache after a plain sleep.
--control listens on port 9000.
"""

from common import app_log, lost, nap, ok, py_app
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
inner = socket.create_server(('127.0.0.1', %d))  # such as a gRPC service beside the web server
# With a source address the kernel picks ports all over its range at once, as it does anyway for connections that are made 10 s apart.
pool = [(socket.create_connection(inner.getsockname(), source_address=('127.0.0.1', 0)), inner.accept()[0]) for _ in range(20)]
"""
        % (9000 if CONTROL else 50051)
    ),
)
mark = ok(c.get("a", "/mark"))
nap(c, "a")
gone = lost(c, "a", mark)
for line in app_log(c, "a", "unusable"):
    say(line)
verdict(gone, f"expected a sleep to keep memory and cache; lost: {gone}")
