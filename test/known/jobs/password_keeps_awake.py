"""An idle app with a worker has given its Redis a password. --control: it has not."""

import time

from lib import CONTROL, Cluster, app, verdict

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT\nworker: sleep 1000"), "--idle", "3s")
if not CONTROL:
    assert c.tw("redis", "a", "CONFIG", "SET", "requirepass", "secret").stdout.strip() == "OK"
end = time.time() + 90
while (status := c.status("a"))["state"] != "asleep" and time.time() < end:
    time.sleep(1)
verdict(status["state"] != "asleep", f"expected it to sleep within 90 s; awake because: {status.get('awake_because')}")
