"""The home is drained during a build of 18 s, though a deploy is to get 30. --control: the release command takes that time."""

import threading
import time

from lib import CONTROL, Cluster, app, verdict

WEB = "web: python3 -m http.server $PORT\n"
SLOW = "echo begun; sleep 18"
c = Cluster(n=4)
c.deploy("a", app(Procfile=WEB), "--node", "n1")
drain = threading.Timer(3, lambda: c.tw("drain", "n1"))
drain.start()
began = time.time()
if CONTROL:
    deployed = c.tw("deploy", "a", app(Procfile=f"{WEB}release: {SLOW}\n"))
else:
    deployed = c.tw("deploy", "a", app(Procfile=WEB), "--build", SLOW)
took = time.time() - began
drain.join()
assert "begun" in deployed.stdout + deployed.stderr and took < 30, "the machine was too slow"
verdict(deployed.returncode != 0, f"expected the deploy to succeed; got {deployed.stderr.strip()!r}")
