# An orphan fragment gets timeout instead of drop

Open. `test_fragment_does_not_pass_from_a_denied_device[socket]` failed once on 393c0cb5, among the other cluster tests. It waits for the bridge to count a lone last fragment as `dropped`.

Repeated 44 at a time on 32 CPUs, its steps failed in 3 of 240 runs of that commit, and in 17 of 240 of 8ba53fc8. The bridge had counted the fragment as `timeout`, about when the drop was due. At 24 at a time, 96 runs passed.
The fragment is the bridge's first IP packet, and the first of its device path. It was not forwarded.

A guess: its request is marked as re-sent while the session or the path is being set up, and `FragmentTable::abandon_datagram()` gives every re-sent fragment `timeout`. No trace confirms that.
The test is unchanged, so it can fail again.
