// A server whose health, start and stop depend on its variables and on files in /data.
"use strict";

const fs = require("node:fs");
const { VERSION, FAILED_CHECKS = 0, GIVE_UP } = process.env;

if (fs.existsSync("/data/broken")) process.exit(3);

let checks = 0;
let writes = 0;
let sick = false;

function note(word) {
  fs.appendFileSync("/data/stops", word + " ", { flush: true });
}

process.on("SIGTERM", () => setTimeout(() => (note("saved-" + VERSION), process.exit()), 300));

require("node:http")
  .createServer((request, response) => {
    const warm = checks >= FAILED_CHECKS;
    if (request.method !== "GET" && request.method !== "HEAD") writes++;
    if (request.url === "/health" && (++checks <= FAILED_CHECKS || sick)) response.statusCode = 500;
    if (request.url === "/sicken") sick = true;
    if (request.url === "/recover") sick = false;
    if (request.url === "/break") fs.writeFileSync("/data/broken", ""), process.exit(3);
    const stops = fs.existsSync("/data/stops") ? fs.readFileSync("/data/stops", "utf8") : "";
    response.end(JSON.stringify({ version: VERSION, warm, writes, stops }), () => GIVE_UP && checks >= FAILED_CHECKS && process.exit(4));
  })
  .listen(process.env.PORT);
