#include "toolchain/guest/linux/terminals.h"

#include <asm/termbits.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

constexpr std::string_view kMultiplexer = "/dev/ptmx";
constexpr std::string_view kOtherEnds = "/dev/pts/";

constexpr termios kUsualModes = {
    .c_iflag = ICRNL | IXON,
    .c_oflag = OPOST | ONLCR,
    .c_cflag = B38400 | CS8 | CREAD,
    .c_lflag = ISIG | ICANON | ECHO | ECHOE | ECHOK | ECHOCTL | ECHOKE | IEXTEN,
    .c_cc = {003, 034, 0177, 025, 004, 0, 1, 0, 021, 023, 032, 0, 022, 017, 027, 026},
};

struct Terminal {
  File master, other_end;
  termios modes = kUsualModes;
  winsize window = {};
  bool is_locked = true;
  bool was_other_end_opened = false;
};
constinit Lazy<PrivateVector<Terminal>> terminals;  // By number.

Terminal* TerminalOf(std::string_view path) {
  if (!terminals.made()) return nullptr;
  const auto found = std::ranges::find_if(
      *terminals, [&](const Terminal& each) { return each.master.path == path || each.other_end.path == path; });
  return found == terminals->end() ? nullptr : &*found;
}

bool IsOpen(const File& end) { return HasReader(end) || HasWriter(end); }
bool IsOtherEnd(const File& end) { return end.path.starts_with(kOtherEnds); }
int NumberOf(const Terminal& terminal) { return static_cast<int>(&terminal - terminals->data()); }

void RefuseOtherEnd(const File& end) {
  if (!IsOtherEnd(end)) return;
  Refuse("using " + end.path + ", the other end of a terminal,",
         "nothing can attach to a bench; make the test a command");
}

long OpenOtherEnd(Terminal& terminal, int flags) {
  if (terminal.is_locked) return -EIO;
  terminal.was_other_end_opened = true;
  return AddDescriptor({terminal.other_end, flags});
}

// With the usual modes, of a byte that neither edits the line nor sends a signal.
void AddEcho(unsigned char byte, const termios& modes, PrivateString& echo) {
  const bool is_special = byte != 0 && std::ranges::count(modes.c_cc, byte) != 0 && byte != modes.c_cc[VMIN] &&
                          byte != modes.c_cc[VDISCARD];
  if (is_special || modes.c_iflag != kUsualModes.c_iflag || modes.c_oflag != kUsualModes.c_oflag ||
      modes.c_lflag != kUsualModes.c_lflag) {
    Refuse("a terminal's echo of a byte that edits its line, or under unusual modes,", "give it those of cfmakeraw");
  }
  if (byte == '\r' || byte == '\n') {
    echo += "\r\n";
  } else if (byte < ' ' && byte != '\t') {
    echo += {'^', static_cast<char>(byte + '@')};
  } else {
    echo += static_cast<char>(byte);
  }
}

long SetModes(Terminal& terminal, const termios* modes) {
  if (modes == nullptr) return -EFAULT;
  terminal.modes = *modes;
  terminal.modes.c_cflag = (modes->c_cflag & ~(CSIZE | PARENB)) | CS8 | CREAD;
  return 0;
}

}  // namespace

// A program that was started directly may have a person waiting to attach.
std::optional<File> FindTerminal(const PrivateString& path) {
  if (!path.starts_with("/dev/pt") || IsStartedDirectly()) return std::nullopt;
  if (path == kMultiplexer) return File{FileKind::kPipe, path};
  const Terminal* terminal = path.starts_with(kOtherEnds) ? TerminalOf(path) : nullptr;
  return terminal != nullptr && IsOpen(terminal->master) ? std::optional(terminal->other_end) : std::nullopt;
}

bool IsTerminal(const File& file) { return file.kind == FileKind::kPipe && file.path.starts_with("/dev/pt"); }

dev_t DeviceOf(const File& terminal) {
  return IsOtherEnd(terminal) ? makedev(136, NumberOf(*TerminalOf(terminal.path))) : makedev(5, 2);
}

PrivateString NameOfTerminal(const File& terminal) {
  return IsOtherEnd(terminal) ? terminal.path : PrivateString(kMultiplexer);
}

int EventsOfTerminal(const File& end) {
  RefuseOtherEnd(end);
  const Terminal& terminal = *TerminalOf(end.path);
  const bool has_hung_up = terminal.was_other_end_opened && !IsOpen(terminal.other_end);
  return POLLOUT | POLLWRNORM | (BytesIn(end) != 0 ? POLLIN | POLLRDNORM : 0) | (has_hung_up ? POLLHUP : 0);
}

long OpenTerminal(const File& terminal, int flags) {
  if (IsOtherEnd(terminal)) return OpenOtherEnd(*TerminalOf(terminal.path), flags);
  const PrivateString number = NumberText(terminals->size());
  const File master = {FileKind::kPipe, PrivateString(kMultiplexer) + ":" + number};
  terminals->push_back({master, {FileKind::kPipe, PrivateString(kOtherEnds) + number}});
  BeginPipe(master);
  return AddDescriptor({master, flags});
}

long WriteToTerminal(const File& terminal, std::span<const char> bytes) {
  RefuseOtherEnd(terminal);
  const termios& modes = TerminalOf(terminal.path)->modes;
  if ((modes.c_lflag & (ECHO | ECHONL)) == 0) return std::ssize(bytes);
  PrivateString echo;
  for (const char byte : bytes) AddEcho(byte, modes, echo);
  if (HasReader(terminal) && HasRoomIn(terminal)) AddToPipe(terminal, echo);
  return std::ssize(bytes);
}

long ControlTerminal(const File& end, unsigned request, long argument) {
  Terminal* terminal = TerminalOf(end.path);
  const bool is_for_master = request == TIOCGPTN || request == TIOCSPTLCK || request == TIOCGPTPEER;
  if (terminal == nullptr || (is_for_master && IsOtherEnd(end))) return -ENOTTY;
  switch (request) {
    case TIOCGPTN:
      return Fill(SystemCall::As<int*>(argument), NumberOf(*terminal));
    case TIOCSPTLCK:
      terminal->is_locked = *SystemCall::As<const int*>(argument) != 0;
      return 0;
    case TIOCGPTPEER:
      return OpenOtherEnd(*terminal, static_cast<int>(argument));
    case TCGETS:
      return Fill(SystemCall::As<termios*>(argument), terminal->modes);
    case TCSETS:
    case TCSETSW:
    case TCSETSF:
      return SetModes(*terminal, SystemCall::As<const termios*>(argument));
    case TIOCGWINSZ:
      return Fill(SystemCall::As<winsize*>(argument), terminal->window);
    case TIOCSWINSZ:
      terminal->window = *SystemCall::As<const winsize*>(argument);
      return 0;
    case TCSBRK:  // Nothing is waiting to be sent.
      return 0;
    default:
      return Decline("a terminal's ioctl " + NumberText(request), ENOTTY);
  }
}

}  // namespace tine::guest
