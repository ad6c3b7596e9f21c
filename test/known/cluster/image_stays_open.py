"""Apps are put to sleep and moved just after wakes that their clients gave up, while nodes are paused in mid-copy.
Two minutes after their last sleep no node may have a file of theirs open. --control: no node is paused.
"""

import contextlib
import glob
import os
import random
import time

from common import any_node, deploy, repeat, strike
from lib import CONTROL, Cluster, unsure, verdict


def wake_and_sleep(name):
    path, patience = random.choice(["/scribble", "/seed/0/1"]), random.choice([0.002, 0.02, 10])
    c.get(name, path, via=any_node(c), timeout=patience)
    verb = random.choice([["sleep", name], ["sleep", name], ["move", name, f"n{any_node(c)}"]])
    sleeps.append(c.tw(*verb, via=any_node(c), timeout=30).returncode == 0)


def open_files():
    paths = []
    for fd in (fd for node in c.p for fd in glob.glob(f"/proc/{node.pid}/fd/*")):
        with contextlib.suppress(OSError):
            paths.append(os.readlink(fd))
    return [path for path in paths if any(stack in path for stack in stacks)]


c = Cluster(n=3)
names, sleeps = deploy(c, 3, "1s"), []
stacks = [c.status(name)["id"] for name in names]
end_load = repeat(wake_and_sleep, names)
for seconds in (0.3, 1, 4, 12) * 2:
    time.sleep(4)
    if not CONTROL:
        strike(c, "pause", any_node(c), seconds)
end_load()
if not any(sleeps):
    unsure("no app slept")
for name in names:
    c.sleep(name)
end = time.time() + 120
while (held := open_files()) and time.time() < end:
    time.sleep(1)
verdict(bool(held), f"after {sum(sleeps)} sleeps and moves, the nodes hold {held or 'no file of a stack'}")
