"""Counts the ticks of two fixed-rate timers, which make up for any that they miss."""

import ctypes
import json
import os
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

PERIOD_NANOS = 20_000_000
ticks = {"loop": 0, "timerfd": 0}


def count_in_a_loop() -> None:
    due = time.monotonic()
    while True:
        due += PERIOD_NANOS / 1e9
        time.sleep(max(0, due - time.monotonic()))
        ticks["loop"] += 1


def count_with_timerfd() -> None:
    libc = ctypes.CDLL(None)
    fd = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
    libc.timerfd_settime(fd, 0, struct.pack("4q", 0, PERIOD_NANOS, 0, PERIOD_NANOS), None)
    while True:
        ticks["timerfd"] += struct.unpack("Q", os.read(fd, 8))[0]


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(ticks).encode())


for counter in (count_in_a_loop, count_with_timerfd):
    threading.Thread(target=counter).start()
HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
