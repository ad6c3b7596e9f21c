"""A node is made ready for a reboot, and the others have an earlier Redis. --control: they have the same."""

import os

from lib import CONTROL, SCRATCH, Cluster, app, unsure, verdict

# To an earlier Redis, every saved file has a version that is too high.
EARLIER = """#!/bin/sh
[ ! -f dump.rdb ] || printf REDIS9999 1<>dump.rdb
exec /usr/bin/redis-server "$@"
"""


def give_the_others_an_earlier_redis(cluster):
    os.mkdir(f"{SCRATCH}/earlier", 0o755)
    with open(f"{SCRATCH}/earlier/redis-server", "w") as program:
        program.write(EARLIER)
    os.chmod(program.name, 0o755)
    for node in cluster.nodes[1:]:
        node["argv"] += ["--redis-server", program.name]


c = Cluster(pre=None if CONTROL else give_the_others_an_earlier_redis)
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT"), "--node", "n0")
if c.tw("redis", "a", "set", "k", "v").returncode or c.home("a") != 0:
    unsure("the key was not set on n0")
prepared = c.tw("prepare-reboot", "n0")
c.p[0].terminate()
c.p[0].wait()
got = c.tw("redis", "a", "get", "k", via=1)
if got.returncode:
    unsure(got.stderr)
verdict(prepared.returncode == 0 and got.stdout.strip() != "v", f"expected the key or a refusal; got {got.stdout!r}")
