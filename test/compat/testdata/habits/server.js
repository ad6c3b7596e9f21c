// An app with the habits that keep others awake, or break them in their sleep.
"use strict";

const { once } = require("node:events");
const http = require("node:http");
const net = require("node:net");
const Redis = require("ioredis");
const { Client } = require("pg");

const db = new Client({ connectionString: process.env.DATABASE_URL, keepAlive: true });
const cache = new Redis(process.env.REDIS_URL);
const subscriber = new Redis(process.env.REDIS_URL);

const state = { heard: [], polls: 0, job: "none", outbound: "none" };
let finishJob = () => {};

/** Waits until the test asks for /finish. @returns {Promise<void>} */
function released() {
  return new Promise((resolve) => (finishJob = resolve));
}

/** @param {() => Promise<void>} work */
async function runJob(work) {
  state.job = "running";
  await work();
  state.job = "done";
}

/** @type {Record<string, (response: http.ServerResponse) => unknown>} */
const routes = {
  "/": () => state,
  "/health": () => "from the app",
  "/finish": () => finishJob(),
  "/remember": () => cache.set("token", "valid", "PX", 1500),
  "/recall": () => cache.get("token"),
  "/session": async () => (await db.query("EXECUTE recall")).rows[0],
  "/poll": () => {
    setInterval(async () => {
      await Promise.all([db.query("SELECT 1"), cache.ping()]);
      state.polls++;
    }, 250);
    const worker = new Redis(process.env.REDIS_URL);
    (async () => {
      for (;;) await worker.blpop("jobs", 1);
    })();
  },
  "/block": () => {
    const worker = new Redis(process.env.REDIS_URL);
    return new Promise((resolve) => worker.once("ready", () => {
      runJob(() => worker.blpop("nothing", 2));
      resolve();
    }));
  },
  "/request": () => runJob(released),
  "/stream": (response) => {
    response.write("first line\n");
    return runJob(released);
  },
  "/transaction": async () => {
    await db.query("BEGIN");
    runJob(() => released().then(() => db.query("COMMIT")));
  },
  "/compute": () => {
    let working = true;
    runJob(() => released().then(() => (working = false)));
    (function step() {
      for (const until = performance.now() + 20; performance.now() < until; );
      if (working) setImmediate(step);
    })();
  },
  "/outbound": async () => {
    const { hostname, port } = new URL(process.env.OUTSIDE);
    const socket = net.connect(port, hostname);
    socket.on("error", (error) => (state.outbound = error.code));
    state.outbound = String(await once(socket, "data"));
  },
};

async function main() {
  await db.connect();
  await db.query(`
    SET app.mood = 'rested';
    CREATE TEMPORARY TABLE scratch AS SELECT random()::text AS secret;
    SELECT pg_advisory_lock(7);
    PREPARE recall AS SELECT current_setting('app.mood') AS mood, secret FROM scratch;
    LISTEN news`);
  db.on("notification", ({ payload }) => state.heard.push(payload));
  await subscriber.subscribe("news");
  subscriber.on("message", (_, message) => state.heard.push(message));
  http.createServer(async (request, response) => {
    response.end(JSON.stringify((await routes[request.url](response)) ?? null));
  }).listen(process.env.PORT);
}

main();
