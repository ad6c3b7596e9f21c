"""An image's WORKDIR is below /data or /tmp, and a command is run in it. --control: below /srv."""

from common import make_image
from lib import CONTROL, Cluster, app, unsure, verdict

c, failed = Cluster(n=1), []
for name in ["srv"] if CONTROL else ["data", "tmp"]:
    workdir = f"/{name}/work"
    c.deploy(name, app(), "--image", make_image({}, workdir), "--no-start")
    ran = c.tw("run", name, "--", "/bin/sh", "-c", "pwd")
    if f"enter {workdir}" in ran.stderr:
        failed.append(workdir)
    elif ran.stdout.strip() != workdir:
        unsure(ran.stdout + ran.stderr)
verdict(bool(failed), f"expected a command to start in each WORKDIR; it did not in {failed}")
