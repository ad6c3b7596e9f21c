"""15 apps of 256 MB wake at once on two cores, and each touches a page in 16 of its heap. --control: one at a time."""

import time
from concurrent.futures import ThreadPoolExecutor

from common import CORES, deploy, pin
from lib import CONTROL, Cluster, verdict

c = Cluster(n=1, pre=lambda c: pin(c, [0], CORES[:2]))
names = [f"a{i}" for i in range(15)]
for name in names:
    deploy(c, name, heap_mb=256)
    c.get(name, "/walk")
    c.sleep(name)
time.sleep(5)
with ThreadPoolExecutor(1 if CONTROL else len(names)) as pool:
    answers = list(pool.map(lambda name: c.get(name, "/walk"), names))
assert all(a.st == 503 or a.wake == "image" for a in answers), answers
slowest = max(a.t for a in answers)
verdict(slowest > 0.5, f"expected every wake within 500 ms; the slowest took {slowest * 1000:.0f}")
