// The app that is overloaded. Each request to /work takes 4 ms of a processor; any other tells how many there were.
'use strict';
const crypto = require('node:crypto');
const http = require('node:http');

const WORK_MICROSECONDS = 4000;
let worked = 0;

function work() {
  const before = process.cpuUsage();
  for (let used = { user: 0, system: 0 }; used.user + used.system < WORK_MICROSECONDS; used = process.cpuUsage(before)) {
    crypto.pbkdf2Sync('password', 'salt', 100, 32, 'sha256');
  }
  worked++;
}

http
  .createServer((request, response) => {
    if (request.url === '/work') work();
    response.end(String(worked));
  })
  .listen(Number(process.env.PORT));
