"""A release that the log cannot hold is refused only as it is recorded, by ending the epoch: the running app and
its cache are lost. The release has 140,000 empty arguments and no_start. The control is refused for a bad idle
time.
"""

import json
import time

from common import api, plain
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
c.deploy("a", plain())
assert c.tw("redis", "a", "SET", "k", "marker").returncode == 0
before = c.get("a", "/").b
digest = json.loads(c.tw("releases", "a", "--json").stdout)[-1]["bundle"]
change = {
    "code": {"bundle": digest, "web": ["node", "s.js"] + [""] * 140000},
    "no_start": True,
    **({"idle_ns": -1} if CONTROL else {}),
}
r = api(c, c.token, "POST", "/v1/apps/a/releases", json.dumps(change))
time.sleep(1)
if c.status("a")["version"] != 1:
    verdict(False, "the release was recorded")
same, key = c.until("a", "/", limit=20).b == before, c.tw("redis", "a", "GET", "k").stdout.strip()
verdict(
    not same or key != "marker",
    f'expected a refusal that changes nothing; the app {"ran on" if same else "was booted again"}, and its key reads {key!r}',
)
