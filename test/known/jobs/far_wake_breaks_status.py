"""A wake-at of Python's datetime.max ("never") is rounded up into the year 10000, and `status` fails for as long as
the app sleeps. Control: the year 9000.
"""

import time

from common import ok, py_app
from lib import CONTROL, Cluster, verdict

c = Cluster()
when = "9000-12-31T23:59:59.999999+00:00" if CONTROL else "9999-12-31T23:59:59.999999+00:00"
c.deploy(
    "a",
    py_app(
        f'def handle(path): os.makedirs("/tmp/tidewell", exist_ok=True); open("/tmp/tidewell/wake-at", "w").write("{when}")'
    ),
)
ok(c.get("a", "/"))
c.sleep("a")
time.sleep(1)
results = {
    " ".join(verb): c.tw(*verb) for verb in (["status", "a"], ["status", "a", "--json"], ["ls"], ["ls", "--json"])
}
failed = {verb: r.stderr.strip() for verb, r in results.items() if r.returncode}
verdict(bool(failed), f"expected status and ls to work; failed: {failed}")
