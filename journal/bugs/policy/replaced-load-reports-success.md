# `policy load` succeeded although its policy was never active

**Found by** an independent test of the control plane.

**How it showed.** One load was staged and a second waited behind it when the controller was killed. The second reached the new leader first, and replaced the staged policy. Both commands exited with 0, and 1,000 connections that the first one denies went on.

**Cause.** Only the leader's queue kept the two apart. The log left the first command's record as staged, and the second policy's activation resolved both as applied.

**Fix.** An entry that stages a policy marks the staged records as discarded. The first command then exits with 1, and says that a later one replaced its policy. Making the second wait was rejected: an operator could no longer supersede a mistaken load that takes long to compile.

**Cost.** A `policy add` that is replaced in this way fails even if the later policy includes its element. Repeating it is harmless.

**Test.** `load_that_is_replaced_before_its_activation_fails`.
