# A refused datagram took an older datagram's `accept`

Superseded by [fragment reassembly](../../decisions/fragment-reassembly.md): no fragment is decided before its datagram is complete, and there are no fragment records.

**Found by** an independent test of the fragment fixes, which had caused it. No release has it.

**Symptom.** A datagram reused the identifier of an accepted, incomplete one, and its first fragment was refused. It passed whole: 20 of 25 reached a denied port.

**Cause.** A datagram that starts with a repeated fragment inherits its predecessor's verdict. A new rule kept a decided verdict when a first fragment's duplicate failed, and so kept the inherited one too.

**Fix.** A datagram's own first fragment discards the inherited verdict.

**Test.** `refused_datagram_inherits_no_verdict_from_an_incomplete_one`.

**Cost.** None.
