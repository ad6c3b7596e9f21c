"""An app with a twentieth of a processor has read its /proc/PID/stat, and after a wake reads it without pause.
The node must not spend more on that than the app's limit. --control leaves the sleep out.
"""

import os
import time

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

LIMIT, SECONDS = 0.05, 10
CODE = """
open('/proc/self/stat').read()
def read_for_ever():
    while True: fd = os.open('/proc/self/stat', os.O_RDONLY); os.read(fd, 999); os.close(fd)
def poll(): threading.Thread(target=read_for_ever).start()
"""


def node_seconds():
    user, system = open(f"/proc/{c.p[0].pid}/stat").read().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


c, boot = start(py_app(CODE), "--cpus", LIMIT, n=1)
nap(c, "a")
kept_or_stopped(c, "a", boot)
ok(c.get("a", "/poll"))
time.sleep(SECONDS)  # what follows a boot or a wake is over by then
before = node_seconds()
time.sleep(SECONDS)
share = (node_seconds() - before) / SECONDS
verdict(share > LIMIT, f"expected the node to use under {LIMIT} of a processor; it used {share:.3f}")
