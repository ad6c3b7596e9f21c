"""An add and a remove of one domain at the same time can leave it served by the app, but not in its list, so
`domains remove` refuses to free it. The control makes the same two calls one after the other.
"""

import random
import threading
import time

from common import api, plain
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
c.deploy("a", plain())
c.deploy("b", plain())
end = time.time() + 60
stuck = None
tries = 0
while not stuck and tries < 300 and time.time() < end:
    tries += 1
    host = f"d{tries}.example.com"
    path = f"/v1/apps/a/domains/{host}"
    assert api(c, c.token, "PUT", path).st == 200
    calls = [
        threading.Thread(target=api, args=(c, c.token, method, path), kwargs=dict(via=via))
        for via, method in enumerate(("DELETE", "PUT"))
    ]
    for t in calls:
        t.start()
        t.join() if CONTROL else time.sleep(random.random() * 0.004)
    for t in calls:
        t.join()
    removal = api(c, c.token, "DELETE", path)
    taking = api(c, c.token, "PUT", f"/v1/apps/b/domains/{host}")
    if taking.st == 409:
        stuck = (removal.j["error"][:45], taking.j["error"], c.get("a", "/", headers={"Host": host}).st)
    api(c, c.token, "DELETE", f"/v1/apps/b/domains/{host}")
verdict(
    bool(stuck),
    f"expected a last remove to free the domain; after {tries} tries, (remove, add to another app, a request): {stuck}",
)
