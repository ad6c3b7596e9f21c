"""With plain use and no fault, a delayed Sidekiq job is never run. The wake for it leaves Redis asleep although the
worker is blocked in BRPOP, and the stack sleeps again with no wake. It depends on timing, so eight apps run, for up
to four rounds. Control: an idle time of 10 s.
"""

import time

from common import describe, events, need, ok, sidekiq_app, within
from lib import CONTROL, Cluster, say, verdict

c = Cluster()
names = list("abcdefgh")
folder = sidekiq_app("-c 1")
for n in names:
    c.deploy(n, folder, "--idle", "10s" if CONTROL else "1s")
need(30, lambda: all(ok(c.get(n, "/")) and events(c, n, "worker up") for n in names), "the start of Sidekiq")
for round in 1, 2, 3, 4:
    for n in names:
        ok(c.get(n, "/later?20"))
    due = time.time() + 20
    unrun = lambda: [n for n in names if len(events(c, n, "done")) < round]
    time.sleep(due - 1 - time.time())
    seen = {n: set() for n in names}
    while time.time() < due + 5:
        time.sleep(0.2)
        for n in names:
            seen[n] |= {part for part, state in c.status(n)["parts"].items() if state == "awake"}
    if not within(due + 45 - time.time(), lambda: not unrun(), step=2):
        break
report = {n: f"{describe(c, n)}, awake at the due time: {sorted(seen[n])}" for n in unrun()}
looked = time.time()
for n in report:
    ok(c.get(n, "/"))  # a job's last log line may have been frozen on its way: it comes now, with its true time
if report:
    time.sleep(5)
for n in list(report):
    if ran := [t for t, _ in events(c, n, "done")[round - 1 :] if t < looked]:
        say(f"{n} did run its job, {ran[0] - due:.1f} s after it was due")
        del report[n]
verdict(
    bool(report),
    f"expected each job to have run 45 s after it was due; in round {round}, {len(report)} of 8 had not: {report}",
)
