// What can be seen of a test while it runs. See journal/live-tests.md.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/fields.h"
#include "base/ids.h"
#include "data/store/file.h"

namespace tine {

// One file of a test that has stopped, or is about to. Its blobs are in the run's cache on the node of its maker.
struct WholeFile {
  FileRef contents;
  TaskId maker;
  bool is_log = false;
  TINE_FIELDS(contents, maker, is_log)
};

// A test's text goes by the names that it will have among its files, kStdoutLog and kStderrLog.
struct TestLook {
  enum class Kind : std::uint8_t {
    kOnward,  // Each file of `offsets`, from there on.
    kEnds,    // The end of each of its logs.
    // Of a node, for a test that is about to be stopped or has been: all of its files by their hashes. With them come
    // each of its logs, without its middle if need be, and those of its other files that fit whole.
    kParting,
    kWhole,  // Of an attempt: only those hashes.
    // These two are from level 11, and for the node that gave the hashes.
    kRead,  // The first of `wholes`, from `whole_offset` on.
    kSave,  // It puts all `wholes` in packs, as it would at their tests' own ends.
    kLast = kSave,
  };
  static constexpr std::uint64_t kMostBytes = 8 << 20;

  Kind kind = Kind::kOnward;
  std::map<std::string, std::uint64_t> offsets;
  std::uint64_t most_bytes = 0;                            // Of all the files together.
  std::map<std::uint32_t, std::vector<WholeFile>> wholes;  // By test.
  std::uint64_t whole_offset = 0;
  TINE_FIELDS(kind, offsets, most_bytes)
  TINE_ADDED_FIELDS(wholes, whole_offset)
  bool Valid() const { return most_bytes <= kMostBytes; }
};

// How long a node waits for its tests to show themselves.
inline std::chrono::seconds PatienceWith(const TestLook& look) {
  return std::chrono::seconds(look.kind >= TestLook::Kind::kParting ? 5 : 1);
}

struct ViewOfTest {
  struct Part {
    std::uint64_t file_bytes = 0;
    Bytes bytes;
    TINE_FIELDS(file_bytes, bytes)
  };

  std::string test;
  std::map<std::string, Part> files;       // By name in its folder. One that it does not have is left out.
  std::map<std::string, WholeFile> whole;  // kParting and kWhole: likewise.
  // These are for kParting.
  bool is_busy = false;         // It is a command that has yet to hand over its files.
  bool is_old = false;          // It is of an earlier attempt, so a later one may have shown other bytes.
  bool has_just_ended = false;  // Its result may not have reached the lead yet.
  Bytes read;                   // kRead.
  NodeId node{};                // That gave it. It is not sent.
  TINE_FIELDS(test, files)
  TINE_ADDED_FIELDS(whole, is_busy, is_old, has_just_ended, read)
  // Whether those names can be an output's.
  bool Valid() const;
  // Whether `whole` has more than `files`.
  bool is_partial() const;
  bool HasAllOf(const std::string& name) const;
  // How far its attempt had come: the bytes of its text, and then of all its files.
  std::pair<std::uint64_t, std::uint64_t> Extent() const;
};

using ViewsOfTests = std::map<std::uint32_t, ViewOfTest>;  // By k, for task 0.k.

// All that the result of a cancelled test is made from. It is in the run's input log.
struct Cancellation {
  std::string user;
  ViewOfTest view;                         // Below level 11: what it left.
  std::map<std::string, Bytes> long_logs;  // Only read: more of that, each file as one frame of zstd.
  // From level 11. Their blobs have no origin: they are saved with the run's progress, or are among a rerun's files.
  std::map<std::string, FileRef> files;
  TINE_FIELDS(user, view)
  TINE_ADDED_FIELDS(long_logs, files)
};

}  // namespace tine
