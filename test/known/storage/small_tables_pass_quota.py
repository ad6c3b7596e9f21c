"""With --disk 128M, a tenant keeps its rows in many tables of 32 KiB. Control: the same rows go into one table."""

from common import MB, database, deploy, error_of, sql
from lib import CONTROL, Cluster, verdict

c = Cluster()
deploy(c, "a", "--disk", "128M")
db = database(c)()
sql(db, "create table one(pad char(1000))")
ROWS = "select 'x'::char(1000) from generate_series(1, 28)"
for i in range(80):
    if error := error_of(
        db, ";".join(f"insert into one {ROWS}" if CONTROL else f"create table t{i}_{j} as {ROWS}" for j in range(100))
    ):
        break
rows_mb = (
    sql(
        db,
        "select sum(pg_relation_size(oid))::bigint from pg_class where relkind = 'r' and relnamespace = 'public'::regnamespace",
    )[0][0]
    // MB
)
sql(db, "checkpoint")
used = c.status("a")["disk_used_bytes"]["db"] // MB
verdict(
    rows_mb > 128 + 32,
    f'expected "No space left" within 32 MB of the 128; the tables alone hold {rows_mb} MB and the volume {used} MB, and the last error was {error}',
)
