"""Runs under any release, and prints one line for each name that users' commands, files and programs have."""

import inspect

import msgspec
import typer

from gridquorum import client
from gridquorum.cli.main import app
from gridquorum.gateway.openapi import create_openapi_document
from gridquorum.gateway.remote_reader import RemoteReader
from gridquorum.simulation.scenario import ScenarioFile
from gridquorum.site.live import messages
from gridquorum.site.live.config import SiteConfig
from gridquorum.validator.hosting.config import ValidatorConfig


def list_command_names(command, prefix):
    yield prefix
    for parameter in command.params:
        yield from (f"{prefix} {option}" for option in parameter.opts if option.startswith("-"))
    for name, child in getattr(command, "commands", {}).items():
        yield from list_command_names(child, f"{prefix} {name}")


def list_schema_names(schema, definitions, prefix):
    if "$ref" in schema:
        schema = definitions[schema["$ref"].rpartition("/")[2]]
    yield from (f"{prefix} = {value}" for value in schema.get("enum", ()))
    children = [
        *schema.get("anyOf", ()),
        *schema.get("oneOf", ()),
        schema.get("items"),
        schema.get("additionalProperties"),
    ]
    for child in children:
        if isinstance(child, dict):
            yield from list_schema_names(child, definitions, prefix)
    for name, child in schema.get("properties", {}).items():
        yield f"{prefix}.{name}"
        yield from list_schema_names(child, definitions, f"{prefix}.{name}")


def list_names():
    yield from list_command_names(typer.main.get_command(app), "gridquorum")
    for struct in (ValidatorConfig, SiteConfig, ScenarioFile, messages.Status):
        schema = msgspec.json.schema(struct)
        yield from list_schema_names(schema, schema["$defs"], struct.__name__)
    document = create_openapi_document()
    for path, item in document["paths"].items():
        yield from (f"{path}?{parameter['name']}" for parameter in item["get"].get("parameters", ()))
        for content in item["get"]["responses"]["200"].get("content", {}).values():
            yield from list_schema_names(content.get("schema", {}), document["components"]["schemas"], path)
    for value in (client.Client, client.Reader, client.Verifier, RemoteReader):
        yield from (f"{value.__name__}.{name}()" for name, _ in inspect.getmembers(value) if name[0] != "_")
    yield from (f"gridquorum.client.{name}" for name in client.__all__)


if __name__ == "__main__":
    print("\n".join(list_names()))
