# Journal

The journal has one entry for each design decision and each bug, with the attempts that failed.
An entry describes the code of its time; the [manual](../README.md#manual) describes the present.
[`experiments/`](experiments) holds the rejected designs, outside the build.

`scripts/index_journal.py` generates this page. An entry starts with `# Title`. The next paragraph
starts with `Open.` if the bug is not fixed, and with `Superseded by [title](path)` or
`Superseded in part by [title](path)` if its mechanism was replaced.

## Open bugs

- [A flood on congested links and busy CPUs fails saved packets](bugs/admission/flood-on-congested-links-and-busy-cpus.md): **open**
- [The start of a flood gets a healthy card failed over](bugs/admission/flood-onset-fails-over-a-healthy-card.md): **open**
- [A long polling gap timed out control packets](bugs/client/polling-gap-times-out-control-packets.md): **open**
- [A resumed embedded client failed a tenth of its backlog](bugs/client/resumed-embedded-client-fails-packets.md): **open**
- [Two seeds drop an RST that the checker does not permit](bugs/connections/two-resets-get-wrong-drops.md): **open**
- [An interface card with short stops was not failed over](bugs/detector/briefly-stopped-interface-card-stays.md): **open**
- [The full chassis times out packets on a guest that stalls](bugs/detector/chassis-times-out-without-a-fault.md): **open**
- [A cut from the host of the only interface card fails saved packets](bugs/detector/cut-from-the-only-interface-host.md): **open**
- [A cut that spares the leader can take a peer's card too](bugs/detector/cut-that-spares-the-leader.md): **open**
- [A failover exceeds its delay limit, and congestion refuses a repeated SYN](bugs/detector/failover-exceeds-delay-limit.md): **open**
- [A narrow path between two service hosts was not failed over](bugs/detector/narrow-path-is-not-failed-over.md): **open**
- [A slow card or host stays, and saved packets fail](bugs/detector/slow-host-fails-other-hosts-packets.md): **open**
- [Four stalls that were never explained](bugs/detector/unexplained-stalls.md): **open**
- [No failover ended while the leader's large packets were lost](bugs/links/large-packets-of-the-leader-are-lost.md): **open**
- [Failovers in a row lost an end record](bugs/monitoring/flow-log-loses-an-end-record.md): **open**
- [`card add` over a narrow path fails over healthy cards](bugs/placement/card-add-over-a-narrow-path.md): **open**
- [A re-sent deletion timed out, although the checker saw no refusal](bugs/resends/deletion-times-out-without-a-visible-refusal.md): **open**
- [A flood discards the results of pending packets](bugs/resends/flood-discards-write-results.md): **open**
- [Five of 113 mutations went undetected](bugs/tools/undetected-mutations.md): **open**

## Decisions

- [Purging the connections of many addresses](decisions/address-purge.md)
- [Advancing acknowledgement numbers in the generator](decisions/advancing-acks.md)
- [Independent audit of the promises](decisions/audit.md)
- [One scheduler for background work](decisions/background-scheduler.md)
- [Comparison with the baseline](decisions/baseline.md)
- [Making a bridge visible, and signalling its failures](decisions/bridge-operation.md)
- [Assumptions about the kernel, AF_XDP and NICs that were wrong](decisions/bridge-platform-limits.md)
- [Millions of frames a second per bridge core](decisions/bridge-speed.md)
- [Getting real packets to the cluster and back](decisions/bridge.md)
- [A five-minute comparison of two builds](decisions/build-comparison.md)
- [Changing the capacity, and the memory for a repair](decisions/capacity.md)
- [Capture replay](decisions/capture-replay.md)
- [Why the chassis suspected healthy cards](decisions/chassis-stalls.md)
- [An embedded client's log restores no other start](decisions/client-log-restoration.md)
- [The clock of leases](decisions/clock.md)
- [A closed loop was refused as an overload](decisions/closed-loop-refusals.md)
- [Only `init` creates a cluster](decisions/cluster-formation.md)
- [The cluster log: representation and distribution](decisions/cluster-log.md)
- [Code review](decisions/code-review.md)
- [A drain, resume or removal applies to the card, not to its process](decisions/commands-outlast-a-process.md)
- [Matching Linux conntrack with 16 bytes of state](decisions/connection-semantics.md)
- [Listing 150 million records without disturbing the cards](decisions/conntrack-command.md)
- [Continuous integration](decisions/continuous-integration.md)
- [Cards that move between cores](decisions/cpu-balancing.md)
- [Hundreds of cards on one host](decisions/crowded-hosts.md)
- [Entering a live path without ending its connections](decisions/cutover.md)
- [Deadlines, silence and order between a client and the cards](decisions/deadlines-and-client-failover.md)
- [The default number of cards](decisions/default-layout.md)
- [A delay baseline for each link](decisions/delay-baseline-per-link.md)
- [What each exception of the old detector prevented](decisions/detector-ablation.md)
- [A smaller failure detector](decisions/detector-redesign.md)
- [Devices from the client to the record](decisions/device-paths.md)
- [When a dirty record becomes clean](decisions/dirty-records.md)
- [Full and slow disks](decisions/disk-faults.md)
- [Doorbells](decisions/doorbells.md)
- [Embedded steering](decisions/embedded-steering.md)
- [Bounding the memory of an etcd member](decisions/etcd-memory.md)
- [The first etcd quorum includes the newest log](decisions/etcd-start-order.md): *superseded* by [One start rule for all three etcd members](decisions/etcd-symmetric-start.md)
- [One start rule for all three etcd members](decisions/etcd-symmetric-start.md)
- [Failovers at 70% of the peak](decisions/failover-at-peak.md)
- [Headroom for failovers](decisions/failover-headroom.md)
- [Stalls during failovers and rebalancing](decisions/failover-stalls.md)
- [Failover and rebalancing under load](decisions/failover-under-load.md)
- [Failure detection and controller takeover](decisions/failure-detection.md): *superseded in part* by [A brief, uneven cut of one host failed over the healthy ones](bugs/detector/uneven-cut-fails-over-healthy-hosts.md)
- [Failure domains](decisions/failure-domains.md)
- [Fair admission near the unconfirmed quota](decisions/fair-admission.md): *superseded in part* by [Refusing the source before the destination](decisions/refusal-scopes.md)
- [Who is refused near a full table](decisions/fair-table-room.md)
- [Fault tests on real processes](decisions/fault-tests.md)
- [What floods, limits, the flow log and faster failovers cost at full size](decisions/feature-costs-at-full-size.md)
- [Figures of version 0.1.0](decisions/figures-of-0.1.0.md)
- [Earlier and invalid figures of 0.2.0](decisions/figures-of-0.2.0.md)
- [Figures of 0.3.0](decisions/figures-of-0.3.0.md)
- [Figures of 0.4.0 and its development builds](decisions/figures-of-0.4.0.md)
- [First packets against 09ed483](decisions/first-packet-branches.md)
- [The cost of a first packet](decisions/first-packets.md)
- [Why a flood raises the p99](decisions/flood-latency.md)
- [Flow ids](decisions/flow-ids.md)
- [The flow log belongs to the partition's copies](decisions/flow-log.md)
- [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md): *superseded in part* by [An incomplete datagram waits as long as any packet](decisions/one-timeout-for-fragments.md)
- [Fragments and reused identifiers](decisions/fragments.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [Bursts of raw frames](decisions/frame-bursts.md)
- [A generator that checks 300 M verdicts a second](decisions/generator.md)
- [One health assessment, and events from the log](decisions/health.md)
- [The path between hosts](decisions/host-path.md)
- [The HTTP server](decisions/http-server.md)
- [Idle strategy](decisions/idle-strategy.md)
- [Idle timers across a failover](decisions/idle-timers.md)
- [Independent check of 0.4.0](decisions/independent-check-of-0.4.0.md)
- [The interface card and the client at chassis rates](decisions/interface-and-client-speed.md)
- [How an interface card stores pending packets](decisions/interface-card-layout.md)
- [An overloaded interface card keeps its rate, and spares quiet clients](decisions/interface-card-overload.md)
- [Additions that took too long, or moved too much](decisions/joining-card-speed.md)
- [Key rotation](decisions/key-rotation.md)
- [The keyed flow hash](decisions/keyed-hash.md)
- [Half a billion records on one machine](decisions/large-table.md)
- [Late duplicates of a handshake](decisions/late-duplicates.md)
- [What makes the p99 at a fixed rate](decisions/latency-tail.md)
- [Starting and stopping clusters](decisions/launcher.md)
- [Two limits after two failures](decisions/limits-after-two-failures.md)
- [Link encryption](decisions/link-encryption.md)
- [Which differences from Linux remain](decisions/linux-differences.md)
- [The load-aware ring](decisions/load-aware-ring.md)
- [Every loaded record has devices](decisions/loaded-records-have-devices.md)
- [What limits a lookup at full size](decisions/lookup-page-walks.md)
- [Verdicts per core within the latency limit](decisions/main-number.md)
- [The operator's manual describes tasks, and the references are generated](decisions/manual-rewrite.md)
- [One memory limit for both address families](decisions/memory-limit.md)
- [Metadata store](decisions/metadata-store.md)
- [Monitoring and packaging](decisions/monitoring.md)
- [No write without a replica](decisions/no-write-without-a-replica.md)
- [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)
- [An incomplete datagram waits as long as any packet](decisions/one-timeout-for-fragments.md)
- [Packets timed out while 150 M connections were opened](decisions/opening-timeouts.md)
- [After a gap, a payload is accepted only if no order-dependent write has followed its first attempt](decisions/order-dependent-writes.md)
- [Priority under CPU overload](decisions/overload-priority.md): *superseded in part* by [A closed loop was refused as an overload](decisions/closed-loop-refusals.md)
- [The packet parser](decisions/packet-parser.md)
- [The packet path against its roofline](decisions/packet-path-speed.md)
- [The simulator permits the timeouts that promise 1 lists, and no others](decisions/permitted-timeouts-in-the-simulator.md)
- [Commands from another PID namespace](decisions/pid-namespace-lock.md)
- [Planned stops, and losses that were avoidable](decisions/planned-stops.md)
- [Chains, maps and concatenations](decisions/policy-chains.md)
- [Policy classifier](decisions/policy-classifier.md)
- [Set elements that expire](decisions/policy-element-timeouts.md)
- [Policy language](decisions/policy-language.md)
- [Sets of a million prefixes](decisions/policy-large-sets.md)
- [Loading a policy under load](decisions/policy-reload.md)
- [Limits, logs and `reject` in the compiled policy](decisions/policy-statements.md)
- [One syntax check for the whole policy file](decisions/policy-syntax-check.md)
- [Protocol versions and rolling upgrades](decisions/protocol-versions.md)
- [Replicas that are ready to serve](decisions/ready-replicas.md): *superseded in part* by [Failovers at 70% of the peak](decisions/failover-at-peak.md)
- [The speed of `conntrack --load-file` and `-F`](decisions/record-command-speed.md)
- [Refusing the source before the destination](decisions/refusal-scopes.md)
- [One window per replica does not replace the queue detectors](decisions/replica-window.md)
- [The speed of replicas, links, the sweep and table growth](decisions/replication-speed.md)
- [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [A stale RST after a failover, and the two limits of RST validation](decisions/reset-limits.md)
- [RST validation across a change of owner](decisions/reset-validation.md): *superseded in part* by [A stale RST after a failover, and the two limits of RST validation](decisions/reset-limits.md)
- [Ring planner](decisions/ring-planner.md)
- [Scale-out](decisions/scale-out.md)
- [SCTP's states in a 16-byte value](decisions/sctp-states.md)
- [Two seeds replaced by directed scenarios](decisions/seeds-replaced-by-scenarios.md)
- [The service card's protocol state](decisions/service-card.md)
- [Shared memory link](decisions/shared-memory-link.md)
- [A short path for writes](decisions/short-write-path.md)
- [The deterministic simulator](decisions/simulation.md)
- [Failing over slow cards and hosts](decisions/slow-parts.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [Established packets under source validation](decisions/steady-path-sides.md)
- [Steering: from a descriptor to its request, and from a reply to its result](decisions/steering-speed.md)
- [Telling a lost store from a first start](decisions/store-loss.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [Limits for each subscriber](decisions/subscriber-limits.md)
- [Restarting processes](decisions/supervisor.md)
- [Telling a flooded server's real clients from spoofed ones](decisions/syn-challenges.md)
- [Table growth](decisions/table-growth.md): *superseded in part* by [Packets timed out while 150 M connections were opened](decisions/opening-timeouts.md)
- [Table layout](decisions/table-layout.md)
- [Where the main job's time goes](decisions/time-breakdown.md)
- [Tracing a packet](decisions/trace-command.md)
- [UDP link](decisions/udp-link.md)
- [A removal that a later command undid](decisions/undone-removal.md)
- [Vector lookups](decisions/vector-lookups.md)
- [Verdict groups, and the second layout of the interface card](decisions/verdict-groups.md)
- [The write path](decisions/write-path.md): *superseded in part* by [A short path for writes](decisions/short-write-path.md)

## Bugs: admission

- [An answered scan failed saved packets on nearly full links](bugs/admission/answered-scan-is-not-limited-enough.md)
- [A flood that congested the links failed the writes of saved connections](bugs/admission/flood-delays-writes-of-saved-connections.md)
- [A flood on closed records was not limited](bugs/admission/flood-on-closed-records-is-not-limited.md)
- [A flood on congested links and busy CPUs fails saved packets](bugs/admission/flood-on-congested-links-and-busy-cpus.md): **open**
- [The start of a flood gets a healthy card failed over](bugs/admission/flood-onset-fails-over-a-healthy-card.md): **open**
- [Reopened records bypassed the unconfirmed quota](bugs/admission/reopened-records-bypass-the-quota.md)
- [A flood of reset handshakes took the room for a failover](bugs/admission/reset-flood-takes-the-failover-room.md)
- [One scanner made a resolver heavy](bugs/admission/scanner-locks-out-a-popular-server.md)
- [A scanner locked out a server whose clients close with an RST](bugs/admission/scanner-locks-out-a-server-with-reset-closes.md)

## Bugs: bridge

- [A device's alternative name bypassed its rules](bugs/bridge/alternative-name-bypasses-device-rule.md)
- [The bridge aborted if it could not write its log](bugs/bridge/bridge-aborts-on-unwritable-log.md)
- [Three device configurations lost or altered accepted frames](bugs/bridge/bridge-loses-combined-frames.md)
- [The bridge lost frames in a failover, with its buffer nearly empty](bugs/bridge/bridge-loses-frames-after-failover.md)
- [Under load, the bridge did not notice an outage](bugs/bridge/bridge-misses-outage-under-load.md)
- [A bridge test raced with its iperf3 server](bugs/bridge/bridge-test-races-with-iperf3.md)
- [A cancelled download lost frames in a failover](bugs/bridge/cancelled-download-loses-frames.md)
- [The kernel forwarded what the bridge dropped](bugs/bridge/kernel-bypasses-the-bridge.md)
- [Checksum offload skipped the IPv4 header's checksum](bugs/bridge/offloaded-frame-skips-ip-checksum.md)
- [The bridge gave SCTP packets an Internet checksum](bugs/bridge/offloaded-sctp-checksum-is-wrong.md)
- [A priority tag put any VLAN's frame in zone 0](bugs/bridge/priority-tag-crosses-vlan-zones.md)
- [The bridge duplicated the segments of a partly refused frame](bugs/bridge/retry-duplicates-segments.md)

## Bugs: client

- [A client crashed in an exit handler](bugs/client/client-crashes-in-exit-handler.md)
- [A client started a thread, and did not survive a fork](bugs/client/client-thread-breaks-fork.md)
- [One client's packet rate fell to about 40%](bugs/client/client-throughput-fell.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [An embedded client of another user stalled behind relays](bugs/client/embedded-client-cannot-attach-to-relays.md)
- [An embedded client that was cut off from the leader's host never fell back](bugs/client/embedded-client-never-falls-back.md)
- [An embedded client without a leader refused the packets of a new device path](bugs/client/embedded-client-refuses-new-device-path.md)
- [Exited UDP clients locked out new ones](bugs/client/exited-clients-exhaust-sessions.md)
- [A device path whose registration had failed could be selected](bugs/client/failed-device-path-can-be-selected.md)
- [Clients failed on a host without an interface card](bugs/client/host-without-interface-card.md)
- [A client never found the interface cards that replaced its own](bugs/client/idle-client-loses-the-cluster.md)
- [A long heartbeat interval hid the running cluster from `up`](bugs/client/long-heartbeat-interval-hides-the-cluster.md)
- [An embedded client's lossy link got a healthy service card failed over](bugs/client/lossy-client-link-fails-over-service-card.md)
- [A paused card locked out all local clients](bugs/client/paused-card-locks-out-clients.md)
- [A long polling gap timed out control packets](bugs/client/polling-gap-times-out-control-packets.md): **open**
- [A connection's waiting packets failed one per `max_hold_ms`](bugs/client/queued-packets-outlast-max-hold.md): *superseded* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [A client that polled once a second was always refused after an idle period](bugs/client/rarely-polling-client-is-refused.md)
- [`conntrack -E` missed events once its first interface cards were replaced](bugs/client/reader-knows-only-its-first-interface-cards.md)
- [A resumed embedded client failed a tenth of its backlog](bugs/client/resumed-embedded-client-fails-packets.md): **open**
- [An embedded client that polls rarely failed saved packets after a failover](bugs/client/slow-polling-embedded-log-lag.md)
- [A client that polls rarely timed out the packets of a paused interface card](bugs/client/slow-polling-interface-failover.md)
- [A UDP client never reconnected after its source port changed](bugs/client/source-port-change-cuts-off-client.md)
- [A delayed clock reading turns a drop into a refusal](bugs/client/stale-clock-reading-refuses-a-drop.md)
- [A client that did not poll took 3.6 KB for each packet](bugs/client/unsent-batches-take-full-storage.md)

## Bugs: connections

- [An ACK verified an RST, and was then dropped](bugs/connections/acknowledgement-verified-a-reset-and-was-dropped.md)
- [A late ACK between a SYN and its SYN-ACK left the new connection in `TIME_WAIT`](bugs/connections/challenge-ack-prevents-a-restart.md)
- [Rules read the type of a corrupt ICMP reply from its identifier](bugs/connections/corrupt-icmp-reply-matches-by-identifier.md)
- [Clock drift dates a packet before its record's expiry](bugs/connections/drift-dates-a-packet-early.md): *superseded* by [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)
- [Expired records stayed for two passes of the sweep](bugs/connections/expired-records-outlast-one-pass.md)
- [FINs did not close a connection after a wrong RST](bugs/connections/fins-do-not-close-after-wrong-reset.md)
- [A flush overflowed the flow log of a healthy exporter](bugs/connections/flow-log-overflow.md)
- [Packets with impossible IP lengths were forwarded and tracked](bugs/connections/impossible-ip-lengths.md)
- [A new owner forgot the ACKs of its first millisecond](bugs/connections/new-owner-forgets-first-acknowledgements.md)
- [Opposite ICMP queries shared a record](bugs/connections/opposite-icmp-queries-share-a-record.md)
- [A packet could keep a record that expired just before its submission](bugs/connections/packet-is-dated-before-its-submission.md): *superseded* by [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)
- [The wait behind a payload counted as idle time](bugs/connections/payload-hides-the-wait-of-the-next-packet.md): *superseded* by [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)
- [A picked-up record ignored its client's RST and FIN](bugs/connections/pickup-ignores-client-close.md)
- [A raised timeout revived expired records](bugs/connections/raised-timeout-revives-records.md)
- [A record expired while its packet waited](bugs/connections/record-expires-while-packet-waits.md): *superseded* by [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)
- [A reopened connection kept its predecessor's direction and devices](bugs/connections/reopened-connection-keeps-old-devices.md)
- [RST validation is weaker than Linux's](bugs/connections/reset-validation-is-inexact.md): *superseded* by [A stale RST after a failover, and the two limits of RST validation](decisions/reset-limits.md)
- [A stale RST was accepted 680 ms after a failover](bugs/connections/stale-reset-accepted-after-failover.md)
- [A stray SYN replaced an open connection's devices](bugs/connections/stray-syn-replaces-devices.md)
- [Two seeds drop an RST that the checker does not permit](bugs/connections/two-resets-get-wrong-drops.md): **open**
- [A packet that was submitted in time was dropped as unknown](bugs/connections/waiting-packet-is-dropped-as-unknown.md): *superseded* by [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)

## Bugs: detector

- [An interface card with short stops was not failed over](bugs/detector/briefly-stopped-interface-card-stays.md): **open**
- [The full chassis times out packets on a guest that stalls](bugs/detector/chassis-times-out-without-a-fault.md): **open**
- [CPU contention costs far more than its share](bugs/detector/cpu-contention-collapses-the-rate.md)
- [A card that waited for a CPU, like all the others, was failed over as slow](bugs/detector/cpu-wait-counts-as-slowness.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [A crash during the failover of a cut failed packets until the cut ended](bugs/detector/crash-during-a-cut.md)
- [A cut from the host of the only interface card fails saved packets](bugs/detector/cut-from-the-only-interface-host.md): **open**
- [A cut and a reboot of the controller's host lost every connection](bugs/detector/cut-off-controller-host-loses-everything.md)
- [A leader whose outbound traffic is cut suspected two healthy cards](bugs/detector/cut-off-leader-suspects-two-healthy-cards.md)
- [A cut-off leader failed over two healthy hosts](bugs/detector/cut-off-leader-suspects-two-hosts.md)
- [A cut that spares the leader can take a peer's card too](bugs/detector/cut-that-spares-the-leader.md): **open**
- [An embedded client's cut link got a healthy service card failed over](bugs/detector/embedded-link-cut-fails-over-service-card.md)
- [A failover exceeds its delay limit, and congestion refuses a repeated SYN](bugs/detector/failover-exceeds-delay-limit.md): **open**
- [A healthy card was failed over as slow](bugs/detector/healthy-card-is-failed-over.md): *superseded in part* by [A smaller failure detector](decisions/detector-redesign.md)
- [A cut between two hosts took both copies of some partitions](bugs/detector/host-pair-cut-suspects-both-copies.md)
- [A host with most of the cards was never failed over](bugs/detector/large-host-is-never-failed-over.md)
- [A narrow path between two service hosts was not failed over](bugs/detector/narrow-path-is-not-failed-over.md): **open**
- [A host whose link nearly stopped was failed over too late](bugs/detector/nearly-stopped-link-is-failed-over-late.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [A slow card's rare probe replies delayed its failover](bugs/detector/rare-probe-replies-delay-a-failover.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [A card is suspected as slow two seconds after a storm of repairs](bugs/detector/rejoined-cluster-suspects-a-card-as-slow.md)
- [The second of two slow cards was failed over for a late probe](bugs/detector/second-slow-card-misses-a-probe.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [Healthy cards are suspected with several runnable processes per CPU](bugs/detector/several-processes-per-cpu.md)
- [A slow card or host stays, and saved packets fail](bugs/detector/slow-host-fails-other-hosts-packets.md): **open**
- [A stall during a cut left partitions unavailable until the cut ended](bugs/detector/stall-during-a-cut-switches-sides.md)
- [Cluster tests fail on a starved machine](bugs/detector/starved-cards-are-suspected.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [A card that waited for a silent card's lease was failed over as slow](bugs/detector/successor-is-failed-over-during-a-lease.md): *superseded* by [A smaller failure detector](decisions/detector-redesign.md)
- [A healthy card was suspected just after a host or site failed](bugs/detector/survivor-of-a-failover-is-suspected.md)
- [A brief, uneven cut of one host failed over the healthy ones](bugs/detector/uneven-cut-fails-over-healthy-hosts.md)
- [Four stalls that were never explained](bugs/detector/unexplained-stalls.md): **open**

## Bugs: fragments

- [The bridge reordered connections that have fragments](bugs/fragments/bridge-reorders-fragmented-connections.md)
- [A chosen identifier and offset took another datagram's verdict](bugs/fragments/chosen-identifier-takes-a-verdict.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A planned restart of an interface card delayed a spread datagram by 52 ms](bugs/fragments/closing-card-delays-held-fragments.md)
- [Denied datagrams of alternating direction stalled the client](bugs/fragments/denied-datagrams-stall-the-client.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [Dropped fragments made the table nearly full](bugs/fragments/dropped-fragments-fill-table.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A duplicated fragment made the next one an orphan](bugs/fragments/duplicate-fragment-orphans-the-next.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A first fragment that timed out was reported as accepted](bugs/fragments/failed-first-fragment-inherits-a-verdict.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A failed request leaked a datagram's verdict, or hid its effect](bugs/fragments/failed-fragment-request-changes-verdict.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A failover or a reused identifier made orphans of accepted fragments](bugs/fragments/failover-makes-orphan-fragments.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [Two firewalls in series lost spaced fragments](bugs/fragments/firewalls-in-series-lose-fragments.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [One connection's first fragments filled the table](bugs/fragments/first-fragments-fill-table.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [Fragments passed from a denied device](bugs/fragments/fragment-bypasses-device-rule.md): *superseded in part* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [The bridge lost a verdict, and blocked its flow for ever](bugs/fragments/fragment-request-id-starts-a-result-group.md)
- [Bug: the fragment timeout runs during a failure](bugs/fragments/fragment-timeout-runs-during-a-failure.md): *superseded* by [An incomplete datagram waits as long as any packet](decisions/one-timeout-for-fragments.md)
- [A fragment waited behind a duplicate until its datagram was lost](bugs/fragments/fragment-waits-behind-duplicate.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A spoofed flood of fragmented SYNs filled the table](bugs/fragments/fragmented-syns-fill-table.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [Partly open: fragmented checksums were not verified, and an incomplete datagram lent its verdict](bugs/fragments/fragments-are-not-reassembled.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A full table failed a saved connection's fragments](bugs/fragments/full-table-fails-saved-fragments.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A named `max_hold_ms` shortened the fragment timeout](bugs/fragments/named-hold-time-shortens-fragment-timeout.md): *superseded* by [An incomplete datagram waits as long as any packet](decisions/one-timeout-for-fragments.md)
- [Old fragment requests redirected each other until their owner was suspected](bugs/fragments/old-fragment-requests-redirect-each-other.md)
- [An orphan stalled its flow, and denied frames filled the bridge's buffer](bugs/fragments/orphan-fragment-stalls-flow.md): *superseded in part* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [An orphan fragment got timeout instead of drop](bugs/fragments/orphan-fragment-times-out.md)
- [A flood of orphans displaced the frames of saved connections](bugs/fragments/orphan-fragments-displace-other-frames.md): *superseded in part* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A refused datagram took an older datagram's `accept`](bugs/fragments/refused-datagram-inherits-a-verdict.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [The rejection of a duplicate joined the next datagram](bugs/fragments/rejection-joins-the-next-datagram.md)
- [A repeated first fragment left its verdict to the next datagram](bugs/fragments/repeated-first-fragment-leaves-a-verdict.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A repeated fragment renewed its verdict without limit](bugs/fragments/repeated-fragment-renews-verdict.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [`replay` delayed fragments past their record's timeout, and did not retry them](bugs/fragments/replay-delays-and-refuses-fragments.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [`replay` mixed datagrams after a hash collision](bugs/fragments/replay-mixes-datagrams-after-a-collision.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [Orphans in a capture make `replay` drop other fragments](bugs/fragments/replay-orphans-delay-other-fragments.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)
- [A stall orphaned a fragment of a reused identifier](bugs/fragments/stall-orphans-a-fragment-of-a-reused-identifier.md): *superseded* by [Fragments: reassemble the headers at one owner](decisions/fragment-reassembly.md)

## Bugs: launcher

- [`POST /v1/settings` could apply a change and answer 400](bugs/launcher/applied-settings-are-reported-as-refused.md)
- [`card add` ignored the memory that the other cards would still take](bugs/launcher/card-add-ignores-unallocated-tables.md)
- [Card ids repeated after a controller restart](bugs/launcher/card-ids-repeat.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [A card's removal gave the reserved room to a scanner](bugs/launcher/card-removal-takes-the-reserve.md)
- [Root's commands broke another user's cluster](bugs/launcher/command-of-another-user.md)
- [`card add` returned early, or printed another rebalance's figures](bugs/launcher/command-reports-another-rebalance.md)
- [A controller needed a policy file that it no longer used](bugs/launcher/controller-needs-unused-policy-file.md)
- [A copied key left a running host's etcd member with the old authority](bugs/launcher/copied-key-leaves-the-old-authority.md)
- [`down` stopped in the middle of a move](bugs/launcher/down-abandons-the-move.md)
- [Without a leader, `down` counted the copies of a dead host](bugs/launcher/down-counts-the-copies-of-a-dead-host.md)
- [`init` found its port in use just after `down`](bugs/launcher/down-returns-before-a-waiting-up.md)
- [`down` skipped the move while no controller answered](bugs/launcher/down-skips-the-move.md)
- [An interrupted or re-sent command undid a later, confirmed one](bugs/launcher/earlier-command-undoes-later-one.md)
- [The forced removal of a running host exited with 0](bugs/launcher/forced-removal-of-a-running-host-succeeds.md)
- [The forced removal of a lost host stopped the local daemons](bugs/launcher/forced-removal-stops-daemons-with-reused-ids.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [`card remove --force` stopped the last copy, and skipped the removal checks](bugs/launcher/forced-removal-stops-the-last-copy.md)
- [SIGHUP during `up` left a host without a supervisor](bugs/launcher/hangup-leaves-no-supervisor.md)
- [An interrupted `card add` stopped both copies](bugs/launcher/interrupted-addition-stops-both-copies.md)
- [No cluster started on an IPv6 address with a letter](bugs/launcher/ipv6-address-with-letters.md)
- [`join` failed if the cluster could not take its timeouts](bugs/launcher/join-fails-on-a-short-idle-timeout.md)
- [With etcd, `join` raised the timeouts without the time for an election](bugs/launcher/join-omits-the-election-allowance.md)
- [`join` succeeded although none of its cards served](bugs/launcher/join-succeeds-although-its-cards-are-suspected.md)
- [`join --no-wait` kept short timeouts](bugs/launcher/join-without-waiting-keeps-short-timeouts.md)
- [Cards took twice the memory that `up` checked for](bugs/launcher/memory-check-too-low.md): *superseded in part* by [One memory limit for both address families](decisions/memory-limit.md)
- [A new start gave away the ids of waiting or crashed cards](bugs/launcher/new-start-reuses-card-ids.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [The API took an object's values for card ids](bugs/launcher/object-is-taken-for-card-ids.md)
- [A waiting controller peer started the cluster with an earlier `up`'s options](bugs/launcher/peer-starts-with-earlier-options.md)
- [A card that the member list lacked counted as removed](bugs/launcher/removal-inferred-from-the-member-list.md)
- [A repeated `join` put both copies on one host](bugs/launcher/repeated-join-breaks-host-separation.md)
- [A repeated `up` chose another relay port](bugs/launcher/repeated-up-chooses-another-relay-port.md)
- [A repeated `up` emptied the table of a running cluster](bugs/launcher/repeated-up-empties-table.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [`restart --crashed` fails on a controller peer that missed a start with SQLite](bugs/launcher/restart-crashed-fails-on-a-stray-peer.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [The restart of the last interface card delayed packets by over 50 ms](bugs/launcher/restart-of-the-last-interface-card-delays-packets.md)
- [`restart --rolling` started a relay after `down`](bugs/launcher/restart-outlives-down.md)
- [`restart --rolling` mishandled drained cards](bugs/launcher/rolling-restart-and-drained-cards.md)
- [A rolling restart undid a later drain, resume or removal](bugs/launcher/rolling-restart-undoes-a-later-command.md): *superseded* by [A drain, resume or removal applies to the card, not to its process](decisions/commands-outlast-a-process.md)
- [A cluster with `--total-service-cards` did not start a second time](bugs/launcher/second-start-hangs.md)
- [A slow rebalance failed `join`](bugs/launcher/slow-rebalance-fails-join.md)
- [A stale restart marker made `restart --rolling` end a drain](bugs/launcher/stale-restart-marker-ends-a-drain.md): *superseded* by [A drain, resume or removal applies to the card, not to its process](decisions/commands-outlast-a-process.md)
- [A stalled `down` took its own requests for progress](bugs/launcher/stalled-down-never-times-out.md)
- [A stopped cluster waited for cards that had exited](bugs/launcher/start-waits-for-cards-that-have-exited.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [The unit ended the processes that `down` had refused to stop](bugs/launcher/unit-stop-ignores-failed-down.md)
- [A controller found its reserved port in use](bugs/launcher/up-loses-a-reserved-port.md)
- [A plain `up` started an expired pickup again](bugs/launcher/up-restarts-pickup.md)
- [A later `up --set` was checked against the defaults](bugs/launcher/up-validates-against-defaults.md)
- [A waiting card with a removed card's id was not restarted](bugs/launcher/waiting-card-counts-as-removed.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [Waiting hosts entered a start with the configuration of an unfinished `up`](bugs/launcher/waiting-hosts-keep-an-earlier-configuration.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)

## Bugs: links

- [A peer's exit discarded its unread messages](bugs/links/exit-discards-unread-messages.md)
- [No failover ended while the leader's large packets were lost](bugs/links/large-packets-of-the-leader-are-lost.md): **open**
- [A link's warning threw if the log was not writable](bugs/links/link-warning-throws-on-full-disk.md)
- [A planned restart of a relay applied packets twice](bugs/links/relay-restart-resets-links.md)
- [A starved relay kept its links](bugs/links/starved-relay-keeps-links.md)

## Bugs: loads

- [A handshake's last ACK between two loads left a half-open record](bugs/loads/ack-between-loads-leaves-half-open-record.md)
- [`conntrack -I` reported a record that it had not created](bugs/loads/exclusive-create-succeeds-during-failover.md)
- [A successor's FIN between two loads gave `TIME_WAIT`](bugs/loads/fin-between-loads-closes-the-successor.md)
- [A load rejected Linux's secondary SCTP paths](bugs/loads/linux-sctp-states-are-rejected.md)
- [A listing can omit a record that a waiting packet then keeps](bugs/loads/listing-omits-a-record-that-a-packet-keeps.md): *superseded* by [One expiry predicate, on the owner's clock](decisions/one-expiry-predicate.md)
- [A load ended connections that had survived a wrong RST](bugs/loads/load-ends-connection-after-wrong-reset.md)
- [A load lost connections on reused tuples](bugs/loads/load-on-reused-tuple.md)
- [A load turned reset connections into open ones](bugs/loads/load-reopens-reset-connections.md)
- [A loaded SCTP record kept the tag of an earlier association](bugs/loads/loaded-association-keeps-an-old-tag.md)
- [A loaded closed record had the timeout of an open one](bugs/loads/loaded-closed-record-outlives-its-timeout.md)
- [A loaded record never got its devices after the server's SYN-ACK or FIN](bugs/loads/loaded-handshake-never-gets-devices.md): *superseded* by [Every loaded record has devices](decisions/loaded-records-have-devices.md)
- [A lowered timeout ended loaded records at once](bugs/loads/lowered-timeout-expires-loaded-records.md)
- [A SYN-ACK or FIN between two loads kept a closed record](bugs/loads/packets-between-loads-keep-closed-record.md)
- [A policy with device rules misjudged loaded records](bugs/loads/policy-load-misjudges-loaded-records.md): *superseded* by [Every loaded record has devices](decisions/loaded-records-have-devices.md)
- [A timeout that was lowered and restored ended idle loaded records](bugs/loads/restored-timeout-expires-loaded-records.md)
- [A server's SYN-ACK alone made a loaded `TIME_WAIT` record established](bugs/loads/syn-ack-reopens-loaded-closed-record.md)

## Bugs: monitoring

- [`conntrack -C` was too low while cards were suspected](bugs/monitoring/count-omits-suspected-cards.md)
- [A controller that was cut off lost the failure events](bugs/monitoring/cut-off-controller-loses-events.md)
- [The dashboard and `status` showed false figures](bugs/monitoring/dashboard-shows-false-figures.md)
- [A host without a supervisor looked healthy](bugs/monitoring/dead-supervisor-is-not-reported.md)
- [Failovers in a row lost an end record](bugs/monitoring/flow-log-loses-an-end-record.md): **open**
- [A key file that its group could read was accepted](bugs/monitoring/group-can-read-key-file.md)
- [`status` said healthy with most hosts down, or without a controller or etcd member](bugs/monitoring/healthy-without-redundancy.md)
- [A long flow log stalled its card during a backfill](bugs/monitoring/long-flow-log-stalls-a-backfill.md)
- [`policy_sets_lost` raised no alert](bugs/monitoring/lost-policy-sets-raise-no-alert.md)
- [Merges multiplied a flow log until it overflowed](bugs/monitoring/merges-multiply-the-flow-log.md)
- [`same_host_partition_count` was 0 while one host had the only complete copies](bugs/monitoring/same-host-count-ignores-incomplete-copies.md)
- [`policy show` and `settings show` printed nothing without the store](bugs/monitoring/show-fails-without-store.md)
- [A command gave the admin token to whoever listened on the controller's loopback port](bugs/monitoring/token-leaks-on-loopback.md)

## Bugs: placement

- [A card added after a host had left moved 5.8 shares](bugs/placement/addition-after-a-host-left-moves-too-much.md)
- [A card had 16% more records than the mean](bugs/placement/card-above-the-mean.md)
- [`card add` over a narrow path fails over healthy cards](bugs/placement/card-add-over-a-narrow-path.md): **open**
- [Copies shared a host although the 15% bound allowed two](bugs/placement/copies-share-a-host-needlessly.md)
- [A card with most of the weight gained one partition at a time](bugs/placement/heavy-card-gains-one-partition-at-a-time.md)
- [Host separation exceeded the record limit and the 15% bound](bugs/placement/host-separation-exceeds-record-limit.md)
- [The last reachable card admitted a connection that it did not store](bugs/placement/last-card-admits-unsaved-connection.md): *superseded* by [No write without a replica](decisions/no-write-without-a-replica.md)
- [The last reachable card forgot a close, and then refused it](bugs/placement/last-card-forgets-a-close.md): *superseded* by [No write without a replica](decisions/no-write-without-a-replica.md)
- [A card of low weight exited in every repair](bugs/placement/light-card-aborts-during-repair.md)
- [A rollback or a declared loss took about 5 s](bugs/placement/losses-are-declared-slowly.md)
- [Overlapping card additions put both copies on one host](bugs/placement/overlapping-additions-share-a-host.md)
- [Planned moves slowed a repair](bugs/placement/planned-moves-slow-a-repair.md)
- [The loss of one domain during a move timed out a re-sent RST](bugs/placement/promoted-card-merges-its-own-copy.md)
- [Rebalancing delays saved packets by over 50 ms](bugs/placement/rebalance-exceeds-delay-limit.md): *superseded* by [Additions that took too long, or moved too much](decisions/joining-card-speed.md)
- [A repair retired the only copy that survived the loss of a domain](bugs/placement/repair-retires-the-only-surviving-copy.md): *superseded* by [The loss of one domain during a move timed out a re-sent RST](bugs/placement/promoted-card-merges-its-own-copy.md)
- [A slow card of two small hosts shed no load](bugs/placement/slow-card-of-two-hosts-sheds-no-load.md)

## Bugs: policy

- [A closing brace ends a statement, although `nft` needs a separator](bugs/policy/closing-brace-ends-a-statement.md): *superseded* by [One syntax check for the whole policy file](decisions/policy-syntax-check.md)
- [`ct zone` and six rarer constructs differed from nftables](bugs/policy/constructs-differ-from-nftables.md)
- [A corrupt set chunk stayed in the store](bugs/policy/corrupt-set-chunk-is-not-restored.md)
- [`policy add` failed on a policy that ends with a backslash](bugs/policy/final-backslash-breaks-policy-add.md)
- [A joining card waited for the chunks of a replaced set](bugs/policy/joining-card-fetches-a-replaced-set.md)
- [Two supported rules did not load once nft had listed them](bugs/policy/listed-ruleset-does-not-load.md)
- [A policy of 2 KB took 23 s or 2.8 GB to parse](bugs/policy/nested-variables-exhaust-the-parser.md)
- [A stream of `policy add`s starved a large `policy load`](bugs/policy/policy-adds-starve-a-load.md)
- [A policy loaded and admitted what it should deny](bugs/policy/policy-admits-what-it-should-deny.md)
- [A replaced leader showed the old policy and settings](bugs/policy/replaced-leader-shows-old-policy.md)
- [`policy load` succeeded although its policy was never active](bugs/policy/replaced-load-reports-success.md)
- [The output of `policy show` did not load, nor did a medium set before a jump](bugs/policy/shown-policy-does-not-load.md)
- [A syntax error in a skipped rule loaded](bugs/policy/syntax-error-in-skipped-rule-loads.md): *superseded* by [One syntax check for the whole policy file](decisions/policy-syntax-check.md)

## Bugs: resends

- [A re-sent deletion timed out, although the checker saw no refusal](bugs/resends/deletion-times-out-without-a-visible-refusal.md): **open**
- [A dropped packet acted after a rollback](bugs/resends/dropped-packet-acts-after-a-rollback.md)
- [A flood discards the results of pending packets](bugs/resends/flood-discards-write-results.md): **open**
- [After a gap in the result log, two segments can swap their order](bugs/resends/gap-reorders-two-segments.md): *superseded* by [After a gap, a payload is accepted only if no order-dependent write has followed its first attempt](decisions/order-dependent-writes.md)
- [A held second attempt got its verdict after later packets](bugs/resends/held-packet-is-overtaken.md)
- [A local card's join made a client send packets again](bugs/resends/local-card-join-resends-packets.md)
- [A packet whose result was lost was dropped by the record of its next write](bugs/resends/next-write-after-a-gap.md)
- [Another ingress's earlier write counted as a later packet](bugs/resends/other-ingress-counts-as-a-later-packet.md)
- [A planned move applied packets twice](bugs/resends/planned-move-applies-packets-twice.md)
- [A re-sent packet changed its verdict, or ended the tuple's next connection](bugs/resends/resent-packet-acts-twice.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [A re-sent packet could act twice, not at all, or with another verdict](bugs/resends/resent-packet-changes-its-result.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [Re-sent packets fail three of 100,000 seeds](bugs/resends/resent-packets-fail-three-seeds.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [The re-sent datagrams of one flow took quadratic time](bugs/resends/resent-packets-take-quadratic-time.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [A re-sent SCTP payload was verified by later tags](bugs/resends/resent-sctp-payload-uses-later-tags.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [A short request overtook a held request of its ingress](bugs/resends/short-request-overtakes-a-held-one.md)
- [The restart of the only interface card sent packets again](bugs/resends/sole-interface-card-restart-resends.md)
- [Three seeds gave a wrong UDP verdict](bugs/resends/three-seeds-give-a-wrong-udp-verdict.md): *superseded in part* by [Re-sent packets without a sequencer](decisions/resent-packets.md)
- [Three simulator seeds give a wrong verdict](bugs/resends/three-seeds-give-wrong-verdicts.md)
- [A packet that timed out can act after a second failure](bugs/resends/timed-out-packet-acts-later.md)
- [The AVX-512 lookup could authorize a fenced request](bugs/resends/vector-lookup-lifts-a-fence.md)

## Bugs: store

- [A controller host with an empty disk could not return](bugs/store/controller-host-with-empty-disk.md)
- [A controller's stop gave up its disk reserve](bugs/store/controller-stop-gives-up-the-disk-reserve.md)
- [A corrupt metadata store changed the policy, or stopped all failovers](bugs/store/corrupt-store.md)
- [An etcd member without usable data failed `up` or `join`](bugs/store/etcd-member-is-not-replaced-after-an-outage.md)
- [A failed `up` switched the metadata store](bugs/store/failed-up-switches-store.md)
- [A firewall's rejection counted as a card's exit](bugs/store/firewall-rejection-counts-as-exit.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [A cut-off first host started a second cluster, or chose ids that were in use](bugs/store/isolated-host-starts-a-second-cluster.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [A late rejection of its etcd member failed `join`](bugs/store/late-etcd-rejection-fails-join.md)
- [A first host without its store and its link starts a second cluster](bugs/store/lost-store-and-late-link-start-a-second-cluster.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [One start with another port made a cluster with controller peers unstartable](bugs/store/other-port-abandons-etcd-data.md)
- [A controller peer kept the etcd data of an earlier member list](bugs/store/peer-keeps-foreign-etcd-data.md)
- [A restored etcd member voted](bugs/store/restored-etcd-member-votes.md): *superseded in part* by [The first etcd quorum includes the newest log](decisions/etcd-start-order.md)
- [A change of the store started a second cluster](bugs/store/store-change-starts-a-second-cluster.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)
- [The store grew with every policy load until the 1,024th entry](bugs/store/store-grows-between-snapshots.md)
- [`up` without `--controller-peers` starts a second cluster](bugs/store/up-without-its-peers-starts-a-second-cluster.md): *superseded in part* by [Only `init` creates a cluster](decisions/cluster-formation.md)

## Bugs: tools

- [Five comparisons with the kernel failed on Linux 6.18](bugs/tools/conformance-tests-assume-one-kernel.md)
- [`conntrack` rejected options that conntrack(8) takes](bugs/tools/conntrack-rejects-options-of-linux.md)
- [The test of a distant host failed on a busy machine](bugs/tools/delay-line-starves.md)
- [The cluster fault tests ran only as root, and never timed out](bugs/tools/fault-tests-run-only-as-root.md)
- [`generate` exited with 0 on a stopped cluster, and reported losses after its own pause](bugs/tools/generator-reports-wrongly.md)
- [Three failures in the last checks](bugs/tools/last-checks-fail-three-cases.md)
- [Fault tests were loosened](bugs/tools/loosened-fault-tests.md)
- [The manual contradicted itself](bugs/tools/manual-contradicts-itself.md)
- [The manual disagreed with itself on second attempts](bugs/tools/manual-disagrees-on-second-attempts.md)
- [A parallel test took the port of a dead host](bugs/tools/parallel-test-takes-a-dead-hosts-port.md)
- [`replay` overloaded cards that lack CPU time](bugs/tools/replay-overloads-slow-cards.md)
- [`trace` predicted a record that the packet deletes](bugs/tools/trace-keeps-a-deleted-record.md)
- [Twelve of 300,000 simulator seeds fail, none with a wrong verdict](bugs/tools/twelve-seeds-fail-without-a-wrong-verdict.md)
- [Five of 113 mutations went undetected](bugs/tools/undetected-mutations.md): **open**
