"""Operators' text. It excludes the control characters that XML 1.0 or a terminal cannot carry."""

from typing import Annotated

from msgspec import Meta

MAX_NAME_LENGTH = 80
NAME_PATTERN = r"^(?=.*\S)[^\x00-\x1f\x7f-\x9f\ufffe\uffff]+(?!\n)$"
TEXT_PATTERN = r"^[^\x00-\x08\x0b-\x1f\x7f-\x9f\ufffe\uffff]*$"

Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH, pattern=NAME_PATTERN)]
Text = Annotated[str, Meta(max_length=4000, pattern=TEXT_PATTERN)]
