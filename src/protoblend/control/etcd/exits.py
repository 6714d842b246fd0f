"""Finds out from etcd's output why it exited. Pure.

Deleting a member's files helps only if the files are at fault. So an exit counts as damage only
if its message names etcd's storage and no cause outside it.
"""

import errno
import os
import re
from collections.abc import Iterable

import msgspec

_MAX_MESSAGE_LENGTH = 300
_ENVIRONMENT_ERRNOS = (
    *(errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO),
    *(errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN, errno.EADDRINUSE),
    errno.EADDRNOTAVAIL,
)
_ENVIRONMENT_PATTERN = re.compile(
    "|".join(re.escape(os.strerror(number)) for number in _ENVIRONMENT_ERRNOS)
    + r"|downgrade|(cluster|storage|schema) version|out of memory|newosproc|already locked"
    r"|x509|tls:|certificate",
    re.IGNORECASE,
)
_DAMAGE_PATTERN = re.compile(
    r"^panic:|^fatal error:|\b(wal|walpb|snap|snapshot|database|backend|b?bolt|mvcc|raft)\b"
    r"|corrupt|unmarshal",
    re.IGNORECASE,
)
# Paths could match either pattern.
_PATH_PATTERN = re.compile(r"(?<!\w)/\S+")


class _LogLine(msgspec.Struct):
    level: str
    msg: str = ""
    error: str = ""


def find_exit_message(lines: Iterable[str]) -> str:
    """Return the first fatal message in etcd's output, or else its last plain line."""
    last_plain_line = ""
    for line in lines:
        try:
            entry = msgspec.json.decode(line, type=_LogLine)
        except msgspec.DecodeError:
            if line.startswith(("panic:", "fatal error:", "flag provided")):
                return line[:_MAX_MESSAGE_LENGTH]
            last_plain_line = line or last_plain_line
            continue
        if entry.level in ("fatal", "panic"):
            prefix = "panic" if entry.level == "panic" else ""
            return ": ".join(filter(None, (prefix, entry.msg, entry.error)))[:_MAX_MESSAGE_LENGTH]
    return last_plain_line[:_MAX_MESSAGE_LENGTH]


def is_environment_message(message: str) -> bool:
    return _ENVIRONMENT_PATTERN.search(_PATH_PATTERN.sub("", message)) is not None


def is_damage_message(message: str) -> bool:
    text = _PATH_PATTERN.sub("", message)
    return _DAMAGE_PATTERN.search(text) is not None and not is_environment_message(message)
