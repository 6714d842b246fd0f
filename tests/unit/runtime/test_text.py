import pytest

from protoblend.runtime.text import escape_text


@pytest.mark.parametrize("text", ["Bus\xa04", "教室\u30001", "می\u200cرود", "👩\u200d🏫"])
def test_ordinary_unicode_is_unchanged(text):
    assert escape_text(text) == text


def test_control_characters_are_escaped():
    assert escape_text("a\x1b[2J\n\x9b\u202eb") == r"a\x1b[2J\n\x9b\u202eb"
