"""A backup must succeed while a session repeats a GRANT on a schema. --control: it repeats a query."""

import threading
import time

from lib import CONTROL, SCRATCH, Cluster, app, unsure, verdict

GRANT = "PERFORM 1" if CONTROL else "GRANT USAGE ON SCHEMA public TO public"
LOOP = f"DO $$ BEGIN WHILE NOT EXISTS (TABLE done) LOOP {GRANT}; COMMIT; PERFORM pg_sleep(1); END LOOP; END $$"

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: python3 -m http.server $PORT"))
tables = "CREATE TABLE done (n int); CREATE TABLE t AS"
if c.tw("psql", "a", "-c", tables + " SELECT md5(n::text) FROM generate_series(1, 2000000) n").returncode:
    unsure("the tables were not made")
granting = threading.Thread(target=c.tw, args=("psql", "a", "-c", LOOP))
granting.start()
time.sleep(2)
backup = c.tw("backup", "a", f"{SCRATCH}/backup")
c.tw("psql", "a", "-c", "INSERT INTO done VALUES (1)")
granting.join()
if backup.returncode and "was changed" not in backup.stderr:
    unsure(backup.stderr)
verdict(backup.returncode != 0, f"expected a backup, got {backup.stderr.strip()[-200:]!r}")
