# `conntrack -E` missed events once its first interface cards were replaced

**Found by** independent tests of the operator's tools and of long uptimes.

**Symptom.** After the interface cards of its `client.toml` were removed, `-E` missed every event of a new service card, and exited with 0. After 30 s, it and `-L` failed.

**Cause.** The card list named only service cards, so `ClusterReader` could ask no other interface card.

**Fix.** The list names the interface cards too, and a reader whose source fails discovers them. That alone did not help a listing that was blocked on its pipe during the replacement, so the reader also reads `client.toml` again. `-E` exits with 1 if no interface card answers at its end, because it cannot know of new cards then.

**Tests.** `reader_finds_new_cards_after_its_interface_cards_are_replaced`, `list_is_not_current_while_no_interface_card_answers`.

**Cost.** A field in the wire protocol's card list.
