"""Counts visits in SQLite on /data, from a multiprocessing pool, and checks the count against PostgreSQL's.

In WAL mode SQLite holds locks on its files, and shares a mapping of one of them.
"""

import functools
import json
import multiprocessing
import os
import secrets
import sqlite3
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import psycopg2

BOOT = secrets.token_hex()


@functools.cache
def local() -> sqlite3.Connection:
    db = sqlite3.connect("/data/visits.db", isolation_level=None)
    db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS visits (token)")
    return db


def record() -> str:
    token = secrets.token_hex()
    local().execute("INSERT INTO visits VALUES (?)", [token])
    return token


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        token = pool.apply(record)
        cursor.execute(os.environ["VISIT"])
        count, session = cursor.fetchone()
        assert local().execute("SELECT count(*), sum(token = ?) FROM visits", [token]).fetchone() == (count, 1)
        self.send_response(200)
        self.end_headers()
        visit = {"boot": BOOT, "worker": os.getpid(), "now": int(time.time() * 1000), "token": token, "count": count, "session": session}
        self.wfile.write(json.dumps(visit).encode())


pool = multiprocessing.Pool(2)
postgres = psycopg2.connect(os.environ["DATABASE_URL"])
postgres.autocommit = True
cursor = postgres.cursor()
HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
