"""Listing and acknowledging overruled records."""

from fastapi import APIRouter, HTTPException, Request, Response

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.actions import Action, Operator, describe_action
from gammamesh.desk.api.support import build_json_response, describe_route, read_body
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.schema import Conflict

router = APIRouter(prefix="/api/conflicts", tags=["operations"])


@router.get("", **describe_route(list[Conflict]))
async def list_conflicts(desk: ViewerDesk) -> Response:
    """The overruled records, each until its author has acknowledged that."""
    return build_json_response(desk.list_conflicts())


@router.post("/{conflict_id}/acknowledge", **describe_action(Action))
async def acknowledge_conflict(author: Operator, conflict_id: str, request: Request) -> Response:
    """Record that the operator has seen which record stands. It changes neither record."""
    action, desk = await read_body(request, Action), author.desk

    def check_conflict() -> dict[str, object] | Record:
        for record in desk.log.by_subject.get(conflict_id, ()):
            if (record.operator, record.text) == (author.get_name(action), action.text):
                return record
        if all(item.id != conflict_id for item in desk.list_conflicts()):
            raise HTTPException(404, f"There is no open conflict {conflict_id}.")
        return {}

    return await author.submit_record("acknowledgement", conflict_id, action, check_conflict)
