"""Three nodes share a machine. An app with a file open in /data is taken over while its home is paused.
It sleeps long after the fault, and must keep its memory. --control: there is no pause.
"""

import time

from lib import CONTROL, Cluster, app, verdict

SERVER = """
const boot = String(Math.random());
require('fs').openSync('/data/log', 'a');
require('http').createServer((request, response) => response.end(boot)).listen(process.env.PORT);
"""


def ask():
    answer = c.until("a", "/", via=entry, limit=60, timeout=20)
    assert answer.st == 200, answer
    return answer


c = Cluster(n=3)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER), "--idle", "1h")
entry = 0
ask()
home = c.home("a")
entry = (home + 1) % 3
if not CONTROL:
    paused = c.pause(home)
    ask()
    c.resume(paused)
time.sleep(15)
before = ask()
c.sleep("a")
after = ask()
note = c.status("a")["details"]["app"].get("note")
verdict(after.b != before.b, f"expected a wake from images; got {after.wake} ({note})")
