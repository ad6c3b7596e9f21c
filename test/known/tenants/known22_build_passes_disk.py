"""A build that ends within a second is never measured, so its result may be any size. With --disk 128M it leaves
400 MB; the control 4 MB.
"""

from common import free_mb, limited, plain, small_disks, tw_as
from lib import CONTROL, Cluster, unsure, verdict

c = Cluster(n=3, pre=small_disks("1200m"))
token = limited(c, "ci", "a")
before = free_mb(c, 0)
r = tw_as(
    c,
    token,
    "deploy",
    "a",
    plain(),
    "--node",
    "n0",
    "--disk",
    "128M",
    "--build",
    f"truncate -s {4 if CONTROL else 400}M big",
)
if r.returncode and CONTROL:
    unsure(r.stderr)
taken = before - free_mb(c, 0)
verdict(
    r.returncode == 0 and taken > 300,
    f"expected a build over 128 MiB to be refused; the deploy exited with {r.returncode} and took {taken} MiB of a node",
)
