# Root's commands broke another user's cluster

**Found by.** An independent test of earlier leads.

**Symptom.** After root's `card add`, the user's new clients could not read `client.toml`, and the user's
`down` left the new card running.

**Cause.** Only `up` and `join` checked the directory's owner.

**Fix.** Taking the directory's lock, which precedes every start, stop and write, checks the owner. Commands
that first change the cluster check it before that.

**Tests.** `test_command_of_another_user_changes_nothing`.

**Cost.** Root's `down` and `card remove` in another user's directory are refused too.
