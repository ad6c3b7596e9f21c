"""A drain has just handed an awake stack to its standby, and that node is restarted in order. It gives the new
images to the drained node, which will not run them, and the stack boots on a third. --control restarts it once the
drain has ended.
"""

import time

from common import all_up, app_log, beside, large_sleeper, lost, within
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster(n=4)
mark, home, standby, third = large_sleeper(c)
if lost(c, "a", mark):
    unsure("a plain wake lost something")
wakes, done = [], []


def visit():
    while not done:
        if c.get("a", "/", via=third).wake:
            wakes.append(1)
        time.sleep(0.02)


beside(visit)
drain = beside(c.tw, "drain", f"n{home}", via=third, timeout=100)
if not within(60, lambda: wakes, 0.01):
    unsure("the drain did not move the stack")
if CONTROL:
    within(100, lambda: drain)
    standby = c.home("a", via=third)
c.p[standby].terminate()
c.p[standby].wait(100)
c.start(standby)
within(100, lambda: drain)
all_up(c)
done.append(1)
gone = lost(c, "a", mark, via=third)
for line in app_log(c, "a", "unusable"):
    say(line)
verdict(gone, f"expected a drain and a planned restart to keep memory and cache; lost: {gone}")
