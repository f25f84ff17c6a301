#pragma once

namespace tine {

// A test's text, among its files.
inline constexpr const char* kStdoutLog = "stdout.log";
inline constexpr const char* kStderrLog = "stderr.log";

}  // namespace tine
