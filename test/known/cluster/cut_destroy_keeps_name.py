"""A node is killed as soon as `destroy` has deleted an app's replica, and the verb is repeated as its error advises.
--control: it is repeated with --lost.
"""

import glob
import threading
import time

from lib import CONTROL, Cluster, app, say, verdict

TRIES = 10  # the kill may come after the name is free

c = Cluster(n=1)
folder = app(Procfile="web: /usr/bin/python3 -m http.server $PORT")
c.deploy("other", folder)
for name in (f"a{n}" for n in range(TRIES)):
    c.deploy(name, folder)
    destroying = threading.Thread(target=c.tw, args=("destroy", name, "--yes"))
    destroying.start()
    while destroying.is_alive() and not glob.glob(f"{c.nodes[0]['dir']}/groups/app-{name}.*@destroyed*"):
        time.sleep(0)
    c.kill(0)
    destroying.join()
    c.start(0)
    assert c.until("other", "/").st == 200
    if c.get(name, "/").st == 404:
        continue
    again = c.tw("destroy", name, "--yes", *(["--lost"] if CONTROL else []))
    say(name, again.stderr.strip())
    if again.returncode != 0 or c.get(name, "/").st != 404:
        verdict(True, f"expected a second destroy to free the name, got {again.stderr.strip()!r}")
    c.deploy(name, folder)
verdict(False, f"each of {TRIES} names was freed")
