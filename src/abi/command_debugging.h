// What a debugger and the kernel of a command say to each other. See journal/gdb-on-commands.md.
//
// With kIsDebugged, the kernel sends a Stop as a kStopped, and no thread runs. At each reply it takes a Request from
// kExchangeOffset in the shared file, and sends the answer as another kStopped. Only kGoOn has no answer. The command
// cannot tell any of this, unless its memory or registers are written. As with abi/command.h, only add to what is here.
#pragma once

#include <array>
#include <cstdint>

namespace tine::abi::command {

// The process's name follows it.
struct Stop {
  enum class Why : std::uint32_t {
    // These are sent for every process. A replay has the same ones, in the same order, whatever the debugger watches.
    kForked = 1,    // Before its first instruction.
    kLoaded = 2,    // Before the first instruction of a program.
    kPrints = 3,    // Before the first call by which it writes the sought text. `value` is the descriptor.
    kDies = 4,      // Before it takes the signal `value`, which ends it.
    kEnded = 5,     // `value` is its wait status. Its memory is still there.
    kTestEnds = 6,  // Unless every process has ended. `value` is the Ending, and the process is the one that ran last.

    // These are only for the process that is attached.
    kBreakpoint = 7,
    kStepped = 8,
    kChanged = 9,       // The watched bytes at `value` have.
    kSignalled = 10,    // Before the handler of the signal `value` starts.
    kInterrupted = 11,  // After each pause.
  };

  Why why{};
  std::uint32_t process = 0;
  std::uint32_t parent = 0;
  std::uint32_t thread = 0;
  std::uint64_t value = 0;
};

// The general registers are in the order of a signal's context, and the others are as `xsave` lays them out.
struct ThreadRegisters {
  std::array<std::uint64_t, 18> general{};
  std::uint64_t thread_pointer = 0;
  std::array<std::uint8_t, 832> vectors{};
};

// Zero stands for no thread.
struct Motion {
  std::uint32_t stepping_thread = 0;
  std::uint32_t only_thread = 0;  // The others run too, but are not stopped.
  std::uint64_t range_begin = 0;  // A step goes on for as long as it stays in this range.
  std::uint64_t range_end = 0;
};

// Up to kMostBytes follow it, and an answer has as many. An empty answer is a refusal, where one can be.
struct Request {
  enum class Kind : std::uint32_t {
    kGoOn = 1,
    kSeekText = 2,  // The bytes, from now on.
    kAttach = 3,    // To the process `id`, or to none if that is 0. It clears all breakpoints and watches.

    // These are for the process that is attached.
    kSetMotion = 4,    // The bytes are a Motion.
    kListThreads = 5,  // Each is a line: its id, a space and its name.
    kReadRegisters = 6,
    kWriteRegisters = 7,
    kReadMemory = 8,  // Up to `size` bytes at `address`.
    kWriteMemory = 9,
    kSetBreakpoint = 10,  // At `address`. A thread that is resumed there stops at once.
    kClearBreakpoint = 11,
    kSetWatch = 12,  // On `size` bytes at `address`.
    kClearWatch = 13,
    kReadAuxiliaryVector = 14,
    kNameMappedFile = 15,  // The path of the file at `address`; or of the program, if that is 0.
    kReadFile = 16,        // Up to `size` bytes, from the offset `address`, of the file whose path follows.
  };
  static constexpr std::uint64_t kMostBytes = 64 << 10;

  Kind kind{};
  std::uint32_t id = 0;  // A thread, unless its kind says otherwise.
  std::uint64_t address = 0;
  std::uint64_t size = 0;
  std::uint64_t following_bytes = 0;
};

}  // namespace tine::abi::command
