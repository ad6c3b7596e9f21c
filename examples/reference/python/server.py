"""The reference app, on Debian's Python packages. ../README.md describes it."""

import functools
import gc
import hashlib
import json
import operator
import os
import struct
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import parse_qsl

import psycopg2.pool
import redis
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

ROUTES = 8
RECORDS_PER_MB = 1024
RECORD_BYTES = 896
KEY_BYTES = 16
TEXT_WORDS = 160
BATCH = 1024
WORDS = os.environ["WORDS"].split()
ENTRY_BYTES = 4 * int(os.environ["ENTRIES"])
HEAP = os.environ["HEAP"]

started = time.monotonic()
cache = redis.Redis.from_url(os.environ["REDIS_URL"])


@dataclass(slots=True)
class Record:
    key: bytes
    body: bytes

    def content(self) -> bytes:
        return self.key + self.body

    def weight(self) -> int:
        return self.key[0] + self.body[-1]


@dataclass(slots=True)
class Entry:
    name: str
    count: int


@dataclass(slots=True)
class Nested:
    entries: list[Entry]

    def content(self) -> bytes:
        return "".join(f"{entry.name}:{entry.count};" for entry in self.entries).encode()

    def weight(self) -> int:
        return sum(entry.count + ord(entry.name[0]) for entry in self.entries)


def record(data: bytes) -> Record | Nested:
    if HEAP == "objects":
        return Nested([Entry(f"{WORDS[a]}-{WORDS[b]}", count) for a, b, count in struct.iter_unpack(">BBH", data[:ENTRY_BYTES])])
    if HEAP == "text":
        data = " ".join(operator.itemgetter(*data[:TEXT_WORDS])(WORDS)).encode()
    return Record(data[:KEY_BYTES], data[KEY_BYTES:])


def batches(stream: str, size_mb: str) -> Iterator[list[tuple[int, bytes]]]:
    """Yields one stream's records, a batch at a time."""
    key = hashlib.sha256(f"{os.environ['SEED']}/{stream}".encode()).digest()[:16]
    cipher = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()
    for first in range(0, int(size_mb) * RECORDS_PER_MB, BATCH):
        data = cipher.update(bytes(BATCH * RECORD_BYTES))
        yield [(first + i, data[i * RECORD_BYTES : (i + 1) * RECORD_BYTES]) for i in range(BATCH)]


records = [record(data) for batch in batches("heap", os.environ["HEAP_MB"]) for _, data in batch]
identity = {"boot": str(uuid.uuid4()), "boot_ms": (time.monotonic() - started) * 1000}


@functools.cache
def pool() -> psycopg2.pool.ThreadedConnectionPool:
    """Made on first use, so that each forked worker has its own."""
    return psycopg2.pool.ThreadedConnectionPool(1, 8, os.environ["DATABASE_URL"])


def sql(statement: str, *args: Any) -> list[tuple[Any, ...]]:
    db = pool()
    connection = db.getconn()
    try:
        connection.autocommit = True
        with connection.cursor() as cursor:
            cursor.execute(statement, args)
            return cursor.fetchall() if cursor.description else []
    finally:
        db.putconn(connection)


def digest(data: bytes | None) -> str:
    return hashlib.sha1(data).hexdigest() if data else ""


def seed() -> dict[str, Any]:
    sql("""CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, body bytea NOT NULL);
        CREATE TABLE IF NOT EXISTS visits (id bigserial PRIMARY KEY, nonce bigint NOT NULL)""")
    # Only append, and only before the first visit, so that a lost row stays lost.
    if not sql("SELECT 1 FROM visits LIMIT 1"):
        [(last,)] = sql("SELECT coalesce(max(id), -1) FROM items")
        for batch in batches("db", os.environ["DB_MB"]):
            if batch[0][0] > last:
                sql("INSERT INTO items SELECT * FROM unnest(%s, %s) ON CONFLICT DO NOTHING", *map(list, zip(*batch)))
        sql("VACUUM ANALYZE items")
        sql("CHECKPOINT")
    if not cache.exists(f"item:{int(os.environ['CACHE_MB']) * RECORDS_PER_MB - 1}"):
        for batch in batches("cache", os.environ["CACHE_MB"]):
            cache.mset({f"item:{number}": data for number, data in batch})
    return identity


def visit(route: int, query: dict[str, str]) -> dict[str, Any]:
    if query.get("sweep") == "collect":
        gc.collect()
    total = sum(each.weight() for each in records) if query.get("sweep") == "read" else 0
    share = len(records) // ROUTES
    fixed = [(int(query["set"]) + i * 2654435761) % share for i in range(int(query["fixed"]))]
    heap = hashlib.sha1()
    for number in fixed + [int(drawn) for drawn in query["ids"].split(",")]:
        heap.update(records[route * share + number].content())
    cached = cache.get(f"item:{query['key']}")
    [(body,)] = sql("SELECT body FROM items WHERE id = %s", int(query["row"]))
    sql("INSERT INTO visits (nonce) VALUES (%s)", int(query["nonce"]))
    return {"heap": heap.hexdigest(), "cache": digest(cached), "row": digest(body), "sum": total, **identity}


def app(environ: dict[str, Any], start_response: Callable[..., Any]) -> list[bytes]:
    match environ["PATH_INFO"].split("/")[1:]:
        case ["route", route]:
            answer = visit(int(route), dict(parse_qsl(environ["QUERY_STRING"])))
        case ["seed"]:
            answer = seed()
        case ["audit"]:
            answer = {"nonces": [nonce for (nonce,) in sql("SELECT nonce FROM visits")]}
        case ["ping"]:
            answer = identity
        case _:
            answer = {}
    body = json.dumps(answer).encode()
    start_response("200 OK" if answer else "404 Not Found", [("Content-Length", str(len(body)))])
    return [body]
