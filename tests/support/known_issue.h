#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

/// Wraps the one EXPECT that fails because of a bug that docs/known-issues.md lists. The
/// test fails if that expectation holds, so the bug's fix must remove the wrapper.
#define EXPECT_KNOWN_ISSUE(expectation) EXPECT_NONFATAL_FAILURE(expectation, "")
