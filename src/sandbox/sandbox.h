// A sealed process that runs a program's code, and stops whenever it needs the node. It decides nothing itself.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <variant>

#include "abi/calls.h"
#include "base/fd.h"
#include "program/program.h"

namespace tine {

// Why the program stopped. System calls, `cpuid` and `xgetbv` are dealt with inside the sandbox.
struct GateCall {
  std::uint64_t call = 0;  // An abi::Call, if the program is honest.
  abi::Address arguments = 0;
};
struct PageFault {  // A read or write of memory that is not mapped for it. Continue() tries it again.
  abi::Address address = 0;
  bool write = false;
  abi::Address instruction = 0;
};
struct Crash {         // Anything else that fails a task.
  std::string reason;  // The same on every host.
  int signal = 0;
};
using Stop = std::variant<GateCall, PageFault, Crash>;

// Used by one thread at a time. The process dies with this object, and with the node.
class Sandbox {
 public:
  // The program's read-only and executable segments are mapped for good; nothing else of the task's is.
  // The sandbox can map `arena` (read-only), and a scratch file of its own.
  static Result<std::unique_ptr<Sandbox>> Start(std::shared_ptr<const Program> program, const Fd& arena,
                                                std::uint64_t scratch_bytes);
  ~Sandbox();

  // The scratch file, which a hostile program can change at any moment.
  MutableByteView scratch() const;
  // Zeroes part of it and gives its memory back.
  void ReleaseScratch(std::uint64_t offset, std::uint64_t size_bytes);

  // These take effect, in order, before the program next runs. Each replaces what was mapped there.
  void MapArena(abi::Range range, std::uint64_t offset);                   // Read-only.
  void MapScratch(abi::Range range, std::uint64_t offset, bool populate);  // Writable.
  void MapZeros(abi::Range range);                                         // Read-only.
  void Unmap(abi::Range range);
  void SetThreadPointer(abi::Address address);

  // Each runs the program until it stops. An error means that the process is gone.
  Result<Stop> Enter(abi::Address function, abi::Address stack_top, std::uint64_t first, std::uint64_t second);
  Result<Stop> Return(std::uint64_t value);  // After a GateCall.
  Result<Stop> Continue();                   // After a PageFault.

  // Both are thread-safe.
  void Kill();
  std::chrono::nanoseconds cpu_time() const;
};

}  // namespace tine
