"""Derives the OpenAPI document from the endpoints' annotations."""

from typing import Any, Final, get_type_hints

import msgspec

from gridquorum.gateway.endpoints import ROUTES
from gridquorum.gateway.field_descriptions import COMMON_FIELDS, FIELDS_BY_MODEL
from gridquorum.gateway.models import ErrorAnswer

_REFERENCE_TEMPLATE: Final = "#/components/schemas/{name}"
_DESCRIPTION: Final = (
    "Every answer has the finalized height that it holds for. Power is in kW, and positive if drawn. "
    "Money and prices are in the district's currency, and a positive amount is paid by the site."
)
_ERRORS: Final = {
    "400": "A query parameter is unknown, repeated or invalid.",
    "401": "The gateway's token is missing or wrong.",
    "403": "The gateway's key may not read this.",
    "404": "The height is not finalized here, or it has no such schedule or bill.",
    "429": "Too many requests await the validators. Retry.",
    "502": "No validator gave a valid answer.",
    "503": "The gateway has not read the data yet. Retry.",
    "default": "Another error, with its cause.",
}


def create_openapi_document() -> dict[str, Any]:
    hints = [get_type_hints(endpoint) for endpoint in ROUTES.values()]
    answer_types = [ErrorAnswer, *(hint["return"] for hint in hints)]
    (error_schema, *schemas), components = msgspec.json.schema_components(
        answer_types, ref_template=_REFERENCE_TEMPLATE
    )
    for model, component in components.items():
        descriptions = COMMON_FIELDS | FIELDS_BY_MODEL.get(model, {})
        for name, field_schema in component.get("properties", {}).items():
            field_schema["description"] = descriptions[name]
    errors = {status: _describe_response(text, error_schema) for status, text in _ERRORS.items()}
    paths = {
        path: {
            "get": {
                "operationId": endpoint.__name__,
                "summary": endpoint.__doc__,
                "parameters": _describe_parameters(hint["parameters"]),
                "responses": {
                    "200": _describe_response("The verified answer.", schema),
                    **errors,
                },
            }
        }
        for (path, endpoint), hint, schema in zip(ROUTES.items(), hints, schemas, strict=True)
    }
    return {
        "openapi": "3.1.0",
        "info": {"title": "gridquorum read API", "version": "1", "description": _DESCRIPTION},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
        "security": [{"token": []}],
    }


def _describe_parameters(parameters_type: type) -> list[dict[str, Any]]:
    schema = msgspec.json.schema(parameters_type)["$defs"][parameters_type.__name__]
    return [
        # A query string omits an optional value, so the alternative `null` is dropped.
        {
            "name": name,
            "in": "query",
            "required": name in schema["required"],
            "schema": item.get("anyOf", [item])[0],
        }
        for name, item in schema["properties"].items()
    ]


def _describe_response(description: str, schema: dict[str, Any]) -> dict[str, Any]:
    return {"description": description, "content": {"application/json": {"schema": schema}}}
