"""PostgreSQL is outside --cpus. With 0.25, two queries spin for 5 s. In the control the app's command spins
instead.
"""

import os
import time

from common import plain, start_as
from lib import CONTROL, Cluster, tree, unsure, verdict

c = Cluster(n=3)
c.deploy("a", plain(), "--cpus", "0.25")
node = c.p[c.home("a")].pid


def cpu():
    used = {}
    for p in tree(node)[1:]:
        try:
            f = open(f"/proc/{p}/stat").read().rsplit(")", 1)[1].split()
            used[p] = (int(f[11]) + int(f[12])) / os.sysconf("SC_CLK_TCK")
        except OSError:
            pass
    return used


if CONTROL:
    start_as(c, c.token, "run", "a", "--", "timeout", "9", "sh", "-c", "(while :; do :; done) & while :; do :; done")
else:
    for _ in range(2):
        start_as(
            c,
            c.token,
            "psql",
            "a",
            "-c",
            "DO $$ DECLARE t timestamptz := clock_timestamp(); BEGIN WHILE clock_timestamp() < t + '9 s' LOOP END LOOP; END $$",
        )
time.sleep(2)
before = cpu()
time.sleep(5)
cores = sum(v - before.get(p, 0) for p, v in cpu().items()) / 5
if cores < 0.05:
    unsure("nothing ran")
verdict(cores > 0.75, f"expected about 0.25 cores; the stack used {cores:.2f}")
