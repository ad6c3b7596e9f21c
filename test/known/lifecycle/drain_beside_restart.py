"""The standby of a sleeping stack is being drained, and copies the images to its successor, when the home gets
SIGTERM. A request that comes before that copy has ended boots the stack. --control restarts the home once the drain
has ended.
"""

import time

from common import app_log, beside, image_mb, large_sleeper, lost, within
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster(n=4)
mark, home, standby, third = large_sleeper(c)
drain = beside(c.tw, "drain", f"n{standby}", via=third, timeout=100)
(successor,) = set(range(4)) - {home, standby, third}
if not within(60, lambda: image_mb(c, successor) > 1, 0.02):
    unsure("the drain copied no images")
if CONTROL:
    within(100, lambda: drain)
c.p[home].terminate()
time.sleep(0.05)
gone = lost(c, "a", mark, via=third)
for line in app_log(c, "a", "unusable"):
    say(line)
verdict(gone, f"expected a drain and a planned restart to keep memory and cache; lost: {gone}")
