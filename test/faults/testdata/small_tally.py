"""The rows and lines of tally.js, in an app that has no packages to upload."""

import json
import os
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlsplit

import psycopg2


def query(sql: str) -> list[int]:
    with closing(psycopg2.connect(os.environ["DATABASE_URL"])) as db, db, db.cursor() as cursor:
        cursor.execute(sql)
        return [row[0] for row in cursor]


class Tally(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        n = int(parse_qs(urlsplit(self.path).query)["n"][0])
        query(f"CREATE TABLE IF NOT EXISTS tally (n integer); INSERT INTO tally VALUES ({n}) RETURNING n")
        with open("/data/tally", "a") as file:
            print(n, file=file, flush=True)
            os.fsync(file)
        self.answer(True)

    def do_GET(self) -> None:
        view: dict[str, object] = {"label": os.environ["LABEL"]}
        if self.path == "/read":
            if query("SELECT 1 FROM pg_tables WHERE tablename = 'tally'"):
                view["rows"] = query("SELECT n FROM tally ORDER BY n")
            if os.path.exists("/data/tally"):
                with open("/data/tally") as file:
                    view["lines"] = [int(line.split()[0]) for line in file]
        self.answer(view)

    def answer(self, value: object) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())


HTTPServer(("", int(os.environ["PORT"])), Tally).serve_forever()
