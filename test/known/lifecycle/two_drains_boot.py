"""The home of an awake stack is drained, and a second later so is the standby that has taken the stack. It boots.
--control drains the second node once the first drain has ended.
"""

import json
import time

from common import app_log, beside, large_sleeper, lost, node_log, py_app, within
from lib import CONTROL, Cluster, PORT0, say, unsure, verdict

for attempt in range(8):  # It takes a home with the lowest ID of the replicas, as about one in four has.
    c = Cluster(n=5, port=PORT0 + 40 * (attempt % 2))
    c.deploy("a", py_app())
    lowest = min(json.loads(c.tw("nodes", "--json").stdout), key=lambda node: int(node["id"], 16))["name"]
    if lowest in c.status("a")["replicas"] and c.tw("move", "a", lowest).returncode == 0:
        break
    c.stop()
else:
    unsure("the stack never had a replica on the node with the lowest ID")
mark, home, standby, third = large_sleeper(c)
if lost(c, "a", mark):
    unsure("a plain wake lost something")
wakes, done = [], []


def visit():
    while not done:
        if c.get("a", "/", via=third).wake:
            wakes.append(1)
        time.sleep(0.02)


beside(visit)
first = beside(c.tw, "drain", f"n{home}", via=third, timeout=100)
if not within(60, lambda: wakes, 0.01):
    unsure("the drain did not move the stack")
if CONTROL:
    within(100, lambda: first)
second = c.tw("drain", f"n{standby}", via=third, timeout=100)
within(100, lambda: first)
done.append(1)
if first[0].returncode or second.returncode:
    unsure("a drain failed")
gone = lost(c, "a", mark, via=third)
for line in app_log(c, "a", "unusable") + [l for i in range(5) for l in node_log(c, i, "moved a")]:
    say(line)
verdict(gone, f"expected two drains to keep memory and cache; lost: {gone}")
