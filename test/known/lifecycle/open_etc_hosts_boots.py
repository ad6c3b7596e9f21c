"""An app that has /etc/hosts open when it sleeps, as any lookup of a name has for a moment, boots at the wake with
no SIGTERM, although nothing was replaced. --control has a file of the node's open, /etc/os-release.
"""

from common import app_log, lost, nap, ok, py_app
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3)
c.deploy("a", py_app(f"held = open('/etc/{'os-release' if CONTROL else 'hosts'}')\n"))
mark = ok(c.get("a", "/mark"))
nap(c, "a")
gone = lost(c, "a", mark)
for line in app_log(c, "a", "unusable"):
    say(line)
verdict(gone, f"expected a sleep to keep memory and cache; lost: {gone}")
