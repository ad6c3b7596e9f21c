"""A master that kills a worker which has been silent for 30 s by the monotonic clock."""

import mmap
import os
import struct
import time
from wsgiref.simple_server import make_server

checked_in = mmap.mmap(-1, 8)


def check_in() -> None:
    checked_in[:] = struct.pack("d", time.monotonic())


check_in()
if (worker := os.fork()) == 0:
    from server import app

    server = make_server("", int(os.environ["PORT"]), app)
    server.service_actions = check_in
    server.serve_forever(poll_interval=5)
while time.monotonic() - struct.unpack("d", checked_in)[0] < 30:
    time.sleep(1)
os.kill(worker, 9)
