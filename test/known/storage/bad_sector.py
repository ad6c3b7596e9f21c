"""One sector of the home's disk goes bad under a sleeping stack: the one with its /data volume's `checkpoint`. The
other two replicas are whole. Control: the same file is damaged by a flipped byte, and reads without an error.
"""

import os

from common import deploy
from common_disk import asleep_at, cluster_with_disk, flip, replica_file
from lib import CONTROL, verdict

c = cluster_with_disk(0)
run = deploy(c)
run("open('/data/f', 'w').write('kept'); os.sync()")
asleep_at(c, "a", 0)
(flip if CONTROL else c.disk.spoil)(replica_file(c, 0, os.environ.get("FILE", "app/checkpoint")))
r = c.until("a", "/", limit=60, via=1, body=b"out = open('/data/f').read()")
verdict(
    r.st != 200 or r.j != "kept",
    f"expected the app to answer from another replica; after {r.total:.0f} s and {r.seen} the answer is {r}",
)
