#!/usr/bin/env python3
"""Prints the idle times of the lost sessions in an unsampled history. Usage: HISTORY TIMEOUT_S"""

import sys

timeout_ns = float(sys.argv[2]) * 1e9
last_packets, lost_idle_times_ns, max_survived_ns = {}, [], 0
with open(sys.argv[1]) as lines:
    for fields in (line.split() for line in lines if "\tsession\t" in line):
        key = fields[4], frozenset([tuple(fields[5:7]), tuple(fields[7:9])])
        send_ns, receive_ns, step, reason = int(fields[1]), int(fields[2]), fields[12], fields[14]
        if fields[13] not in ("accept", "drop") or (step != "first" and key not in last_packets):
            continue
        last_send_ns, last_receive_ns = last_packets.pop(key, (send_ns, receive_ns))
        if step == "first" or reason == "established":
            last_packets[key] = max(send_ns, last_send_ns), receive_ns
            max_survived_ns = max(max_survived_ns, send_ns - last_receive_ns)
        else:
            lost_idle_times_ns.append((send_ns - last_receive_ns, receive_ns - last_send_ns))
proven_count = sum(least >= timeout_ns for least, _ in lost_idle_times_ns)
early_count = sum(most < timeout_ns for _, most in lost_idle_times_ns)
print(f"lost_count={len(lost_idle_times_ns)} {proven_count=} {early_count=} {max_survived_ns=}")
print("the lowest bounds of a lost session's idle time, in ns:", sorted(lost_idle_times_ns)[:3])
