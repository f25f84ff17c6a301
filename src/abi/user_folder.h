// A program that is started directly sees the user's current folder through /out. It asks about that with
// Call::kReadLive, so each answer is logged. The name is one of these, which no --live file can have, followed by a
// path in the folder.
#pragma once

#include <cstdint>
#include <string_view>

namespace tine::abi::user_folder {

// The bytes are an Entry. A link's is followed by these, each ending in NUL: its target; the host's path of the place
// that it leads to, or nothing if that is in the folder; and the path and target of each link on the way there.
inline constexpr std::string_view kLookUp = "/status/";
inline constexpr std::string_view kList = "/entries/";       // For each name: its d_type in a byte, the name, and NUL.
inline constexpr std::string_view kRead = "/bytes/";         // Entry::identity comes before the path.
inline constexpr std::string_view kTerminal = "/terminal/";  // One byte, if stdout is one.
inline constexpr std::string_view kUmask = "/umask/";        // A uint32_t.
// These have no bytes. The first takes effect when the run has ended. It has a Change before the path, and after that
// NUL and the new path, or a link's target.
inline constexpr std::string_view kChange = "/change/";
// A path that is out of the program's reach: as the host has it, NUL, and as the program gave it.
inline constexpr std::string_view kNotFound = "/not-found/";
inline constexpr std::string_view kNotMade = "/not-made/";

// Paths have no link before their last part, so that a file has only one. If a link leads out of the folder, what is
// there has this name followed by the host's absolute path.
inline constexpr std::string_view kLinked = ".tine-linked";

// If the user's file is opened only to append, its output has zeros in the place of the bytes that it had. A second
// output, whose name has this after it, says how many by its size. So the two are merged, saved and lost together.
inline constexpr std::string_view kUnstoredSuffix = ".tine-unstored";

inline constexpr std::uint64_t kMostFileBytes = (1ULL << 40) - 1;

struct Entry {
  static constexpr std::uint16_t kChangeMode = 8;

  std::uint64_t size_bytes;
  std::uint64_t device;
  std::uint64_t identity;  // The same for all the names of one file.
  std::uint64_t stamp;     // Changes when the file is written or replaced.
  std::int32_t error;      // An errno, or 0.
  std::uint16_t mode;      // As st_mode.
  std::uint16_t denied;    // What the user may not do: a sum of R_OK, W_OK, X_OK and kChangeMode.
};

// The root tells of each of its changes, in order, and at a join of all the child's but its outputs. A child tells how
// it came to write those, and their modes and their folders'. Its kRemove only takes back its own kWrite.
struct Change {
  // kAmend is a later kWrite, with only its `how`, of a file whose first the task may have told between fork and exec.
  // A child renames by copying, so a kRemoveForChild waits for the outputs if it can.
  enum class Kind : std::uint16_t {
    kWrite,
    kMakeFolder,
    kMakeLink,
    kRemove,
    kRename,
    kSetMode,
    kAmend,
    kRemoveForChild,
    kDispute  // From any task: at a join, one side had written the file, and the other had removed or renamed it.
  };
  // A file's first kWrite is followed by another if it needs a later one of these. kExclusive, which a kRename
  // may have too, says that the program was told that the name was free.
  enum class How : std::uint16_t { kAppend, kUpdate, kEmptyFirst, kExclusive };
  // What had become of the user's file of that name, or of a folder above it.
  enum class Name : std::uint16_t { kUntouched, kTakenByRename, kFreed };

  Kind kind;
  How how;
  Name name;
  std::uint16_t mode;
  std::uint64_t kept_bytes;  // How many of the output's first bytes were the user's.
  std::uint64_t stamp;       // Of the user's file, as the program last saw it. 0 if there was none.
  std::uint64_t asked_mode;  // For a new file: before the umask, which a folder's default ACL overrides.
};

// Whether `path` is `folder`, or is in it. Neither ends in a slash, unless it is the top.
constexpr bool IsWithin(std::string_view path, std::string_view folder) {
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/' || folder == "/");
}

// The kernel enters such a program at a stub, which becomes `tine kFlag PROGRAM ARG...`. The link fills this section
// with the path of its own `tine`.
inline constexpr std::string_view kFlag = "--started-directly";
inline constexpr std::string_view kCommandSection = ".tine.command";

}  // namespace tine::abi::user_folder
