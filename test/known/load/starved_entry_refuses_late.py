"""Requests for an app that never listens enter through a node that is short of processor time. --control: it is not."""

from common import CORES, pin, starve, steadily
from lib import CONTROL, Cluster, app, verdict

c = Cluster(pre=lambda c: pin(c, [0], CORES[-1:]))
c.deploy("deaf", app(Procfile="web: sleep 1000"), "--no-start", "--node", "n1")
if not CONTROL:
    starve(c, 0, CORES[-1], 15)
answers = steadily(15, 0.1, lambda: c.get("deaf", "/", via=0, timeout=60))
late = [a for a in answers if a.st != 503 or a.t > 5]
verdict(bool(late), f"expected a 503 within 5 s for each of {len(answers)} requests; {len(late)} got none: {late[:1]}")
