// What can be seen of a test while it runs. See journal/live-tests.md.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/fields.h"
#include "data/store/file.h"

namespace tine {

// A test's text goes by the names that it will have among its files, kStdoutLog and kStderrLog.
struct TestLook {
  enum class Kind : std::uint8_t {
    kOnward,  // Each file of `offsets`, from there on.
    kEnds,    // The end of each of its logs.
    // For a test that is about to be stopped: each of its logs, without its middle if need be, and those of its other
    // files that fit whole.
    kParting,
    // After that, and from level 11: all of its files, which its node saves as it would at the test's own end.
    kWhole,
    kLast = kWhole,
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
  std::map<std::string, Part> files;     // By name in its folder. One that it does not have is left out.
  std::map<std::string, FileRef> whole;  // kWhole: likewise. Their blobs are in the run's cache on its node.
  bool is_partial = false;               // kParting: that would give more. kWhole: its node is still at it.
  TINE_FIELDS(test, files)
  TINE_ADDED_FIELDS(whole, is_partial)
  // Whether those names can be an output's.
  bool Valid() const;
};

using ViewsOfTests = std::map<std::uint32_t, ViewOfTest>;  // By k, for task 0.k.

// All that the result of a cancelled test is made from. It is in the run's input log.
struct Cancellation {
  std::string user;
  ViewOfTest view;                         // With no files, if the test was not running.
  std::map<std::string, Bytes> long_logs;  // From level 11. More files of that view's, each as one frame of zstd.
  TINE_FIELDS(user, view)
  TINE_ADDED_FIELDS(long_logs)
};

}  // namespace tine
