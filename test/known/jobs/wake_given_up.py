"""The nodes cannot reach each other for 5.5 minutes, in which a wake falls due. All three give it up, and the app
is not woken after the network is back. Takes 8 minutes, and makes network namespaces in 10.215.X.0/24. Control: the
cut lasts 40 s.
"""

import atexit
import json
import time

from common import describe, events, need, ok, py_app, within
from lib import CONTROL, Cluster, PORT0, say, sh, unsure, verdict

x = PORT0 // 50 % 250
ns, net = f"jobs{x}n", f"10.215.{x}"


def clean():
    for i in range(3):
        sh(f"ip link del {ns}v{i}; ip netns del {ns}{i}", False)
    sh(f"ip link del {ns}b", False)


clean()
atexit.register(clean)
sh(f"ip link add {ns}b type bridge && ip addr add {net}.254/24 dev {ns}b && ip link set {ns}b up")
for i in range(3):
    sh(
        f"ip netns add {ns}{i} && ip link add {ns}v{i} type veth peer name eth0 netns {ns}{i} && ip link set {ns}v{i} master {ns}b up && "
        f"ip -n {ns}{i} addr add {net}.{i + 1}/24 dev eth0 && ip -n {ns}{i} link set eth0 up && ip -n {ns}{i} link set lo up"
    )
c = Cluster(ns=ns, subnet=net)
c.deploy(
    "a",
    py_app(
        """
import threading
def work(due):
    while time.time() < due: time.sleep(.2)
    print('EVENT', time.time(), 'done')
def handle(path):
    due = time.time() + 20; os.makedirs('/tmp/tidewell', exist_ok=True); open('/tmp/tidewell/wake-at', 'w').write(str(due))
    threading.Thread(target=work, args=[due]).start()
"""
    ),
)
ok(c.get("a", "/"))
due = time.time() + 20
c.sleep("a")
time.sleep(3)
if not c.status("a").get("next_wake"):
    unsure("no wake was asked for")


def isolate(on):
    for i in range(3):
        sh(f"ip link set {ns}v{i} type bridge_slave isolated {on}")


isolate("on")
time.sleep(40 if CONTROL else due + 315 - time.time())
isolate("off")
say("the network is back")
need(60, lambda: all(n["state"] == "up" for n in json.loads(c.tw("nodes", "--json").stdout)), "the return of all nodes")
done = within(60, lambda: events(c, "a", "done"), step=2)
state = describe(c, "a")
ok(c.until("a", "/", limit=20))  # the cluster does work
verdict(
    not done,
    f'expected the overdue wake within 60 s of the nodes\' return; it came: {bool(done)}, {state} (now {time.strftime("%H:%M:%S", time.gmtime())})',
)
