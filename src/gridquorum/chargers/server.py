"""Accepts the chargers' WebSockets, each with its own password."""

import base64
import hmac
import secrets
from collections.abc import Iterable, Mapping
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path
from typing import Final

from aiohttp import hdrs, web

from gridquorum.chargers.depot import Depot
from gridquorum.chargers.link import ChargerLink
from gridquorum.config.durable_files import create_directory
from gridquorum.config.secret_files import ensure_token
from gridquorum.config.text_files import quote_cell
from gridquorum.health.certificate import ServerCertificate
from gridquorum.network.http_server import listen_with_credentials

SUBPROTOCOL: Final = "ocpp1.6"
# A StopTransaction may carry all meter values of its transaction.
MAX_MESSAGE_BYTES: Final = 1 << 20
# A link is lost if a ping gets no answer within half of this.
PING_INTERVAL_S: Final = 30.0
# The most that an `AuthorizationKey` has.
PASSWORD_BYTES: Final = 20


def ensure_passwords(directory: Path, charger_ids: Iterable[str]) -> dict[str, str]:
    """Each charger has a file with its id as the name. A missing one is generated."""
    create_directory(directory, 0o700)
    return {
        item: ensure_token(directory / item, lambda: secrets.token_hex(PASSWORD_BYTES))
        for item in charger_ids
    }


class CentralSystem:
    """A charger has one connection. Its new one ends the old one, which a lost link leaves open."""

    def __init__(self, depot: Depot, passwords: Mapping[str, str]) -> None:
        self._depot, self._passwords = depot, passwords
        self._links: dict[str, ChargerLink] = {}
        self._unknown_id: str | None = None

    def listen(self, certificate: ServerCertificate | None) -> AbstractAsyncContextManager[int]:
        application, config = web.Application(), self._depot.config
        application.router.add_get("/{path:.*}", self._serve_charger)
        application.on_shutdown.append(self._close_links)
        get_context = certificate.get_context if certificate else None
        return listen_with_credentials(
            application, self._has_password, config.host, config.port, get_context, "`ocpp.port`"
        )

    def set_targets(self, targets_kw: Mapping[str, float], max_kw: float) -> None:
        """Call after each change of the depot, and about once a second."""
        self._depot.grant_limits(targets_kw, max_kw)
        for link in self._links.values():
            link.update_profiles()

    def list_warnings(self) -> list[str]:
        """An unknown id matters while a charger is missing, since that may have a typing error in its own."""
        if self._unknown_id is None or len(self._links) == len(self._depot.chargers):
            return []
        return [f"a charger has called as {self._unknown_id}, which is not in `ocpp.chargers`"]

    def _has_password(self, request: web.Request) -> bool:
        """A charger sends a hexadecimal `AuthorizationKey` as text, or as the bytes that it encodes."""
        if (password := self._passwords.get(request.url.name)) is None:
            return False
        scheme, _, encoded = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
        with suppress(ValueError):
            user, _, key = base64.b64decode(encoded).partition(b":")
            if scheme.lower() == "basic" and user == request.url.name.encode():
                return hmac.compare_digest(key, password.encode()) or hmac.compare_digest(
                    key.hex(), password.lower()
                )
        return False

    async def _serve_charger(self, request: web.Request) -> web.StreamResponse:
        depot, charger = self._depot, self._depot.chargers.get(request.url.name)
        if charger is None or not self._has_password(request):
            if charger is None:
                self._unknown_id = quote_cell(request.url.name)
            else:
                charger.connection_error = "it has called without its password"
            return web.Response(status=401, headers={hdrs.WWW_AUTHENTICATE: 'Basic realm="OCPP"'})
        offered = ",".join(request.headers.getall(hdrs.SEC_WEBSOCKET_PROTOCOL, ())).split(",")
        if SUBPROTOCOL not in map(str.strip, offered) or (transport := request.transport) is None:
            charger.connection_error = f"it does not offer {SUBPROTOCOL}"
            return web.Response(status=400, text=f"expected the WebSocket subprotocol {SUBPROTOCOL}")
        socket = web.WebSocketResponse(
            protocols=[SUBPROTOCOL],
            heartbeat=PING_INTERVAL_S,
            max_msg_size=MAX_MESSAGE_BYTES,
            compress=False,
        )
        await socket.prepare(request)
        if charger.id in self._links:
            self._links[charger.id].abort()
        self._links[charger.id] = link = ChargerLink(depot, charger, socket, transport)
        charger.disconnected_ms = charger.connection_error = None
        depot.on_change()
        try:
            await link.run()
        finally:
            if self._links.get(charger.id) is link:
                del self._links[charger.id]
                charger.disconnected_ms = depot.get_time_ms()
                depot.on_change()
        return socket

    async def _close_links(self, _: web.Application) -> None:
        for link in self._links.values():
            link.abort()
