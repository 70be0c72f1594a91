"""Refuses query parameters that a route would ignore."""

import functools

from fastapi import FastAPI, HTTPException, Request


@functools.lru_cache(maxsize=1)
def _index_parameters(application: FastAPI) -> dict[str, dict[str, bool]]:
    """Return, by route name, whether each of its query parameters may be repeated."""
    return {
        operation["operationId"]: {
            item["name"]: any(
                schema.get("type") == "array"
                for schema in item["schema"].get("anyOf", [item["schema"]])
            )
            for item in operation.get("parameters", ())
            if item["in"] == "query"
        }
        for path in application.openapi()["paths"].values()
        for operation in path.values()
    }


async def check_query_parameters(request: Request) -> None:
    for name in request.query_params:
        parameters = _index_parameters(request.app)[request.scope["route"].name]
        if name not in parameters:
            expected = ", ".join(sorted(parameters)) or "none"
            message = f"The parameter {name} is unknown. This request takes: {expected}."
            raise HTTPException(422, message)
        if len(request.query_params.getlist(name)) > 1 and not parameters[name]:
            raise HTTPException(422, f"The parameter {name} may be given only once.")
