"""What each server costs for an answer like Lorewiki's, with one wait and no guard: python floors.py NAME PORT."""

import asyncio
import sys

import uvloop

BODY = b"x" * 4200
HEADERS = {
    "Content-Type": "application/json",
    "Content-Security-Policy": "default-src 'none'; img-src 'self' https:; base-uri 'none'; form-action 'none'",
    "Vary": "Accept",
    "ETag": '"1-12345"',
    "Cache-Control": "no-cache",
    "Lorewiki-Site": "east",
}


async def with_aiohttp(port):
    from aiohttp import web

    async def answer(request):
        request.rel_url.raw_path, request.headers.get("Accept"), request.headers.get("If-None-Match")
        await asyncio.sleep(0)
        return web.Response(body=BODY, headers=HEADERS)

    server = await asyncio.get_running_loop().create_server(web.Server(answer, access_log=None), "127.0.0.1", port)
    await server.serve_forever()


async def with_granian(port, interface):
    from granian.server.embed.asyncio import Server

    async def rsgi(scope, protocol):
        if not scope.path.startswith("/pages/Page"):
            print(ascii(scope.path), [name for name in dir(scope) if name[0] != "_"], flush=True)
        scope.headers.get("accept"), scope.headers.get("if-none-match")
        await asyncio.sleep(0)
        protocol.write_bytes(200, list(HEADERS.items()), BODY)

    encoded = [(name.encode(), value.encode()) for name, value in HEADERS.items()]

    async def asgi(scope, receive, send):
        scope["raw_path"], dict(scope["headers"])
        await asyncio.sleep(0)
        await send({"type": "http.response.start", "status": 200, "headers": encoded})
        await send({"type": "http.response.body", "body": BODY})

    await Server(rsgi if interface == "rsgi" else asgi, port=port, interface=interface).serve()


name, port = sys.argv[1], int(sys.argv[2])
uvloop.run(with_aiohttp(port) if name == "aiohttp" else with_granian(port, name))
