"""A sleeping app's home is drained, and then a program that the app maps is updated. `other` sleeps on a node that
stays. The control drains nothing.
"""

import json
import os
import shutil
import time

from common import deploy, folder, must, need, stop, within
from lib import CONTROL, Cluster, SCRATCH, say, unsure, verdict

shared = f"{SCRATCH}/system"
os.mkdir(shared)
os.chmod(shared, 0o755)
python = f"{shared}/python3"
shutil.copy(os.path.realpath("/usr/bin/python3"), python)
c = Cluster(n=4, flags=["--share", shared, "--renew-within", "20s"])
time.sleep(3)
for name, node in (("shop", "n0"), ("other", "n1")):
    deploy(c, name, "--node", node, src=folder(name, python))
    c.sleep(name)
home = c.home("shop")
via = (home + 1) % 4
if c.home("other") == home:
    unsure("both apps have one home")
if not CONTROL:
    must(c, "drain", f"n{home}", via=via, timeout=120)
    time.sleep(8)
    stop(c, home)
time.sleep(5)
epoch = lambda name: c.status(name, via=via)["epoch"]
before = {n: epoch(n) for n in ("shop", "other")}
shutil.copy(python, python + ".new")
open(python + ".new", "ab").write(b"a security fix")
os.rename(python + ".new", python)  # as a package manager does
marked = set()


def renewed(name):
    marked.update(a["name"] for a in json.loads(must(c, "ls", "--json", via=via)) if a.get("outdated"))
    return epoch(name) > before[name]


need(40, lambda: renewed("other"), "the other app to be renewed")
done = within(60, lambda: renewed("shop"))
say("marked as outdated:", marked, must(c, "ls", via=via))
r = c.until("shop", "/rows", via=via)
say("next wake:", r)
verdict(
    not done,
    "expected a renewal within 20 s; "
    + (
        "it came"
        if done
        else f'after over 60 s there was none, `ls` never marked {"shop" if "shop" not in marked else "(it did)"}, and the next wake was from: {r.wake}'
    ),
)
