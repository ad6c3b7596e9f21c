"""An app with --disk 128M rewrites its 60 MB file while a backup of it goes to a slow client (1 MB/s). Each node
has a 700 MB disk. Control: the backup's client is not slowed.
"""

import socket
import threading
import time

from common import MB, cli, deploy, small_disks, watch_free
from lib import CONTROL, Cluster, PORT0, SCRATCH, say, verdict

c = Cluster(pre=small_disks([700] * 3))
run = deploy(c, "a", "--disk", "128M")
REWRITE = b"""
with open('/data/f', 'r+b') as f:
    for i in range(60): f.write(os.urandom(1 << 20))
    f.flush(); os.fsync(f.fileno())"""
run("open('/data/f', 'w').close()")
run(REWRITE.decode())
home = c.home("a")
boot = run("out = BOOT")
passed = [0]


def slow_link(server):
    def pipe(a, b, slow):
        try:
            while data := a.recv(65536):
                b.sendall(data)
                if slow:
                    passed[0] += len(data)
                    CONTROL or time.sleep(len(data) / MB)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    while True:
        a, b = server.accept()[0], socket.create_connection(("127.0.0.1", PORT0 + 10 + home))
        for args in ((a, b, False), (b, a, True)):
            threading.Thread(target=pipe, args=args, daemon=True).start()


threading.Thread(target=slow_link, args=(socket.create_server(("127.0.0.1", PORT0 + 51)),), daemon=True).start()
c.nodes.append(dict(c.nodes[0], api=f"127.0.0.1:{PORT0 + 51}"))
backup = cli(c, "backup", "a", f"{SCRATCH}/backup", via=3)
c.nodes.pop()
while passed[0] < MB and backup.poll() is None:
    time.sleep(0.1)
if CONTROL:
    backup.wait()
least, answers = watch_free(c), []
for i in range(14):
    answers.append(c.get("a", "/", body=REWRITE).st)
    if answers[-1] != 200:
        break
say("answers", answers, "least room", least, "home", home, "backup", backup.poll())
verdict(
    min(least) < 20,
    f'expected an app that holds 60 MB to leave room on a 700 MB disk; the least room was {least} MB, the last rewrite got {answers[-1]}, and the app {"kept" if run("out = BOOT") == boot else "lost"} its memory',
)
