"""A token for one app can raise its own limits to any size. The control asks for the defaults."""

import json

from common import limited, plain, tw_as
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3)
token = limited(c, "ci", "mine")
r = tw_as(
    c,
    token,
    "deploy",
    "mine",
    plain(),
    *(
        ["--memory", "2G", "--disk", "10G"]
        if CONTROL
        else ["--memory", "900G", "--disk", "50T", "--processes", "4000000"]
    ),
)
if r.returncode and CONTROL:
    unsure(r.stderr)
limits = json.loads(c.tw("releases", "mine", "--json").stdout)[-1]["limits"] if r.returncode == 0 else {}
verdict(
    limits.get("memory_bytes", 0) >= 900 << 30 or limits.get("disk_bytes", 0) >= 50 << 40,
    f"expected a ceiling; the deploy exited with {r.returncode}, and the limits are {limits}",
)
