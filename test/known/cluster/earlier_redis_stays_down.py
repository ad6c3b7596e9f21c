"""A durable cache is taken over by a node whose Redis lacks a command in its file, and its former home comes back.
A Redis with HSET turned off stands in for an earlier version. --control leaves it on.
"""

import os
import shutil

from lib import CONTROL, Cluster, app, unsure, verdict

WITHOUT_HSET = "" if CONTROL else "--rename-command HSET ''"
earlier = app() + "/bin/redis-server"
os.mkdir(os.path.dirname(earlier))
with open(earlier, "w") as script:
    script.write(f'#!/bin/sh\nexec {shutil.which("redis-server")} "$@" {WITHOUT_HSET}\n')
os.chmod(earlier, 0o755)

c = Cluster(pre=lambda c: [node["argv"].extend(["--redis-server", earlier]) for node in c.nodes[1:]])
c.deploy("a", app(Procfile="web: /usr/bin/python3 -m http.server $PORT"), "--redis", "durable", "--node", "n0")
written = c.tw("redis", "a", "HSET", "key", "field", "value")
if written.returncode != 0 or c.home("a") != 0:
    unsure(f"no write on n0: {written.stderr}")
c.kill(0)
c.until("a", "/", limit=20)
if c.home("a") == 0:
    unsure("no takeover")
c.start(0)
answer = c.until("a", "/", limit=60, via=1)
failure = c.status("a", via=1).get("failure", "")
if answer.st != 200 and "move" not in failure:
    unsure(f"{answer}, for another reason: {failure}")
verdict(answer.st != 200, f"expected an answer within a minute of the former home's return, got {answer.st} {failure}")
