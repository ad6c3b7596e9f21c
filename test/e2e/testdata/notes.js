// Keeps its notes in one file that it reads at boot, and so assumes that it runs alone.
"use strict";

const fs = require("node:fs");
const os = require("node:os");
const { execSync } = require("node:child_process");
const { VERSION, SAVE_AT = "request", AWAITS } = process.env;

const file = os.homedir() + "/notes";
let notes = fs.existsSync(file) ? JSON.parse(fs.readFileSync(file, "utf8")) : "";

function save(event) {
  if (SAVE_AT.includes(event)) fs.writeFileSync(file, JSON.stringify(notes), { flush: true });
}

function awaitTest(event) {
  if (AWAITS !== event) return;
  console.log("waiting at", event);
  execSync('until psql "$DATABASE_URL" -c "TABLE go"; do sleep 0.05; done', { stdio: "ignore" });
}

save("boot");
awaitTest("boot");

process.on("SIGTERM", () => {
  awaitTest("stop");
  save("stop");
  process.exit();
});

require("node:http")
  .createServer((request, response) => {
    if (request.url !== "/") (notes += request.url), save("request");
    response.end(VERSION + notes);
  })
  .listen(process.env.PORT);
