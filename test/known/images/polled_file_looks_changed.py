"""An app polls a file of its release with fs.watchFile, and sleeps. --control: it does not sleep."""

from lib import CONTROL, Cluster, app, unsure, verdict

SERVER = """
let changes = 0;
require("fs").watchFile("settings.json", { interval: 50 }, () => changes++);
require("http").createServer((_, r) => setTimeout(() => r.end(`${changes}`), 1000)).listen(process.env.PORT);
"""

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER, settings_json="{}"))
for _ in range(5):  # a wake can get the same number by chance
    if not CONTROL:
        c.sleep("a")
    answer = c.get("a", "/")
    if answer.st != 200 or not CONTROL and answer.wake != "image":
        unsure(repr(answer))
verdict(answer.j != 0, f"expected no change of a read-only file, got {answer.j}")
