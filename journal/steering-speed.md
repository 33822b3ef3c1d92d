# Steering: from a descriptor to its request, and from a reply to its result

## Problem

With 16 service cards and 14 embedded workers on 32 vCPUs (Zen 3, no AVX-512), a packet cost a worker 110 ns without its polling, and an interface card 35 to 60 ns. The roofline is about 15.
A request had grown to 25 or 29 bytes, and a cache line between two busy cores costs 25 ns.

## Method

`packet_path_benchmark` answered every request within its own cycle, so a batch always had one or two verdict groups. Its cards now reply after a random number of cycles, defer some packets,
and one may be slow. It runs on one thread, so it has no transfer between cores. Other jobs loaded the machine, and with it the other hardware thread of each core. Figures are ns per packet, medians of alternating runs.

## Changes

| Change, by itself | Before | After |
|---|---|---|
| Two descriptors per AVX2 vector, with VAES: an IPv6 key; an IPv4 key | 11.7; 3.1 | 5.3; 2.3 |
| The same without VAES | 11.7; 3.1 | 8.5; 3.1 |
| Numbers as 16-bit offsets into runs: bytes per request, with 16; 48; 1,000 links | 27.6; 28.0; 39.9 | 21.9; 22.9; 45.2 |
