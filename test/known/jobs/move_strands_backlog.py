"""A stack with one BullMQ job running and two waiting is moved. The seal's wake time is the past time at which they
were added, so the stack wakes at once and the move fails. That wake leaves Redis asleep, so the second try sees no
job: all stay frozen. Control: one job running and none waiting.
"""

import time

from common import add, bull_app, describe, events, need, within
from lib import CONTROL, Cluster, verdict

c = Cluster()
c.deploy("a", bull_app("event('began', job.id); await pause(10000)"))
jobs = 1 if CONTROL else 3
need(30, lambda: events(c, "a", "worker up"), "the start of the worker")
add(c, "a", n=jobs)
need(15, lambda: events(c, "a", "began"), "the start of a job")
time.sleep(1.5)
to, failures = f'n{(c.home("a") + 1) % 3}', []
while (r := c.tw("move", "a", to)).returncode:
    failures.append(r.stderr.strip())
    time.sleep(4)
    if len(failures) == 3:
        break
within(70, lambda: len(events(c, "a", "completed")) == jobs)
done = len(events(c, "a", "completed"))
verdict(
    done < jobs or bool(failures),
    f'expected the move to succeed and {jobs} jobs of 10 s to be completed within 70 s; {done} completed, {describe(c, "a")} (now {time.strftime("%H:%M:%S", time.gmtime())}); failed moves: {failures}',
)
