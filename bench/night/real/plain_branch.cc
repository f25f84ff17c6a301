// A plain build has no list of tests, so its tests never branch.
extern "C" void tine_branch() {}  // NOLINT(readability-identifier-naming): SystemVerilog imports it by this name.
