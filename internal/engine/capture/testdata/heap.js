// Holds a heap of random records, and answers one command a line.
'use strict';
const { createHash, randomBytes } = require('node:crypto');
const { execFileSync } = require('node:child_process');

/** @type {{id: number, text: string}[]} */
const records = [];
for (let id = 0; id < Number(process.argv[2]) * 1024; id++) {
  records.push({ id, text: randomBytes(512).toString('hex') });
}
let counter = 0;

/** @returns {string} a digest of every record */
function digest() {
  const hash = createHash('sha1');
  for (const record of records) hash.update(record.id + record.text);
  return hash.digest('hex');
}

/** @type {Record<string, () => unknown>} */
const commands = {
  digest,
  count: () => ++counter,
  sample: () => Array.from({ length: 200 }, (_, i) => records[(i * 2654435761) % records.length].text[512]).join(''),
  gc: () => (globalThis.gc(), 'collected'),
  exec: () => execFileSync('/bin/echo', ['-n', 'child']).toString(),
  pool: () => require('node:fs/promises').readdir('/proc/self/task').then(() => 'pooled'),
};
require('node:readline')
  .createInterface({ input: process.stdin })
  .on('line', async (name) => console.log(String(await commands[name]())));
console.log('ready');
