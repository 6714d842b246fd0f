"""The rules that a history is checked against, and their violations."""

import enum
from collections import Counter
from collections.abc import Iterable

import msgspec

MAX_EXAMPLES_PER_RULE = 10
BLEND_DEADLINE_SECONDS = 60.0


class Rule(enum.StrEnum):
    """A property of every correct history. The value names the way in which it was broken."""

    # Durable and idempotent.
    LOST_UPLOAD = "lost_upload"
    WRONG_RECEIPT = "wrong_receipt"
    RESEND_NOT_IDEMPOTENT = "resend_not_idempotent"
    TWO_CONTENTS_FOR_KEY = "two_contents_for_key"
    PHANTOM_UPLOAD = "phantom_upload"
    FALSE_NEGATIVE = "false_negative"
    # Deterministic.
    WRONG_BLEND = "wrong_blend"
    # Monotonic and atomic.
    CLOSED_ROUND_CHANGED = "closed_round_changed"
    PARTIAL_ROUND = "partial_round"
    VERSION_REGRESSION = "version_regression"
    STALE_BLEND = "stale_blend"
    # Available.
    LATE_BLEND = "late_blend"
    LATE_RECEIPT = "late_receipt"
    # An answer that the API never gives to a valid request.
    UNEXPECTED_ANSWER = "unexpected_answer"
    # The history lacks the evidence that another rule needs.
    INCONCLUSIVE = "inconclusive"


Finding = tuple[Rule, str]


class Violation(msgspec.Struct, frozen=True):
    rule: Rule
    detail: str


class ViolationLog:
    """Counts every violation, and keeps the first few of each rule."""

    def __init__(self) -> None:
        self.counts: Counter[Rule] = Counter()
        self.examples: list[Violation] = []

    def add_findings(self, findings: Iterable[Finding]) -> None:
        for rule, detail in findings:
            self.counts[rule] += 1
            if self.counts[rule] <= MAX_EXAMPLES_PER_RULE:
                self.examples.append(Violation(rule, detail))
