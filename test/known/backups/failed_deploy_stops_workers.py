"""After a failed deploy of an app with a fixed PORT, the old version is not booted again. Its workers stay stopped
until a request happens to come. --control has no fixed PORT.
"""

from common import must, said, within
from lib import CONTROL, Cluster, app, say, unsure, verdict

c = Cluster()
good = app(
    Procfile="web: exec /usr/bin/python3 -m http.server $PORT --bind 127.0.0.1\nworker: /usr/bin/python3 w.py",
    w_py="""
import redis
r = redis.Redis()
while True: r.rpush('done', r.blpop('jobs')[1])""",
)
c.deploy("a", good, *([] if CONTROL else ["-e", "PORT=3000"]))
cache = lambda *a: must(c.tw("redis", "a", *a))
cache("RPUSH", "jobs", 1)
if not within(20, lambda: cache("LLEN", "done") == "1", 0.5):
    unsure("the worker does not work")
failed = c.tw("deploy", "a", app(Procfile="web: exit 3"))
say("deploy:", said(failed))
if failed.returncode == 0:
    unsure("the deploy did not fail")
cache("RPUSH", "jobs", 2)
done = within(30, lambda: cache("LLEN", "done") == "2", 1)
status = c.status("a")
verdict(
    not done,
    f'expected the old version to run again and take the job; after {"under " * done}30 s it is {"done" if done else "not taken"}, and status says {status["state"]}, {status["parts"]}, failure: {status.get("failure")}',
)
