// Two cluster workers, each with a worker thread, a forked helper and a watched folder.
"use strict";

const { execFile, fork } = require("node:child_process");
const cluster = require("node:cluster");
const { randomUUID } = require("node:crypto");
const { once } = require("node:events");
const fs = require("node:fs");
const http = require("node:http");
const { promisify } = require("node:util");
const { Worker, isMainThread, parentPort } = require("node:worker_threads");
const { Client } = require("pg");

async function serve() {
  const db = new Client(process.env.DATABASE_URL);
  await db.connect();
  const thread = new Worker(__filename);
  const helper = fork(__filename, ["helper"]);
  const folder = fs.mkdtempSync("/tmp/watched-");
  const watcher = fs.watch(folder);

  /** @returns {Promise<string>} a token that has been through every kind of child */
  async function relayToken() {
    thread.postMessage(randomUUID());
    const [fromThread] = await once(thread, "message");
    helper.send(fromThread);
    const [fromHelper] = await once(helper, "message");
    const { stdout } = await promisify(execFile)("echo", ["-n", fromHelper]);
    fs.mkdirSync(`${folder}/${stdout}`);
    const [, name] = await once(watcher, "change");
    return name;
  }

  http.createServer(async (_, response) => {
    const [token, { rows }] = await Promise.all([relayToken(), db.query({ name: "visit", text: process.env.VISIT })]);
    response.end(JSON.stringify({ boot: process.env.BOOT, worker: process.pid, now: Date.now(), token, ...rows[0] }));
  }).listen(process.env.PORT);
}

if (!isMainThread) {
  parentPort.on("message", (message) => parentPort.postMessage(message));
} else if (process.argv[2] === "helper") {
  process.on("message", (message) => process.send(message));
} else if (cluster.isPrimary) {
  process.env.BOOT = randomUUID();
  cluster.fork();
  cluster.fork();
} else {
  serve();
}
