"""A WSGI app for gunicorn's forked workers, each with its own connection."""

import functools
import json
import os
import secrets
import time
from collections.abc import Callable

import psycopg2

BOOT = secrets.token_hex()


@functools.cache
def connection() -> psycopg2.extensions.connection:
    db = psycopg2.connect(os.environ["DATABASE_URL"])
    db.autocommit = True
    return db


def app(_: dict[str, object], start_response: Callable[..., object]) -> list[bytes]:
    with connection().cursor() as cursor:
        cursor.execute(os.environ["VISIT"])
        count, session = cursor.fetchone()
    start_response("200 OK", [("Content-Type", "application/json")])
    now = int(time.time() * 1000)
    visit = {"boot": BOOT, "worker": os.getpid(), "now": now, "token": secrets.token_hex(), "count": count, "session": session}
    return [json.dumps(visit).encode()]
