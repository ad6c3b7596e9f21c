"""Once the home is drained, everything that the app had logged there is missing from `logs`, with no notice.
Control: a node that the stack never ran on is drained.
"""

import time

from common import events, logs, need, ok, py_app
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=4)
c.deploy("a", py_app('def handle(path): print("EVENT", time.time(), path)'))
for i in range(20):
    ok(c.get("a", f"/before{i}"))
need(5, lambda: len(events(c, "a", "/before")) == 20, "the logging")
s = c.status("a")
node = next(n for n in s["replicas"] if n != s["owner"]) if CONTROL else s["owner"]
if (r := c.tw("drain", node, timeout=100)).returncode:
    unsure(r.stderr)
time.sleep(5)
ok(c.until("a", "/after"))
time.sleep(1)
kept = len(events(c, "a", "/before"))
notices = [l["text"] for l in logs(c, "a") if "missing" in l["text"]]
verdict(
    kept < 20 and not notices,
    f"expected the 20 lines from before the drain of {node}, or a notice; got {kept} lines, notices: {notices}",
)
