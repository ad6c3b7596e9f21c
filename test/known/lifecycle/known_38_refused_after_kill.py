"""New connections to PostgreSQL are refused for a moment after it is killed, and do not wait for its boot.
--control kills nothing.
"""

import os
import signal
import time

from common import ok, py_app
from lib import CONTROL, Cluster, tree, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
refusals = [0]
def poll():
    while True:
        try: socket.create_connection(('127.0.0.1', 5432)).close()
        except ConnectionRefusedError: refusals[0] += 1
        except OSError: pass
        time.sleep(.002)
threading.Thread(target=poll).start()
def refused(): ask(session(), 'select 1'); return refusals[0]
"""
    ),
)


def postmaster():
    for pid in tree(c.p[c.home("a")].pid):
        try:
            if open(f"/proc/{pid}/comm").read() == "postgres\n":
                return pid
        except OSError:
            pass


for kills in range(1, 9):
    ok(c.until("a", "/refused", 30))
    if not CONTROL:
        os.kill(postmaster() or unsure("PostgreSQL does not run"), signal.SIGKILL)
    time.sleep(1)
    if refused := ok(c.until("a", "/refused", 30)):
        break
verdict(refused, f"expected new connections to wait for the boot; {refused} were refused in {kills} rounds")
