// Stores nothing, until a request for /table makes one small table.
"use strict";

/** @returns {Promise<string>} */
async function fillTable() {
  const db = new (require("pg").Client)({ connectionString: process.env.DATABASE_URL });
  await db.connect();
  await db.query("CREATE TABLE notes (id serial PRIMARY KEY, body text)");
  const { rowCount } = await db.query("INSERT INTO notes (body) SELECT md5(random()::text) FROM generate_series(1, 100)");
  await db.end();
  return `${rowCount} rows`;
}

require("node:http")
  .createServer(async (request, response) => response.end(request.url === "/table" ? await fillTable() : "hello"))
  .listen(process.env.PORT);
