"""CPU time of a cache call in a process with time to spare: python cache_clients.py PORT, with Valkey on loopback."""

import asyncio
import collections
import sys
import time

import glide
import redis.asyncio as redis
import uvloop

PORT, CALLS = int(sys.argv[1]), 300
SCRIPT, KEYS = "return redis.call('GET', KEYS[1])", [b"a", b"b"]


async def main():
    client = await glide.GlideClient.create(glide.GlideClientConfiguration([glide.NodeAddress("127.0.0.1", PORT)]))
    options = {"host": "127.0.0.1", "port": PORT, "protocol": 2, "socket_timeout": None}
    whole, pool, one = redis.Redis(**options), redis.BlockingConnectionPool(**options), redis.Connection(**options)
    script, sha = glide.Script(SCRIPT), await whole.script_load(SCRIPT)

    async def pooled():
        connection = await pool.get_connection()
        await connection.send_command("EVALSHA", sha, 2, *KEYS, b"x")
        await connection.read_response()
        await pool.release(connection)

    async def direct():
        await one.send_command("EVALSHA", sha, 2, *KEYS, b"x")
        await one.read_response()

    async def nothing():
        pass

    ways = {
        "nothing": nothing,
        "glide": lambda: client.invoke_script(script, KEYS, [b"x"]),
        "redis-py": lambda: whole.evalsha(sha, 2, *KEYS, b"x"),
        "its pool": pooled,
        "its connection": direct,
    }
    spent = collections.defaultdict(list)
    for _ in range(5):
        for name, call in ways.items():
            began = time.process_time()
            for _ in range(CALLS):
                await asyncio.sleep(0.002)
                await call()
            spent[name].append(round((time.process_time() - began) / CALLS * 1e6))
    print(*spent.items(), sep="\n")


uvloop.run(main())
