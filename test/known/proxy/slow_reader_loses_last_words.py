"""One side of an upgraded connection sends some megabytes, sees them acknowledged, and closes. The other reads 8 KB/s
and pings. The connection enters at a node that is not the home. --control: it enters at the home.
"""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, PORT0, Cluster, app, unsure, verdict

signal.signal(signal.SIGALRM, lambda *a: unsure("out of time"))
signal.alarm(240)

# Both the app and this script play both parts. Each returns a count of bytes.
PARTS = """
import contextlib, fcntl, termios, time
def is_acknowledged(conn):
    for _ in range(1000):
        if fcntl.ioctl(conn, termios.TIOCOUTQ, bytes(4)) == bytes(4): return True
        time.sleep(0.002)
def talk(conn):
    with conn:
        for sent in range(0, 30 << 20, 16384):
            conn.sendall(bytes(16384))
            if not is_acknowledged(conn): break
    return sent
def listen(conn):
    got, slow_until = 0, time.time() + 75
    with conn, contextlib.suppress(OSError):
        while piece := conn.recv(2048):
            got += len(piece)
            if time.time() < slow_until: time.sleep(0.25)
            with contextlib.suppress(OSError): conn.send(b'p')
    return got
def read_head(conn):
    head = b''
    while not head.endswith(b'\\r\\n\\r\\n') and (byte := conn.recv(1)): head += byte
    return head
"""
SERVER = """
import json, os, socket, threading
counts = {}
def serve(conn):
    name = read_head(conn).partition(b' /')[2].partition(b' ')[0].decode()
    if name not in ('talk', 'listen'):
        with conn: return conn.sendall(b'HTTP/1.0 200 OK\\r\\n\\r\\n' + json.dumps(counts).encode())
    conn.sendall(b'HTTP/1.1 101 Go\\r\\nUpgrade: x\\r\\nConnection: Upgrade\\r\\n\\r\\n')
    counts[name] = globals()[name](conn)
listener = socket.create_server(('', int(os.environ['PORT'])))
while True: threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
parts = {}
exec(PARTS, parts)


def play(ours, theirs):
    conn = socket.create_connection(("127.0.0.1", PORT0 + entry))
    conn.sendall(f"GET /{theirs} HTTP/1.1\r\nHost: a.localhost\r\nUpgrade: x\r\nConnection: Upgrade\r\n\r\n".encode())
    assert b" 101 " in parts["read_head"](conn)
    return parts[ours](conn)


c = Cluster(n=3)
c.deploy("a", app(Procfile="web: /usr/bin/python3 s.py", s_py=PARTS + SERVER), "--idle", "1h")
assert c.until("a", "/").st == 200
entry = (c.home("a") + (0 if CONTROL else 1)) % 3
with ThreadPoolExecutor() as pool:
    sent, got = pool.map(play, ("talk", "listen"), ("listen", "talk"))
while len(app_counts := c.until("a", "/").j) < 2:
    time.sleep(1)
verdict(
    app_counts["listen"] < sent or got < app_counts["talk"],
    f"expected all acknowledged bytes; the app got {app_counts['listen']} of {sent}, and the client {got} of {app_counts['talk']}",
)
