"""Verified reads through a gateway's HTTP API."""

import ssl
from typing import Final

import aiohttp
import msgspec

from gridquorum.client import ReadError, Verifier, VerifyingReader
from gridquorum.client.reader import READ_LIMITS
from gridquorum.gateway.models import ErrorAnswer, ProofAnswer
from gridquorum.protocol.client_messages import Query, ReadResult
from gridquorum.protocol.encoding import PublicKey, decode
from gridquorum.protocol.errors import DecodeError

TIMEOUT_S: Final = 30.0
# Base64 adds a third.
MAX_ANSWER_BYTES: Final = 2 * READ_LIMITS.max_frame_size


class RemoteReader(VerifyingReader):
    """Trusts only the genesis: a gateway can withhold or delay data, but cannot invent any.

    `public_key` is that of the gateway's member, and is needed only for the `read_own_` methods. The gateway
    chooses the validator, so `validator` is always 0. Create it inside a running event loop.
    """

    def __init__(
        self,
        verifier: Verifier,
        url: str,
        token: str,
        public_key: PublicKey = bytes(32),
        tls_context: ssl.SSLContext | None = None,
    ) -> None:
        super().__init__(verifier, public_key)
        self._order = [0]
        self._url = f"{url.rstrip('/')}/v1/proof"
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls_context or True),
            headers={"Authorization": f"Bearer {token.strip()}"},
            timeout=aiohttp.ClientTimeout(total=TIMEOUT_S),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def _request(self, validator: int, query: Query, height: int | None) -> ReadResult:
        parameters = {"query": query.name.lower()} | ({} if height is None else {"height": str(height)})
        try:
            async with self._session.get(self._url, params=parameters, allow_redirects=False) as response:
                body = bytearray()
                async for chunk in response.content.iter_any():
                    body += chunk
                    if len(body) > MAX_ANSWER_BYTES:
                        raise DecodeError(f"the answer exceeds {MAX_ANSWER_BYTES} bytes")
            if response.status != 200:
                raise ReadError(
                    f"HTTP {response.status}: {msgspec.json.decode(body, type=ErrorAnswer).error}"
                )
            return decode(msgspec.json.decode(body, type=ProofAnswer).result, ReadResult)
        except aiohttp.ClientError as error:
            raise ReadError(f"{self._url}: {error}") from error
        except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
            raise DecodeError(f"HTTP {response.status} without a gateway's answer: {error}") from error
