"""An awake app's home dies while both other nodes are short of processor time for 20 s. --control: they are not."""

from common import CORES, deploy, pin, starve
from lib import CONTROL, Cluster, verdict

c = Cluster(pre=lambda c: pin(c, [1, 2], CORES[-1:]))
deploy(c, "a", "--node", "n0")
assert c.home("a") == 0
for survivor in [] if CONTROL else [1, 2]:
    starve(c, survivor, CORES[-1], 20)
c.kill(0)
after = c.until("a", "/", via=1)
assert after.st == 200, after
verdict(after.total > 10, f"expected an answer within 10 s; it took {after.total:.1f}")
