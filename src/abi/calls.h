// All that the guest runtime can ask of its node. Each answer depends only on the task's snapshot and the input log.
//
// A call is a function call to kGate: `uint64_t gate(Call call, void* arguments)`. It preserves what the System V ABI
// says, and every vector register, and zeroes the other scratch registers. The node reads the arguments and all that
// they point to from the task's memory, and fails the task if it cannot. What it writes back is not marked.
#pragma once

#include <cstdint>

#include "abi/layout.h"

namespace tine::abi {

inline constexpr Address kGate = kMonitor.begin;

enum class Call : std::uint64_t {
  // Some calls leave an answer of any length, and return its size. This copies that answer out.
  kTakeAnswer,        // Buffer.
  kArguments,         // Nothing. The answer: the arguments after the program's name, each ending in NUL.
  kSetThreadPointer,  // An Address, for %fs. Children inherit it.
  kExit,              // Exit. Does not return.

  kFork,      // Fork.
  kJoin,      // Join. The answer: a JoinReport for each child that has something to say.
  kAbandon,   // A uint64_t, Fork::first_child: the rest of those children will never be joined.
  kGrowHeap,  // GrowHeap.
  kPickHeap,  // A Range that it means to take from the common heap. Returns 1, or 0 in a second try: see Exit::picks.
  kDiscard,   // An Array<Range> of whole blocks of its own heap. They become zero, and no longer count as written.

  kWriteText,   // WriteText.
  kRouteText,   // RouteText.
  kFindInput,   // FindInput. Returns 1 if there is one.
  kListFiles,   // A Folder. The answer: the names in it, in order, each ending in NUL.
  kFileSize,    // FileAccess (name). Returns its size, or kNoFile.
  kResizeFile,  // FileAccess (name, offset): makes the file if need be, and sets its size to `offset`.
  kWriteFile,   // FileAccess: makes the file if need be, and writes `data` at `offset`.
  kReadFile,    // FileAccess: fills `data` from `offset`. Returns how many bytes there were.
  kRemoveFile,  // FileAccess (name). Returns 1, or 0 if it is missing or is another task's output.
  kRenameFile,  // FileAccess (name; data is the new name, which is replaced). Returns what kRemoveFile would.

  kRandom,     // Nothing. Returns the task's next random number.
  kNow,        // Nothing. Returns nanoseconds since 1970.
  kReadLive,   // ReadLive. The answer: the bytes. Returns kNoFile if the job has no such --live file.
  kReadStdin,  // A uint64_t, the most bytes wanted. The answer: the bytes; none at the end, and none in a child.

  kStoreZeros,  // A Range of whole blocks of the heap, at most kMostStoredZeros. As if marked code had zeroed them.
  kHasStored,   // An Array<Range> that its fork keeps. Returns 1 if it has stored there with marks, or merged such a
                // store.
  kHasWritten,  // An Array<Range>, sorted and disjoint. Returns 1 if its parent would get a write there, of any kind.

  kWarn,  // Warn.

  kFree,  // An Array<Range> of what it has freed or moved from. They count as written, and stay as they are.
  // After a JoinReport::kConflict these two are the only calls, with, from rules 14, those that write a mapping back.
  // Any other, or a crash, ends the task with no text.
  kConflictsIn,      // A Range. Returns 1 if any of its bytes conflicts at that join.
  kExplainConflict,  // A Buffer: what the memory is, and the remedy; or empty. Does not return.

  // An Array<Protection>, to be set in order. Returns 0 at the first that is not all variables, heap or stack. A task
  // starts with none, and what a join merges ignores them.
  kProtect,
  kGrowStack,  // A uint64_t. Lets each stack have that many bytes, up to kMostStackBytes. Returns what each now has.
  // An int64_t: how many nanoseconds to wait for stdin. Returns 0 if a read would block, or else one more than the
  // bytes that are ready. Logged.
  kPollStdin,
  kPollTimer,  // PollTimer. Returns 0 if it is due, or else the work to do before asking again. Logged.

  // FileAccess. Like kWriteFile; but bytes at the end of an output that the task inherited do not make that again. Its
  // join adds them to the end of its parent's.
  kWriteOrAppend,
  kLookUp,      // LookUp. Returns a LookUp::Found.
  kListFolder,  // LookUp. The answer: the names directly in it, in order, each ending in NUL, and a folder's in "/"
                // before that.

  kUseTool,  // UseTool, in abi/tools.h. The answer: a ToolReport. Logged.
  // A Range of whole pages. The next kRollBack puts all the task's other memory back as it is now, and leaves its
  // marks. Meanwhile it may not fork, join, or have the node change its memory.
  kBeginRollback,
  kRollBack,  // Nothing.
  // See abi/tests.h.
  kDescribeTest,  // A Test, which it fills. The answer: the test's `clock`.
  kRunTests,      // A uint64_t, as Fork::argument. Forks all the tests, joins them and ends the root. Does not return.
  kTestNumber,    // Nothing. Returns k, for a task within 0.k.
  kStartTimeout,  // Nothing. The task has ended its first slice. Logged from then on.
  kTimedOut,      // A uint64_t, its ticks. Does not return.

  kUserFolder,     // Nothing. The answer: JobSpec::user_folder, each ending in NUL.
  kForkWithHints,  // ForkWithHints.

  kOpenOutbox,  // Nothing. See abi/outbox.h.
  kLeaseClock,  // Nothing. Like kNow, but see abi/clock_lease.h. Logged.
  kDropPages,   // A Range. As kDiscard, for any blocks of the heap. The task must have no children.

  // Nothing. Returns the nanoseconds of processor time that this task has used since it last asked, or 0. Logged.
  kTakeProcessorTime,
  kPollTimers,  // PollTimers. As kPollTimer.
  // FileAccess (name, offset): the program has been told that position. If that is at or past the end of an output as
  // the task inherited it, then its parent fails unless the join puts its appends there. Returns 1 if no more such
  // calls are needed for the file.
  kNoteTold,
  // Nothing. Returns, as an int64_t, by how many nanoseconds the time for which confirming its tools has held this task
  // needlessly has changed since it last asked. Its timers leave that out. Logged.
  kTakeHeldTime,

  kEnvironment,  // Nothing. The answer: the variables that cover the fixed ones, as NAME=VALUE, each ending in NUL.
  kSeededTexts,  // Nothing. The answer: those of kArguments and kEnvironment in which the test's seed was filled in,
                 // and the names of the inputs that it chose.
};

inline constexpr std::uint64_t kMostStoredZeros = 256 * kMiB;
inline constexpr std::uint64_t kMostFileBytes = 256ULL << 30;
inline constexpr std::uint64_t kNoFile = ~0ULL;

// `size` elements in the task's memory.
template <class T>
struct Array {
  Address address;
  std::uint64_t size;
};
using Buffer = Array<char>;

struct Exit {
  std::uint64_t failed;
  std::int64_t exit_code;
  Buffer reason;      // Why it failed. After `on_fault`, the node's own reason stands instead.
  Buffer message;     // For the parent's runtime: its will. Before rules 14, ignored if it failed.
  Array<Range> drop;  // Sorted and disjoint. Writes here are not merged: the task's free heap.
  // Sorted and disjoint: the blocks of the common heap that it keeps. If, since its fork, its parent has picked any of
  // them or had it from another child, then nothing of this task is joined. It has a second try from its snapshot, in
  // which it and its descendants may pick nothing. Its parent cannot tell.
  Array<Range> picks;
};

enum class ReduceOp : std::uint32_t { kSum, kMin, kMax, kOr, kAnd, kXor, kLast = kXor };
enum class Element : std::uint32_t { kU8, kU16, kU32, kU64, kI8, kI16, kI32, kI64, kF32, kF64, kLast = kF64 };

struct Reducer {
  Range place;  // Aligned to its elements.
  ReduceOp op;
  Element element;  // Floating point only with kSum.
};

// Takes a snapshot, and starts `count` children (at least one) at Descriptor::start_child.
struct Fork {
  std::uint64_t first_child;  // How many children this task has forked before.
  std::uint64_t count;
  std::uint64_t argument;
  Array<Range> keep;        // Sorted and disjoint. Writes elsewhere are not merged.
  Array<Reducer> reducers;  // Sorted and disjoint. The node fills them with the identity, and combines them at joins.
  std::uint64_t max_ticks;  // Of the task that forks, or 0 for none. See MostNestedForks.
};

// Each array is empty, or has one item for each child. They are in no hash.
struct ForkWithHints {
  static constexpr std::uint64_t kMostNameBytes = 255;

  Fork fork;
  Buffer names;  // Each ends in NUL.
  Array<double> costs;
};

// Joins the next `count` children of a fork, in order. It stops early at a child that needs more heap, which is then
// the last report and is not yet joined. It never returns from passing MostNestedForks. It returns from a conflict only
// with a kConflict: from rules 14 always, and from rules 11 if that is in memory and is first found at this join.
struct Join {
  std::uint64_t first_child;  // Names the fork.
  std::uint64_t count;
  std::uint64_t granting;  // 1 if the last kJoin of this fork stopped early, and `grant` is the reply.
  Range grant;             // Empty: refused.
  Buffer room;             // The answer is copied here if it fits, which spares a kTakeAnswer.
};

// Followed by `size` bytes, padded to a multiple of 8.
struct JoinReport {
  enum Kind : std::uint64_t {
    kMessage,    // Exit::message, if it was not empty.
    kFailed,     // The reason.
    kNeedsHeap,  // A uint64_t, GrowHeap::size_bytes.
    kConflict,   // An Address, the lowest that conflicts. It is the only report.
  };
  std::uint64_t index;  // Position in its fork.
  Kind kind;
  std::uint64_t size;
};

// Asks the parent for more address space. Not for the root. If the parent has not yet replied, the attempt ends here,
// and the task starts again from its snapshot once it has; to the task, the call simply returns.
struct GrowHeap {
  std::uint64_t size_bytes;
  Range grant;  // Out. Empty: refused.
};

// The first two are the job's. A task has one of the others if an ancestor had sent its stdout or stderr to a file. It
// leads, at that ancestor's join, to wherever the ancestor's descriptor then does.
enum class Stream : std::uint64_t { kStdout, kStderr, kLast = 2 * kMaxDepth + 1 };
constexpr Stream JobStreamOf(Stream stream) { return Stream{static_cast<std::uint64_t>(stream) % 2}; }
// The one for the ancestor at `depth`.
constexpr Stream StreamOf(std::uint32_t depth, Stream job_stream) {
  return Stream{2 * (depth + 1) + static_cast<std::uint64_t>(job_stream)};
}

// Where later joins put what children wrote to a stream. By default it stays in that stream.
struct RouteText {
  enum Kind : std::uint64_t { kToStream, kToEndOfFile, kNowhere, kLast = kNowhere };
  Stream from;
  Kind kind;
  Stream stream;
  Buffer file;
};

struct WriteText {
  Stream stream;
  Buffer text;
};

// What the runtime has gathered for its next WriteText. It is the variable kUnsentTextSymbol, for a debugger to show.
struct UnsentText {
  Stream stream;
  std::uint64_t size;
  char bytes[4096];
};
inline constexpr char kUnsentTextSymbol[] = "__tine_unsent_text";

// A shared mapping through which the task may write an output. The variable kMappedOutputsSymbol is an Array of them
// all, so that a test that is stopped keeps those stores.
struct MappedOutput {
  Buffer name;
  Buffer pages;
  std::uint64_t offset;  // In the file.
};
inline constexpr char kMappedOutputsSymbol[] = "__tine_mapped_outputs";

// A function of (Address begin, Address end), called for each block of a kFree as it is freed. A debugger stops there.
inline constexpr char kFreedSymbol[] = "__tine_freed";

struct FindInput {
  Buffer name;
  Range bytes;  // Out.
};

enum class Folder : std::uint64_t { kIn, kStored };

// The node knows only files. A folder is a name through which a file's name passes.
struct LookUp {
  enum Found : std::uint8_t { kNothing, kFile, kFolder, kBelowFile };
  Folder folder;
  Buffer name;  // An input's, or as in FileAccess. Empty for /in or /out itself.
};

// A task sees the files that it made, inherited or joined. Changing an output that another task made is making it
// again. A scratch file is never merged, so a child may do as it likes with one that it inherited.
struct FileAccess {
  Buffer name;  // An output's lacks "/out/", and a scratch file's starts with "/". No empty, "." or ".." parts.
  std::uint64_t offset;
  Buffer data;
};

// For the result's warnings, which are in no hash. It keeps the first few different texts of each kind.
struct Warn {
  // kRepeat: a test passes, but is the same run as those of its other seeds. kSeeds: it exits or aborts with a failure,
  // and would have failed for its seeds anyway. The node keeps that only if it might excuse the failure.
  // kUnread, from rules 16: the path of a file that a test wanted to read. It fails if the submitter had that.
  // kKept, likewise: the name of an output that begins as a copy of an input. The node keeps that only for a log.
  enum class Kind : std::uint8_t { kCall, kFile, kVariable, kRepeat, kSeeds, kUnread, kKept, kLast = kKept };
  Buffer text;  // For kVariable, just the name of one that was asked for in vain. The node words it, or drops it.
  Kind kind;
};

enum class Access : std::uint64_t { kNone, kRead, kAll, kLast = kAll };

struct Protection {
  Range pages;
  Access access;
};

struct PollTimer {
  std::int64_t due;          // As kNow counts.
  std::uint64_t slice_work;  // Done since it last asked. See abi/ticks.h.
};

struct PollTimers {
  PollTimer real;
  std::int64_t processor_due;  // As kTakeProcessorTime would return it.
};

struct ReadLive {
  Buffer name;
  std::uint64_t offset;
  std::uint64_t size;
};

}  // namespace tine::abi
