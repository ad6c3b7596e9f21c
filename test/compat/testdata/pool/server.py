"""Keeps one SQLite connection, and opens a second for each request, as a growing pool does."""

import os
import sqlite3
from http.server import BaseHTTPRequestHandler, HTTPServer


def connect() -> sqlite3.Connection:
    return sqlite3.connect("/data/app.db", timeout=0, isolation_level=None)


kept = connect()
kept.executescript("PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS visits (n)")


def race() -> str:
    fresh = connect()
    kept.execute("BEGIN IMMEDIATE")
    try:
        fresh.execute("INSERT INTO visits VALUES (0)")
        return "two writers"
    except sqlite3.OperationalError as error:
        return str(error)
    finally:
        kept.execute("COMMIT")
        fresh.close()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        answer = race()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(answer.encode())


HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
