"""The app has a SOCK_SEQPACKET socket with an unread message, whose peer closed without reading its own. The save
fails on it, once, and a planned restart has only that one try. --control has the peer read before it closes.
"""

from common import all_up, lost, node_log, ok, py_app
from lib import CONTROL, Cluster, say, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
own, peer = socket.socketpair(type=socket.SOCK_SEQPACKET); own.send(b'job'); peer.send(b'goodbye')
if %r: peer.recv(10)
peer.close()
"""
        % CONTROL
    ),
)
mark = ok(c.get("a", "/mark"))
home = c.home("a")
c.p[home].terminate()
c.p[home].wait(100)
for line in node_log(c, home, "not handed over"):
    say(line)
c.start(home)
all_up(c)
gone = lost(c, "a", mark)
verdict(gone, f"expected an orderly restart to keep memory and cache; lost: {gone}")
