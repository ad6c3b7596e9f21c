"""An awake app's home is short of processor time for 20 s. --control: it is not."""

import time

from common import CORES, deploy, pin, starve, steadily
from lib import CONTROL, Cluster, verdict

c = Cluster(pre=lambda c: pin(c, [0], CORES[-1:]))
before = deploy(c, "a", "--node", "n0")
assert c.home("a") == 0
if not CONTROL:
    starve(c, 0, CORES[-1], 20)
steadily(20, 0.2, lambda: c.get("a", "/", via=1, timeout=30))
time.sleep(2)
after = c.until("a", "/", via=1)
assert after.st == 200, after
verdict(after.b != before, f"expected the app to keep its memory; it was {before} and is {after.b}")
