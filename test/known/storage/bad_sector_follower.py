"""One sector of a follower's disk goes bad: the one with the /data volume's `checkpoint`. The app goes on writing
for 40 s, in which the replica must be rebuilt. Then the other follower is killed. Control: the file is damaged by a
flipped byte, and reads without an error.
"""

import os
import time

from common import deploy, log_count
from common_disk import asleep_at, cluster_with_disk, flip, replica_file
from lib import CONTROL, verdict

c = cluster_with_disk(2)
run = deploy(c)
WRITE = b"f = open('/data/f', 'wb'); f.write(os.urandom(1 << 20)); f.flush(); os.fsync(f.fileno())"
run(WRITE.decode())
asleep_at(c, "a", 0)
(flip if CONTROL else c.disk.spoil)(replica_file(c, 2, os.environ.get("FILE", "app/checkpoint")))
for _ in range(40):
    run(WRITE.decode())
    time.sleep(1)
status = c.status("a")
stops = log_count(c, 2, "input/output error")
c.kill(1 if status["owner"] == "n0" else 0)
r = c.until("a", "/", limit=30, via=2, body=WRITE)
verdict(
    r.st != 200,
    f'expected the replica to be rebuilt, and the stack to outlive one node; behind was {status.get("behind")}, it logged {stops} read errors, and after {r.total:.0f} s and {r.seen} the answer is {r}',
)
