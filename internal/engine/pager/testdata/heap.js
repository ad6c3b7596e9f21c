// Holds a heap of 1 KiB records. Each line of input is "read SEED COUNT" or "collect".
'use strict';
const crypto = require('node:crypto');
const readline = require('node:readline');

/** @type {{id: number, key: string, body: string}[]} */
const records = [];
for (let id = 0; id < Number(process.argv[2]) * 1024; id++) {
  const bytes = crypto.randomBytes(896);
  records.push({ id, key: bytes.toString('latin1', 0, 16), body: bytes.toString('latin1', 16) });
}

/** @param {number} seed @param {number} count @returns {boolean} */
function read(seed, count) {
  const hash = crypto.createHash('sha1');
  let right = true;
  for (let i = 0; i < count; i++) {
    const id = (Math.imul(Math.imul(seed * 1000 + i, 0x9e3779b1) >>> 9, 0x85ebca6b) >>> 9) % (records.length / 8);
    hash.update(records[id].key, 'latin1').update(records[id].body, 'latin1');
    right &&= records[id].id === id;
  }
  return right;
}

readline.createInterface({ input: process.stdin }).on('line', (line) => {
  const [verb, seed, count] = line.split(' ');
  if (verb === 'collect') globalThis.gc();
  console.log(verb === 'collect' || read(Number(seed), Number(count)) ? 'ok' : 'wrong');
});
globalThis.gc();
console.log('ready');
