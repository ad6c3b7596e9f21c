// An ordinary server whose routes report the state of its memory, cache and database.
"use strict";

const crypto = require("node:crypto");
const http = require("node:http");
const Redis = require("ioredis");
const { Pool } = require("pg");

// One connection that the pool never closes, so that its session must survive each sleep.
const db = new Pool({ connectionString: process.env.DATABASE_URL, max: 1, idleTimeoutMillis: 0 });
const cache = new Redis(process.env.REDIS_URL);
db.on("error", (error) => console.error("database:", error.message));
cache.on("error", (error) => console.error("cache:", error.message));

const boot = crypto.randomUUID();
let visits = 0;

/** @type {(data: string | Buffer) => string} */
const digest = (data) => crypto.createHash("sha1").update(data).digest("hex");

/** @returns {{text: string, bytes: Buffer, sum: string}} */
function newRecord() {
  const text = crypto.randomBytes(256).toString("hex");
  const bytes = crypto.randomBytes(1024);
  return { text, bytes, sum: digest(text) + digest(bytes) };
}
const heap = Array.from({ length: 20000 }, newRecord);

/** @type {Record<string, () => Promise<unknown>>} */
const routes = {
  "/static": async () => ({ boot, memory: visits }),
  "/visit": async () => {
    const memory = ++visits;
    heap[crypto.randomInt(heap.length)] = newRecord();
    const cached = await cache.incr("visits");
    await db.query("INSERT INTO visits DEFAULT VALUES");
    // The driver parses a named statement once for each connection, and then only executes it.
    const text = "SELECT count(*)::int AS rows, pg_backend_pid() || ' ' || (SELECT prepare_time FROM pg_prepared_statements WHERE name = 'count') AS session FROM visits";
    const { rows } = await db.query({ name: "count", text });
    return { boot, memory, cache: cached, ...rows[0] };
  },
  "/heap": async () => heap.filter((record) => record.sum === digest(record.text) + digest(record.bytes)).length,
  "/gc": async () => (global.gc(), true),
  "/cache/fill": async () => {
    await cache.mset(heap.flatMap((record) => [digest(record.text), record.text]));
    return true;
  },
  "/cache/check": async () => {
    const keys = (await cache.keys("*")).filter((key) => key !== "visits");
    const values = keys.length ? await cache.mget(keys) : [];
    return keys.filter((key, i) => key === digest(values[i])).length;
  },
};

const server = http.createServer((request, response) => {
  if (request.url === "/echo") {
    response.flushHeaders();
    request.pipe(response);
    return;
  }
  if (!routes[request.url]) return response.writeHead(404).end();
  routes[request.url]().then(
    (result) => response.end(JSON.stringify(result)),
    (error) => response.writeHead(500).end(String(error)),
  );
});

// A WebSocket that answers each message, of any short text, with a visit.
server.on("upgrade", (request, socket) => {
  const accept = crypto.createHash("sha1").update(request.headers["sec-websocket-key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest("base64");
  socket.write(`HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`);
  socket.on("data", async () => {
    const reply = Buffer.from(JSON.stringify(await routes["/visit"]()));
    socket.write(Buffer.concat([Buffer.from(reply.length < 126 ? [0x81, reply.length] : [0x81, 126, 0, reply.length]), reply]));
  });
  socket.on("end", () => socket.end());
  socket.on("error", () => socket.destroy());
});

db.query("CREATE TABLE IF NOT EXISTS visits (id serial PRIMARY KEY)").then(() => server.listen(process.env.PORT));
