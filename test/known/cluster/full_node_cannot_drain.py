"""A node's disk is full, and the operator drains that node. Three others are healthy. The control fills nothing."""

import time

from common import deploy, ok, settle, small_disk
from lib import CONTROL, Cluster, sh, verdict

c = Cluster(n=4, pre=lambda c: small_disk(c, c.nodes[3], 400))
deploy(c, "shop", "--node", "n3")
ok(c, "shop", "/add/x")
c.sleep("shop")
settle(c, 10)
if not CONTROL:
    sh(f'cat /dev/zero > {c.nodes[3]["dir"]}/filler', False)
    time.sleep(4)


def drain():
    if not CONTROL:
        sh(f'cat /dev/zero >> {c.nodes[3]["dir"]}/filler', False)
    return c.tw("drain", "n3", via=0, timeout=60)


for _ in range(3):
    if (r := drain()).returncode in (0, 124):
        break
    time.sleep(3)
verdict(
    r.returncode != 0,
    f'expected the full node to be drained; `drain` ends with {r.returncode}: {(r.stdout or r.stderr).strip().replace(c.dir, "")}',
)
