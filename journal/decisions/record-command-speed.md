# The speed of `conntrack --load-file` and `-F`

## Problem

They handled 2.2 and 3.2 M records/s; the target is 10 M. In a profile of a load, `inet_pton()` for IPv6 had 13%, splitting words 8%, comparing
and looking up field names 13%, and yielding while it waited for the cards over 20%. Each command was submitted alone, with a reading of the clock.

## Changes

4 M records of the generator, 70% IPv6. The machine was shared, so these are CPU times and callgrind's counts, of a dry run unless stated otherwise.

| Change | Gain |
|---|---|
| Commands are sorted by path and family, and submitted 64 at a time; results return in groups | `-F`: 0.53 to 0.61 s of user time to 0.17 to 0.24 s |
| IPv6 groups are parsed from two vector masks; words end by a vector comparison; field names are compared as constants | 8,570 instructions and 105 mispredicted branches per line to 5,710 and 44. These three were not measured singly |
| `get_argument()` and `get_endpoint()` inline; a cheaper hash of option names | About 90 instructions of a plain line, and 400 of `-o save` |
| All parser changes | A plain listing: 3.72, 3.68, 3.64 s to 2.17, 2.14, 2.25 s. `-o save`: 4.59, 4.34, 4.46 s to 2.89, 2.89, 2.95 s |
| Eight threads in place of four; 2,048 outstanding deletions in place of 512 | See below |

Addresses with a dot still go to `inet_pton()`: IPv4 has 2% of the time. A test and a fuzz target compare the new parser with it.

## What is not shown

By its user time, the command could now load 14 M plain lines or 11 M of `-o save` a second, and delete 17 M records. These are **extrapolations**.
With 8 + 2 cards on 20 CPUs that had a load of 70, a load took 5 to 15 s with either build, and `-F` 2 to 5 s: the cards' waits for a CPU set the rate.
There, single runs with 512, 2,048, 8,192 and 32,768 outstanding commands per thread took 10.7, 3.8, 2.7 and 2.8 s to load, and 6.0, 4.3, 3.9 and 4.3 s to delete.
Outstanding commands delay packets, so the limits stay low: 4,096 in all for a load, which is 1 ms of work for four cards.

Each record is a replicated write, of which a service card's core does about 1 M a second. So 10 M records/s also takes ten such cores, or a faster write path.
