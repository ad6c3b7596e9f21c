"""Hundreds of downloads share a full link with a plain queue of 20 ms, in a network namespace of the script's own.
The kernel gives some of them up, and does the same to the app with no node in front. The node itself must cut none.
--control: the queue is long enough to refuse no packet.
"""

import atexit
import ctypes
import os
import selectors
import socket
import subprocess
import time

from lib import CONTROL, PORT0, Cluster, app, sh, unsure, verdict

CLONE_NEWNET = 0x40000000
DOWNLOADS, SECONDS, BYTES_A_SECOND = 400, 40, 2_500_000
SERVER = """
const piece = Buffer.alloc(1 << 16);
require('http').createServer((request, response) => {
  if (request.url !== '/endless') return response.end();
  const fill = () => { while (response.write(piece)); };
  response.on('drain', fill); fill();
}).listen(process.env.PORT);
"""


def timeouts():
    return int(sh("nstat -asz TcpExtTCPAbortOnTimeout").split()[-2])


def crowd(port):
    """Returns how many downloads were cut, and how many connections the kernel gave up."""
    given_up = timeouts()
    downloads, heads = selectors.DefaultSelector(), {}
    for _ in range(DOWNLOADS):
        client = socket.create_connection(("127.0.0.1", port))
        downloads.register(client, selectors.EVENT_READ, "%s:%d" % client.getsockname())

    sh("tc qdisc add dev lo root handle 1: htb")
    sh(f"tc class add dev lo parent 1: classid 1:1 htb rate {BYTES_A_SECOND}bps")
    sh(f"tc qdisc add dev lo parent 1:1 bfifo limit {1 << 30 if CONTROL else BYTES_A_SECOND // 50}")
    sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1")
    for download in downloads.get_map().values():
        download.fileobj.sendall(b"GET /endless HTTP/1.1\r\nHost: a.localhost\r\n\r\n")
    end = time.time() + SECONDS
    while time.time() < end:
        for download, _ in downloads.select(1):
            try:
                data = download.fileobj.recv(1 << 20)
            except ConnectionError:
                data = b""
            heads.setdefault(download.data, data[:12])
            if not data:
                downloads.unregister(download.fileobj)

    begun = {client for client, head in heads.items() if head == b"HTTP/1.1 200"}
    if len(begun) < DOWNLOADS / 2:
        unsure(f"only {len(begun)} downloads began")
    # A client is not told when the kernel gives its connection up, so look at the node's ends.
    cut = begun - set(sh(f"ss -Htn state established sport = {port}").split())
    given_up = timeouts() - given_up
    sh("tc qdisc del dev lo root")
    for download in downloads.get_map().values():
        download.fileobj.close()
    return len(cut), given_up


if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
    unsure(os.strerror(ctypes.get_errno()))
sh("ip link set lo up mtu 1500")
twin_port = PORT0 + 99
atexit.register(subprocess.Popen(["node", "-e", SERVER], env={**os.environ, "PORT": str(twin_port)}).kill)
c = Cluster(n=1)
c.deploy("a", app(Procfile="web: node s.js", s_js=SERVER), "--idle", "1h", "--memory", "2G")
assert c.until("a", "/").st == 200
cut, given_up = crowd(PORT0)
twins, _ = crowd(twin_port)
verdict(
    cut > min(given_up, 2 * twins),
    f"{cut} downloads were cut, the kernel gave up {given_up}, and the app alone lost {twins}",
)
