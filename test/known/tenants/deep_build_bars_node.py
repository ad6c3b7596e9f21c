"""A build that nests more folders than the node may open files cannot be removed, and the node then refuses to
start, for good. The nodes may open 4,096 files here, to keep it quick; the packaged unit's 1,048,576 takes that
many folders, which --disk does not stop, since the measuring gives up at paths of 4,096 bytes. The build nests
5,000 and fails. The control nests 50.
"""

import re
import time

from common import limited, node_log, plain, small_disks, tw_as
from lib import CONTROL, Cluster, say, unsure, verdict

disks = small_disks("600m")


def pre(c):
    disks(c)
    for d in c.nodes:
        d["argv"] = ["prlimit", "--nofile=4096"] + d["argv"]


c = Cluster(n=3, pre=pre, keep=True)
c.deploy("neighbour", plain())
token = limited(c, "ci", "careless")
folder = plain(
    nest_js=f"for (let i = 0; i < {50 if CONTROL else 5000}; i++) {{ require('fs').mkdirSync('out'); process.chdir('out'); }} process.exit(1);"
)
for node in ("n0", "n1"):
    r = tw_as(c, token, "deploy", "careless", folder, "--build", "node nest.js", "--node", node)
    say(r.stderr.strip()[-200:])
    if "status 1" not in r.stderr and "limit" not in r.stderr:
        unsure("the build did not run")
for i in range(3):  # an orderly restart, one node at a time
    c.p[i].terminate()
    c.p[i].wait(90)
    c.start(i)
    time.sleep(4)
dead = [i for i in range(3) if not c.up(i)]
why = re.sub(r"(out/)+", "out/.../", node_log(c, dead[0]).strip().splitlines()[-1]).replace(c.dir, "") if dead else ""
r = c.until("neighbour", "/", limit=10, timeout=10)
verdict(
    bool(dead),
    f"expected every node to start again; {len(dead)} of 3 did not ({why[:200]}), and the neighbour answers {r.st}",
)
