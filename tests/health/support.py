import typer

from gridquorum.cli.main import app


def parse_command(words):
    """Raises unless `words`, from `gridquorum` on, name a command and give all that it requires."""
    command, arguments = typer.main.get_command(app), list(words[1:])
    while hasattr(command, "commands"):
        command = command.commands[arguments.pop(0)]
    command.make_context(words[0], arguments)
