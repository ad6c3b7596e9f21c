"""The app holds an advisory lock for a piece of work that takes 8 s of waiting, and falls asleep in it. `tidewell
psql` then waits for that lock without end: it keeps the stack awake, and nothing wakes the app. --control has an
idle time that outlasts the work.
"""

import time

from common import beside, ok, py_app, within
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
def work():
    s = session(); ask(s, 'select pg_advisory_lock(1)')
    threading.Timer(8, lambda: ask(s, 'select pg_advisory_unlock(1)')).start()
"""
    ),
    "--idle",
    "5m" if CONTROL else "1s",
)
ok(c.get("a", "/work"))
if not CONTROL and not within(30, lambda: c.status("a")["state"] == "asleep"):
    unsure("the stack did not sleep")
began = time.time()
psql = beside(c.tw, "psql", "a", "--", "-c", "select pg_advisory_lock(1)", timeout=90)
hung = not within(45, lambda: psql)
if hung:
    say(c.tw("status", "a").stdout)
    ok(c.get("a", "/"))
    if not within(20, lambda: psql):
        unsure("psql did not end even after a request had woken the app")
if psql[0].returncode:
    unsure(psql[0].stderr)
verdict(
    hung,
    "expected psql to get a lock that the app holds for 8 s; "
    + (
        "it still waited after 45 s, and got it only once a request had woken the app"
        if hung
        else f"it did after {time.time() - began:.0f} s"
    ),
)
