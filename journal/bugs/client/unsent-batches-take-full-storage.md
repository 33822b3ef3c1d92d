# A client that did not poll took 3.6 KB for each packet

**Found by** reading the code.

**Symptom.** A client that submits one packet a millisecond without polling can take 950 MB before `submit` takes no more. No documented limit is exceeded: only the number of packets has one.

**Cause.** A batch takes only the packets of one millisecond, and kept its storage for 64 IPv6 descriptors until it was sent.

**Fix.** Beyond 1,024 batches, a sparse one is compacted as soon as it takes no further packet. It then takes under 1 KB.

**Test.** `unsent_batch_of_one_packet_takes_under_1_kb`.

**Cost.** None: the batch was compacted anyway when it was sent.
