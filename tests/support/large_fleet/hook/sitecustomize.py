"""Loads the modules that `scaling.py` has compiled, in a process with this directory on its path.

LARGE_FLEET_CODE_DIRECTORY has the code. For each threshold that an operand crosses, this module
creates a file in LARGE_FLEET_EVENT_DIRECTORY.
"""

import builtins
import marshal
import numbers
import os
import sys
from collections.abc import Iterator, Sized
from importlib.machinery import PathFinder, SourceFileLoader
from importlib.util import module_from_spec
from pathlib import Path

_code_directory = Path(os.environ["LARGE_FLEET_CODE_DIRECTORY"])
_event_directory = Path(os.environ["LARGE_FLEET_EVENT_DIRECTORY"])
_module_names = set(os.listdir(_code_directory))
_crossed_names = set()


def _get_code(loader, module_name, get_original_code=SourceFileLoader.get_code):
    """`python -m` calls this too. A released node has the same names at other paths."""
    if module_name in _module_names:
        code = marshal.loads((_code_directory / module_name).read_bytes())
        if os.path.realpath(loader.path) == code.co_filename:
            return code
    return get_original_code(loader, module_name)


def _count_items(items, threshold_name, min_size):
    """A full step counts as crossed, because `islice` takes no item beyond it."""
    for count, item in enumerate(items, 2):
        _record_operand(count, threshold_name, min_size)
        yield item


def _record_operand(operand, threshold_name, min_size):
    if threshold_name in _crossed_names:
        return operand
    if isinstance(operand, Iterator):
        return _count_items(operand, threshold_name, min_size)
    size = len(operand) if isinstance(operand, Sized) else operand
    if isinstance(size, numbers.Real) and size >= min_size:
        _crossed_names.add(threshold_name)
        (_event_directory / threshold_name).touch()
    return operand


SourceFileLoader.get_code = _get_code
builtins.record_threshold_operand = _record_operand

# This module hides the next one of its name, which injects the faults.
sys.path.remove(os.path.dirname(__file__))
if next_spec := PathFinder.find_spec(__name__):
    next_spec.loader.exec_module(module_from_spec(next_spec))
