"""Expected failures for the bugs that docs/known-issues.md lists."""

import pytest


class KnownIssueError(AssertionError):
    """The only failure that a marked test may have. A failed setup step is still an error."""


def mark_known_issue(reason, is_deterministic=True):
    """Returns the marker of a test that fails in check_promise().

    A deterministic test is an error if it passes, so the bug's fix must remove the marker.
    """
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=is_deterministic)


def check_promise(condition, message):
    """Asserts the right behavior. The fix replaces this call with a plain assertion."""
    if not condition:
        raise KnownIssueError(message)
