"""The tests that CI runs, which are those without the mark `fault_matrix`."""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
ACCURACY_FILES = (
    "tests/unit/simulation/test_accuracy.py",
    "tests/unit/simulation/test_whole_days.py",
    "tests/unit/site/model/test_whole_days.py",
)


def collect_test_ids(*arguments):
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet", *arguments]
    process = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return {line for line in process.stdout.splitlines() if "::" in line}


def get_file_paths(test_ids):
    return {test_id.partition("::")[0] for test_id in test_ids}


def test_every_fault_test_file_has_a_default_case():
    expected = {str(path.relative_to(ROOT)) for path in ROOT.glob("tests/faults/**/test_*.py")}
    assert get_file_paths(collect_test_ids("tests/faults")) == expected


def test_every_accuracy_test_runs_by_default():
    test_ids = collect_test_ids(*ACCURACY_FILES)
    assert get_file_paths(test_ids) == set(ACCURACY_FILES)
    assert test_ids == collect_test_ids("-m", "", *ACCURACY_FILES)
