#include "toolchain/kernel/files/terminal.h"

#include <asm/ioctls.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/devices.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/line_discipline.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {

using WindowSize = std::array<std::uint16_t, 4>;

class Terminal : public std::enable_shared_from_this<Terminal> {
 public:
  void SignalForeground(int signal) const {
    if (signal != 0 && foreground != 0) SendToGroup(foreground, KernelSignal(signal));
  }
  bool Controls(const Process& process) const { return process.terminal.lock().get() == this; }

  Result<> Adopt(Process& process) {
    if (process.session == process.id && session == process.session) return {};
    if (process.session != process.id || !process.terminal.expired() || session != 0) return Error(EPERM);
    process.terminal = weak_from_this();
    session = process.session;
    foreground = process.group;
    return {};
  }

  int number = 0;
  InodePointer inode;  // Under /dev/pts.
  LineDiscipline line;
  WindowSize window{};
  std::array<speed_t, 2> speeds = {38400, 38400};
  bool is_locked = true;
  bool has_master = true;
  int slaves = 0;
  bool has_had_slave = false;
  int session = 0, foreground = 0;
  std::uint64_t wakeups = 0;
};

namespace {

constexpr std::size_t kMostOutputBytes = 64 << 10;

std::map<int, std::shared_ptr<Terminal>>& OpenTerminals() {
  static std::map<int, std::shared_ptr<Terminal>> terminals;
  return terminals;
}

struct WithSpeeds {  // termios2.
  termios settings;
  std::array<speed_t, 2> speeds;
};
static_assert(sizeof(WithSpeeds) == sizeof(termios2));

class TerminalEnd : public File {
 public:
  TerminalEnd(InodePointer inode, int flags, std::shared_ptr<Terminal> terminal)
      : File(std::move(inode), flags), terminal_(std::move(terminal)) {}

  CallResult Control(std::uint32_t request, Address argument) override {
    Terminal& terminal = *terminal_;
    if (!terminal.has_master) return Error(EIO);
    const User<int> number{argument};
    switch (request) {
      case TCGETS:
        return User<termios>{argument}.Store(terminal.line.settings());
      case TCGETS2:
        return User<WithSpeeds>{argument}.Store({terminal.line.settings(), terminal.speeds});
      case TCSETS2:
      case TCSETSW2:
      case TCSETSF2:
        terminal.speeds = TRY(User<WithSpeeds>{argument}.Load()).speeds;
        return TerminalEnd::Control(request == TCSETSF2 ? TCSETSF : TCSETS, argument);
      case TCSETSF:
        terminal.line.DropInput();
        [[fallthrough]];
      case TCSETS:
      case TCSETSW:
        terminal.line.Set(TRY(User<termios>{argument}.Load()));
        ++terminal.wakeups;
        return 0;
      case TIOCGWINSZ:
        return User<WindowSize>{argument}.Store(terminal.window);
      case TIOCSWINSZ: {
        const WindowSize wanted = TRY(User<WindowSize>{argument}.Load());
        if (std::exchange(terminal.window, wanted) != wanted) terminal.SignalForeground(SIGWINCH);
        return 0;
      }
      case TIOCSCTTY:
        TRY(terminal.Adopt(ThisProcess()));
        return 0;
      case TIOCNOTTY:
      case TIOCGPGRP:
      case TIOCSPGRP:
      case TIOCGSID:
        return ControlJobs(request, number);
      case TCSBRK:
      case TCSBRKP:
        return 0;  // Nothing is ever on its way.
      case TCXONC:
        if (argument > TCION) return Error(EINVAL);
        if (argument != TCOON) FailAsUnsupported("stopped the flow of a terminal with tcflow");
        return 0;
      case TIOCOUTQ:
      case TIOCGETD:
        return number.Store(0);
      default:
        return Error(ENOTTY);
    }
  }
  std::uint64_t Wakeups(std::uint32_t /*events*/) const override { return terminal_->wakeups; }

 protected:
  virtual bool is_master() const = 0;

  const std::shared_ptr<Terminal> terminal_;

 private:
  CallResult ControlJobs(std::uint32_t request, User<int> number) {
    Terminal& terminal = *terminal_;
    Process& process = ThisProcess();
    if (!terminal.Controls(process) && !(is_master() && (request == TIOCGPGRP || request == TIOCGSID)))
      return Error(ENOTTY);
    if (request == TIOCGPGRP) return number.Store(terminal.foreground);
    if (request == TIOCGSID) return terminal.session != 0 ? number.Store(terminal.session) : Error(ENOTTY);
    if (request == TIOCNOTTY) {
      if (process.session == process.id) LoseSession(terminal);
      process.terminal.reset();
      return 0;
    }
    const int group = TRY(number.Load());
    const auto is_in_group = [&](const auto& entry) {
      return entry.second->group == group && entry.second->session == process.session;
    };
    if (std::ranges::none_of(AllProcesses(), is_in_group)) return Error(EPERM);
    terminal.foreground = group;
    return 0;
  }
};

// What a program has as its terminal.
class Slave : public TerminalEnd {
 public:
  Slave(InodePointer inode, int flags, std::shared_ptr<Terminal> terminal)
      : TerminalEnd(std::move(inode), flags, std::move(terminal)) {
    ++terminal_->slaves;
    terminal_->has_had_slave = true;
  }
  ~Slave() override {
    --terminal_->slaves;
    ++terminal_->wakeups;
  }

  CallResult Read(Buffers& to, Offset /*offset*/) override {
    LineDiscipline& line = terminal_->line;
    if (!terminal_->has_master || to.wanted() == 0) return 0;
    if (Process& process = ThisProcess(); terminal_->Controls(process) && process.group != terminal_->foreground) {
      if (IsIgnored(process, SIGTTIN) || (ThisThread().mask & SetOf(SIGTTIN)) != 0) return Error(EIO);
      SendToGroup(process.group, KernelSignal(SIGTTIN));
      return WaitUntil([] { return true; });
    }
    if (!has_enough()) {
      SetDeadline(Patience(POLLIN));
      if (!IsPastDeadline()) return Error(EAGAIN);
      if (!line.has_input()) return 0;
    }
    const std::string bytes = line.TakeInput(TRY(to.Limit(to.wanted())));
    to.Put(bytes);
    ++terminal_->wakeups;
    return bytes.size();
  }
  Nanoseconds Patience(std::uint32_t event) const override {
    const termios& settings = terminal_->line.settings();
    return event != POLLIN || terminal_->line.Has(ICANON) || settings.c_cc[VMIN] > 0
               ? kNever
               : settings.c_cc[VTIME] * (kSecond / 10);
  }

  CallResult Write(Buffers& from, Offset /*offset*/) override {
    if (!terminal_->has_master) return Error(EIO);
    if (from.wanted() > 0 && (Events() & POLLOUT) == 0) return Error(EAGAIN);
    const std::uint64_t count = TRY(from.Limit(kPageBytes));
    terminal_->line.Print(from.Take(count));
    ++terminal_->wakeups;
    return count;
  }

  CallResult Control(std::uint32_t request, Address argument) override {
    if (request == FIONREAD) return User<int>{argument}.Store(terminal_->line.ReadableBytes());
    if (request != TCFLSH) return TerminalEnd::Control(request, argument);
    if (argument != TCOFLUSH) terminal_->line.DropInput();
    return 0;
  }

  std::uint32_t Events() const override {
    if (!terminal_->has_master) return POLLIN | POLLOUT | POLLERR | POLLHUP;
    return (has_enough() ? POLLIN : 0) | (terminal_->line.output.size() < kMostOutputBytes ? POLLOUT : 0);
  }

 private:
  bool is_master() const override { return false; }
  bool has_enough() const {
    const LineDiscipline& line = terminal_->line;
    return line.has_input() &&
           (line.Has(ICANON) || line.settings().c_cc[VTIME] != 0 || line.ReadableBytes() >= line.settings().c_cc[VMIN]);
  }
};

Result<FilePointer> OpenSlave(const std::shared_ptr<Terminal>& terminal, const InodePointer& inode, int flags) {
  if (!terminal || terminal->is_locked || !terminal->has_master) return Error(EIO);
  if ((flags & O_NOCTTY) == 0 && (flags & O_ACCMODE) != O_WRONLY) std::ignore = terminal->Adopt(ThisProcess());
  return std::make_shared<Slave>(inode, flags, terminal);
}

// The keyboard and the screen.
class Master : public TerminalEnd {
 public:
  using TerminalEnd::TerminalEnd;
  ~Master() override {
    terminal_->has_master = false;
    ++terminal_->wakeups;
    if (const Result<Process*> leader = FindProcess(terminal_->session); terminal_->session != 0 && leader) {
      for (const int signal : {SIGHUP, SIGCONT}) SendSignal(**leader, KernelSignal(signal));
    }
    OpenTerminals().erase(terminal_->number);
  }

  CallResult Read(Buffers& to, Offset /*offset*/) override {
    std::string& output = terminal_->line.output;
    if (output.empty() && to.wanted() > 0) return Error(is_abandoned() ? EIO : EAGAIN);
    const std::uint64_t count = TRY(to.Limit(std::min(output.size(), LineDiscipline::kMostInputBytes)));
    to.Put(std::string_view(output).substr(0, count));
    output.erase(0, count);
    ++terminal_->wakeups;
    return count;
  }

  CallResult Write(Buffers& from, Offset /*offset*/) override {
    const std::uint64_t size = TRY(from.Limit(from.wanted()));
    while (from.size() > 0 && terminal_->line.can_type())
      terminal_->SignalForeground(terminal_->line.Type(from.Take(1)[0]));
    if (size > 0 && from.size() == size) return Error(is_abandoned() ? EIO : EAGAIN);
    ++terminal_->wakeups;
    return size - from.size();
  }

  CallResult Control(std::uint32_t request, Address argument) override {
    const User<int> number{argument};
    const int flags = static_cast<int>(argument);
    switch (request) {
      case TIOCGPTN:
        return number.Store(terminal_->number);
      case TIOCGPTLCK:
        return number.Store(terminal_->is_locked ? 1 : 0);
      case TIOCSPTLCK:
        terminal_->is_locked = TRY(number.Load()) != 0;
        return 0;
      case TIOCGPTPEER:
        return Install(TRY(OpenSlave(terminal_, terminal_->inode, flags & ~O_CLOEXEC)), flags);
      case FIONREAD:
        return number.Store(terminal_->line.output.size());
      case TCFLSH:
        if (argument != TCOFLUSH) terminal_->line.output.clear();
        return 0;
      default:
        return TerminalEnd::Control(request, argument);
    }
  }

  std::uint32_t Events() const override {
    return (terminal_->line.output.empty() ? 0 : POLLIN) | (terminal_->line.can_type() ? POLLOUT : 0) |
           (is_abandoned() ? POLLHUP : 0);
  }

 private:
  bool is_master() const override { return true; }
  bool is_abandoned() const { return terminal_->has_had_slave && terminal_->slaves == 0; }
};

InodePointer MakeDevice(int major, int minor, decltype(Behaviour::open) open) {
  InodePointer inode = Inode::Make(S_IFCHR | 0666, {.open = std::move(open)});
  inode->device = major << 8 | (minor & 0xff) | (minor & ~0xff) << 12;
  return inode;
}

Result<FilePointer> OpenMaster(const InodePointer& inode, int flags) {
  const auto terminal = std::make_shared<Terminal>();
  while (OpenTerminals().contains(terminal->number)) ++terminal->number;
  OpenTerminals()[terminal->number] = terminal;
  terminal->inode =
      MakeDevice(136, terminal->number, [weak = std::weak_ptr(terminal)](const InodePointer& slave, int slave_flags) {
        return OpenSlave(weak.lock(), slave, slave_flags);
      });
  terminal->inode->mode = S_IFCHR | 0620;
  terminal->inode->links = 1;
  terminal->inode->parent = inode->parent->Find("pts");
  terminal->inode->name = Text(terminal->number);
  return std::make_shared<Master>(inode, flags, terminal);
}

Result<FilePointer> OpenOwnTerminal(const InodePointer& inode, int flags) {
  const std::shared_ptr<Terminal> terminal = ThisProcess().terminal.lock();
  return terminal ? OpenSlave(terminal, inode, flags) : Error(ENXIO);
}

}  // namespace

void AddTerminalDevices(Inode& devices) {
  devices.Add("tty", MakeDevice(5, 0, OpenOwnTerminal));
  devices.Add("ptmx", MakeDevice(5, 2, OpenMaster));
  const auto list = [] {
    std::vector<std::string> names;
    for (const auto& [number, terminal] : OpenTerminals()) names.push_back(Text(number));
    return names;
  };
  const auto find = [](const std::string& name) {
    const auto found = OpenTerminals().find(ParseDecimal(name).value_or(-1));
    return found != OpenTerminals().end() ? found->second->inode : nullptr;
  };
  AddFolder(devices, "pts", {.list = list, .find = find});
}

void LoseSession(Terminal& terminal) {
  terminal.SignalForeground(SIGHUP);
  terminal.session = terminal.foreground = 0;
  for (const auto& [id, process] : AllProcesses()) {
    if (terminal.Controls(*process)) process->terminal.reset();
  }
}

}  // namespace tine::kernel
