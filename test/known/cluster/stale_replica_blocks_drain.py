"""A node is away while the two others that it shared its groups with are drained and leave, and the rest restart.
It returns, and is drained. The control keeps those two running.
"""

import os
import time

from common import add_node, all_up, deploy, must, need, ok, ready, replicas, states, stop
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3)
deploy(c, "shop")
c.sleep("shop")
c.kill(2)
for _ in range(3):
    add_node(c)
all_up(c)
need(30, lambda: states(c, 3)["n2"] == "down", "n2 to be down")
must(c, "drain", "n2", via=3)
for i in (0, 1):
    must(c, "drain", f"n{i}", via=3, timeout=120)
time.sleep(6)
if not CONTROL:
    stop(c, 0, 1)
    need(40, lambda: len(states(c, 3)) == 3, "three nodes")
for d in c.nodes[2:]:
    d["argv"][d["argv"].index("--join") + 1] = ",".join(x["peer"] for x in c.nodes[3:])
for i in (3, 4, 5):
    stop(c, i)
    c.start(i)
    need(60, lambda: ready(c, i), "a restart")
c.start(2)
need(60, lambda: ready(c, 2), "n2")
time.sleep(15)
ok(c, "shop", "/rows", via=2)
c.sleep("shop")
r = c.tw("drain", "n2", via=3, timeout=70)
held = [g for g in os.listdir(f'{c.nodes[2]["dir"]}/groups') if "@" not in g and g[0] != "."]
say("replicas", replicas(c, "shop", via=3), "n2 holds", held)
verdict(
    r.returncode == 124,
    "expected the drain to end; "
    + (
        f"after 70 s it still runs, with {len(held)} replicas left"
        if r.returncode == 124
        else f"it ended with {r.returncode}"
    ),
)
