"""The demo's dashboard: live during the run, and then from the recorded ledger at the same URL."""

import contextlib
import os
import shlex
import sys
import threading
import webbrowser
from pathlib import Path

from rich.console import Console

from gridquorum.cli.serve import create_follower, get_dashboard_url
from gridquorum.config.secret_files import ensure_token
from gridquorum.gateway.background import BackgroundGateway
from gridquorum.gateway.server import TOKEN_FILE_NAME, Binding


class DemoDashboard:
    def __init__(self, console: Console, output_directory: Path, site_id: str) -> None:
        self._console, self._directory, self._site_id = console, output_directory, site_id
        self._gateway: BackgroundGateway | None = None

    def open(self) -> None:
        token = ensure_token(self._directory / TOKEN_FILE_NAME)
        follower = create_follower(self._directory, None, None, self._site_id)
        self._gateway = BackgroundGateway(follower, token, Binding())
        url = get_dashboard_url(self._gateway.binding, token)
        self._console.print(f"Dashboard: {url}", style="bold", soft_wrap=True)
        # Without a display, `webbrowser` would start a text browser in the demo's terminal.
        has_display = sys.platform == "darwin" or os.getenv("DISPLAY") or os.getenv("WAYLAND_DISPLAY")
        if has_display and _is_interactive():
            threading.Thread(target=webbrowser.open, args=(url,), daemon=True).start()

    def close(self) -> None:
        if self._gateway:
            self._gateway.close()

    def serve_recording(self) -> None:
        """In a terminal, return on Ctrl-C; otherwise at once."""
        command = shlex.join(["gridquorum", "serve", str(self._directory), "--site", self._site_id])
        self._console.print(f"To see the dashboard again: {command}", soft_wrap=True)
        if self._gateway and _is_interactive():
            with contextlib.suppress(KeyboardInterrupt):
                self._console.print("Press Ctrl-C to exit.")
                self._gateway.wait()


def _is_interactive() -> bool:
    """A background job has a terminal, but gets no Ctrl-C."""
    try:
        return os.isatty(1) and os.getpgrp() == os.tcgetpgrp(0) and not os.getenv("CI")
    except OSError:
        return False
