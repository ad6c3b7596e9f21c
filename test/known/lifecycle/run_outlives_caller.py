"""A one-off command hands its standard output to a process of the app, as the clients of preloaders and of ssh's or
tmux's servers do. `tidewell run` then never ends, and after Ctrl-C the stack still cannot sleep. --control has the
app close the descriptor.
"""

import time

from common import ok, py_app
from lib import CONTROL, Cluster, say, unsure, verdict

c = Cluster(n=3)
c.deploy(
    "a",
    py_app(
        """
def preloader():
    listener, kept = socket.socket(socket.AF_UNIX), []; listener.bind('\\0preloader'); listener.listen()
    while True:
        client = listener.accept()[0]; out = socket.recv_fds(client, 1, 1)[1][0]; os.write(out, b'done\\n')
        if %r: os.close(out)
        client.close()
threading.Thread(target=preloader).start()
"""
        % CONTROL,
        client_py="""import socket
s = socket.socket(socket.AF_UNIX); s.connect('\\0preloader'); socket.send_fds(s, [b'.'], [1]); s.recv(1)
""",
    ),
)
mark = ok(c.get("a", "/mark"))
r = c.tw("run", "a", "--", "/usr/bin/python3", "client.py", timeout=15)  # killed after that, as by Ctrl-C
say("run:", r.returncode, r.stdout.strip(), r.stderr.strip())
if r.returncode not in (0, 124):
    unsure("the command failed")
time.sleep(10)
r = c.tw("sleep", "a")
verdict(
    r.returncode,
    f"expected the stack to sleep 10 s after the command and its caller had gone; got status {r.returncode}: {r.stderr.strip()}",
)
