# Advancing acknowledgement numbers in the generator

## Problem

The generator's TCP numbers never changed. A record whose numbers are on its replica needs a write at their first advance, so the benchmarks omitted writes that real traffic causes.
The generator keeps no state for a connection, and a table of 150 M counters would cost it a cache miss for each packet.

## Options

| Option | Result |
|---|---|
| A counter for each connection | Rejected for that miss |
| **An offset from the clock, the same for all connections** | One number for each batch. Nearly every segment of a connection advances it, which is what the cards react to |
| The clock alone, with the RST unchanged | The RST is then ahead of the last ACK by the idle time, and closes nothing: 9% of all connections would stay for two hours |
| **One more ACK of the server before an RST, which is marked as its sender's segment end** | It closes within 65,535 bytes. That is 0.5 s at the chosen 122 kB/s, and a later RST still has the same verdict |

A write for passing a multiple of 512 MiB is then needed every 73 minutes, which is rarer than on a fast real connection.

## Cost

On an AMD EPYC guest whose other CPUs were busy, in alternating runs.

| `traffic_generator_bench`, option off, ns a packet | Before | After |
|---|---|---|
| 37.5 M connections | 3.39 to 3.49 in nine runs | 3.39 to 3.50 in seven; 3.64, 3.67 |

A first version added the offset of 0 to every packet, and took 3.39, 3.66 and 3.46 ns against 3.40, which is within that noise. To rule out any cost, the loop over data packets is now compiled twice.

| T14 with 10 M connections on 10 CPUs, M packets/s | Off | On |
|---|---|---|
| After a warm-up of 2 s | 82, 75; one run had timeouts | 59, 26, 29 |
| After 8 s | 118, 98 | 113, 118 |

Most of the cost is one write for each TCP connection of the opening phase, which took about 4 s here. Afterwards the difference is below the noise, because a connection
of this run gets a packet about every 0.3 s, and its numbers are saved again only after 10 idle seconds. The full size was not measured.
