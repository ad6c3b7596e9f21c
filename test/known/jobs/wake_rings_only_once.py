"""A stack that is moved (with --sleep: put to sleep) just after it woke for a delayed Sidekiq job is sealed with
the same wake time, which no node rings twice. It sleeps on with its job due. Control: the same order comes before
the due time.
"""

import sys
import time

from common import asleep, describe, events, need, ok, sidekiq_app, within
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster()
c.deploy("a", sidekiq_app())
need(30, lambda: events(c, "a", "worker up"), "the start of Sidekiq")
time.sleep(1)


def order():
    r = c.tw("sleep", "a") if "--sleep" in sys.argv else c.tw("move", "a", f'n{(c.home("a") + 1) % 3}')
    if r.returncode:
        unsure(r.stderr)


for attempt in range(4):  # Sidekiq polls about every 5 s, and may be first
    ok(c.get("a", "/later?15"))
    due = time.time() + 15
    c.sleep("a")
    if CONTROL:
        ok(c.get("a", "/"))
        order()
        break
    time.sleep(due - time.time() - 1)
    within(10, lambda: not asleep(c, "a"), step=0.05)
    time.sleep(3.5)  # the other replicas ring 3 s after the home
    order()
    time.sleep(1)
    if len(events(c, "a", "done")) == attempt:
        break
else:
    unsure("the job always ran before the order")
done = within(50, lambda: len(events(c, "a", "done")) > attempt)
verdict(
    not done,
    f'expected the job to run; {time.time() - due:.0f} s after it was due, ran: {done}, {describe(c, "a")} (now {time.strftime("%H:%M:%S", time.gmtime())})',
)
