"""A session that the app closed 2 s ago still holds its advisory lock, because PostgreSQL slept through the close.
--control leaves the sleep out.
"""

import time

from common import nap, ok, py_app
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
def lock():
    global holder, other
    other, holder = session(), session()
    ask(holder, 'create temp table if not exists scratch (n int)'); ask(holder, 'select pg_advisory_lock(1)')
    return ask(other, 'select pg_try_advisory_lock(1)')
def close(): holder.close()
def try_lock():
    got = ask(other, 'select pg_try_advisory_lock(1)'); ask(other, 'select pg_advisory_unlock_all()'); other.close(); return got
"""
    ),
)
ROUNDS, wrong = 8, 0
for _ in range(ROUNDS):
    if ok(c.get("a", "/lock")):
        unsure("two sessions got the lock")
    if not CONTROL:
        nap(c, "a")
    ok(c.get("a", "/close"))
    time.sleep(2)
    wrong += not ok(c.get("a", "/try_lock"))
verdict(
    wrong,
    f"expected pg_try_advisory_lock to succeed 2 s after the holder closed its session; it failed {wrong} times of {ROUNDS}",
)
