"""The only node is stopped across a due time, and is back at once. --control: it is back before that time."""

import time

from lib import CONTROL, Cluster, app, verdict

c = Cluster(n=1)
due = (int(time.time() + 30) // 60 + 1) * 60
cron = time.strftime("%M %H * * * /nightly", time.gmtime(due))
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT"), "--cron", cron)
time.sleep(due - time.time() - 15)
c.p[0].terminate()
c.p[0].wait()
assert time.time() < due, "the stop took too long"
if not CONTROL:
    time.sleep(due + 2 - time.time())
c.start(0)
time.sleep(due + 20 - time.time())
assert c.until("a", "/").st == 200
calls = c.tw("logs", "a").stdout.count("GET /nightly")
verdict(calls == 0, f"expected one call; the log has {calls} lines of it")
