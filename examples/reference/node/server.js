// The reference app. ../README.md describes it.
'use strict';
const crypto = require('node:crypto');
const http = require('node:http');
const v8 = require('node:v8');
const vm = require('node:vm');
const Redis = require('ioredis');
const { Pool } = require('pg');

const ROUTES = 8;
const RECORDS_PER_MB = 1024;
const RECORD_BYTES = 896; // with its object, a record takes about 1 KiB
const KEY_BYTES = 16;
const TEXT_WORDS = 160;
const BATCH = 1024;
const WORDS = process.env.WORDS.split(' ');
const { HEAP, ENTRIES } = process.env;

const db = new Pool({ connectionString: process.env.DATABASE_URL });
const cache = new Redis(process.env.REDIS_URL);
db.on('error', (error) => console.error('database:', error.message));
cache.on('error', (error) => console.error('cache:', error.message));

/**
 * Yields one stream's records, a batch at a time.
 * @param {string} stream
 * @param {string} sizeMB
 * @returns {Generator<[number, Buffer][]>}
 */
function* batches(stream, sizeMB) {
  const key = crypto.createHash('sha256').update(`${process.env.SEED}/${stream}`).digest().subarray(0, 16);
  const cipher = crypto.createCipheriv('aes-128-ctr', key, Buffer.alloc(16));
  const zeros = Buffer.alloc(BATCH * RECORD_BYTES);
  for (let first = 0; first < Number(sizeMB) * RECORDS_PER_MB; first += BATCH) {
    const bytes = cipher.update(zeros);
    yield Array.from({ length: BATCH }, (_, i) => [first + i, bytes.subarray(i * RECORD_BYTES, (i + 1) * RECORD_BYTES)]);
  }
}

/** @typedef {{id: number, key?: string, body?: string, entries?: {name: string, count: number}[]}} Item */

/** @param {number} id @param {Buffer} bytes @returns {Item} */
function item(id, bytes) {
  if (HEAP === 'objects') {
    const entry = (_, i) => ({ name: [WORDS[bytes[4 * i]], WORDS[bytes[4 * i + 1]]].join('-'), count: bytes.readUInt16BE(4 * i + 2) });
    return { id, entries: Array.from({ length: Number(ENTRIES) }, entry) };
  }
  if (HEAP === 'text') {
    let text = WORDS[bytes[0]];
    for (let i = 1; i < TEXT_WORDS; i++) text += ` ${WORDS[bytes[i]]}`;
    bytes = Buffer.from(text, 'latin1');
  }
  return { id, key: bytes.toString('latin1', 0, KEY_BYTES), body: bytes.toString('latin1', KEY_BYTES) };
}

/** @param {Item} record @returns {string[]} */
const content = ({ key, body, entries }) => (entries ? entries.map(({ name, count }) => `${name}:${count};`) : [key, body]);

/** @param {Item} record @returns {number} */
const weight = ({ key, body, entries }) =>
  entries ? entries.reduce((sum, { name, count }) => sum + count + name.charCodeAt(0), 0) : key.charCodeAt(0) + body.charCodeAt(body.length - 1);

/** @type {Item[]} */
const records = [];
for (const batch of batches('heap', process.env.HEAP_MB)) {
  for (const [id, bytes] of batch) records.push(item(id, bytes));
}
v8.setFlagsFromString('--expose-gc');
/** @type {(() => void) | undefined} */
let collect;
const boot = crypto.randomUUID();
const bootMs = process.uptime() * 1000;

/** @param {Buffer | null} bytes @returns {string} */
const digest = (bytes) => (bytes ? crypto.createHash('sha1').update(bytes).digest('hex') : '');

/** @returns {Promise<object>} */
async function seed() {
  await db.query(`CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, body bytea NOT NULL);
    CREATE TABLE IF NOT EXISTS visits (id bigserial PRIMARY KEY, nonce bigint NOT NULL)`);
  // Only append, and only before the first visit, so that a lost row stays lost.
  if ((await db.query('SELECT FROM visits LIMIT 1')).rowCount === 0) {
    const [{ last }] = (await db.query('SELECT coalesce(max(id), -1) AS last FROM items')).rows;
    for (const batch of batches('db', process.env.DB_MB)) {
      if (batch[0][0] <= last) continue;
      await db.query(
        'INSERT INTO items SELECT $1 + i, substr($2::bytea, i * $3 + 1, $3) FROM generate_series(0, $4 - 1) i ON CONFLICT DO NOTHING',
        [batch[0][0], Buffer.concat(batch.map(([, bytes]) => bytes)), RECORD_BYTES, BATCH],
      );
    }
    await db.query('VACUUM ANALYZE items');
    await db.query('CHECKPOINT');
  }
  if (!(await cache.exists(`item:${Number(process.env.CACHE_MB) * RECORDS_PER_MB - 1}`))) {
    for (const batch of batches('cache', process.env.CACHE_MB)) {
      await cache.mset(batch.flatMap(([id, bytes]) => [`item:${id}`, bytes]));
    }
  }
  return { boot, boot_ms: bootMs };
}

/** @param {number} route @param {URLSearchParams} query @returns {Promise<object>} */
async function visit(route, query) {
  if (query.get('sweep') === 'collect') (collect ??= vm.runInNewContext('gc'))();
  const sum = query.get('sweep') === 'read' ? records.reduce((total, record) => total + weight(record), 0) : 0;
  const share = records.length / ROUTES;
  const fixed = Array.from({ length: Number(query.get('fixed')) }, (_, i) => (Number(query.get('set')) + i * 2654435761) % share);
  const heap = crypto.createHash('sha1');
  for (const id of fixed.concat(query.get('ids').split(',').map(Number))) {
    for (const text of content(records[route * share + id])) heap.update(text, 'latin1');
  }
  const cached = await cache.getBuffer(`item:${query.get('key')}`);
  const { rows } = await db.query('SELECT body FROM items WHERE id = $1', [query.get('row')]);
  await db.query('INSERT INTO visits (nonce) VALUES ($1)', [query.get('nonce')]);
  return { heap: heap.digest('hex'), cache: digest(cached), row: digest(rows[0].body), sum, boot, boot_ms: bootMs };
}

/** @param {URL} url @returns {Promise<object | undefined>} */
async function answer(url) {
  const [, verb, route] = url.pathname.split('/');
  switch (verb) {
    case 'route':
      return visit(Number(route), url.searchParams);
    case 'seed':
      return seed();
    case 'audit':
      return { nonces: (await db.query('SELECT nonce FROM visits')).rows.map((row) => Number(row.nonce)) };
    case 'ping':
      return { boot };
  }
}

http
  .createServer(async (request, response) => {
    try {
      const body = await answer(new URL(request.url, 'http://app'));
      response.statusCode = body ? 200 : 404;
      response.end(JSON.stringify(body));
    } catch (error) {
      console.error(error);
      response.statusCode = 500;
      response.end(String(error));
    }
  })
  .listen(Number(process.env.PORT));
