"""`python -m gridquorum`."""

from gridquorum.cli.main import app

app(prog_name="gridquorum")
