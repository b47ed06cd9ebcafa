"""The `gridquorum` command.

Subcommand modules import the packages that they run inside their functions. Start-up stays quick, and a
validator's process never loads scipy, `site` or `simulation`.
"""

from typing import Any

import typer
from typer.core import TyperGroup

from gridquorum.cli import audit, cases, demo, read, scenario, simulate, statement
from gridquorum.protocol.errors import InputError

INPUT_ERROR_EXIT_CODE = 2


class _RootGroup(TyperGroup):
    """Reports an InputError from any subcommand as a message, without a traceback."""

    def invoke(self, ctx: Any) -> Any:
        try:
            return super().invoke(ctx)
        except InputError as error:
            typer.echo(f"error: {error}", err=True)
            raise typer.Exit(INPUT_ERROR_EXIT_CODE) from error


app = typer.Typer(
    cls=_RootGroup,
    help="Schedule a district's electricity and heat without a central operator.",
    no_args_is_help=True,
    add_completion=False,
    # A rich traceback can print local variables, which include private keys.
    pretty_exceptions_enable=False,
)
app.add_typer(scenario.app, name="scenario")
app.command("demo")(demo.run_demo)
app.command("simulate")(simulate.run_simulate)
app.command("audit")(audit.run_audit)
app.command("statement")(statement.run_statement)
app.command("dispute")(cases.run_dispute)
app.command("ruling")(cases.run_ruling)
app.command("read")(read.run_read)
app.command("worker")(simulate.run_worker)
