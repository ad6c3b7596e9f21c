"""An app maps a large file of a shared folder, and is woken after its node has restarted. --control leaves the restart out."""

import re

from common import booted, ok, py_app
from lib import CONTROL, Cluster, app, unsure, verdict

SIZE_MIB = 1900


def node_read_mib():
    return int(re.search(r"rchar: (\d+)", open(f"/proc/{c.p[0].pid}/io").read())[1]) >> 20


folder = app()
with open(f"{folder}/large", "w") as large:
    large.truncate(SIZE_MIB << 20)
c = Cluster(n=1, flags=["--share", folder])
c.deploy("a", py_app(f"kept = mmap.mmap(os.open('{folder}/large', os.O_RDONLY), 0, prot=mmap.PROT_READ)"))
boot = ok(c.get("a", "/boot"))
c.sleep("a")
before = node_read_mib()
if not CONTROL:
    c.p[0].terminate()
    c.p[0].wait()
    c.start(0)
    before = 0
if booted(c, "a", boot):
    unsure("the app booted")
read = node_read_mib() - before
verdict(read >= SIZE_MIB, f"expected a wake not to read all {SIZE_MIB} MiB of the file; the node read {read}")
