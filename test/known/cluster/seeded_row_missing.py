"""Apps are seeded in batches while their homes are paused and killed. Then a node is destroyed under that load.
Every app must answer, with each batch that it acknowledged, and no half of one. --control: there is no fault.
"""

import itertools
import time

from common import any_node, deploy, last_home, repeat, strike
from lib import CONTROL, Cluster, unsure, verdict

ROWS = 1024


def seed(name):
    batch = next(numbers)
    if c.get(name, f"/seed/{batch}/{ROWS}", via=any_node(c), timeout=15).st == 200:
        acknowledged[name].add(batch)
    time.sleep(0.3)


c = Cluster(n=5, flags=["--repair-after", "10s"])
names, numbers = deploy(c, 4, "1h"), itertools.count()
acknowledged = {name: set() for name in names}
end_load = repeat(seed, names)
for kind, name in zip(["pause", "kill"] * 3, itertools.cycle(names)):
    time.sleep(5)
    if not CONTROL:
        strike(c, kind, last_home(c, name), 4)
time.sleep(5)
if not CONTROL:
    c.kill(last_home(c, names[0]))
time.sleep(20)
end_load()
for name in names:
    if not acknowledged[name]:
        unsure(f"{name} acknowledged nothing")
    answer = c.until(name, "/batches", timeout=30)
    if answer.st != 200:
        verdict(True, f"expected {name} to answer within 2 minutes; got {answer}")
    stored = dict(answer.j)
    if wrong := [batch for batch in acknowledged[name] | set(stored) if stored.get(batch) != ROWS]:
        verdict(True, f"expected {ROWS} rows of {name}'s batch {wrong[0]}; it has {stored.get(wrong[0], 0)}")
verdict(False, f"all {sum(map(len, acknowledged.values()))} acknowledged batches are whole")
