"""An HTTP/2 client with a large socket buffer reads a download at 8 KB/s, and gives back to its window what it has read.
It must get to the end, which takes over two minutes.
--control: it reads fast.
"""

import socket
import struct
import time

from lib import CONTROL, Cluster, app, verdict

SIZE, WINDOW, RATE = 1_200_000, 4 << 20, 200_000 if CONTROL else 8000
DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
SERVER = f"require('http').createServer((q, r) => r.end(Buffer.alloc({SIZE}))).listen(process.env.PORT)"


def send(kind, flags, stream, payload):
    conn.sendall(len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload)


c = Cluster(n=1)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER))
assert c.until("a", "/").st == 200
host, port = c.nodes[0]["http"].split(":")
conn = socket.socket()
conn.settimeout(30)
conn.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 << 20)
conn.connect((host, int(port)))
conn.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
send(SETTINGS, 0, 0, struct.pack(">HI", 4, WINDOW))
send(WINDOW_UPDATE, 0, 0, struct.pack(">I", WINDOW))
send(HEADERS, 5, 1, b"\x82\x86\x84\x01\x0ba.localhost")  # GET http://a.localhost/
frames, got, end = conn.makefile("rb"), 0, "an end"
try:
    while got < SIZE and (head := frames.read(9)):
        payload = frames.read(int.from_bytes(head[:3], "big"))
        if head[3] == SETTINGS and not head[4]:
            send(SETTINGS, 1, 0, b"")
        elif head[3] == DATA and payload:
            got += len(payload)
            time.sleep(len(payload) / RATE)
            send(WINDOW_UPDATE, 0, 0, struct.pack(">I", len(payload)))
except OSError as error:
    end = repr(error)
verdict(got < SIZE, f"expected {SIZE} bytes; got {got} and {end}")
