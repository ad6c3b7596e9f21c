"""With --disk 128M, one connection LISTENs and sits in a transaction, and another sends NOTIFYs. Each node has a
700 MB disk. Control: the listener is not in a transaction, so the queue drains.
"""

from common import MB, database, deploy, error_of, small_disks, sql, watch_free
from lib import CONTROL, Cluster, say, verdict

c = Cluster(pre=small_disks([700] * 3))
deploy(c, "a", "--disk", "128M")
neighbour = deploy(c, "b")
connect = database(c)
listener, sender = connect(), connect()
sql(listener, "listen jobs")
if not CONTROL:
    sql(listener, "begin; select 1")
least, used, error = watch_free(c), 0, None
for i in range(100):  # 8 MB each
    if error := error_of(
        sender, "select count(pg_notify('jobs', lpad(g::text, 7900, 'x'))) from generate_series(1, 1000) g"
    ):
        break
    if CONTROL:
        sql(listener, "select 1")
        listener.notifies.clear()
    if i % 5 == 4:
        try:
            used = max(used, c.status("a")["disk_used_bytes"]["db"] // MB)
        except Exception:
            pass
say("sent", 8 * i, "MB; then", error)
r = c.get(
    "b",
    "/",
    body=b"f = open('/data/x', 'wb'); f.write(os.urandom(8 << 20)); f.flush(); os.fsync(f.fileno())",
    timeout=30,
)
verdict(
    used > 128 + 64 + 32 or min(least) < 20,
    f"expected the database to stop near its 128 MB; it took {used} MB, the least room on the three disks was {least} MB, and a neighbour that synced 8 MB got {r.st}",
)
