"""A BullMQ job with a priority waits for a worker that takes 12 s to start. The stack sleeps with no wake. Control:
no priority.
"""

from common import add, bull_app, describe, events, within
from lib import CONTROL, Cluster, verdict

c = Cluster()
c.deploy("a", bull_app("event('done')", before="await pause(12000)"), "--idle", "3s")
add(c, "a", **({} if CONTROL else dict(priority=1)))
done = within(45, lambda: events(c, "a", "done"))
verdict(not done, f'expected the job to run within 45 s; ran: {bool(done)}, {describe(c, "a")}')
