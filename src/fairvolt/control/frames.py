"""What travels by radio: a rule's frames (see `control.rule.FRAME_HEADER`) and the registry's mail."""

from typing import NamedTuple

FRAME_LIMIT_BYTES = 99
MAIL_HEADER_BYTES = 9  # version, sender and addressee
MAIL_BODY_LIMIT_BYTES = FRAME_LIMIT_BYTES - MAIL_HEADER_BYTES


class Mail(NamedTuple):
    """A rare message with a free-form body. It crosses one link, or all of the sender's if `to` is NOBODY."""

    sender: int
    to: int
    body: bytes

    @property
    def size_bytes(self) -> int:
        return MAIL_HEADER_BYTES + len(self.body)
