"""A scheduled call is cut after 15 minutes, which no page mentions, and the stack then sleeps with the handler
unfinished. Takes 18 minutes. Control: the same request from a client.
"""

import threading
import time

from common import EVENT_JS, describe, events, logs, need, within
from lib import CONTROL, Cluster, app, verdict

c = Cluster()
due = time.gmtime(time.time() + 75)
folder = app(
    Procfile="web: node s.js",
    s_js=EVENT_JS
    + """
require('http').createServer(async (q, r) => { if (q.url == '/nightly') { event('began'); await pause(950_000); event('done') } r.end('ok') }).listen(process.env.PORT)""",
)
c.deploy("a", folder, "--idle", "10s", *([] if CONTROL else ["--cron", f"{due.tm_min} {due.tm_hour} * * * /nightly"]))
if CONTROL:
    threading.Thread(target=lambda: c.get("a", "/nightly", timeout=1100), daemon=True).start()
need(100, lambda: events(c, "a", "began"), "the call")
done = within(985, lambda: events(c, "a", "done"), step=5)
verdict(
    not done,
    f'expected the handler to finish its 950 s; finished: {bool(done)}, {describe(c, "a")}; log: {[l["text"] for l in logs(c, "a") if "scheduled call" in l["text"]]}',
)
