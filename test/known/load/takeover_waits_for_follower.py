"""A follower is away during an import of 4 GB, and the home dies as it returns. --control: the import is small."""

import time

from common import CORES, deploy, pin
from lib import CONTROL, Cluster, verdict

c = Cluster(pre=lambda c: pin(c, range(3), CORES[:4]))
deploy(c, "a")
home = c.home("a")
away, third = (i for i in range(3) if i != home)
c.kill(away)
load = f"head -c {1 if CONTROL else 4096}M /dev/urandom >/data/import && sync"
result = c.tw("run", "a", "--", "sh", "-c", load, via=home)
assert result.returncode == 0, result.stderr
c.start(away)
while c.tw("nodes", via=away).returncode:
    time.sleep(0.1)
c.kill(home)
began = time.time()
answer = c.until("a", "/", via=third)
assert answer.st == 200, answer
took = time.time() - began
verdict(took > 10, f"expected an answer within 10 s of the home's death; it took {took:.1f}")
