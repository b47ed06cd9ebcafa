"""The `gridquorum` command.

Subcommand modules import the packages that they run inside their functions. Start-up stays quick, and a
validator's process never loads scipy, `site` or `simulation`.
"""

from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from gridquorum.cli import (
    audit,
    card,
    cases,
    demo,
    example,
    genesis,
    market_audit,
    member,
    meter,
    payments,
    read,
    replica,
    restrict,
    scenario,
    serve,
    simulate,
    simulate_equipment,
    site,
    statement,
    trial,
    utility_invoice,
    validator,
)
from gridquorum.cli.services import FAILURE_EXIT_CODE, INPUT_ERROR_EXIT_CODE, SAFETY_EXIT_CODE
from gridquorum.config.process_settings import prepare_environment
from gridquorum.protocol.errors import InputError, SafetyError, ServiceError

# One command of two words, because `audit` itself takes a directory.
MARKET_AUDIT_NAME = "audit market"


class _RootGroup(TyperGroup):
    """Reports an expected error from any subcommand as a message, without a traceback."""

    def resolve_command(self, ctx: Any, args: list[str]) -> Any:
        is_market_audit = args[:2] == MARKET_AUDIT_NAME.split()
        return super().resolve_command(ctx, [MARKET_AUDIT_NAME, *args[2:]] if is_market_audit else args)

    def invoke(self, ctx: Any) -> Any:
        try:
            return super().invoke(ctx)
        except InputError as error:
            typer.echo(f"error: {error}", err=True)
            raise typer.Exit(INPUT_ERROR_EXIT_CODE) from error
        except SafetyError as error:
            typer.echo(f"error: {error}; compare the validators' ledgers with `gridquorum audit`", err=True)
            raise typer.Exit(SAFETY_EXIT_CODE) from error
        except UnicodeEncodeError as error:
            typer.echo(f"error: cannot encode {error.object!a}; use a UTF-8 locale and terminal", err=True)
            raise typer.Exit(INPUT_ERROR_EXIT_CODE) from error
        except BrokenPipeError:
            raise
        except (ServiceError, OSError) as error:
            typer.echo(f"error: {_describe_error(error)}", err=True)
            raise typer.Exit(FAILURE_EXIT_CODE) from error


def _describe_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename is not None:
        return f"{error.filename2 or error.filename}: {error.strerror}"
    return str(error)


app = typer.Typer(
    cls=_RootGroup,
    help="Schedule a district's electricity and heat without a central operator.",
    no_args_is_help=True,
    add_completion=False,
    # A rich traceback can print local variables, which include private keys.
    pretty_exceptions_enable=False,
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"gridquorum {version('gridquorum')}")
        raise typer.Exit


@app.callback()
def prepare_command(
    _: Annotated[bool, typer.Option("--version", help="Print the release.", callback=_print_version)] = False,
) -> None:
    prepare_environment()


app.add_typer(card.app, name="card")
app.add_typer(genesis.app, name="genesis")
app.add_typer(validator.app, name="validator")
app.add_typer(site.app, name="site")
app.add_typer(member.app, name="member")
app.add_typer(meter.app, name="meter")
app.add_typer(scenario.app, name="scenario")
app.add_typer(trial.app, name="trial")
app.command("example")(example.run_example)
app.command("demo")(demo.run_demo)
app.command("simulate")(simulate.run_simulate)
app.command("simulate-equipment")(simulate_equipment.run_simulate_equipment)
app.command("audit")(audit.run_audit)
app.command(MARKET_AUDIT_NAME)(market_audit.run_market_audit)
app.command("statement")(statement.run_statement)
app.command("account")(payments.run_account)
app.command("payment")(payments.run_payment)
app.command("utility-invoice")(utility_invoice.run_utility_invoice)
app.command("dispute")(cases.run_dispute)
app.command("ruling")(cases.run_ruling)
app.command("restrict")(restrict.run_restrict)
app.command("read")(read.run_read)
app.command("serve")(serve.run_serve)
app.command("replica")(replica.run_replica)
app.command("worker")(simulate.run_worker)
