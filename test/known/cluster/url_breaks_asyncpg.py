"""An app hands the query of DATABASE_URL to asyncpg as arguments, which stands in for SQLAlchemy.
--control: it removes the query first.
"""

from lib import CONTROL, Cluster, app, unsure, verdict

CLIENT = f"""
import asyncio, os, urllib.parse, asyncpg
async def main():
    url, _, query = os.environ['DATABASE_URL'].partition('?')
    db = await asyncpg.connect(url, **dict(urllib.parse.parse_qsl({"''" if CONTROL else "query"})))
    print(await db.fetchval('SELECT 6 * 7'))
asyncio.run(main())
"""

c = Cluster(n=1)
c.deploy("a", app(Procfile="web: /usr/bin/python3 -m http.server $PORT", client_py=CLIENT))
done = c.tw("run", "a", "--", "/usr/bin/python3", "client.py")
said = (done.stdout + done.stderr).strip().splitlines()[-1]
refused = "unexpected keyword argument 'sslmode'" in said
if not refused and done.stdout.strip() != "42":
    unsure(done.stdout + done.stderr)
verdict(refused, f"expected 42, got {said}")
