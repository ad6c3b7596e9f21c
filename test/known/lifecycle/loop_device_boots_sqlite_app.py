"""On a busy machine, an app with an open SQLite database now and then boots at a plain wake, because its volume's
loop device was just being removed. 20 stacks sleep and wake on two cores until one does. --control keeps a plain
file open in place of SQLite.
"""

import os
import random
import time

from common import app_log, beside, node_log, py_app, within
from lib import CONTROL, Cluster, say, sh, tree, unsure, verdict

c = Cluster(n=3)
folder = py_app(
    """
import sqlite3
db = open('/data/app.txt', 'a') if %r else sqlite3.connect('/data/app.db', check_same_thread=False, isolation_level=None)
if isinstance(db, sqlite3.Connection): db.execute('create table if not exists t (n)')
def boot(): return BOOT
"""
    % CONTROL
)
names = [f"a{i}" for i in range(20)]
for batch in range(0, len(names), 5):
    deploys = [beside(c.deploy, name, folder) for name in names[batch : batch + 5]]
    if not within(90, lambda: all(deploys)):
        unsure("the deploys failed")
for name in names:
    c.sleep(name)
cores = ",".join(map(str, random.sample(sorted(os.sched_getaffinity(0)), 2)))
for pid in [os.getpid()] + [pid for node in c.p for pid in tree(node.pid)]:
    sh(f"taskset -apc {cores} {pid}", False)
end, wakes, boots = time.time() + 110, [], []


def cycle(name):
    boot = c.until(name, "/boot").b
    while time.time() < end and not boots:
        c.sleep(name)
        time.sleep(random.uniform(0, 0.4))
        now = c.until(name, "/boot", 30)
        wakes.append(1)
        if now.st == 200 and now.b != boot:
            boot = now.b
            boots.extend(app_log(c, name, "unusable|clean stop"))


cycles = [beside(cycle, name) for name in names]
within(150, lambda: all(cycles))
for line in boots + [line for i in range(3) for line in node_log(c, i, "device number will not last")]:
    say(line)
if len(wakes) < 200 and not boots:
    unsure(f"only {len(wakes)} wakes")
verdict(
    boots,
    f"expected every wake to run its image; {len(boots)} of {len(wakes)} found it unusable, or could not make one",
)
