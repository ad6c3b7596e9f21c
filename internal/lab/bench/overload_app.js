// The app that is overloaded. Like one with a pool of database connections, it accepts every request and then has
// them wait for a worker, whether or not their clients have left. Each answer counts the requests to /work so far.
'use strict';
const crypto = require('node:crypto');
const http = require('node:http');
const { promisify } = require('node:util');

const ROUNDS = 20000; // a few milliseconds
const hash = promisify(crypto.pbkdf2);
/** @type {Promise<unknown>} */
let worker = Promise.resolve();
let received = 0;

http
  .createServer(async (request, response) => {
    if (request.url === '/work') {
      received++;
      worker = worker.then(() => hash('password', 'salt', ROUNDS, 32, 'sha256'));
      await worker;
    }
    response.end(String(received));
  })
  .listen(Number(process.env.PORT));
