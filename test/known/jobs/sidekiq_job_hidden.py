"""One other blocked Redis client hides a running Sidekiq job, which is frozen with no wake. Control: no such
client.
"""

from common import describe, events, need, ok, sidekiq_app, within
from lib import CONTROL, Cluster, verdict

c = Cluster()
c.deploy("a", sidekiq_app(procfile="" if CONTROL else "mail: redis-cli blpop mail 0"), "--idle", "5s")
need(30, lambda: ok(c.get("a", "/")) and events(c, "a", "worker up"), "the start of Sidekiq")
ok(c.get("a", "/add?25"))
need(15, lambda: events(c, "a", "began"), "the start of the job")
done = within(50, lambda: events(c, "a", "done"))
verdict(not done, f'expected the 25 s job to finish within 50 s; finished: {bool(done)}, {describe(c, "a")}')
