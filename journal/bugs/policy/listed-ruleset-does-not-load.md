# Two supported rules did not load once nft had listed them

**Found by** an independent test of the policy.

**Symptom.** nft lists `th sport 53 th dport 53` as `@th,0,32 0x350035`, and 14 protocol numbers by names that Flowring lacked. Both were errors.
So was `add element` with a timeout for a set that no forwarded packet reaches.

**Cause.** The grammar had only the spellings that people write, and only a set's block deferred its errors to the set's first use.

**Fix.** That raw match becomes the two port matches, the names are those of Debian 12's `/etc/protocols`, and the command defers its error as the block does.

**Tests.** `listed_forms_of_supported_rules_load`, `unsupported_element_is_an_error_only_in_a_used_set`.

**Cost.** None. A `define` with such elements is still an error, with its line.

## Sets that limits have filled

A running router lists each element of such a set with its statement: `100.64.0.1 ct count over 2000`. That did not load.
Ignoring the statements would be wrong, because an operator can add an element with a higher limit by hand, and Linux then applies that limit.
So these elements are skipped only if each has the text of its rule's limit. Any other, and a lookup in such a set, is an error with its line.
The tests are `listed_elements_with_the_limit_of_their_rule_load` and `element_with_a_limit_of_its_own_is_an_error`.
