#pragma once

namespace flowring {

/// Linux may schedule each session as one group, within which alone a thread's nice value counts.
/// Raises the priority of the group of `pid`, which must lead a session, if the user's limits
/// allow.
void raise_session_priority(int pid);

}  // namespace flowring
