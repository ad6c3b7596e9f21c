"""The renewal after a package update boots the app and puts it to sleep at once, and the new seal lacks the pending
wake. App `bull` has a delayed BullMQ job. App `own` keeps a job's due time in Redis, and its worker writes
`wake-at` at every boot, as the manual says. Control: no update.
"""

import os
import shutil
import time

from common import add, asleep, bull_app, describe, events, logs, need, ok, py_app, within
from lib import CONTROL, Cluster, SCRATCH, say, verdict

system = f"{SCRATCH}/system"
os.makedirs(f"{system}/bin")
server = f"{system}/bin/redis-server"
shutil.copy(shutil.which("redis-server"), server)
c = Cluster(flags=["--share", system, "--redis-server", server, "--renew-within", "30s"])
c.deploy("bull", bull_app("event('done')"), "--idle", "3s")
c.deploy(
    "own",
    py_app(
        """
import redis
r = redis.Redis(); r.ping()
def handle(path): return r.set('due', time.time() + float(path[1:]))
""",
        "worker: /usr/bin/python3 -u w.py",
        w_py="""
import os, time, redis
time.sleep(1)  # a framework loads
r = redis.Redis(); os.makedirs('/tmp/tidewell', exist_ok=True); asked = None
while True:
    due = r.get('due')
    if due and due != asked: open('/tmp/tidewell/wake-at', 'wb').write(due); asked = due
    if due and time.time() >= float(due): r.delete('due'); print('EVENT', time.time(), 'done')
    time.sleep(.3)
""",
    ),
    "--idle",
    "3s",
)
names = ["bull", "own"]
due = time.time() + 60
add(c, "bull", delay=60_000)
ok(c.get("own", "/60"))
need(25, lambda: all(asleep(c, n) and c.status(n).get("next_wake") for n in names), "a sleep with a next wake")
say({n: describe(c, n) for n in names})
if not CONTROL:
    shutil.copy(server, server + ".new")
    open(server + ".new", "ab").write(b"updated")
    os.rename(server + ".new", server)
    need(35, lambda: all(any("update of its node" in l["text"] for l in logs(c, n)) for n in names), "the renewal")
    time.sleep(5)
    say("renewed:", {n: describe(c, n) for n in names})
within(due + 20 - time.time(), lambda: all(events(c, n, "done") for n in names))
unrun = {n: describe(c, n) for n in names if not events(c, n, "done")}
verdict(bool(unrun), f"expected both jobs to have run 20 s after they were due; not run: {unrun}")
