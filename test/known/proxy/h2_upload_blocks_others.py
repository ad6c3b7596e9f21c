"""One HTTP/2 upload that its app is slow to read uses up the whole connection's flow-control window. A POST of 5
bytes on the same connection, to another app, cannot send its body, and gets 400 after 30 s. In the control the app
reads the upload.
"""

import h2.events
import time

from common import dial, limit, ready
from lib import CONTROL, Cluster, app, say, unsure, verdict

limit(150)
c = Cluster(n=1)
folder = app(
    Procfile="web: node s.js",
    s_js="""
require('http').createServer((q, r) => setTimeout(() => q.resume().on('end', () => r.end('ok')), q.url == '/later' ? 60000 : 0)).listen(process.env.PORT)""",
)
for name in "ab":
    c.deploy(name, folder)
    ready(c, name)
s = dial(c, 0)
h = h2.connection.H2Connection()
h.initiate_connection()
status = {}


def pump(seconds):
    s.settimeout(20)
    s.sendall(h.data_to_send())
    s.settimeout(seconds)
    try:
        data = s.recv(65536)
    except TimeoutError:
        return False
    if not data:
        unsure("the connection was closed")
    for e in h.receive_data(data):
        if isinstance(e, h2.events.ResponseReceived):
            status[e.stream_id] = int(dict(e.headers)[b":status"])
    return True


def post(stream, name, path, size):
    h.send_headers(
        stream,
        [
            (":method", "POST"),
            (":scheme", "http"),
            (":authority", name + ".localhost"),
            (":path", path),
            ("content-length", str(size)),
        ],
    )


left = SIZE = 64 << 20
post(1, "a", "/now" if CONTROL else "/later", SIZE)
while left:
    if n := min(left, 16384, h.local_flow_control_window(1)):
        left -= n
        h.send_data(1, b"x" * n, end_stream=not left)
    elif not pump(3):
        break
say(f"the upload stands at {SIZE - left} bytes; the connection has a window of {h.outbound_flow_control_window}")
post(3, "b", "/", 5)
began = time.time()
sent = False
while 3 not in status and time.time() - began < 40:
    if not sent and h.local_flow_control_window(3) >= 5:
        h.send_data(3, b"hello", end_stream=True)
        sent = True
    pump(0.2)
took = time.time() - began
s.close()
verdict(
    status.get(3) != 200 or took > 10,
    f"expected 200 at once for a small POST to another app, got {status.get(3)} after {took:.1f} s",
)
