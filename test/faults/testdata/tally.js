// Keeps each numbered write in four places, so that a test can see any of them lose it or go back.
"use strict";

const crypto = require("node:crypto");
const fs = require("node:fs/promises");
const http = require("node:http");
const Redis = require("ioredis");
const { Pool } = require("pg");

const db = new Pool({ connectionString: process.env.DATABASE_URL });
const cache = new Redis(process.env.REDIS_URL, { maxRetriesPerRequest: 1 });
db.on("error", (error) => console.error("database:", error.message));
cache.on("error", (error) => console.error("cache:", error.message));

const FILE = "/data/tally";
const BALLAST_WORD = "BALLAST.";
const BALLAST_WORDS = 1 << 20;
const PAUSE_MS = 15000;

const boot = crypto.randomUUID();
let memory = 0;
let ballast = Buffer.alloc(0);

/** @type {(n: number, note: string) => Promise<unknown>} */
const store = (n, note) =>
  Promise.all([
    db.query("INSERT INTO tally VALUES ($1, $2)", [n, note]),
    cache.zadd("tally", "GT", n, "latest"),
    fs.open(FILE, "a").then((file) => file.write(`${n} ${note.slice(0, 40)}\n`).then(() => file.sync()).finally(() => file.close())),
  ]);

/** @type {() => Promise<number>} */
const cached = async () => Number(await cache.zscore("tally", "latest"));

/** @type {Record<string, (query: URLSearchParams) => Promise<unknown>>} */
const routes = {
  "/write": async (query) => {
    const n = Number(query.get("n"));
    console.log(`reached by write ${n}.`);
    memory = Math.max(memory, n);
    await store(n, crypto.randomBytes(Number(query.get("bytes")) / 2).toString("hex"));
    return true;
  },
  "/read": async () => ({
    boot,
    memory,
    label: process.env.LABEL,
    cache: await cached(),
    rows: (await db.query("SELECT n FROM tally ORDER BY n")).rows.map((row) => row.n),
    lines: (await fs.readFile(FILE, "utf8")).split("\n").filter(Boolean).map((line) => parseInt(line)),
  }),
  // Megabytes in each part that a test can find on disk, and that nothing else touches.
  "/ballast/load": async () => {
    ballast = Buffer.alloc(BALLAST_WORD.length * BALLAST_WORDS, BALLAST_WORD);
    await cache.set("ballast", ballast);
    await db.query("CREATE TABLE ballast AS SELECT repeat($1, 128) AS words FROM generate_series(1, $2 / 128)", [BALLAST_WORD, BALLAST_WORDS]);
    await db.query("CHECKPOINT");
    return true;
  },
  "/ballast/check": async () => {
    const whole = Buffer.alloc(BALLAST_WORD.length * BALLAST_WORDS, BALLAST_WORD);
    /** @type {(got: Buffer | null) => string} */
    const judge = (got) => (!got?.length ? "empty" : got.equals(whole) ? "whole" : "wrong");
    const { rows } = await db.query("SELECT words FROM ballast");
    return { app: judge(ballast), cache: judge(await cache.getBuffer("ballast")), db: judge(Buffer.from(rows.map((row) => row.words).join(""))) };
  },
};

const server = http.createServer((request, response) => {
  const url = new URL(request.url, "http://app");
  if (url.pathname === "/stream") {
    const ticks = setInterval(() => cached().then(() => response.write(`${Date.now()}\n`), () => {}), 50);
    response.on("close", () => clearInterval(ticks));
    return;
  }
  routes[url.pathname](url.searchParams).then(
    (result) => response.end(JSON.stringify(result)),
    (error) => response.writeHead(500).end(String(error)),
  );
});

// A wake sets the clocks anew and a pause does not, so only a paused copy ever writes this.
const clockOffsets = () => require("node:fs").readFileSync("/proc/self/timens_offsets", "utf8");
let lastOffsets = clockOffsets();
let lastTick = performance.now();
setInterval(() => {
  if (performance.now() - lastTick > PAUSE_MS && clockOffsets() === lastOffsets) {
    process.title = "ghost";
    store(-1, "ghost".repeat(3)).catch((error) => console.error("ghost:", error.message));
  }
  lastOffsets = clockOffsets();
  lastTick = performance.now();
}, 250);

Promise.all([db.query("CREATE TABLE IF NOT EXISTS tally (n integer NOT NULL, note text)"), fs.appendFile(FILE, "")]).then(() =>
  server.listen(process.env.PORT),
);
