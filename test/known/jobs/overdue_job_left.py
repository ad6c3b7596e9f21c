"""The server crashes, which ends the workers, while a delayed job waits. Nothing boots the app at the due time,
since the stack counts as awake. A minute later the job is taken as abandoned, and the stack sleeps with no wake.
Control: no crash.
"""

from common import add, bull_app, describe, events, within
from lib import CONTROL, Cluster, verdict

c = Cluster()
crash_once = "const fs = require('fs'); setTimeout(() => fs.existsSync('/data/crashed') || (fs.writeFileSync('/data/crashed', ''), process.exit(1)), 8000)"
c.deploy("a", bull_app("event('done')", web="" if CONTROL else crash_once), "--idle", "30s")
add(c, "a", delay=20_000)
done = within(125, lambda: events(c, "a", "done"), step=2)
verdict(not done, f'expected the job to have run 105 s after it was due; ran: {bool(done)}, {describe(c, "a")}')
