tine_library(simulation SOURCES seeds.cc world.cc LINKS tine_base GTest::gtest)

# Replaces the C library's threads, clocks and syncs in whatever links it.
find_package(Boost REQUIRED COMPONENTS context)
add_library(tine_simulated_system OBJECT disk.cc system_calls.cc threads.cc)
target_link_libraries(tine_simulated_system PUBLIC tine_simulation Boost::context)
