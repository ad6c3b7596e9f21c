"""The first request of an app that takes 8 s to boot. --control: it boots at once."""

from lib import CONTROL, Cluster, app, verdict

c = Cluster(n=1)
start = f"web: sleep {0 if CONTROL else 8}; exec python3 -m http.server $PORT"
c.deploy("a", app(Procfile=start))
assert c.until("a", "/").st == 200
c.deploy("a", app(Procfile=start, page_txt="new"), "--no-start")
answer = c.get("a", "/", timeout=60)
verdict(answer.st != 200, f"expected an answer; got {answer}")
