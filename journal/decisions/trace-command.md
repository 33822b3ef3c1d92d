# Tracing a packet

## Problem

The only way to learn a packet's verdict was `replay`, which creates a record and names no rule.

## Options

| Option | Result |
|---|---|
| Fetch the record and the policy, and decide in the command | Not built: it must download and compile sets of up to a million elements, and the two reads can straddle a policy load. |
| A dry-run flag in the request | Not built: it adds branches to the packet path, and a reply has one byte. |
| A scan of one ring position, for which the owner calls `decide_packet` and discards the change | Chosen. The scan already finds the owner, and waits for leases and recoveries. A trace took 28 ms on a loaded machine, including the start of the process. |

The command builds the packet's headers and passes them to the real parser, so flag combinations, ICMP
types and the two steps of an ICMP error are classified once. Devices travel by name, since
registering their path would append to the cluster log.
