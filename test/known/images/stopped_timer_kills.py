"""An app stops its profiling timer by zeroing it_value, as setitimer(2) says. A wake starts the timer again, and
SIGPROF kills the app in its first request. --control leaves the sleep out.
"""

from common import kept_or_stopped, nap, ok, py_app, start
from lib import verdict

c, boot = start(
    py_app(
        """
signal.signal(signal.SIGPROF, lambda *a: None); signal.setitimer(signal.ITIMER_PROF, .05, .05)
signal.setitimer(signal.ITIMER_PROF, 0, .05); signal.signal(signal.SIGPROF, signal.SIG_DFL)
def work():
    began = time.process_time()
    while time.process_time() - began < .3: pass
    return BOOT
"""
    )
)
ok(c.get("a", "/work"))
nap(c, "a")
r = c.get("a", "/work")
if r.st == 200 and r.j != boot:
    kept_or_stopped(c, "a", boot)
verdict(r.st != 200, f'expected 200, got {r.st} {c.status("a").get("failure") or ""}')
