"""An app loses two of its nodes. A node that has no part in the app has a full disk. The control fills nothing."""

import time

from common import deploy, must, need, ok, replicas, settle, small_disk, states
from lib import CONTROL, Cluster, say, sh, verdict

c = Cluster(n=6, pre=lambda c: [small_disk(c, d, 400) for d in c.nodes])
settle(c, 10)
deploy(c, "shop")
ok(c, "shop", "/add/x")
c.sleep("shop")
keep, *lost = replicas(c, "shop")
full = next(i for i in range(6) if i != keep and i not in lost)
filler = f'cat /dev/zero >> {c.nodes[full]["dir"]}/filler'
if not CONTROL:
    sh(filler, False)
for i in lost:
    c.kill(i)
need(60, lambda: all(states(c, keep)[f"n{i}"] == "down" for i in lost), "two nodes to be down")
must(c, "remove", *[f"n{i}" for i in lost], "--yes", via=keep)
say(states(c, keep))
for _ in range(3):
    if not CONTROL:
        sh(filler, False)
    if (r := c.tw("recover", "--list", via=keep, timeout=60)).returncode == 0:
        break
    time.sleep(5)
verdict(
    r.returncode != 0,
    "expected `recover --list` to work, as all nodes are up; it "
    + ("does" if r.returncode == 0 else f'says: {r.stderr.strip().replace(c.dir, "")}'),
)
