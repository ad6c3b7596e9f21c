// Every connection that it keeps is one that a short sleep makes too old, for its pool or for its server.
const Redis = require("ioredis");
const { Client, Pool } = require("pg");

const connectionString = process.env.DATABASE_URL;
const pool = new Pool({ connectionString, idleTimeoutMillis: 4000, maxLifetimeSeconds: 4 });
const session = new Client({ connectionString, options: "-c idle_session_timeout=4s" });
const cache = new Redis(process.env.REDIS_URL);

Promise.all([session.connect(), cache.config("SET", "timeout", 3)]).then(() => {
  setInterval(() => session.query("SELECT"), 200);
  require("http").createServer(async (_, response) => {
    const [{ rows }] = await Promise.all([session.query("SELECT pg_backend_pid()"), pool.query("SELECT"), cache.ping()]);
    response.end(JSON.stringify(rows));
  }).listen(process.env.PORT);
});
