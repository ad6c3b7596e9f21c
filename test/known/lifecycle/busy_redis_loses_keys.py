"""Redis is in a Lua script that takes 15 s when `prepare-reboot` asks it to save and leave. It answers BUSY, and is
killed for that at once, although it has a minute. The verb reports success. --control lets the script end first.
"""

import time

from common import app_log, lost, ok, py_app
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
SCRIPT = "local t = redis.call('TIME')[1]; while redis.call('TIME')[1] - t < 15 do for i = 1, 1e5 do end end"
def clean_up(): threading.Thread(target=lambda: redis.Redis().eval(SCRIPT, 0), daemon=True).start()
"""
    ),
)
mark = ok(c.get("a", "/mark"))
home = c.home("a")
ok(c.get("a", "/clean_up"))
time.sleep(17 if CONTROL else 1)
r = c.tw("prepare-reboot", f"n{home}")
say("prepare-reboot:", r.returncode, (r.stdout + r.stderr).strip())
if r.returncode == 2:
    unsure(r.stderr)
gone = lost(c, "a", mark)
for line in app_log(c, "a", "was lost"):
    say(line)
verdict("cache" in gone, f"expected prepare-reboot to keep the keys; they are {'gone' if 'cache' in gone else 'there'}")
