"""An application with an adopted table, written as the released manual says. Both releases run it unchanged.

Usage: bank.py CONFIG SITE TRANSACTION..., where each transaction is statements joined by semicolons.
"""

import asyncio
import sys
from pathlib import Path

import asyncpg

from siteswitch import guard


async def main(path, site, *transactions):
    config = guard.load_config(Path(path))
    shard = config.places[site].rows[0]
    settings = {"search_path": "public"}
    connection = await asyncpg.connect(shard.primary, password=shard.password.reveal(), server_settings=settings)
    async with guard.connect(config, site) as opened:
        await opened.wait_readable(30)
        for statements in transactions:
            async with opened.transaction(connection):
                for statement in statements.split(";"):
                    await connection.execute(statement)
    await connection.close()


asyncio.run(main(*sys.argv[1:]))
