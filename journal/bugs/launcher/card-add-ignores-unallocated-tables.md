# `card add` ignored the memory that the other cards would still take

**Found by** a review of the memory check, then reproduced with a mounted `/proc/meminfo`.

**How it showed.** On an idle host, `card add` succeeded any number of times, although the full tables could not fit.

**Cause.** It compared only the new cards with the available memory. Tables grow on demand.

**Fix.** Every start of cards checks all cards of the directory, and counts the memory that the running ones already have.

**Test.** `test_card_add_counts_the_unallocated_tables_of_other_cards`.

**Cost.** None. Cards of another directory still count only with their present size.
