"""Times each endpoint of a running gateway, and counts the reads that it passes on to validators.

python benchmarks/read_api.py http://127.0.0.1:8470/ gateway.token
"""

import argparse
import asyncio
import re
import statistics
import time
from pathlib import Path

import aiohttp

PATHS = (
    *("v1/district", "v1/prices", "v1/schedule", "v1/plan", "v1/solves", "v1/validators", "v1/flags"),
    *("v1/failures", "v1/cases", "v1/site", "metrics"),
    *("v1/proof?query=header", "v1/proof?query=schedule", "v1/statement"),
)
MAX_REQUEST_COUNT = 100
MAX_SECONDS_PER_PATH = 3.0


async def fetch_body(session: aiohttp.ClientSession, url: str) -> bytes:
    async with session.get(url, raise_for_status=True) as response:
        return await response.read()


async def count_reads(session: aiohttp.ClientSession, url: str) -> float:
    text = (await fetch_body(session, url + "metrics")).decode()
    return float(re.findall(r"^gridquorum_gateway_reads_total (\S+)", text, re.MULTILINE)[0])


async def time_endpoints(url: str, token: str) -> None:
    print(f"{'path':26}{'requests':>9}{'median ms':>11}{'max ms':>9}{'KB':>7}{'reads':>7}")
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session:
        for path in PATHS:
            durations_s: list[float] = []
            first_read_count = await count_reads(session, url)
            while len(durations_s) < MAX_REQUEST_COUNT and sum(durations_s) < MAX_SECONDS_PER_PATH:
                start_s = time.perf_counter()
                body = await fetch_body(session, url + path)
                durations_s.append(time.perf_counter() - start_s)
            print(
                f"{path:26}{len(durations_s):9}{1000 * statistics.median(durations_s):11.2f}"
                f"{1000 * max(durations_s):9.1f}{len(body) / 1000:7.1f}"
                f"{await count_reads(session, url) - first_read_count:7.0f}"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="Of a gateway with a site's key.")
    parser.add_argument("token_file", type=Path)
    arguments = parser.parse_args()
    asyncio.run(time_endpoints(arguments.url.rstrip("/") + "/", arguments.token_file.read_text().strip()))
