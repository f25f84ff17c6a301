// What a node and the kernel of a command say to each other. See docs/kernel.md.
//
// A kernel is an input of its job, and a saved run keeps its own. So a node must run every earlier kernel: only add to
// what is here, and let zero mean what was so before. The node trusts nothing that a kernel writes or sends.
#pragma once

#include <array>
#include <cstdint>

#include "abi/image.h"

namespace tine::abi::command {

// Raised when kernels start to need something that earlier nodes lack.
inline constexpr std::uint32_t kVersion = 1;

inline constexpr std::uint64_t kMostImages = 64;
inline constexpr std::uint64_t kMostProcesses = 256;
inline constexpr std::uint64_t kMostCpus = 1024;
inline constexpr std::uint64_t kMostFileBytes = std::uint64_t{1} << 38;
inline constexpr std::uint64_t kNoLimit = ~std::uint64_t{0};

// The descriptors that a kernel starts with. It can get no others.
inline constexpr int kMessagesPipe = 3;    // To the node.
inline constexpr int kRepliesPipe = 4;     // From the node.
inline constexpr int kLifelinePipe = 5;    // Kills all of the test's processes when the node dies.
inline constexpr int kSharedFile = 6;      // The memory that they share: sparse, and of kSharedFileBytes.
inline constexpr int kFirstImageFile = 7;  // Each image, read-only, in order.
inline constexpr std::uint64_t kSharedFileBytes = std::uint64_t{1} << 62;

// A kernel is a static ELF file whose segments lie in kKernelBytes from kKernelAddress. They are copied to the start of
// the shared file, and a Launch follows them. Both are mapped, shared and with every permission, at kKernelAddress, and
// nothing else is mapped but the starter's few pages. The kernel is entered with no stack. The filter allows host calls
// only from the 4 GiB at kKernelAddress, and raises SIGSYS for any other.
inline constexpr std::uint64_t kKernelAddress = 0x7f01'0000'0000;
inline constexpr std::uint64_t kKernelBytes = 16 << 20;
inline constexpr std::uint64_t kLaunchBytes = 16 << 20;
inline constexpr std::uint64_t kStarterAddress = kKernelAddress + kKernelBytes + kLaunchBytes;

// Each file that the command writes has a slot of the shared file: kMostFileBytes, from a multiple of that. The kernel
// may have the node keep pieces of a slot, which then take no memory there.
inline constexpr std::uint64_t kPieceBytes = 256 << 10;

// A checkpoint has the shared file, without the Launch and the Exchange, and the pages that each process has to itself.
// Those pass through the Exchange, which is at kExchangeOffset in the shared file. The bytes of its runs follow it, end
// to end.
struct Pages {
  std::uint64_t address = 0;
  std::uint64_t size = 0;
};
struct Exchange {
  static constexpr std::uint64_t kMostBytes = 2 << 20;  // Of its runs.

  std::uint64_t run_count = 0;  // Zero, once there are no more for that process.
  std::array<Pages, kMostBytes / 4096> runs{};
};
inline constexpr std::uint64_t kExchangeOffset = kKernelBytes + kLaunchBytes;
inline constexpr std::uint64_t kExchangeEnd = kExchangeOffset + 2 * Exchange::kMostBytes;

// The first bytes at kKernelAddress.
struct KernelHeader {
  std::array<char, 12> magic = {'t', 'i', 'n', 'e', '-', 'k', 'e', 'r', 'n', 'e', 'l', '\n'};
  std::uint32_t version = kVersion;
};

// An image's file holds only the chunks that tests have asked for. A byte for each chunk follows it, from this offset,
// and is 1 once that chunk is there. The index always is.
constexpr std::uint64_t PresenceOffset(std::uint64_t image_bytes) {
  return (image_bytes + kImageChunkBytes - 1) / kImageChunkBytes * kImageChunkBytes;
}
constexpr std::uint64_t PresenceBytes(std::uint64_t image_bytes) {
  return PresenceOffset(image_bytes) / kImageChunkBytes;
}

// Ways of running a test that it cannot tell apart. They are for testing the kernel.
inline constexpr std::uint64_t kTraceCalls = 1;     // Each system call is sent as a kTrace.
inline constexpr std::uint64_t kTranslateOnly = 2;  // No code is run where it lies.
inline constexpr std::uint64_t kHashMemory = 4;     // The digest has each process's memory, as it ends.
inline constexpr std::uint64_t kCheckSweep = 8;     // Where `cpuid` can fault, one that runs where it lies is a crash.
inline constexpr std::uint64_t kTraceOpens = 16;    // The path of each file that it opens or runs is sent as a kTrace.

// The option for a step of a test. Its outputs are all the files that it wrote, named from the root, with a copy for
// each new link to a file. A kPassedName tells of each other change.
inline constexpr std::uint64_t kPassesFilesOn = 1 << 16;
// The option for a replay under a debugger. See abi/command_debugging.h.
inline constexpr std::uint64_t kIsDebugged = 1 << 17;
// The option for the step after a bench, whose clock starts later than that of the step before.
inline constexpr std::uint64_t kIsAfterBench = 1 << 18;
// What is written behind a link from the test's folder to one elsewhere is an output under the link's name. A
// kLinkedFolder tells of each other link to a folder, before the outputs, and a kMode may follow each output. Without
// kPassesFilesOn, their paths are from the test's folder.
inline constexpr std::uint64_t kTellsOfTree = 1 << 21;
// From rules 16: the node takes a kObjection.
inline constexpr std::uint64_t kMayObject = 1 << 24;
// Nothing else would show that Icarus ended at $stop, so the kernel has it say so by its exit status.
inline constexpr std::uint64_t kSeesStops = 1 << 25;
// The test is one of several seeds, and only plusargs have its own.
inline constexpr std::uint64_t kHasSeedInPlusargs = 1 << 26;
// The test is one of several seeds, and only its command, its arguments or its variables can have its own.
inline constexpr std::uint64_t kHasSeedInWords = 1 << 27;

// Begins the subject of an objection to a simulator's status. Then comes '1' if the simulator printed an error at which
// it ends, and else '0'. If its stdout is a file, the last line of that follows, and the path from the test's folder of
// each file that it wrote, each after a NUL.
inline constexpr char kSubjectOfStatus = '=';

// At kStringsOffset from it come the folder, the arguments and the environment's entries, each ended by a NUL.
struct Launch {
  static constexpr std::uint64_t kStringsOffset = 4096;

  std::uint64_t entry = 0;  // The kernel's, for the starter.
  std::uint64_t image_count = 0;
  std::uint64_t argument_count = 0;
  std::uint64_t environment_count = 0;
  std::uint64_t seed = 0;
  std::uint64_t cpus = 1;
  std::uint64_t max_ticks = kNoLimit;
  std::uint64_t stop_at_call = kNoLimit;  // It ends as kTimedOut once that many calls have been made.
  std::array<std::uint8_t, 32> entropy{};
  std::uint64_t options = 0;
  // Only these two change. The node sets one, and then sends kInterruptSignal to every process, again and again, until
  // the kernel has ended the test or sent kPaused.
  std::uint64_t time_is_up = 0;
  std::uint64_t pause_is_wanted = 0;
  // 1 if the shared file is a checkpoint's. The kernel then has each process's pages put back, and sends kPaused.
  std::uint64_t is_resumed = 0;
  std::uint64_t may_store_pieces = 0;
};
inline constexpr int kInterruptSignal = 10;  // SIGUSR1.

// Each is followed by `payload_bytes`: the structure that its kind names, if any, and then any text.
struct Message {
  enum class Kind : std::uint32_t {
    kStdout = 1,
    kStderr = 2,
    kLoadImage = 3,    // A LoadImage. The node replies with one byte when the range is there.
    kWarning = 4,      // A sentence.
    kMissingFile = 5,  // A sentence on a file that was looked for in vain. Sent at the end.
    kOutput = 6,       // An Output, and its name within the folder. Sent at the end, in ascending order of name.
    kEnd = 7,          // An End, and the reason if it has one. The node then kills every process.
    kHostRefused = 8,  // What the host would not do. It is no answer, and the test is run again.
    kTrace = 9,
    // Each of these three has an offset in the shared file. The node replies to the first two.
    kStorePiece = 10,    // The node keeps the piece that starts there, and leaves a hole.
    kFetchPiece = 11,    // It puts that back.
    kForgetPieces = 12,  // It drops those from there to the end of the slot.
    kPaused = 13,        // The count of calls. No thread runs until the reply is Reply::kGoOn.
    kOwnPages = 14,      // Pages that the sending process may have written, for its next kExchange. They ascend.
    kExchange = 15,      // A Space. It has copied the last runs to or from the Exchange. The reply comes with the next.
    kPassedName = 16,    // An abi::PassedName. Sent at the end.
    kStopped = 17,       // With kIsDebugged: a Stop, or the answer to a Request. The reply comes with the next Request.
    // With kMayObject, and at the end: why a simulator showed no success. That follows a line with its subject, such as
    // the name of one of cocotb's tests. An error in the text that has the subject has told of it already.
    kObjection = 24,
    kGivenBytes = 25,  // With kMayObject: the size of the last output's start that is still as an image had it.
  };
  static constexpr std::uint32_t kMostPayloadBytes = 64 << 10;

  Kind kind{};
  std::uint32_t payload_bytes = 0;
};

enum class Reply : std::uint8_t {
  kGoOn = 0,
  kSave =
      1,  // To kPaused: each process is to hand over its pages, in ascending order of Space::id. Then it pauses again.
};

struct Space {
  std::uint64_t id = 0;
  std::uint64_t host_process = 0;  // Zero for the one that the node started.
};

struct LoadImage {
  std::uint64_t image = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// A file under the test's folder that it made or changed.
struct Output {
  std::uint64_t offset = 0;  // In the shared file.
  std::uint64_t size = 0;
};

enum class Ending : std::uint32_t {
  kExited = 1,      // The first process did. `status` is from 0 to 255.
  kSignalled = 2,   // The first process was killed by signal `status`.
  kFailed = 3,      // It could not start, deadlocked or did what the kernel cannot do. The reason says which.
  kOutOfTicks = 4,  // At `max_ticks`.
  kTimedOut = 5,    // Its text and files are as they were after `calls`.
};

struct End {
  Ending ending{};
  std::uint32_t status = 0;
  std::uint64_t calls = 0;
  std::uint64_t ticks = 0;
  std::uint64_t digest = 0;  // Of each call's thread, number, result and time.
  // 1 if its seed can have changed what it did, by entropy or by the order of its threads.
  std::uint64_t has_met_chance = 0;
};

}  // namespace tine::abi::command
