"""A first node without --join is wiped with its DIR/key, and starts while its neighbours are paused.
Once they run again it must stop answering 404 for their app. --control: it keeps its key.
"""

import os
import shutil
import time

from common import deploy
from lib import CONTROL, Cluster, unsure, verdict


def give_key(c):
    os.makedirs(c.nodes[0]["dir"])
    shutil.copy(f"{c.dir}/key", c.nodes[0]["dir"])


def found_alone(c):
    first = c.nodes[0]["argv"]
    for flag in ("--join", "--key-file"):
        at = first.index(flag)
        del first[at], first[at]
    give_key(c)


c = Cluster(n=3, pre=found_alone)
(name,) = deploy(c, 1, "1h")
c.p[0].terminate()
c.p[0].wait()
shutil.rmtree(c.nodes[0]["dir"])
if CONTROL:
    give_key(c)
paused = c.pause(1) + c.pause(2)
c.start(0)
end = time.time() + 30
while c.get(name, "/batches", via=0, timeout=10).st != 404:
    if time.time() > end:
        unsure("n0 founded no second cluster")
    time.sleep(0.2)
c.resume(paused)
end = time.time() + 20
while (answer := c.get(name, "/batches", via=0, timeout=10)).st == 404 and time.time() < end:
    time.sleep(0.5)
verdict(answer.st == 404, f"with its neighbours back, n0 gave {answer}")
