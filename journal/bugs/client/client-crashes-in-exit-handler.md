# A client crashed in an exit handler

**Found by** an independent test of recorded histories.

**Symptom.** A program with a UDP link got SIGSEGV if a static destructor or an exit handler closed its client.

**Cause.** The exit frames need keys, and `derive_key` called OpenSSL's `HMAC`. OpenSSL registers its own exit handler at its first
use, so that ran before any handler that the program had registered earlier.

**Fix.** `derive_key` computes HMAC-SHA256 with the SHA-256 of intel-ipsec-mb, which has no exit handler, and node ids come from
`getentropy`. The keys are unchanged: `derived_keys_match_the_hmac_of_openssl` compares them at every length up to three blocks.

**Rejected.** `OPENSSL_INIT_NO_ATEXIT` has no effect once the application has used OpenSSL, and changes a setting of the whole
process. Deriving the exit frame's key with the link would fix only the destructor, but a handler that decided a last packet crashed too.

**Test.** `test_exit_handler_can_use_and_close_a_client`.

**Cost.** None.
