"""Clients send 50 requests a second to an app that answers none, by way of another node. --control: it answers."""

import os
import socket
import time

from common import deploy
from lib import CONTROL, Cluster, verdict

c = Cluster()
deploy(c, "a")
home = c.home("a")
host, port = c.nodes[(home + 1) % 3]["http"].split(":")
clients, descriptors = [], []
for _ in range(3):
    for _ in range(300):
        clients.append(socket.create_connection((host, int(port))))
        clients[-1].sendall(b"GET /%s HTTP/1.1\r\nHost: a.localhost\r\n\r\n" % (b"" if CONTROL else b"never"))
        time.sleep(0.02)
    descriptors.append(len(os.listdir(f"/proc/{c.p[home].pid}/fd")))
for client in clients:
    client.close()
verdict(descriptors[2] - descriptors[1] > 250, f"expected the home's descriptors to level off; they were {descriptors}")
