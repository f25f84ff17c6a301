#include "execute/sandbox/sandbox.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <ranges>

#include "base/check.h"
#include "base/profile/stopwatch.h"
#include "execute/sandbox/direct_moves.h"
#include "execute/sandbox/emulation.h"
#include "execute/sandbox/fault.h"

namespace tine {
namespace {

using monitor::Change;
using monitor::Order;
using monitor::Report;

constexpr std::chrono::milliseconds kAuditPeriod{4};
constexpr std::uint64_t kHugePageBytes = 2 << 20;

std::vector<Change> ImageChanges(const Program& program, bool traced) {
  std::vector<Change> changes;
  for (const Segment& segment : program.segments()) {
    if (segment.access == Segment::Access::kWrite) continue;
    const bool code = segment.access == Segment::Access::kExecute;
    changes.push_back({code ? Change::Kind::kCode : Change::Kind::kConstants, segment.range, segment.image_offset});
  }
  if (traced) {
    const auto [begin, end] = monitor::kProbe;
    changes.push_back({Change::Kind::kProbeData, monitor::kProbe, sizeof(monitor::Control)});
    changes.push_back({Change::Kind::kProbeCode, {begin, begin + monitor::kProbeCodeBytes}, sizeof(monitor::Control)});
    changes.push_back({Change::Kind::kProbeData,
                       {begin + abi::kMarksOffset, end + abi::kMarksOffset},
                       sizeof(monitor::Control) + monitor::kProbe.size()});
  }
  return changes;
}

bool Extends(const Change& next, const Change& last) {
  const bool has_file = last.kind >= Change::Kind::kArena;
  return next.kind == last.kind && next.range.begin == last.range.end &&
         (!has_file || next.offset == last.offset + last.range.size());
}

abi::Range ParkingOf(std::uint64_t offset, std::uint64_t size_bytes) {
  return {monitor::kParking + offset, monitor::kParking + offset + size_bytes};
}

}  // namespace

Result<std::unique_ptr<Sandbox>> Sandbox::Start(std::shared_ptr<const Program> program, const Fd& arena,
                                                std::uint64_t scratch_bytes, std::uint64_t private_bytes, bool traced,
                                                std::uint64_t slab_bytes) {
  std::unique_ptr<Sandbox> sandbox(new Sandbox);
  sandbox->program_ = program;
  const std::uint64_t slabs_at = scratch_bytes + (slab_bytes > 0 ? -scratch_bytes % kHugePageBytes : 0);
  sandbox->scratch_for_slabs_ = {slabs_at, slabs_at + slab_bytes};
  sandbox->scratch_file_ = TRY(Fd::InMemory("tine-scratch", slabs_at + slab_bytes));
  sandbox->scratch_ = TRY(Mapping::Of(sandbox->scratch_file_, scratch_bytes));
  const std::uint64_t control_bytes = sizeof(monitor::Control) + (traced ? 2 * monitor::kProbe.size() : 0);
  const Fd control = TRY(Fd::InMemory("tine-control", control_bytes));
  sandbox->control_ = TRY(Mapping::Of(control, control_bytes));

  sandbox->control().on_syscall = program->descriptor().on_syscall;
  sandbox->Post({.action = Order::Action::kWait}, ImageChanges(*program, traced));
  if (traced) sandbox->tracer_ = TRY(Tracer::Create(*program, sandbox->control()));
  const Fd& image = traced ? sandbox->tracer_->image() : program->image();
  sandbox->process_ = TRY(MonitorProcess::Spawn({arena, sandbox->scratch_file_, image, control}, sandbox->control()));
  if (traced) sandbox->tracer_->set_pid(sandbox->pid());
  TRY(sandbox->process_->Wait());
  sandbox->private_pages_ = PrivatePages::Of(sandbox->pid(), private_bytes);
  if (traced || !sandbox->control().has_timer) sandbox->private_pages_.reset();
  if (!traced) sandbox->changes_.push_back({Change::Kind::kHide});  // It would keep ptrace out.
  return sandbox;
}

void Sandbox::ReleaseScratch(std::uint64_t offset, std::uint64_t size_bytes) {
  const int result = TEMP_FAILURE_RETRY(fallocate(scratch_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                                  static_cast<off_t>(offset), static_cast<off_t>(size_bytes)));
  if (result != 0) std::ranges::fill(scratch().subspan(offset, size_bytes), 0);
  if (size_bytes > 0) changes_.push_back({Change::Kind::kUnmap, ParkingOf(offset, size_bytes)});
}

void Sandbox::MapArena(abi::Range range, std::uint64_t offset) { Queue({Change::Kind::kArena, range, offset}); }

void Sandbox::MapScratch(abi::Range range, std::uint64_t offset, bool populate) {
  Queue({populate ? Change::Kind::kPopulatedScratch : Change::Kind::kScratch, range, offset});
}

void Sandbox::MapScratchToRead(abi::Range range, std::uint64_t offset) {
  Queue({Change::Kind::kScratchToRead, range, offset});
}

void Sandbox::ParkScratch(abi::Range range, std::uint64_t offset) { Queue({Change::Kind::kPark, range, offset}); }

void Sandbox::UnparkScratch(abi::Range range, std::uint64_t offset) { Queue({Change::Kind::kUnpark, range, offset}); }

void Sandbox::Protect(abi::Range range) { Queue({Change::Kind::kProtect, range}); }

void Sandbox::Unprotect(abi::Range range) { Queue({Change::Kind::kUnprotect, range}); }

void Sandbox::Close(abi::Range range) { Queue({Change::Kind::kClose, range}); }

void Sandbox::MapZeros(abi::Range range) { Queue({Change::Kind::kZeros, range}); }

void Sandbox::Unmap(abi::Range range) { Queue({Change::Kind::kUnmap, range}); }

Result<> Sandbox::Flush() {
  if (!changes_.empty()) TRY(Exchange({.action = Order::Action::kWait}));
  return {};
}

Result<> Sandbox::SetProtection(const abi::Protection& protection) {
  TRY(Flush());
  protections_.Set(protection);
  return {};
}

Result<std::vector<abi::Address>> Sandbox::FindCopies(std::span<const abi::Range> ranges) {
  std::vector<abi::Address> pages;
  if (ranges.empty()) return pages;
  TRY(Flush());
  for (const abi::Range& range : ranges) TRY(private_pages_->Find(range, pages));
  // A process that has been killed can lose its pages before it exits, and the kernel then lists none, without an
  // error. But it never runs again. So the list is true if the monitor answers afterwards.
  TRY(Exchange({.action = Order::Action::kWait}));
  return pages;
}

bool Sandbox::AllowAnyPrivateBytes() {
  // Under rules 10 a wild access must fault, unless it is to the marks of memory that is in use.
  return program_->descriptor().rules_version >= 11 && private_pages_ && private_pages_->AllowAnyBytes();
}

void Sandbox::MapPrivateArena(abi::Range range, std::uint64_t offset) {
  Queue({Change::Kind::kPrivateArena, range, offset});
}

void Sandbox::MapPrivateZeros(abi::Range range) { Queue({Change::Kind::kPrivateZeros, range}); }

void Sandbox::DropCopies(abi::Range range) { Queue({Change::Kind::kDropCopies, range}); }

// These two touch more than their ranges, so they keep their places in the queue.
void Sandbox::CopyToTray(abi::Address page, std::uint64_t offset, bool skips_zeros) {
  const Change::Kind kind = skips_zeros ? Change::Kind::kCopyLinesToTray : Change::Kind::kCopyToTray;
  changes_.push_back({kind, {page, page + monitor::kPageBytes}, offset});
}

void Sandbox::RestoreFromTray(abi::Range range, std::uint64_t offset) {
  changes_.push_back({Change::Kind::kRestoreFromTray, range, offset});
}

void Sandbox::CopyFromArena(abi::Range range, std::uint64_t offset) {
  Queue({Change::Kind::kCopyFromArena, range, offset});
}

void Sandbox::Clear(abi::Range range) { Queue({Change::Kind::kClear, range}); }

void Sandbox::KeepTimerRunning(bool on) {
  if (std::exchange(keeps_timer_, on) != on && timer_period_.count() == 0) SetTimer(timer_period_);
}

void Sandbox::SetTimer(std::chrono::nanoseconds period) {
  timer_period_ = period;
  if (period.count() == 0 && keeps_timer_) period = std::chrono::milliseconds(50);
  changes_.push_back({Change::Kind::kSetTimer, {}, static_cast<std::uint64_t>(period.count())});
}

void Sandbox::SetThreadPointer(abi::Address address) {
  thread_pointer_ = address < monitor::kAddressLimit ? address : 0;
}

Result<Stop> Sandbox::Enter(abi::Address function, abi::Address stack_top, std::uint64_t first, std::uint64_t second) {
  return Run({.action = Order::Action::kEnter,
              .target = function,
              .stack = stack_top / 16 * 16 - sizeof(abi::Address),
              .values = {first, second}});
}

Result<Stop> Sandbox::Return(std::uint64_t value) {
  return Run(
      {.action = has_other_caller_ ? Order::Action::kReturnToCaller : Order::Action::kReturn, .values = {value}});
}

void Sandbox::SetCaller(const monitor::Caller& caller) {
  control().caller = caller;
  has_other_caller_ = true;
}

Result<Stop> Sandbox::Continue() { return Run({.action = Order::Action::kResume}); }

ProcessorTime Sandbox::TakeProcessorTime() {
  ProcessorTime used = process_->TakeProcessorTime();
  used.faults = std::exchange(page_faults_, 0);
  used.calls = std::exchange(stops_, 0) - used.faults;
  return used;
}

void Sandbox::Interrupt() const { kill(pid(), SIGPROF); }

void Sandbox::Queue(const Change& change) {
  CHECK(change.range.end <= abi::kMonitor.begin);
  if (change.range.empty()) return;
  // Changes to blocks alternate with those to their marks, so the one before last is as likely to be continued.
  for (Change& earlier : changes_ | std::views::reverse | std::views::take(2)) {
    if (Extends(change, earlier)) {
      earlier.range.end = change.range.end;
      return;
    }
    if (Interfere(change, earlier)) break;
  }
  changes_.push_back(change);
}

void Sandbox::Post(Order order, std::span<const Change> changes) {
  order.change_count = changes.size();
  order.thread_pointer = thread_pointer_;
  control().order = order;
  std::ranges::copy(changes, control().changes);
}

Result<Report> Sandbox::Exchange(const Order& order, bool runs_program) {
  if (!protections_.empty()) changes_ = protections_.LayOver(changes_);
  MoveDirectly(changes_);
  std::span<const Change> rest = changes_;
  do {
    const auto batch = rest.first(std::min<std::size_t>(rest.size(), monitor::kMaxChanges));
    rest = rest.subspan(batch.size());
    Post(rest.empty() ? order : Order{.action = Order::Action::kWait}, batch);
    process_->Ring();
    Result<> audited;
    const auto look = [&] {
      if (audited) audited = AuditIfDue(/*is_settled=*/false);
      if (!audited) Kill();
      if (runs_program && WantsStop()) Interrupt();
    };
    const Result<> answered = process_->Wait(look, TimeToNextLook());
    TRY(audited);
    TRY(answered);
  } while (!rest.empty());
  changes_.clear();
  TRY(AuditIfDue(/*is_settled=*/true));
  return control().report;
}

bool Sandbox::WantsStop() const {
  return (stop_at_ && std::chrono::steady_clock::now() >= *stop_at_) || (wants_stop_ && wants_stop_());
}

void Sandbox::SetMostUnauditedBytes(std::uint64_t bytes) {
  constexpr std::uint64_t kBytesFaultedPerMillisecond = 2 << 20;
  between_looks_ = std::clamp(std::chrono::milliseconds(bytes / kBytesFaultedPerMillisecond),
                              MonitorProcess::kLongestSleep, std::chrono::milliseconds(50));
}

std::chrono::milliseconds Sandbox::TimeToNextLook() const {
  if (!stop_at_) return between_looks_;
  return std::clamp(std::chrono::ceil<std::chrono::milliseconds>(*stop_at_ - std::chrono::steady_clock::now()),
                    std::chrono::milliseconds(1), between_looks_);
}

Result<> Sandbox::AuditIfDue(bool is_settled) {
  const auto now = std::chrono::steady_clock::now();
  if (!audit_ || now < next_audit_) return {};
  next_audit_ = now + kAuditPeriod;
  return audit_(is_settled);
}

std::uint64_t Sandbox::MeasureBytes(std::uint64_t usual_page_table_bytes) const {
  struct stat scratch{};
  fstat(scratch_file_.get(), &scratch);
  // A host may give it huge pages. The rest of the last in each half is none of the program's doing.
  const std::int64_t scratch_bytes = std::max<std::int64_t>(scratch.st_blocks * S_BLKSIZE - 2 * scratch.st_blksize, 0);
  if (!private_pages_) return scratch_bytes;  // Then /proc may not be ours.
  const auto [copy_bytes, page_table_bytes] = private_pages_->Measure().value_or(PrivatePages::Usage());
  return scratch_bytes + copy_bytes + page_table_bytes - std::min(page_table_bytes, usual_page_table_bytes);
}

Result<Stop> Sandbox::Run(Order order) {
  const PhaseScope phase(Phase::kProgram);
  has_other_caller_ = false;
  for (bool has_emulated = false;; has_emulated = true) {
    const Report report = TRY(Exchange(order, /*runs_program=*/true));
    ++stops_;
    if (report.event == Report::Event::kGateCall) return GateCall{report.call, report.address};
    if (report.signal == SIGPROF) return TimerExpired();
    if (tracer_ && (report.signal == SIGTRAP || report.signal == SIGINT)) return Crash{"trap", report.signal};
    Fault fault = {report.signal, report.address, control().registers};
    std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler must not read the shared page again instead.
    const std::optional<Order> resumption = Emulate(*program_, thread_pointer_, fault);
    page_faults_ += resumption ? 0 : 1;
    if (!resumption) return Diagnose(*program_, fault);
    // It will trap there again.
    if (has_emulated && WantsStop()) return TimerExpired();
    control().registers = fault.registers;
    order = *resumption;
  }
}

}  // namespace tine
