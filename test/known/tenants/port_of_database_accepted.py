"""`env set PORT=5432` (or 6379) is reported as a release that answers: the probe reaches PostgreSQL. The app is
down from then on. The control sets PORT=3000.
"""

import time

from common import plain
from lib import CONTROL, Cluster, verdict

c = Cluster(n=3)
c.deploy("a", plain())
r = c.tw("env", "set", "a", f"PORT={3000 if CONTROL else 5432}")
time.sleep(2)
page = c.until("a", "/", limit=10, timeout=10)
verdict(
    page.st != 200,
    f'expected a refusal with the old version serving on; the verb exited with {r.returncode} ("{r.stdout.strip()[:30]}"), and the app answers {page.seen or 200}',
)
