"""One customer's open `tidewell run` holds up the operator's `drain` for as long as it lasts; streams and tunnels
are cut after 10 s. The control holds a psql session open instead.
"""

import time

from common import limited, plain, start_as
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=4)
c.deploy("a", plain())
token = limited(c, "ci", "a")
home = c.home("a")
other = (home + 1) % 4
p = start_as(c, token, *(["psql", "a"] if CONTROL else ["run", "a", "--", "sh"]), via=other)
time.sleep(2)
if p.poll() is not None:
    unsure(p.stdout.read())
began = time.time()
r = c.tw("drain", f"n{home}", via=other, timeout=100)
took = time.time() - began
held = f"n{home}" in c.status("a", via=other)["replicas"]
p.kill()
verdict(
    r.returncode == 124 and held,
    f"expected the drain to end, or to say why not; after {took:.0f} s it "
    + ("still waited" if r.returncode == 124 else f"exited with {r.returncode}")
    + f', and the node {"still holds" if held else "no longer holds"} the app',
)
