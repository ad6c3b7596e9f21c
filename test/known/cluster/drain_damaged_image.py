"""One byte of a sleeping app's image goes bad on its home, and that node is drained. The control damages nothing."""

import glob
import os
import time

from common import deploy, log, ok, replicas, settle
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=4)
deploy(c, "shop", "--node", "n0")
ok(c, "shop", "/add/x")
c.sleep("shop")
settle(c, 10)
home = c.home("shop")
files = [f for f in glob.glob(f'{c.nodes[home]["dir"]}/images/*/app/**', recursive=True) if os.path.isfile(f)]
victim = max(files, key=os.path.getsize)
say([(os.path.basename(f), os.path.getsize(f)) for f in files])
if not CONTROL:
    with open(victim, "r+b") as f:
        f.seek(at := os.path.getsize(victim) // 2)
        b = f.read(1)
        f.seek(at)
        f.write(bytes([b[0] ^ 255]))
        f.flush()
        os.fsync(f.fileno())
via = (home + 1) % 4
t = time.time()
r = c.tw("drain", f"n{home}", via=via, timeout=100)
took = time.time() - t
say(log(c, home, "repair failed")[-1:], "replicas", replicas(c, "shop", via=via))
assert ok(c, "shop", "/rows", via=via)["rows"] == ["x"]
verdict(
    r.returncode == 124,
    f"expected the drain to end; after {took:.0f} s it "
    + ("still runs" if r.returncode == 124 else f"ended with {r.returncode}"),
)
