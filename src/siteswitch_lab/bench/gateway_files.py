"""Files through the gateway's S3, beside the guard in this process and the blob store alone."""

import asyncio
import random
import time
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

import obstore
import psutil
from obstore.store import S3Store

from siteswitch.guard import Guard, Payload, connect
from siteswitch.payload import CHUNK_BYTES
from siteswitch.runtime.tasks import each
from siteswitch_lab import gateways
from siteswitch_lab.bench.base import Figures
from siteswitch_lab.judge.trial import Trial

_SMALL_BYTES, _PART_BYTES = 16_000, 8 << 20
_AT_ONCE = 32


class _ThroughGuard:
    def __init__(self, guard: Guard) -> None:
        self._guard = guard

    async def put(self, name: str, chunks: Iterator[bytes], size: int) -> None:
        body = await asyncio.to_thread(Payload.collect, chunks) if size > CHUNK_BYTES else Payload(next(chunks))
        await self._guard.put("media", name, body=body)

    async def get(self, name: str) -> AsyncIterator[bytes]:
        for chunk in ((await self._guard.get("media", name)).body or Payload()).chunks():
            yield chunk
            await asyncio.sleep(0)


class _ThroughS3:
    def __init__(self, endpoint: str, bucket: str, region: str, access_key: str, secret_key: str) -> None:
        self.store = S3Store(
            bucket,
            endpoint=endpoint,
            aws_endpoint_url_s3=endpoint,
            region=region,
            access_key_id=access_key,
            secret_access_key=secret_key,
            client_options={"allow_http": True, "timeout": "10m", "proxy_url": endpoint, "proxy_excludes": "0.0.0.0/0"},
        )

    async def put(self, name: str, chunks: Iterator[bytes], size: int) -> None:
        source = chunks if size > _PART_BYTES else b"".join(chunks)
        await obstore.put_async(self.store, name, source, chunk_size=_PART_BYTES, max_concurrency=4)

    async def get(self, name: str) -> AsyncIterator[bytes]:
        async for chunk in (await obstore.get_async(self.store, name)).stream(CHUNK_BYTES):
            yield chunk


async def measure(trial: Trial, gateway: psutil.Process, files: int, large_mib: int) -> Figures:
    """Every file is new, and is read once, so no read is answered from memory."""
    lab, site, figures = trial.lab, trial.writer, Figures()
    sent: dict[str, int] = {}
    received: dict[str, int] = {}

    async def put(way: _ThroughGuard | _ThroughS3, size: int, name: str) -> None:
        def chunks() -> Iterator[bytes]:
            noise = random.randbytes(min(size, CHUNK_BYTES) - 8)
            for offset in range(0, size, CHUNK_BYTES):
                sent[name] = zlib.crc32(chunk := offset.to_bytes(8) + noise, sent.get(name, 0))
                yield chunk

        await way.put(name, chunks(), size)

    async def get(way: _ThroughGuard | _ThroughS3, size: int, name: str) -> None:
        async for chunk in way.get(name):
            received[name] = zlib.crc32(chunk, received.get(name, 0))

    async def timed(work: Callable[[str], Awaitable[None]], names: Sequence[str], units: int) -> dict[str, float]:
        began, before_s = time.perf_counter(), sum(gateway.cpu_times()[:2])
        await each(names, work, _AT_ONCE)
        seconds, cpu_s = time.perf_counter() - began, sum(gateway.cpu_times()[:2]) - before_s
        return {"per_s": round(units / seconds, 1), "gateway_cpu_ms": round(1000 * cpu_s / units, 2)}

    blobs, url = lab.config().places[site].blobs, f"http://{gateways.host_of(lab, site)}:{gateways.S3_PORT}"
    assert blobs
    keys = blobs.access_key.reveal(), blobs.secret_key.reveal()
    alone = _ThroughS3(blobs.endpoints[0], blobs.bucket, blobs.region, *keys)
    served = _ThroughS3(url, "media", blobs.region, gateways.ACCESS_KEY, gateways.secret_key(lab))
    async with connect(lab.config(site), site) as guard:
        await guard.wait_readable(30)
        ways: dict[str, _ThroughGuard | _ThroughS3] = {"store": alone, "guard": _ThroughGuard(guard), "gateway": served}
        for unit, count, size, units in (("files", files, _SMALL_BYTES, files), ("mib", 1, large_mib << 20, large_mib)):
            for label, way in ways.items():
                names = [f"bench/{label}-{unit}-{number}" for number in range(count)]
                for work in (put, get):
                    await asyncio.to_thread(trial.settle)
                    figures[f"{work.__name__}_{unit}_{label}"] = await timed(partial(work, way, size), names, units)
                if way is alone:
                    await obstore.delete_async(alone.store, names)
    trial.expect(received == sent, "each file is read as it was written")
    peak_kib = Path(f"/proc/{gateway.pid}/status").read_text().partition("VmHWM:")[2].split()[0]
    return figures | {"gateway_peak_memory_mib": int(peak_kib) >> 10}
