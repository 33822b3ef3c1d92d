find_package(Boost 1.81 CONFIG REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
flowring_add_module(base Boost::headers fmt::fmt Threads::Threads)
