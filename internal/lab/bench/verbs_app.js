// The app on which the verbs are timed. It holds HEAP_MB of random bytes.
'use strict';
const crypto = require('node:crypto');
const http = require('node:http');
const { Readable } = require('node:stream');

const MB = 1 << 20;
/** @type {Buffer[]} */
const held = Array.from({ length: Number(process.env.HEAP_MB) }, () => crypto.randomBytes(MB));

http
  .createServer(async (request, response) => {
    const [, verb, count] = request.url.split('/');
    if (verb === 'download') {
      Readable.from(Array(Number(count)).fill(held[0])).pipe(response);
    } else if (verb === 'log') {
      const lines = Array.from({ length: Number(count) }, (_, i) => `line ${i} of what an app might print\n`);
      process.stdout.write(lines.join(''), () => response.end());
    } else {
      let bytes = 0;
      for await (const chunk of request) bytes += chunk.length;
      response.end(String(bytes));
    }
  })
  .listen(Number(process.env.PORT));
