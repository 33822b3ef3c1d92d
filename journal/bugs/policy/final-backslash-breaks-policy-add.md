# `policy add` failed on a policy that ends with a backslash

**Found by** an independent test of the policy commands.

**Symptom.** `policy add`, or a load with a large set, failed with `'add': unsupported here` if the file's last statement ended with a backslash.

**Cause.** A stored set is named by a command that is appended to the text, and the backslash joined that line to the last statement.

**Fix.** An empty line precedes the command if the text has a backslash.

**Test.** `elements_are_added_to_a_text_that_ends_with_a_continuation`.

**Cost.** None.
