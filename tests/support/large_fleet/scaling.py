"""Makes node processes with 40 sites take the paths of a fleet of hundreds of thousands.

This compiles the product's modules with the values of `thresholds.py`, and wraps each operand that
is compared with such a constant or split by it. `hook/sitecustomize.py` loads that code in a
process and its children, and records which thresholds they cross.
"""

import ast
import marshal
import os
from pathlib import Path

import protoblend
from tests.support.large_fleet.thresholds import SCALED_THRESHOLDS

_HOOK_DIRECTORY = Path(__file__).with_name("hook")
_SOURCE_DIRECTORY = Path(protoblend.__file__).resolve().parent


class _ModuleScaler(ast.NodeTransformer):
    def __init__(self, module_name, thresholds):
        self.assigned_names, self.observed_names = set(), set()
        self._thresholds = thresholds
        # By local name: the threshold's full name, and its value.
        self._constants = {}
        self._add_constants(module_name, thresholds.get(module_name, {}))

    def visit_ImportFrom(self, node):
        module_name = (node.module or "").removeprefix("protoblend.")
        self._add_constants(module_name, [alias.name for alias in node.names])
        return node

    def visit_Assign(self, node):
        if (name := getattr(node.targets[0], "id", None)) in self._constants:
            full_name, value = self._constants[name]
            self.assigned_names.add(full_name)
            node.value = ast.Constant(value)
        return self.generic_visit(node)

    def visit_FunctionDef(self, node):
        decorators = map(ast.unparse, node.decorator_list)
        if any(text.startswith(("compile_", "define_intrinsic")) for text in decorators):
            name = self._find_constant(node)
            assert not name, f"{node.name} would put the scaled {name} into the kernel's cache"
        return self.generic_visit(node)

    def visit_Compare(self, node):
        self.generic_visit(node)
        if name := self._find_constant(node.comparators[0]):
            is_inclusive = isinstance(node.ops[0], ast.GtE | ast.Lt | ast.Eq)
            node.left = self._wrap_operand(node.left, name, is_inclusive=is_inclusive)
        return node

    def visit_BinOp(self, node):
        self.generic_visit(node)
        name = getattr(node.right, "id", None)
        if name in self._constants and isinstance(node.op, ast.FloorDiv | ast.Sub):
            node.left = self._wrap_operand(node.left, name)
        return node

    def visit_Call(self, node):
        """A step size follows the items or their count, as in `range(0, count, STEP)`."""
        self.generic_visit(node)
        for index, argument in enumerate(node.args[1:]):
            name = getattr(argument, "id", None)
            is_bound = getattr(node.func, "id", None) in ("min", "max")
            is_literal = isinstance(node.args[index], ast.Constant)
            if name in self._constants and not (is_bound or is_literal):
                node.args[index] = self._wrap_operand(node.args[index], name)
        return node

    def visit_Subscript(self, node):
        self.generic_visit(node)
        if isinstance(node.slice, ast.Slice) and (name := self._find_constant(node.slice)):
            node.value = self._wrap_operand(node.value, name)
        return node

    def _add_constants(self, module_name, names):
        for name, value in self._thresholds.get(module_name, {}).items():
            if name in names:
                self._constants[name] = f"{module_name}.{name}", value

    def _find_constant(self, node):
        names = (getattr(child, "id", None) for child in ast.walk(node))
        return next((name for name in names if name in self._constants), None)

    def _wrap_operand(self, operand, name, *, is_inclusive=False):
        full_name, value = self._constants[name]
        self.observed_names.add(full_name)
        constants = map(ast.Constant, (full_name, value if is_inclusive else value + 1))
        return ast.Call(ast.Name("record_threshold_operand", ast.Load()), [operand, *constants], [])


class ScaledCode:
    """Fails with `AssertionError` if the product lacks one of `thresholds`."""

    def __init__(self, directory, thresholds=SCALED_THRESHOLDS):
        self.names = {f"{module}.{name}" for module in thresholds for name in thresholds[module]}
        # Those whose crossing is recorded. The others only scale or bound a value.
        self.observed_names = set()
        self._directory = directory
        short_names, assigned_names = {name.rpartition(".")[2] for name in self.names}, set()
        for path in _SOURCE_DIRECTORY.rglob("*.py"):
            source = path.read_text()
            if any(name in source for name in short_names):
                module_name = ".".join(path.relative_to(_SOURCE_DIRECTORY).with_suffix("").parts)
                scaler = _ModuleScaler(module_name, thresholds)
                tree = ast.fix_missing_locations(scaler.visit(ast.parse(source)))
                code = compile(tree, path, "exec", dont_inherit=True)
                (directory / f"protoblend.{module_name}").write_bytes(marshal.dumps(code))
                assigned_names |= scaler.assigned_names
                self.observed_names |= scaler.observed_names
        missing_names = sorted(self.names - assigned_names)
        assert not missing_names, f"{missing_names} no longer exist; update thresholds.py"

    def add_to_environment(self, environment, event_directory):
        """A process with `environment` creates a file for each threshold that it crosses."""
        event_directory.mkdir(parents=True, exist_ok=True)
        search_path = [str(_HOOK_DIRECTORY), environment.get("PYTHONPATH")]
        environment["PYTHONPATH"] = os.pathsep.join(filter(None, search_path))
        environment["LARGE_FLEET_CODE_DIRECTORY"] = str(self._directory)
        environment["LARGE_FLEET_EVENT_DIRECTORY"] = str(event_directory)
