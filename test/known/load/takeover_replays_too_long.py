"""The home dies just after every row of a 2 GB table was frozen by a vacuum. --control: the table is small."""

import time

from common import CORES, deploy, pin
from lib import CONTROL, Cluster, verdict

c = Cluster(pre=lambda c: pin(c, range(3), CORES[:4]))
deploy(c, "a")
rows = 1000 if CONTROL else 2000000
load = f"CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, {rows}) n"
result = c.tw(
    "psql",
    "a",
    "-v",
    "ON_ERROR_STOP=1",
    "-c",
    load,
    "-c",
    "CHECKPOINT",
    "-c",
    "VACUUM FREEZE t",
    "-c",
    "INSERT INTO t VALUES ('last')",
)
assert result.returncode == 0, result.stderr
home = c.home("a")
c.kill(home)
began = time.time()
answer = c.until("a", "/")
assert answer.st == 200, answer
took = time.time() - began
verdict(took > 10, f"expected an answer within 10 s of the home's death; it took {took:.1f}")
