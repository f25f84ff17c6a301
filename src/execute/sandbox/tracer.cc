#include "execute/sandbox/tracer.h"

#include <signal.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

namespace tine {
namespace {

constexpr std::uint8_t kBreakpointByte = 0xcc;  // int3.

constexpr std::size_t kAddressRegisters = 4;
constexpr std::size_t kStatusRegister = 6;
constexpr std::size_t kControlRegister = 7;

// The debug registers of a process that is waiting for an order. Linux lets only a tracer reach them, but they stay
// as they are after it has detached. So nobody is attached while the program runs, and its signals go to the monitor.
class DebugRegisters {
 public:
  explicit DebugRegisters(pid_t pid) : pid_(pid) {
    if (ptrace(PTRACE_SEIZE, pid, nullptr, nullptr) != 0 || ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr) != 0) {
      return;
    }
    siginfo_t ignored;
    TEMP_FAILURE_RETRY(waitid(P_PID, pid, &ignored, WSTOPPED | WEXITED | WNOWAIT));
  }
  ~DebugRegisters() { ptrace(PTRACE_DETACH, pid_, nullptr, nullptr); }

  bool Set(std::size_t number, std::uint64_t value) const {
    return ptrace(PTRACE_POKEUSER, pid_, OffsetOf(number), value) == 0;
  }
  std::uint64_t Get(std::size_t number) const { return ptrace(PTRACE_PEEKUSER, pid_, OffsetOf(number), nullptr); }

 private:
  static std::size_t OffsetOf(std::size_t number) {
    return offsetof(user, u_debugreg) + number * sizeof(std::uint64_t);
  }

  pid_t pid_;
};

// A register watches 1, 2, 4 or 8 aligned bytes. Stops at one piece too many.
std::vector<Tracer::Watch> AlignedPieces(const std::vector<Tracer::Watch>& watches) {
  std::vector<Tracer::Watch> pieces;
  for (auto [range, reads_too] : watches) {
    while (!range.empty() && pieces.size() <= kAddressRegisters) {
      std::uint64_t size = 8;
      while (size > range.size() || range.begin % size != 0) size /= 2;
      pieces.push_back({{range.begin, range.begin + size}, reads_too});
      range.begin += size;
    }
  }
  return pieces;
}

std::uint64_t ControlBits(std::size_t number, const Tracer::Watch& piece) {
  const std::uint64_t length = piece.range.size() == 8 ? 2 : piece.range.size() - 1;
  const std::uint64_t access = piece.reads_too ? 3 : 1;
  return (1ULL << (2 * number)) | ((length << 2 | access) << (16 + 4 * number));
}

}  // namespace

Result<std::unique_ptr<Tracer>> Tracer::Create(const Program& program, monitor::Control& control) {
  std::unique_ptr<Tracer> tracer(new Tracer(program, control));
  const Segment& last = program.segments().back();
  const std::uint64_t size_bytes = last.image_offset + last.bytes.size() + abi::kBlockBytes;
  tracer->image_ = TRY(Fd::InMemory("tine-program", size_bytes));
  tracer->image_bytes_ = TRY(Mapping::Of(tracer->image_, size_bytes));
  for (const Segment& segment : program.segments()) TRY(tracer->image_.WriteAt(segment.image_offset, segment.bytes));
  control.traced = true;
  return tracer;
}

std::uint8_t* Tracer::CodeAt(abi::Address address) const {
  const auto segment = std::ranges::find_if(program_.segments(), [&](auto& s) { return s.range.Contains(address); });
  return &image_bytes_.bytes()[segment->image_offset + (address - segment->range.begin)];
}

void Tracer::SetBreakpoint(abi::Address address) {
  replaced_.emplace(address, std::exchange(*CodeAt(address), kBreakpointByte));
}

void Tracer::ClearBreakpoint(abi::Address address) {
  if (const auto replaced = replaced_.extract(address)) *CodeAt(address) = replaced.mapped();
}

void Tracer::ReplaceCode(abi::Address address, ByteView code) { std::ranges::copy(code, CodeAt(address)); }

void Tracer::SetStepping(bool stepping) const {
  registers().Set(REG_EFL, (registers()[REG_EFL] & ~monitor::kTrapFlag) | (stepping ? monitor::kTrapFlag : 0));
}

bool Tracer::SetWatches(const std::vector<Watch>& watches) {
  std::vector<Watch> pieces = AlignedPieces(watches);
  const bool fit = can_watch_ && pieces.size() <= kAddressRegisters;
  if (!fit) pieces.clear();
  if (pieces == armed_) return fit || watches.empty();

  const DebugRegisters registers(pid_);
  can_watch_ = registers.Set(kControlRegister, 0);
  std::uint64_t control = 0;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    can_watch_ &= registers.Set(i, pieces[i].range.begin);
    control |= ControlBits(i, pieces[i]);
  }
  can_watch_ = can_watch_ && registers.Set(kControlRegister, control);
  armed_ = can_watch_ ? std::move(pieces) : std::vector<Watch>();
  return fit && can_watch_;
}

std::vector<abi::Address> Tracer::WatchesThatTrapped() const {
  std::vector<abi::Address> trapped;
  const std::uint64_t status = armed_.empty() ? 0 : DebugRegisters(pid_).Get(kStatusRegister);
  for (std::size_t i = 0; i < armed_.size(); ++i) {
    if ((status >> i & 1) != 0) trapped.push_back(armed_[i].range.begin);
  }
  return trapped;
}

}  // namespace tine
