// A server with no dependencies that reports its files, its environment and its requests.
"use strict";

const fs = require("node:fs");
const http = require("node:http");

const boot = require("node:crypto").randomUUID();

http
  .createServer((request, response) => {
    console.log("request", request.url);
    const files = Object.fromEntries(fs.readdirSync(".").filter((name) => name.endsWith(".txt")).map((name) => [name, fs.readFileSync(name, "utf8")]));
    const reply = JSON.stringify({ boot, files, names: fs.readdirSync("."), env: process.env, host: request.headers.host });
    setTimeout(() => response.end(reply), request.url === "/slow" ? 50 : 0);
  })
  .listen(process.env.PORT, () => console.log("listening"));
