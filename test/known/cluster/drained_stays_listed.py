""" "Stop the node when `drain` returns, and it leaves the list." The control waits 10 s before each stop."""

import time

from common import deploy, must, settle, states, stop, within
from lib import CONTROL, Cluster, verdict

c = Cluster(n=6)
deploy(c, "shop", "--node", "n5")
c.sleep("shop")
settle(c, 10)
for i in (5, 4, 3):
    must(c, "drain", f"n{i}", timeout=150)
    time.sleep(10 if CONTROL else 0)
    stop(c, i)
    within(30, lambda: states(c, 0).get(f"n{i}") in (None, "down"))
within(30, lambda: len(states(c, 0)) == 3)
left = {n: s for n, s in states(c, 0).items() if n > "n2"}
verdict(
    bool(left),
    f'expected three drained and stopped nodes to leave `nodes`; 30 s after the last it lists {left or "none of them"}',
)
