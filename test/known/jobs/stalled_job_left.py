"""A BullMQ worker dies with a job in hand. When the job's lock runs out the stack sleeps with no wake, before the
restarted worker's check for stalled jobs has put it back. Control: the default idle time, so no sleep.
"""

from common import add, bull_app, describe, events, need, within
from lib import CONTROL, Cluster, verdict

c = Cluster()
c.deploy(
    "a",
    bull_app(
        "const fs = require('fs'); event('began'); if (!fs.existsSync('/tmp/once')) { fs.writeFileSync('/tmp/once', ''); await pause(500); process.exit(1) }"
    ),
    "--idle",
    "5m" if CONTROL else "10s",
)
need(30, lambda: events(c, "a", "worker up"), "the start of the worker")
add(c, "a", attempts=3)
need(15, lambda: events(c, "a", "began"), "the start of the job")
done = within(125, lambda: events(c, "a", "completed"), step=2)
state = describe(c, "a")
verdict(
    not done,
    f'expected the stalled job to be run again within 125 s; events: {[e for _, e in events(c, "a")]}; {state}',
)
