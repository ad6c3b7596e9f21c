// An ordinary Node server that knows nothing of the platform. It counts visits in
// three places, so you can see that a sleep loses none of them.
"use strict";

const http = require("node:http");
const Redis = require("ioredis");
const { Pool } = require("pg");

const db = new Pool({ connectionString: process.env.DATABASE_URL });
const cache = new Redis(process.env.REDIS_URL);
db.on("error", (error) => console.error("idle database connection:", error.message));
cache.on("error", (error) => console.error("cache connection:", error.message));

const started = new Date().toISOString();
let visitsInMemory = 0;

/** @returns {Promise<{started: string, memory: number, cache: number, database: number}>} */
async function countVisit() {
  const memory = ++visitsInMemory;
  const [cached, stored] = await Promise.all([
    cache.incr("visits"),
    db.query("UPDATE visits SET count = count + 1 RETURNING count"),
  ]);
  return { started, memory, cache: cached, database: stored.rows[0].count };
}

/**
 * @param {http.IncomingMessage} request
 * @param {http.ServerResponse} response
 */
async function handle(request, response) {
  /** @type {(status: number, type: string, body: string) => void} */
  const reply = (status, type, body) => response.writeHead(status, { "Content-Type": type }).end(body + "\n");
  try {
    switch (request.url.split("?")[0]) {
      case "/":
        if (request.headers["user-agent"] === "Tidewell health check") return reply(200, "text/plain", "A deploy's check is no visit.");
        return reply(200, "application/json", JSON.stringify(await countVisit()));
      case "/static":
        return reply(200, "text/plain", "Hello. This page left the database and the cache asleep.");
      default:
        return reply(404, "text/plain", "Not found. Try / or /static.");
    }
  } catch (error) {
    console.error(error);
    reply(500, "text/plain", "The visit could not be counted.");
  }
}

async function main() {
  await db.query(`
    CREATE TABLE IF NOT EXISTS visits (count integer NOT NULL);
    INSERT INTO visits SELECT 0 WHERE NOT EXISTS (SELECT FROM visits)`);
  http.createServer(handle).listen(process.env.PORT, () => console.log(`listening on port ${process.env.PORT}`));
}

main();
