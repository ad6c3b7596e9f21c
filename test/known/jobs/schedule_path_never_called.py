"""`deploy` accepts a cron path with a bare %, and no call is ever made. Control: the % is escaped."""

from common import events, logs, py_app, within
from lib import CONTROL, Cluster, unsure, verdict

path = "/purge/50%25" if CONTROL else "/purge/50%"
c = Cluster()
r = c.tw("deploy", "a", py_app('def handle(path): print("EVENT", time.time(), path)'), "--cron", "* * * * * " + path)
if r.returncode:
    verdict(False, "refused: " + r.stderr) if "cron" in r.stderr and not CONTROL else unsure(r.stderr)
called = within(75, lambda: events(c, "a", "/purge"), step=2)
verdict(
    not called,
    f'expected a refusal or a call within 75 s; calls: {len(called)}; log: {[l["text"] for l in logs(c, "a") if "scheduled call" in l["text"]][:1]}',
)
