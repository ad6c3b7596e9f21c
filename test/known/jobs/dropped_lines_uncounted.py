"""Output over the log's rate is "dropped and counted", but the count is lost if the stack sleeps before its next
line. Control: no sleep.
"""

import re
import time

from common import logs, ok, py_app
from lib import CONTROL, Cluster, verdict

c = Cluster()
total = 8000
c.deploy(
    "a",
    py_app(
        f"""
def handle(path):
    if path == '/burst': os.write(1, ''.join(f'line {{i}} {{"x" * 1000}}\\n' for i in range({total})).encode())
    else: print('later')
"""
    ),
)
ok(c.get("a", "/burst"))
time.sleep(1)
if not CONTROL:
    c.sleep("a")
time.sleep(2)
ok(c.get("a", "/"))
time.sleep(1)
lines = [l["text"] for l in logs(c, "a", 20000)]
kept = sum(l.startswith("line ") for l in lines)
counted = sum(int(m[1]) for l in lines if (m := re.match(r"(\d+) lines were dropped", l)))
verdict(
    kept + counted < total,
    f"expected each of {total} lines to be kept or counted as dropped; {kept} kept, {counted} counted",
)
