# A closing brace ends a statement, although `nft` needs a separator

Superseded by [One syntax check for the whole policy file](../../decisions/policy-syntax-check.md), which rejects such files. Its test now passes.

**Found by** an independent test of the policies.

**Symptom.** `table inet f { chain c { ... accept } }` on one line loads, and means what it says. `nft` rejects it, because it requires `;` or a newline before each brace.

**Cause.** `Terminator` in `src/policy/grammar.h` includes `}`.

**Not fixed.** No verdict is wrong, and 09ed483 loads such files, so a stricter grammar would also reject stored policies. No attempt was made.

**Test.** `closing_brace_is_no_separator` is expected to fail.
