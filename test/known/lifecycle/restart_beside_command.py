"""SIGTERM of the home while a `tidewell run` is in progress empties the cache and boots the app, after 10 of the 80
s of grace. --control lets the command end first.
"""

import time

from common import all_up, beside, lost, node_log, ok, py_app
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster(n=3)
c.deploy("a", py_app())
mark = ok(c.get("a", "/mark"))
home = c.home("a")
other = (home + 1) % 3
command = beside(c.tw, "run", "a", "--", "sleep", 1 if CONTROL else 25, via=other)
time.sleep(4)
if bool(command) != CONTROL:
    unsure(f"the command: {command}")
began = time.time()
c.p[home].terminate()
c.p[home].wait(100)
took = time.time() - began
for line in node_log(c, home, "not handed over|without a seal"):
    say(line)
c.start(home)
all_up(c)
gone = lost(c, "a", mark, via=other)
verdict(
    gone, f"expected an orderly restart to keep memory and cache; the node left after {took:.0f} s, and lost: {gone}"
)
