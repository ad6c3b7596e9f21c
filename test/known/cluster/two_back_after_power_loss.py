"""All five nodes go down at once, and two of the stack's three come back. --control: a third node comes back too,
which holds nothing of the stack.
"""

import signal
import time

from lib import CONTROL, Cluster, app, say, sh, verdict

signal.alarm(170)
c = Cluster(n=5)
c.deploy(
    "a",
    app(Procfile="web: node s.js", s_js="require('http').createServer((q, r) => r.end('ok')).listen(process.env.PORT)"),
)
assert c.until("a", "/").st == 200
reps = [int(x[1:]) for x in c.status("a")["replicas"]]
c.sleep("a")
time.sleep(6)
for i in range(5):
    c.p[i].kill()
for i in range(5):
    c.p[i].wait()
back = reps[:2] + ([i for i in range(5) if i not in reps][:1] if CONTROL else [])
time.sleep(1)
for i in back:
    c.start(i)
r = c.until("a", "/", limit=60, via=back[0], timeout=10)
say(sh(f"tail -n 1 {c.dir}/n{back[0]}.log"))
verdict(r.st != 200, f"with {back} of replicas {reps} back, expected an answer, got {r} after {r.total:.0f} s")
