#include "debug/gdb_process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <ranges>

extern "C" const std::uint8_t tine_gdb_setup_begin[], tine_gdb_setup_end[];

namespace tine {
namespace {

namespace fs = std::filesystem;

// A socket in a folder that only this user can enter. The folder goes with this object.
class Rendezvous {
 public:
  ~Rendezvous() {
    std::error_code ignored;
    if (!folder_.empty()) fs::remove_all(folder_, ignored);
  }

  // Returns the socket's path. That must be short, so it is not under $TMPDIR.
  Result<std::string> Listen() {
    char folder[] = "/tmp/tine-debug-XXXXXX";
    if (mkdtemp(folder) == nullptr) return FailWithErrno("cannot make a folder in /tmp");
    folder_ = folder;
    sockaddr_un address{.sun_family = AF_UNIX};
    (folder_ / "socket").native().copy(address.sun_path, sizeof address.sun_path - 1);
    listener_ = Fd(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
        listen(listener_.get(), 1) != 0) {
      return FailWithErrno("cannot make a socket for gdb");
    }
    return address.sun_path;
  }

  Fd Accept(const Process& caller) const {
    pollfd either[] = {{listener_.get(), POLLIN}, {caller.handle().get(), POLLIN}};
    TEMP_FAILURE_RETRY(poll(either, std::size(either), -1));
    return either[0].revents != 0 ? Fd(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) : Fd();
  }

 private:
  fs::path folder_;
  Fd listener_;
};

Result<fs::path> FindGdb() {
  const char* path = std::getenv("PATH");
  for (const auto folder : std::views::split(std::string_view(path == nullptr ? "/usr/bin" : path), ':')) {
    fs::path gdb = fs::path(folder.begin(), folder.end()) / "gdb";
    if (access(gdb.c_str(), X_OK) == 0) return gdb;
  }
  return Fail(ErrorKind::kUnavailable, "there is no gdb on the PATH; install it");
}

Result<Fd> FileHolding(ByteView bytes) {
  Fd file = TRY(Fd::InMemory("tine-debug", bytes.size()));
  TRY(file.WriteAt(0, bytes));
  return file;
}

std::string PathOf(const Fd& file) { return fmt::format("/proc/{}/fd/{}", getpid(), file.get()); }

// The name of a function in gdb_setup.py.
std::string_view WayToUsersCode(const DebugTarget& target, const Pause& first) {
  if (first.why == Pause::Why::kStart) return target.task.is_root() ? "run_to_main" : "run_to_closure";
  return first.why == Pause::Why::kJoined ? "return_from_join" : "stay_in_join";
}

}  // namespace

GdbProcess::GdbProcess() : on_interrupt_(std::signal(SIGINT, SIG_IGN)) {}
GdbProcess::~GdbProcess() { std::signal(SIGINT, on_interrupt_); }

Result<std::unique_ptr<GdbProcess>> GdbProcess::Start(const Program& program, const DebugTarget& target,
                                                      const Pause& first, const std::vector<std::string>& arguments) {
  std::unique_ptr<GdbProcess> gdb(new GdbProcess);
  gdb->program_ = TRY(FileHolding(program.elf().file));
  gdb->setup_ = TRY(FileHolding({tine_gdb_setup_begin, tine_gdb_setup_end}));
  Rendezvous rendezvous;
  const std::string setup =
      fmt::format("python tine = {{}}; exec(open('{}').read(), tine); tine['begin']('{}', '{}', tine['{}'])",
                  PathOf(gdb->setup_), PathOf(gdb->program_), TRY(rendezvous.Listen()), WayToUsersCode(target, first));

  // The program may be anybody's, so gdb must not run the scripts that it could name.
  Command command{.arguments = {TRY(FindGdb()), "-q", "-iex", "set auto-load python-scripts off", "-iex",
                                "set auto-load gdb-scripts off", "-ex", setup},
                  .die_with_thread = true};
  std::ranges::copy(arguments, std::back_inserter(command.arguments));
  gdb->process_ = TRY(Process::Start(command));
  gdb->socket_ = rendezvous.Accept(*gdb->process_);
  return gdb;
}

}  // namespace tine
