# The HTTP server

## Problem

cpp-httplib gives each connection a thread before it reads a byte, and its timeout restarts with every byte. So 200 slow
connections without a token took all 128 threads, and every command failed.

| Option | Verdict |
|---|---|
| More threads, or a deadline for the headers | Only changes the number of connections that it takes |
| Peek at each socket until its headers are complete, then pass it to the library | Cannot see through TLS |
| Boost.Beast: one thread for all I/O, and a handler thread only after the token is checked | Chosen |

Descriptors are then the limit. Refusing connections at a cap would lock commands out again, so connection 513 closes the oldest
untrusted one of the address that has the most. With 900 slow connections of each of three kinds a command succeeds, and an
authenticated upload that began before them finishes.

The change also removed three workarounds: for unbounded headers, for `Range`, and for slow Brotli compression.
cpp-httplib remains the client.
