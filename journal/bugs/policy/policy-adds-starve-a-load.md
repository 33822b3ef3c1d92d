# A stream of `policy add`s starved a large `policy load`

**Found by** an independent test of the control plane's fixes.

**How it showed.** Over 300 Mbit/s, a load of a million addresses had not ended after 45 s, while 245 additions succeeded.

**Cause.** An addition committed during each upload, which made the load's fencing token stale. The client then uploaded again.

**Fix.** The controller keeps the last stale body. The repetition names it by `body_token`, so it is as quick as an addition. If the body is gone, status 410 makes the client upload again. Taking the policy lock before the upload was rejected: a slow client would block all others.

**Test.** `tests/cluster/test_slow_policy_upload.py`.

**Cost.** One optional parameter and one status in the HTTP API. If a client never repeats, its body of up to 128 MiB stays in memory until the next stale load replaces it.
