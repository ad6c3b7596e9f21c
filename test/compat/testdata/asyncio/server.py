"""An aiohttp server with an asyncpg pool, a thread pool and a child process for each request."""

import asyncio
import os
import secrets
import time

import asyncpg
from aiohttp import web

BOOT = secrets.token_hex()


async def visit(request: web.Request) -> web.Response:
    row = await request.app["pool"].fetchrow(os.environ["VISIT"])
    echo = await asyncio.create_subprocess_exec("echo", await asyncio.to_thread(secrets.token_hex), stdout=asyncio.subprocess.PIPE)
    token, _ = await echo.communicate()
    return web.json_response({"boot": BOOT, "worker": os.getpid(), "now": int(time.time() * 1000), "token": token.decode(), **row})


async def make_app() -> web.Application:
    app = web.Application()
    app["pool"] = await asyncpg.create_pool(os.environ["DATABASE_URL"], min_size=1, max_size=1)
    app.router.add_get("/", visit)
    return app


web.run_app(make_app(), port=int(os.environ["PORT"]))
