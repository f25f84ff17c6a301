// What can be seen of a test while it runs. See journal/live-tests.md.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/fields.h"

namespace tine {

// A test's text goes by the names that it will have among its files, kStdoutLog and kStderrLog.
struct TestLook {
  enum class Kind : std::uint8_t {
    kOnward,  // Each file of `offsets`, from there on.
    kEnds,    // The end of each of its logs.
    // For a test that is about to be stopped: each of its logs, without its middle if need be, and those of its other
    // files that fit whole.
    kParting,
    kLast = kParting,
  };
  static constexpr std::uint64_t kMostBytes = 8 << 20;

  Kind kind = Kind::kOnward;
  std::map<std::string, std::uint64_t> offsets;
  std::uint64_t most_bytes = 0;  // Of all the files together.
  TINE_FIELDS(kind, offsets, most_bytes)
  TINE_ADDED_FIELDS()
  bool Valid() const { return most_bytes <= kMostBytes; }
};

// How long a node waits for its tests to show themselves.
inline std::chrono::seconds PatienceWith(const TestLook& look) {
  return std::chrono::seconds(look.kind == TestLook::Kind::kParting ? 5 : 1);
}

struct ViewOfTest {
  struct Part {
    std::uint64_t file_bytes = 0;
    Bytes bytes;
    TINE_FIELDS(file_bytes, bytes)
  };

  std::string test;
  std::map<std::string, Part> files;  // By name in its folder. One that it does not have is left out.
  TINE_FIELDS(test, files)
  TINE_ADDED_FIELDS()
  // Whether those names can be an output's.
  bool Valid() const;
};

using ViewsOfTests = std::map<std::uint32_t, ViewOfTest>;  // By k, for task 0.k.

// All that the result of a cancelled test is made from. It is in the run's input log.
struct Cancellation {
  std::string user;
  ViewOfTest view;  // With no files, if the test was not running.
  TINE_FIELDS(user, view)
  TINE_ADDED_FIELDS()
};

}  // namespace tine
