# Clients failed on a host without an interface card

**Found by.** An independent test of the operator's tools.

**Symptom.** `conntrack` exited with 1 on a first host with `--interface-cards 0`, after other hosts had
joined with theirs.

**Cause.** Only local commands wrote `client.toml`, so it named no interface card.

**Fix.** While a host has no running interface card, the supervisor refreshes the file each second, and so
does each client command before it starts.

**Tests.** `test_host_without_an_interface_card_learns_those_of_later_hosts`.

**Cost.** One member query per second from such a host. Under `--no-restart`, only commands refresh the file.
