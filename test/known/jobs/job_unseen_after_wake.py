"""A BullMQ job is frozen by `tidewell sleep` (or a move). The wake 10 s later leaves Redis asleep, so the job is
not seen, and the stack sleeps again with it in hand and no wake. Control: no ordered sleep.
"""

from common import add, bull_app, describe, events, need, ok, within
from lib import CONTROL, Cluster, say, verdict

c = Cluster()
c.deploy("a", bull_app("event('began', job.id); await pause(25000); event('done', job.id)"), "--idle", "3s")
ok(c.get("a", "/"))
need(30, lambda: ok(c.get("a", "/")) and events(c, "a", "worker up"), "the start of the worker")
add(c, "a")
need(15, lambda: events(c, "a", "began"), "the start of the job")
if not CONTROL:
    c.sleep("a")
done = within(65, lambda: events(c, "a", "completed"))
state = describe(c, "a")
if not done:
    say(state, "- now visitors keep it awake")
    within(75, lambda: c.get("a", "/") and len(events(c, "a", "began")) > 1)
verdict(
    not done,
    f'expected the 25 s job to be completed within 65 s; completed: {bool(done)}, {state}; events, with those after visitors came: {[e[:40] for _, e in events(c, "a")]}',
)
