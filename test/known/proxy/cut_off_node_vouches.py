"""The node where an app last slept is cut off from its peers, but not from clients. The app wakes elsewhere and
fails its health checks there. The cut-off node goes on answering them `200 ok`. The control cuts nothing.
"""

import atexit
import time

from common import NET, limit, ready
from lib import CONTROL, Cluster, PORT0, app, say, sh, unsure, verdict

limit(170)
ns = f"proxy{PORT0}-"
bridge = f"proxy{PORT0}"
atexit.register(
    lambda: sh(
        f"ip link del {bridge}; " + "".join(f"ip link del {ns}{i}; ip netns del {ns}{i}; " for i in range(3)), False
    )
)
sh(f"ip link add {bridge} type bridge && ip addr add {NET}.254/24 dev {bridge} && ip link set {bridge} up")
for i in range(3):
    sh(
        f"ip netns add {ns}{i} && ip link add {ns}{i} type veth peer name eth0 netns {ns}{i} && ip link set {ns}{i} master {bridge} up"
        f" && ip -n {ns}{i} addr add {NET}.{i + 1}/24 dev eth0 && ip -n {ns}{i} link set eth0 up && ip -n {ns}{i} link set lo up"
    )
c = Cluster(n=3, ns=ns, subnet=NET)
c.deploy(
    "a",
    app(
        Procfile="web: node s.js",
        s_js="""
let ill = false;
require('http').createServer((q, r) => { ill ||= q.url == '/fall-ill'; r.statusCode = q.url == '/healthz' && ill ? 500 : 200; r.end('app') }).listen(process.env.PORT)""",
    ),
    "--health-path",
    "/healthz",
)
ready(c, "a")
c.sleep("a")
time.sleep(4)
old = c.home("a")
others = [i for i in range(3) if i != old]


def cut(verb):
    for i in others if not CONTROL else []:
        sh(
            f"ip -n {ns}{old} route {verb} blackhole {NET}.{i + 1}; ip -n {ns}{i} route {verb} blackhole {NET}.{old + 1}"
        )


cut("add")
if c.until("a", "/fall-ill", limit=30, via=others[0]).st != 200:
    unsure("the app did not wake elsewhere")
results = []
for _ in range(6):
    if c.get("a", "/healthz", via=others[0], timeout=10).st != 500:
        unsure("the app does not fail its check")
    results.append(c.get("a", "/healthz", via=old, timeout=12).st)
    time.sleep(4)
say("an ordinary request through that node gets", c.get("a", "/", via=old, timeout=12).st)
cut("del")
after = []
for _ in range(8):
    time.sleep(2)
    after.append(c.get("a", "/healthz", via=old, timeout=12).st)
say("every 2 s after the cut is mended:", after)
verdict(200 in results, f"expected the app's 500 or a 503 from its former home, got {results} over 24 s")
