"""The exercise controls of `gammamesh demo`."""

from typing import Annotated

import msgspec
from fastapi import APIRouter, HTTPException, Request, Response

from gammamesh.desk.api.access import BearerToken, OperatorDesk, ViewerDesk, require_role
from gammamesh.desk.api.support import (
    build_json_response,
    describe_route,
    read_body,
)
from gammamesh.desk.exercise import ExerciseState, SourceKind, get_state_path
from gammamesh.desk.types.limits import Coordinate

router = APIRouter(tags=["console"])


class PlantSource(msgspec.Struct, tag_field="action", tag="plant_source"):
    x_m: Coordinate
    y_m: Coordinate
    strength_cps: Annotated[float, msgspec.Meta(gt=0, le=100_000)]
    kind: SourceKind = "caesium"


class RemoveSource(msgspec.Struct, tag_field="action", tag="remove_source"):
    """Removes the planted source that is nearest to (x_m, y_m)."""

    x_m: Coordinate
    y_m: Coordinate


class StartShower(msgspec.Struct, tag_field="action", tag="start_shower"):
    x_m: Coordinate
    y_m: Coordinate


class StopShower(msgspec.Struct, tag_field="action", tag="stop_shower"):
    """Stops every shower."""


class KillNode(msgspec.Struct, tag_field="action", tag="kill_node"):
    name: str


ExerciseAction = PlantSource | RemoveSource | StartShower | StopShower | KillNode


@router.get("/api/exercise", **describe_route(ExerciseState))
async def get_exercise_state(desk: ViewerDesk) -> Response:
    """The planted sources, the rain and the newest action's outcome. Empty except in `demo`."""
    path = desk.options.exercise_path and get_state_path(desk.options.exercise_path)
    return build_json_response(path.read_bytes() if path and path.exists() else ExerciseState())


@router.post("/api/exercise", **describe_route(ExerciseAction, ExerciseAction))
async def queue_exercise_action(
    desk: OperatorDesk, authorization: BearerToken, request: Request
) -> Response:
    """In `demo` only: queue an action for the launcher. `GET /api/exercise` gives its outcome."""
    if (path := desk.options.exercise_path) is None:
        raise HTTPException(404, "exercise controls exist only in `gammamesh demo`")
    action: ExerciseAction = await read_body(request, ExerciseAction)
    require_role(desk, authorization, "operator")
    if isinstance(action, KillNode) and all(action.name not in n for n in desk.plan.node_names):
        raise HTTPException(404, f"no fusion node {action.name}")
    with path.open("ab") as file:
        file.write(msgspec.json.encode(action) + b"\n")
    return build_json_response(action)
