# `POST /v1/settings` could apply a change and answer 400

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** With an invalid `linearizable` parameter, the setting changed and the request failed.

**Cause.** The reply came from the handler of GET, which checked that parameter after the commit.

**Fix.** The reply reads the settings directly. The command has just been committed, so it needs no barrier.

**Test.** `test_applied_settings_are_not_reported_as_refused`.

**Cost.** None.
