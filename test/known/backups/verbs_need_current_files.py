"""Every copy of the current release's files is lost. --control: they are not."""

import shutil

from lib import CONTROL, Cluster, app, verdict

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT"))
c.kill(0)
if not CONTROL:
    shutil.rmtree(c.nodes[0]["dir"] + "/releases")
c.start(0)
c.until("a", "/", limit=15)
assert c.status("a")["version"] == 1
result = c.tw("psql", "a", "-c", "SELECT 1", timeout=90)
verdict(result.returncode != 0, f"expected psql to reach the database; got {result.stderr[-200:]!r}")
