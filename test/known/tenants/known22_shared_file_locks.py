"""Two apps with the same release files contend for a lock on a file in /app. In the control the files differ by a
byte.
"""

from common import plain
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
folder = plain()
open(f"{folder}/Procfile", "w").write("web: flock -n s.js node s.js")
c.deploy("first", folder, "--node", "n0")
if CONTROL:
    open(f"{folder}/s.js", "a").write("\n")
r = c.tw("deploy", "second", folder, "--node", "n0")
verdict(
    r.returncode != 0,
    f"expected the second app to get the lock on its own file; its deploy said: {(r.stderr + r.stdout).strip().splitlines()[-1][:150]}",
)
