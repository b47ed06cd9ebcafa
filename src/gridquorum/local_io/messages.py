"""The inputs that local equipment sends."""

from collections.abc import Awaitable, Callable

import msgspec
import webencodings

from gridquorum.config.validation import StructT, convert_document
from gridquorum.protocol.errors import InputError

# Takes a description of the input's source, and its bytes. Raises InputError. The input is durable once the
# handler has returned, and what it returns has been awaited.
InputHandler = Callable[[str, bytes], Awaitable[None] | None]


def decode_message(source: str, data: bytes, message_type: type[StructT]) -> StructT:
    try:
        document = msgspec.json.decode(webencodings.decode(data, "utf-8", "replace")[0])
    except (msgspec.MsgspecError, RecursionError) as error:
        raise InputError(f"{source}: expected one JSON object ({error})") from error
    return convert_document(source, document, message_type)
