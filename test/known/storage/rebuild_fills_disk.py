"""A stack holds 180 MB in /data and as much in its database, and each disk has 260 MB free, which the manual
allows. One byte of a follower's `checkpoint` is flipped. The replica must be rebuilt. Control: 600 MB are free.
"""

import time

from common import database, deploy, free_mb, log_count, small_disks, sql, watch_free
from common_disk import asleep_at, flip, replica_file
from lib import CONTROL, Cluster, say, sh, verdict

c = Cluster(pre=small_disks([1300] * 3))
run = deploy(c, "a", "--disk", "256M")
db = database(c)()
run("f = open('/data/big', 'wb'); [f.write(os.urandom(1 << 20)) for _ in range(180)]; f.close()")
sql(db, "create table t as select repeat('x', 1000) from generate_series(1, 140000)")
sql(db, "checkpoint")
db.close()
asleep_at(c, "a", 0)
for d, free in zip(c.nodes, free_mb(c)):
    if free > (keep := 600 if CONTROL else 260):
        sh(f'fallocate -l {free - keep}M {d["dir"]}/other-tenants')
flip(replica_file(c, 2, "app/checkpoint"))
least = watch_free(c)
answers = []
began = time.time()
say(c.status("a")["disk_used_bytes"], c.status("a").get("full"), free_mb(c))
while time.time() < began + 45:
    answers.append(
        c.get("a", "/", body=b"f = open(f'/data/{time.time()}', 'w'); f.write('x'); f.flush(); os.fsync(f.fileno())").st
    )
    time.sleep(1)
    if not (behind := c.status("a").get("behind")) and time.time() > began + 8:
        break
verdict(
    behind or min(least) < 20,
    f'expected the replica to be rebuilt; after {time.time() - began:.0f} s behind is {behind}, the least room was {least} MB, its log has {log_count(c, 2, "no space left")} "no space left", and {sum(a != 200 for a in answers)} of {len(answers)} small writes failed',
)
