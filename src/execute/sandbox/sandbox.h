// A sealed process that runs a program's code, and stops whenever it needs the node. It decides nothing itself.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <vector>

#include "abi/calls.h"
#include "base/fd.h"
#include "execute/program/program.h"
#include "execute/sandbox/control.h"
#include "execute/sandbox/private_pages.h"
#include "execute/sandbox/process.h"
#include "execute/sandbox/processor_state.h"
#include "execute/sandbox/protections.h"
#include "execute/sandbox/stop.h"
#include "execute/sandbox/tracer.h"

namespace tine {

// Used by one thread at a time. The process dies with this object, and with the node.
class Sandbox {
 public:
  // The program's read-only and executable segments are mapped for good; nothing else of the task's is.
  // The sandbox can map `arena` (read-only), and a scratch file of its own; and, unless it is traced, up to
  // `private_bytes` as private. The scratch file has `slab_bytes` more, aligned for huge pages.
  static Result<std::unique_ptr<Sandbox>> Start(std::shared_ptr<const Program> program, const Fd& arena,
                                                std::uint64_t scratch_bytes, std::uint64_t private_bytes,
                                                bool traced = false, std::uint64_t slab_bytes = 0);

  // Only if it was started as traced.
  Tracer& tracer() const { return *tracer_; }

  // The scratch file, which a hostile program can change at any moment.
  MutableByteView scratch() const { return scratch_.bytes(); }
  const Fd& scratch_file() const { return scratch_file_; }
  abi::Range scratch_for_slabs() const { return scratch_for_slabs_; }  // Offsets, beyond scratch().
  // Zeroes part of it and gives its memory back.
  void ReleaseScratch(std::uint64_t offset, std::uint64_t size_bytes);

  // These take effect, in order, before the program next runs. Each replaces what was mapped there.
  void MapArena(abi::Range range, std::uint64_t offset);                   // Read-only.
  void MapScratch(abi::Range range, std::uint64_t offset, bool populate);  // Writable.
  void MapScratchToRead(abi::Range range, std::uint64_t offset);
  void MapZeros(abi::Range range);  // Read-only.
  void Unmap(abi::Range range);
  // Unmaps a writable part of the scratch file, and maps it again, far more cheaply. ReleaseScratch ends the wait.
  void ParkScratch(abi::Range range, std::uint64_t offset);
  void UnparkScratch(abi::Range range, std::uint64_t offset);
  // Likewise, makes pages that are mapped read-only; and then writable again.
  void Protect(abi::Range range);
  void Unprotect(abi::Range range);
  void Close(abi::Range range);  // To any access, until one of those two.
  // Makes all these changes now.
  Result<> Flush();

  // None of the pages may be mapped, once the changes so far are made. It outlasts Enter().
  Result<> SetProtection(const abi::Protection& protection);
  const Protections& protections() const { return protections_; }

  // The private pages of these ranges that may have been written, in order. It first makes the changes.
  Result<std::vector<abi::Address>> FindCopies(std::span<const abi::Range> ranges);

  // Null if it may not have any. The rest of this group take effect like the changes above.
  const PrivatePages* private_pages() const { return private_pages_ ? &*private_pages_ : nullptr; }
  // Lets it map any amount as private. False if copies could not be found in so much.
  bool AllowAnyPrivateBytes();
  // Writable: the kernel copies each page that is written.
  void MapPrivateArena(abi::Range range, std::uint64_t offset);
  void MapPrivateZeros(abi::Range range);
  void DropCopies(abi::Range range);
  // For private pages whose marks are private too. The first copies a page to that offset of the tray: its lines that
  // have marks, and the contents of the rest, unless they are zero and may be skipped. The second copies contents back
  // from there, and clears the marks. A hostile program can change the tray at any moment.
  void CopyToTray(abi::Address page, std::uint64_t offset, bool skips_zeros);
  void RestoreFromTray(abi::Range range, std::uint64_t offset);
  // These two leave marks alone.
  void CopyFromArena(abi::Range range, std::uint64_t offset);
  void Clear(abi::Range range);
  monitor::Tray& tray() const { return control().tray; }
  // Stops the program each time that it has used about this much more processor time, which is under a second. 0:
  // never.
  void SetTimer(std::chrono::nanoseconds period);
  // While this is on it is stopped now and then, even if that period is 0.
  void KeepTimerRunning(bool on);

  // A program that takes over its monitor can touch pages that it was never given. So `audit` is called every few
  // milliseconds while the sandbox is in use, and is told whether all changes have been made. An error ends the
  // sandbox.
  void set_audit(std::function<Result<>(bool is_settled)> audit) { audit_ = std::move(audit); }
  // Each look at a running program costs it two context switches. So they are as rare as they can be without its taking
  // more than this in between.
  void SetMostUnauditedBytes(std::uint64_t bytes);
  // What its scratch file and its private pages really take, and its page tables beyond that much.
  std::uint64_t MeasureBytes(std::uint64_t usual_page_table_bytes = UINT64_MAX) const;

  // It starts as 0, and outlasts Enter(). An address that no host could map counts as 0.
  void SetThreadPointer(abi::Address address);
  abi::Address thread_pointer() const { return thread_pointer_; }

  // Each runs the program until it stops. An error means that the sandbox is of no more use. Enter() may follow any
  // stop, and leaves nothing of earlier runs in any register.
  Result<Stop> Enter(abi::Address function, abi::Address stack_top, std::uint64_t first, std::uint64_t second);
  Result<Stop> Return(std::uint64_t value);  // After a GateCall.
  Result<Stop> Continue();                   // After a PageFault, a TimerExpired, or a Tracer's trap.

  // After a PageFault. The program may change them at any time.
  const monitor::Registers& registers_at_fault() const { return control().registers; }

  // After a GateCall. It can be answered later, whatever has run since: the next Return() after SetCaller is to it.
  const monitor::Caller& caller() const { return control().caller; }
  void SetCaller(const monitor::Caller& caller);

  // `stop` is the last, and can still be answered afterwards. From that state the program would stop there again.
  bool CanSaveProcessor(const Stop& stop) const;
  Result<ProcessorState> SaveProcessor(const Stop& stop);
  // In place of Enter().
  Result<Stop> ContinueFrom(const ProcessorState& state);
  // It is asked now and then while the program runs without a stop. If it says so, there will soon be a TimerExpired.
  void set_wants_stop(std::function<bool()> wants_stop) { wants_stop_ = std::move(wants_stop); }
  // Likewise, there will be one about a millisecond after that time at the latest.
  void StopAt(std::optional<std::chrono::steady_clock::time_point> time) { stop_at_ = time; }

  ProcessorTime TakeProcessorTime();

  // These are thread-safe.
  void Interrupt() const;  // As if its timer had expired. It is lost unless the program's own code is running.
  void Kill() { process_->Kill(); }
  std::chrono::nanoseconds cpu_time() const { return process_->cpu_time(); }
  pid_t pid() const { return process_->pid(); }

 private:
  Sandbox() = default;
  monitor::Control& control() const { return *reinterpret_cast<monitor::Control*>(control_.bytes().data()); }

  void Queue(const monitor::Change& change);
  void Post(monitor::Order order, std::span<const monitor::Change> changes);
  Result<monitor::Report> Exchange(const monitor::Order& order, bool runs_program = false);
  bool WantsStop() const;
  std::chrono::milliseconds TimeToNextLook() const;
  Result<> AuditIfDue(bool is_settled);
  Result<Stop> Run(monitor::Order order);

  std::shared_ptr<const Program> program_;
  Fd scratch_file_;
  Mapping scratch_;
  abi::Range scratch_for_slabs_;
  Mapping control_;
  std::vector<monitor::Change> changes_;
  Protections protections_;
  std::chrono::nanoseconds timer_period_{};
  bool keeps_timer_ = false;
  bool has_other_caller_ = false;
  // Since TakeProcessorTime: how often the program has stopped, and how often for a page.
  std::uint64_t stops_ = 0;
  std::uint64_t page_faults_ = 0;
  abi::Address thread_pointer_ = 0;
  std::function<bool()> wants_stop_;
  std::optional<std::chrono::steady_clock::time_point> stop_at_;
  std::function<Result<>(bool)> audit_;
  std::chrono::steady_clock::time_point next_audit_;
  std::chrono::milliseconds between_looks_ = MonitorProcess::kLongestSleep;
  std::unique_ptr<Tracer> tracer_;
  std::optional<PrivatePages> private_pages_;
  std::unique_ptr<MonitorProcess> process_;
};

}  // namespace tine
