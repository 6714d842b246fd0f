"""Lets an object repair itself in a forked process, which has its descriptors but no threads."""

import os
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

_Owner = TypeVar("_Owner")

_handlers: weakref.WeakKeyDictionary[Any, Callable[[Any], None]] = weakref.WeakKeyDictionary()


def register_fork_handler(owner: _Owner, handler: Callable[[_Owner], None]) -> None:
    """Call `handler(owner)` in each process that is forked while `owner` exists."""
    _handlers[owner] = handler


def _call_handlers() -> None:
    for owner, handler in list(_handlers.items()):
        handler(owner)


os.register_at_fork(after_in_child=_call_handlers)
