"""A job runner with a pool, a thread, a filter and a control pipe. Each line of input is one job."""

import hashlib
import multiprocessing
import os
import queue
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

random.seed(1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
pool = multiprocessing.get_context("fork").Pool(2)
spool = tempfile.TemporaryFile()
os.mkfifo("/tmp/control")
control = os.open("/tmp/control", os.O_RDONLY | os.O_NONBLOCK)
upper = subprocess.Popen(["sed", "-u", "s/job/JOB/"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
near, far = socket.socketpair()
sent: queue.Queue[int] = queue.Queue()
signal.alarm(100_000)


def feed() -> None:
    while True:
        sent.put(sum(os.write(near.fileno(), random.randbytes(2048)) for _ in range(512)))


threading.Thread(target=feed, daemon=True).start()
assert upper.stdin and upper.stdout
upper.stdin.write(b"first\n")
upper.stdout.readline()
print("ready")
last = time.monotonic()
for number, _ in enumerate(sys.stdin):
    upper.stdin.write(b"job %d\n" % number)
    spool.write(b"%d," % number)
    spool.flush()
    os.kill(os.getpid(), signal.SIGUSR1)
    last, before = time.monotonic(), last
    print(
        pool.map(abs, range(-number, 2)),
        upper.stdout.readline(),
        hashlib.sha256(far.recv(1 << 20, socket.MSG_WAITALL)).hexdigest(),
        sent.get(),
        os.pread(spool.fileno(), 99, 0),
        select.select([control], [], [], 0)[0],
        signal.sigpending(),
        round(signal.getitimer(signal.ITIMER_REAL)[0], -4),
        last > before,
        (os.getpid(), upper.pid, upper.poll()),
    )
