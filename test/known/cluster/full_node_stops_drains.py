"""Of five nodes one has a full disk, and another, healthy one is drained. Three more are healthy. The control fills
nothing.
"""

import json
import os
import subprocess
import time

from common import deploy, log, must, ok, settle, small_disk, states, within
from lib import BIN, CONTROL, Cluster, say, sh, verdict

c = Cluster(n=5, pre=lambda c: [small_disk(c, d, 400) for d in c.nodes])
deploy(c, "shop")
ok(c, "shop", "/add/x")
c.sleep("shop")
settle(c)
# In a cluster of five, one pair of nodes in four shares no shard in this way. Take the pair that follows the longest stretch of the ring.
ring = sorted((int(n["id"], 16), int(n["name"][1:])) for n in json.loads(must(c, "nodes", "--json")))
first = max(range(5), key=lambda k: (ring[k][0] - ring[k - 1][0]) % 2**63)
via, drained, full = (ring[(first + k) % 5][1] for k in (0, 2, 3))
if not CONTROL:
    sh(f'cat /dev/zero > {c.nodes[full]["dir"]}/filler', False)
    time.sleep(8)
t = time.time()
p = subprocess.Popen(
    [BIN, "drain", f"n{drained}"],
    env=dict(os.environ, TIDEWELL_API=c.nodes[via]["api"], TIDEWELL_TOKEN=c.token),
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
done = within(100, lambda: p.poll() is not None)
p.kill()
last = p.stdout.read().strip().splitlines()[-1]
say(
    states(c, via),
    "it still holds",
    [g for g in sorted(os.listdir(f'{c.nodes[drained]["dir"]}/groups')) if "@" not in g and g[0] != "."],
)
say([l for i in range(5) for l in log(c, i, "repair failed")][-2:], log(c, full, "cannot copy")[-1:])
verdict(
    not done,
    f'expected the drain to end, as three other nodes are healthy; after {time.time()-t:.0f} s it says "{last}"',
)
