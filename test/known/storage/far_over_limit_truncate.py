"""A database holds 1.3 GB, and is deployed again with --disk 128M. The owner truncates the big table to get under
that. Control: --disk 1G.
"""

from common import MB, database, deploy, error_of, sql
from lib import CONTROL, Cluster, say, verdict

c = Cluster()
deploy(c)
connect = database(c)
db = connect()
sql(
    db,
    "begin; create table big(pad bytea); alter table big alter pad set storage plain; insert into big select decode(repeat('00', 8000), 'hex') from generate_series(1, 166000); commit",
)
sql(db, "checkpoint")
db.close()
try:
    deploy(c, "a", "--disk", "1G" if CONTROL else "128M")
except AssertionError as e:
    verdict(False, f"the deploy was refused: {e}")
status = c.status("a")
say(status["disk_used_bytes"]["db"] // MB, "MB", status.get("full"))
error = error_of(connect(), "truncate big")
verdict(error, f"expected a full database to be truncated, got: {error}")
