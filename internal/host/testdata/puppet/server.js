// Answers each request with the value of its body, run as JavaScript.
"use strict";

/** @type {Record<string, unknown>} what tests keep in memory */
globalThis.kept = {};

require("node:http")
  .createServer(async (request, response) => {
    let script = "";
    for await (const piece of request) script += piece;
    try {
      response.end(String(await eval(script)));
    } catch (error) {
      response.writeHead(500).end(String(error));
    }
  })
  .listen(process.env.PORT, () => console.log("puppet listens"));
